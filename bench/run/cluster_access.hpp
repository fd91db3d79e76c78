#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "bench/plan.hpp"
#include "client/native/gateway_api.hpp"
#include "runtime/runtime.hpp"

namespace tickarena::bench {

/// Blocking calls to the HTTP API of a plan's cluster, for one thread.
class ClusterAccess {
 public:
  static Result<std::unique_ptr<ClusterAccess>> create(const pb::BenchmarkPlan& plan);

  /// Creates arena `arena_index` of `workload`, and its share links.
  Result<pb::PlannedArena> create_arena(const std::string& admin_token, const Workload& workload,
                                        size_t arena_index);
  Result<ArenaDetails> get_arena(const pb::PlannedArena& arena);
  /// Passes `consume_page` the history of `arena`, up to at least the tick that was committed at
  /// the start of the call.
  Result<void> read_history(const pb::PlannedArena& arena,
                            const std::function<void(const pb::HistoryPage&)>& consume_page);

 private:
  ClusterAccess(std::unique_ptr<Runtime> runtime, const pb::BenchmarkPlan& plan);

  /// Repeats `send_request` while its error is retryable, for a limited time.
  template <typename Value>
  Result<Value> call_api(const std::function<void(GatewayApi::Callback<Value>)>& send_request);

  std::unique_ptr<Runtime> runtime_;
  GatewayApi api_;
};

/// Runs `task` for each index below `task_count`, in order of index, on `thread_count` threads.
/// Starts no further task after one fails, and returns that error.
Result<void> run_cluster_tasks(
    const pb::BenchmarkPlan& plan, size_t task_count, size_t thread_count,
    const std::function<Result<void>(ClusterAccess& access, size_t index)>& task);

}  // namespace tickarena::bench
