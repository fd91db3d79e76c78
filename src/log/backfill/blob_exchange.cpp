#include "log/backfill/blob_exchange.hpp"

#include <algorithm>

namespace tickarena {
namespace {

/// Bounds the wait for a peer whose link is open and whose disk hangs.
constexpr Duration kRequestTimeout = 3s;
/// After a late file, further responses of its sender may be queued on a slow link for this long.
constexpr Duration kQueuedResponseTimeout = 30s;

}  // namespace

BlobExchange::BlobExchange(Environment& environment, PeerNetwork& network,
                           QueryHandler answer_query)
    : environment_(environment),
      network_(network),
      answer_query_(std::move(answer_query)),
      // A peer may answer a request of an earlier process on the new link.
      next_request_id_(environment.generate_random() >> 1) {
  network_.add_handler(Channel::kBlob, *this);
  environment_.add_poller(*this);
}

void BlobExchange::fetch_file(BlobQuery query, std::vector<NodeId> node_ids,
                              FetchCallback callback) {
  std::erase(node_ids, network_.get_node_id());
  if (!node_ids.empty()) {
    std::swap(node_ids.back(), node_ids[environment_.generate_random() % node_ids.size()]);
  }
  send_request({std::move(query), std::move(node_ids), std::move(callback)});
}

void BlobExchange::send_request(Fetch fetch) {
  std::erase_if(fetch.node_ids, [&](NodeId node_id) { return !network_.is_connected(node_id); });
  if (fetch.node_ids.empty()) {
    environment_.post([fetch = std::move(fetch)] { fetch.callback(fetch.result); });
    return;
  }
  pb::BlobMessage message;
  pb::BlobRequest& request = *message.mutable_request();
  request.set_request_id(next_request_id_++);
  request.set_partition_id(fetch.query.key.partition_id.value);
  request.set_shard(fetch.query.key.shard);
  request.set_name(fetch.query.key.name);
  request.set_generation(fetch.query.generation);
  if (fetch.query.inherited_generation) {
    request.set_inherited_generation(*fetch.query.inherited_generation);
  }
  network_.send(fetch.node_ids.back(), Channel::kBlob, message);
  fetch.deadline = environment_.get_time() + kRequestTimeout;
  fetches_.emplace(request.request_id(), std::move(fetch));
}

void BlobExchange::answer_request(NodeId node_id, const pb::BlobRequest& request) {
  BlobQuery query{.key = {PartitionId{request.partition_id()}, request.shard(), request.name()},
                  .generation = request.generation()};
  if (request.has_inherited_generation()) {
    query.inherited_generation = request.inherited_generation();
  }
  answer_query_(query,
                [this, node_id, request_id = request.request_id()](pb::BlobResponse response) {
                  response.set_request_id(request_id);
                  pb::BlobMessage message;
                  *message.mutable_response() = std::move(response);
                  network_.send(node_id, Channel::kBlob, message, Lane::kBulk);
                });
}

void BlobExchange::finish_request(uint64_t request_id, pb::BlobResponse response) {
  auto entry = fetches_.extract(request_id);
  if (entry.empty()) {
    return;
  }
  Fetch& fetch = entry.mapped();
  if (decode_blob_file(fetch.query.key, response.file())) {
    fetch.result.file = std::move(*response.mutable_file());
    fetch.callback(std::move(fetch.result));
  } else {
    fetch.result.absences[fetch.node_ids.back()] = response.absence();
    if (response.has_inherited_generation()) {
      fetch.result.inherited_generation = response.inherited_generation();
    }
    fetch.node_ids.pop_back();
    send_request(std::move(fetch));
  }
}

void BlobExchange::on_peer_disconnected(NodeId node_id, CloseReason /*reason*/) {
  std::vector<uint64_t> request_ids;
  for (const auto& [request_id, fetch] : fetches_) {
    if (fetch.node_ids.back() == node_id) {
      request_ids.push_back(request_id);
    }
  }
  for (const uint64_t request_id : request_ids) {
    finish_request(request_id, {});
  }
}

void BlobExchange::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  pb::BlobMessage parsed;
  if (!parsed.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    network_.reset_link(node_id);
  } else if (parsed.has_request()) {
    answer_request(node_id, parsed.request());
  } else if (parsed.has_response()) {
    const uint64_t request_id = parsed.response().request_id();
    const Instant now = environment_.get_time();
    if (const auto fetch = fetches_.find(request_id);
        !parsed.response().file().empty() &&
        (fetch == fetches_.end() || fetch->second.deadline < now)) {
      queue_deadlines_[node_id] = now + kQueuedResponseTimeout;
    }
    finish_request(request_id, std::move(*parsed.mutable_response()));
  }
}

Instant BlobExchange::get_deadline(const Fetch& fetch) const {
  // A fetch that has another node to ask does not wait, because that one may be faster.
  const auto queue = queue_deadlines_.find(fetch.node_ids.back());
  return fetch.node_ids.size() == 1 && queue != queue_deadlines_.end()
             ? std::max(fetch.deadline, queue->second)
             : fetch.deadline;
}

Instant BlobExchange::poll() {
  while (!fetches_.empty()) {
    const auto& [request_id, fetch] = *std::ranges::min_element(
        fetches_, {}, [&](const auto& entry) { return get_deadline(entry.second); });
    if (const Instant deadline = get_deadline(fetch); deadline > environment_.get_time()) {
      return deadline;
    }
    finish_request(request_id, {});
  }
  return kNever;
}

}  // namespace tickarena
