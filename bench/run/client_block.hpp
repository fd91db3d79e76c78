#pragma once

#include <memory>
#include <vector>

#include "bench/plan.hpp"
#include "bench/viewer.hpp"

namespace tickarena::bench {

/// After the last command is sent, clients wait this long for outstanding outcomes and ticks.
inline constexpr Duration kDrainTimeout = 20s;

/// Runs the clients of a pb::PlannedBlock from their join to their end. One of them decodes every
/// frame. Timers refer to it, so it must live until the event loop stops.
class ClientBlock {
 public:
  /// Calls `on_finished` after the last client has left.
  ClientBlock(ShardContext& shard, const Plan& plan, const pb::PlannedBlock& block,
              Task on_finished);

 private:
  void add_initial_client(const ArenaLoad& arena, uint32_t client_index, bool is_student);
  ViewerOptions make_viewer_options(Duration connect_at);
  void schedule_churn(Duration previous_time);
  void replace_spectator(Duration due);
  /// Samples every status, and ends the block once its clients are drained.
  void inspect_clients();
  void handle_arena_state(const Result<ArenaDetails>& arena);
  void disconnect_clients();

  const pb::PlannedArena& arena_;
  BlockContext context_;
  Task on_finished_;
  std::vector<std::unique_ptr<Viewer>> viewers_;
  /// Replaced by churn; their timers may still be pending.
  std::vector<std::unique_ptr<Viewer>> departed_viewers_;
  const Viewer* decoder_ = nullptr;
  bool has_slow_viewer_ = false;
  bool has_load_ended_ = false;
  bool has_extended_drain_ = false;
  Duration drain_deadline_ = Duration::max();
};

}  // namespace tickarena::bench
