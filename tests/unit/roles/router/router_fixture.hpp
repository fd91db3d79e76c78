#pragma once

#include <gtest/gtest.h>

#include <map>

#include "mock_upstream.hpp"
#include "recording_viewer.hpp"
#include "roles/router/router.hpp"

namespace tickarena {

struct ViewerOptions {
  Role role = Role::kSpectator;
  NodeId router_id{21};
  std::optional<view::FrameHeader> resume_from;
  Duration token_lifetime = 1h;
  /// By default, each viewer is a new identity.
  std::optional<std::string> subject;
  uint64_t link_id = 0;
  bool is_pinned = false;
};

/// Real routers between a mock upstream and recording viewers, on a simulated network. The arena
/// ticks from the start, with replicas 1 to 3 on simulators 11 to 13.
class RouterFixture : public testing::Test {
 protected:
  static constexpr NodeId kLeaderId{1};
  static constexpr NodeId kFollowerId{2};
  static constexpr NodeId kSimulatorA{11};
  static constexpr NodeId kSimulatorB{12};
  static constexpr NodeId kSimulatorC{13};
  /// Hosts no replica at the start.
  static constexpr NodeId kSpareSimulator{14};
  static constexpr NodeId kRouterA{21};
  static constexpr NodeId kRouterB{22};

  explicit RouterFixture(size_t body_count = 50, const SimulationOptions& options = {});

  /// Starts a router with `extra_loop_count` viewer loops and waits for its links.
  Router& start_router(NodeId node_id, RouterOptions options = {}, int extra_loop_count = 2);
  /// Starts a router whose viewer loop runs on `loop_machine`, where it can be paused alone.
  void start_split_router(NodeId node_id, SimulatedMachine& loop_machine);
  /// Starts a log generation in the leader's status, and 500 ms later in the simulators. Expects
  /// that `viewer` gets no frame or reading in between.
  void start_generation(const RecordingViewer& viewer);
  /// Cuts the simulators from the sequencers, so that no relay bypasses a fault of their links.
  void block_relays();
  void kill_node(NodeId node_id);
  void set_leader(NodeId node_id, bool is_leader);
  /// Logs a new replica on `node_id` in place of the one on `old_node_id`, and returns its id.
  ReplicaId replace_replica(NodeId old_node_id, NodeId node_id);
  void publish_status();
  void publish_map();
  pb::NodeEntry& get_map_entry(NodeId node_id);

  RecordingViewer& connect_viewer(const ViewerOptions& options = {});
  /// Connects and sends `first_message` instead of a valid Subscribe.
  RecordingViewer& connect_raw_viewer(Bytes first_message);
  /// Connects a viewer and waits until it is live.
  RecordingViewer& join_viewer(const ViewerOptions& options = {});
  [[nodiscard]] bool wait_until_live(const RecordingViewer& viewer, Duration timeout = 2s);
  std::string sign_token(const TokenClaims& claims) const;
  [[nodiscard]] int count_source_snapshots() const;
  static std::string get_host(NodeId node_id);

  // Processes refer to these, so they precede the simulation.
  ReferenceStream stream_;
  pb::WatchedArena status_;
  Simulation simulation_;
  pb::ClusterMap map_;
  std::map<NodeId, SimulatedMachine*> machines_;
  std::map<NodeId, MockSequencer*> sequencers_;
  std::map<NodeId, MockSimulator*> simulators_;
  Environment* viewer_environment_ = nullptr;
  /// Of all routers.
  std::vector<Environment*> viewer_loops_;
  bool is_ticking_ = true;

 private:
  NodeLinks& start_node(NodeId node_id, pb::NodeRole role);
  Router& add_router(NodeLinks& links, RouterOptions options,
                     const std::vector<Environment*>& loops);
  void run_tick();

  TokenAuthority authority_;
  int identity_count_ = 0;
  SimulatedMachine& viewer_machine_;
  Term term_;
  uint32_t last_replica_id_ = 0;
};

}  // namespace tickarena
