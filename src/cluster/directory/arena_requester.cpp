#include "cluster/directory/arena_requester.hpp"

#include "base/coverage.hpp"
#include "base/object_store.hpp"

namespace tickarena {
namespace {

constexpr Duration kRetryDelay = 50ms;
/// A larger request takes the bulk lane, so that commands pass it.
constexpr size_t kLiveRequestBytesMax = 4 << 10;

/// A change of the owner directory alone has no effect that a client sees.
bool changes_state(const pb::ArenaRequest& request) {
  return request.has_create() || request.has_deletion() || request.has_change_access() ||
         request.has_restore() || request.has_upload_blob() || request.has_save_experiment() ||
         request.has_delete_experiment() || request.has_reserve_ids();
}

}  // namespace

ArenaRequester::ArenaRequester(Environment& environment, PeerNetwork& network,
                               ClusterClient& cluster)
    : environment_(environment), network_(network), cluster_(cluster) {
  network_.add_handler(is_sequencer() ? Channel::kDirectory : Channel::kArena, *this);
  cluster_.add_observer(*this);
  environment_.add_poller(*this);
}

void ArenaRequester::send_request(PartitionId partition_id, pb::ArenaRequest request,
                                  Callback callback, Task on_store_failure) {
  add_request(partition_id, {.request = std::move(request),
                             .callback = std::move(callback),
                             .on_store_failure = std::move(on_store_failure)});
}

void ArenaRequester::send_home_request(std::string_view owner, pb::ArenaRequest request,
                                       Callback callback) {
  const OwnerSlot slot = get_owner_slot(owner);
  add_request(get_home_partition(slot, cluster_.get_map().partitions_size()),
              {.request = std::move(request), .callback = std::move(callback), .owner_slot = slot});
}

void ArenaRequester::add_request(PartitionId partition_id, Pending pending) {
  if (pending_.size() >= kPendingCountMax) {
    pending.callback(make_error(ErrorCode::kOverloaded,
                                "the gateway has its maximum of {} pending requests",
                                kPendingCountMax));
    return;
  }
  pending.request.set_request_id(++last_request_id_);
  pending.request.set_partition_id(partition_id.value);
  pending.request.set_is_from_sequencer(is_sequencer());
  pending.deadline = environment_.get_time() + kTimeout;
  send_to_leader(pending_[last_request_id_] = std::move(pending));
}

PartitionId ArenaRequester::get_next_home(OwnerSlot slot, PartitionId refusing_id) const {
  for (PartitionId home_id = refusing_id; home_id.value > 1;) {
    home_id = get_home_partition(slot, home_id.value - 1);
    if (cluster_.find_known_leader(home_id)) {
      return home_id;
    }
  }
  return get_home_partition(slot, cluster_.get_map().partitions_size());
}

void ArenaRequester::send_to_leader(Pending& pending) {
  cluster_.use_partition({pending.request.partition_id()});
  pending.node_id = cluster_.find_leader(PartitionId{pending.request.partition_id()});
  if (pending.node_id) {
    ++pending.sent_count;
    network_.send(
        *pending.node_id, Channel::kArena, pending.request,
        pending.request.ByteSizeLong() > kLiveRequestBytesMax ? Lane::kBulk : Lane::kLive);
  }
}

void ArenaRequester::on_peer_message(NodeId node_id, Channel /*channel*/, ByteView message) {
  pb::ArenaResponse response;
  if (!response.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    network_.reset_link(node_id);
    return;
  }
  const auto entry = pending_.find(response.request_id());
  if (entry == pending_.end() || entry->second.node_id != node_id) {
    return;
  }
  const auto code = static_cast<ErrorCode>(response.error_code());
  Pending& pending = entry->second;
  const bool is_in_doubt = pending.sent_count > 1 && changes_state(pending.request);
  // These refusals concern one copy, and do not tell whether an earlier one has taken effect.
  const bool is_copy_refused = code == ErrorCode::kOverloaded || code == ErrorCode::kRateLimited;
  if (code == ErrorCode::kUnavailable || code == ErrorCode::kNoQuorum ||
      (is_copy_refused && is_in_doubt)) {
    record_coverage("gateway.request_retried");
    pending.node_id.reset();
    pending.refusal_message = response.error_message();
    if (pending.owner_slot) {
      pending.request.set_partition_id(
          get_next_home(*pending.owner_slot, {pending.request.partition_id()}).value);
    }
    next_retry_time_ = std::min(next_retry_time_, environment_.get_time() + kRetryDelay);
    if (pending.on_store_failure && is_object_store_error(pending.refusal_message)) {
      pending.on_store_failure();
    }
    return;
  }
  const Callback callback = std::move(pending_.extract(entry).mapped().callback);
  if (response.error_code() != 0) {
    callback(make_error(code, "{}", response.error_message()));
  } else {
    callback(std::move(response));
  }
}

void ArenaRequester::on_leader_changed(PartitionId partition_id) {
  for (auto& [request_id, pending] : pending_) {
    if (pending.request.partition_id() == partition_id.value) {
      pending.has_leader_changed = true;
      send_to_leader(pending);
    }
  }
}

void ArenaRequester::add_load(pb::NodeReport& /*report*/) {
  for (const auto& [request_id, pending] : pending_) {
    cluster_.use_partition({pending.request.partition_id()});
  }
}

Instant ArenaRequester::poll() {
  const Instant now = environment_.get_time();
  while (!pending_.empty() && pending_.begin()->second.deadline <= now) {
    const Pending pending = std::move(pending_.extract(pending_.begin()).mapped());
    const pb::ArenaRequest& request = pending.request;
    if (pending.sent_count > 0 && changes_state(request)) {
      pending.callback(make_error(
          ErrorCode::kTimeout, "partition_id={} did not answer; the request may have taken effect",
          request.partition_id()));
    } else if (!pending.refusal_message.empty() &&
               (request.has_offline_students() || is_object_store_error(pending.refusal_message) ||
                ((request.has_describe() || pending.owner_slot) &&
                 cluster_.find_leader({request.partition_id()})))) {
      pending.callback(make_error(ErrorCode::kUnavailable, "{}", pending.refusal_message));
    } else if (pending.has_leader_changed && pending.node_id) {
      // The new leader has had only a part of kTimeout, in which the object store may not time out.
      pending.callback(make_error(ErrorCode::kUnavailable,
                                  "the new leader of partition_id={} has not answered yet",
                                  request.partition_id()));
    } else {
      pending.callback(make_error(ErrorCode::kNoQuorum, "partition_id={} has no responsive leader",
                                  request.partition_id()));
    }
  }
  if (now >= next_retry_time_) {
    next_retry_time_ = kNever;
    for (auto& [request_id, pending] : pending_) {
      if (!pending.node_id) {
        send_to_leader(pending);
      }
    }
  }
  return pending_.empty() ? kNever : std::min(next_retry_time_, pending_.begin()->second.deadline);
}

}  // namespace tickarena
