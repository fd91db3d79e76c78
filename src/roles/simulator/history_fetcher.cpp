#include "roles/simulator/history_fetcher.hpp"

#include <vector>

#include "base/coverage.hpp"

namespace tickarena {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kResponseTimeout = 5s;
constexpr Duration kResponseTimeoutMax = 160s;
constexpr Duration kTimeoutCheckInterval = 1s;

using Response = std::shared_ptr<const pb::FetchResponse>;

}  // namespace

FetchId HistoryFetcher::fetch_base_state(const ReplicaKey& key, Tick last_tick,
                                         BaseStateHandler handler) {
  Fetch fetch;
  fetch.message.mutable_fetch_request()->mutable_base_state()->set_last_tick(last_tick.value);
  fetch.deliver = [last_tick, handler = std::move(handler)](const Response& response) {
    if (!response->has_base_state() || response->base_state().tick() > last_tick.value) {
      return false;
    }
    handler({response, &response->base_state()});
    return true;
  };
  return add_fetch(key, std::move(fetch));
}

FetchId HistoryFetcher::fetch_page(const ReplicaKey& key, TickRange range, bool is_urgent,
                                   PageHandler handler) {
  Fetch fetch;
  pb::TickRangeRequest& request = *fetch.message.mutable_fetch_request()->mutable_tick_range();
  request.set_first_tick(range.first.value);
  request.set_last_tick(range.last.value);
  request.set_is_urgent(is_urgent);
  fetch.deliver = [range, handler = std::move(handler)](const Response& response) {
    if (response->page().tick_count() == 0 || !validate_page(response->page(), range.first)) {
      return false;
    }
    handler({response, &response->page()});
    return true;
  };
  return add_fetch(key, std::move(fetch));
}

FetchId HistoryFetcher::add_fetch(const ReplicaKey& key, Fetch fetch) {
  last_fetch_id_ = last_fetch_id_.next();
  fetch.message.mutable_fetch_request()->set_request_id(last_fetch_id_.value);
  fetch.message.mutable_fetch_request()->set_arena_id(key.arena_id.value);
  fetch.message.mutable_fetch_request()->set_log_generation(key.generation.value);
  fetch.response_timeout = kResponseTimeout;
  fetches_.emplace(last_fetch_id_, std::move(fetch));
  enqueue_fetch(last_fetch_id_);
  return last_fetch_id_;
}

void HistoryFetcher::enqueue_fetch(FetchId fetch_id) {
  if (const auto entry = fetches_.find(fetch_id); entry != fetches_.end()) {
    const bool is_urgent = entry->second.message.fetch_request().tick_range().is_urgent();
    (is_urgent ? urgent_queue_ : bulk_queue_).push_back(fetch_id);
  }
}

void HistoryFetcher::cancel_fetch(FetchId fetch_id) {
  fetches_.erase(fetch_id);
  erase_sent_fetch(fetch_id);
}

void HistoryFetcher::erase_sent_fetch(FetchId fetch_id) {
  if (const auto node = sent_fetches_.extract(fetch_id); node && node.mapped().is_bulk) {
    --sent_bulk_count_;
  }
}

void HistoryFetcher::handle_response(const Response& response, Instant now) {
  const FetchId fetch_id{response->request_id()};
  if (!sent_fetches_.contains(fetch_id)) {
    return;
  }
  erase_sent_fetch(fetch_id);
  auto node = fetches_.extract(fetch_id);
  if (!node.mapped().deliver(response)) {
    record_coverage("simulator.fetch_retry");
    fetches_.insert(std::move(node));
    retry_queue_.emplace_back(now + kRetryDelay, fetch_id);
  }
}

void HistoryFetcher::handle_leader_change() {
  resend_fetches_if([this](ArenaId arena_id, const SentFetch& sent) {
    return leaders_.find_leader(arena_id) != sent.node_id;
  });
}

void HistoryFetcher::resend_fetches_if(
    const std::function<bool(ArenaId, const SentFetch&)>& predicate) {
  std::vector<FetchId> fetch_ids;
  for (const auto& [fetch_id, sent] : sent_fetches_) {
    if (predicate({fetches_.at(fetch_id).message.fetch_request().arena_id()}, sent)) {
      fetch_ids.push_back(fetch_id);
    }
  }
  for (const FetchId fetch_id : fetch_ids) {
    record_coverage("simulator.fetch_resend");
    erase_sent_fetch(fetch_id);
    enqueue_fetch(fetch_id);
  }
}

void HistoryFetcher::send_fetch(FetchId fetch_id, Instant now) {
  const auto entry = fetches_.find(fetch_id);
  if (entry == fetches_.end()) {
    return;
  }
  const pb::SimulatorMessage& message = entry->second.message;
  const ArenaId arena_id{message.fetch_request().arena_id()};
  const std::optional<NodeId> node_id = leaders_.find_leader(arena_id);
  if (!node_id) {
    retry_queue_.emplace_back(now + kRetryDelay, fetch_id);
    return;
  }
  const bool is_bulk = !message.fetch_request().tick_range().is_urgent();
  sent_fetches_[fetch_id] = {*node_id, now + entry->second.response_timeout, is_bulk};
  sent_bulk_count_ += is_bulk ? 1 : 0;
  leaders_.send_message(arena_id, message);
}

Instant HistoryFetcher::poll(Instant now, bool may_start_bulk) {
  if (now >= next_timeout_check_time_) {
    next_timeout_check_time_ = now + kTimeoutCheckInterval;
    for (const auto& [fetch_id, sent] : sent_fetches_) {
      if (now >= sent.timeout_time) {
        Duration& timeout = fetches_.at(fetch_id).response_timeout;
        timeout = std::min(2 * timeout, kResponseTimeoutMax);
      }
    }
    resend_fetches_if([now](ArenaId, const SentFetch& sent) { return now >= sent.timeout_time; });
  }
  for (; !retry_queue_.empty() && retry_queue_.front().first <= now; retry_queue_.pop_front()) {
    enqueue_fetch(retry_queue_.front().second);
  }
  for (; !urgent_queue_.empty(); urgent_queue_.pop_front()) {
    send_fetch(urgent_queue_.front(), now);
  }
  for (; may_start_bulk && sent_bulk_count_ < kBulkWindowSize && !bulk_queue_.empty();
       bulk_queue_.pop_front()) {
    send_fetch(bulk_queue_.front(), now);
  }
  return std::min(retry_queue_.empty() ? kNever : retry_queue_.front().first,
                  sent_fetches_.empty() ? kNever : next_timeout_check_time_);
}

}  // namespace tickarena
