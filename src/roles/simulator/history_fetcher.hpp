#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "roles/simulator/leader_links.hpp"
#include "roles/simulator/tick_queue.hpp"

namespace tickarena {

using FetchId = StrongId<struct FetchIdTag, uint64_t>;

/// Pulls base states and history pages from leaders. Repeats a request across errors, timeouts and
/// leader changes until it gets a valid answer or is cancelled.
class HistoryFetcher {
 public:
  using BaseStateHandler = std::function<void(const std::shared_ptr<const pb::BaseState>&)>;
  using PageHandler = std::function<void(const std::shared_ptr<const pb::HistoryPage>&)>;

  /// Requests on Lane::kBulk that await their answer; further ones wait in order.
  static constexpr size_t kBulkWindowSize = 16;

  explicit HistoryFetcher(LeaderLinks& leaders) : leaders_(leaders) {}

  /// Fetches the newest base state at or before `last_tick`.
  FetchId fetch_base_state(const ReplicaKey& key, Tick last_tick, BaseStateHandler handler);
  /// Fetches a valid page that starts at `range.first` and is not empty. An urgent request does
  /// not wait for others.
  FetchId fetch_page(const ReplicaKey& key, TickRange range, bool is_urgent, PageHandler handler);
  /// Ignores a fetch that has ended.
  void cancel_fetch(FetchId fetch_id);

  void handle_response(const std::shared_ptr<const pb::FetchResponse>& response, Instant now);
  /// Sends again the requests that went to a node other than their arena's present leader.
  void handle_leader_change();
  /// Sends waiting requests, bulk ones only if `may_start_bulk`. Returns the next deadline.
  Instant poll(Instant now, bool may_start_bulk);

 private:
  struct Fetch {
    pb::SimulatorMessage message;
    /// Returns false for an unusable response. Otherwise it has called the user's handler.
    std::function<bool(const std::shared_ptr<const pb::FetchResponse>&)> deliver;
    /// Doubles with each timeout. The leader answers every copy of a request, so on a slow link
    /// copies at a fixed interval would delay the next response more in each round.
    Duration response_timeout{};
  };

  struct SentFetch {
    NodeId node_id;
    Instant timeout_time;
    bool is_bulk = false;
  };

  FetchId add_fetch(const ReplicaKey& key, Fetch fetch);
  void enqueue_fetch(FetchId fetch_id);
  void send_fetch(FetchId fetch_id, Instant now);
  void erase_sent_fetch(FetchId fetch_id);
  void resend_fetches_if(const std::function<bool(ArenaId, const SentFetch&)>& predicate);

  LeaderLinks& leaders_;
  FetchId last_fetch_id_;
  std::map<FetchId, Fetch> fetches_;
  // A fetch is in one of the next four. The queues may also hold the ids of cancelled ones.
  std::deque<FetchId> urgent_queue_;
  std::deque<FetchId> bulk_queue_;
  std::deque<std::pair<Instant, FetchId>> retry_queue_;
  std::map<FetchId, SentFetch> sent_fetches_;
  size_t sent_bulk_count_ = 0;
  Instant next_timeout_check_time_{};
};

}  // namespace tickarena
