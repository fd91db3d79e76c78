#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "fake_gateway.hpp"
#include "fake_simulator.hpp"
#include "log/consensus/log_host.hpp"
#include "roles/sequencer/leadership/sequencer_options.hpp"
#include "support/simulated_bucket.hpp"
#include "support/simulation.hpp"

namespace tickarena {

/// Three real sequencers with their log, blob store and controller, fake simulators and two fake
/// gateways, in one simulation. start_cluster() also creates the arena `arena_id`.
class SequencerFixture : public testing::Test {
 protected:
  static constexpr PartitionId kPartitionId{1};
  static constexpr NodeId kFirstSimulatorId{11};
  static constexpr NodeId kGatewayId{21};
  static constexpr NodeId kOtherGatewayId{22};
  static constexpr const char* kScene = "scene";

  struct SessionOptions {
    std::string subject = "ada";
    uint64_t session_id = 7;
    uint32_t epoch = 1;
    uint64_t first_unresolved_sequence = 0;
    uint64_t opened_tick = 0;
    NodeId gateway_id = kGatewayId;
    bool is_joinable = false;
    bool is_join = false;
  };

  struct ExportedCommand {
    uint64_t sequence = 0;
    uint64_t tick = 0;
    uint32_t index = 0;

    bool operator==(const ExportedCommand&) const = default;
  };

  SequencerFixture();
  ~SequencerFixture() override;

  void start_cluster(uint32_t simulator_count = 3);
  /// The role follows from the id.
  void start_node(NodeId node_id);
  SimulatedMachine& get_machine(NodeId node_id) { return *machines_.at(node_id); }
  FakeGateway& get_gateway(NodeId node_id = kGatewayId) { return *gateways_.at(node_id); }
  /// Fails the test if `condition` does not hold within `timeout`.
  void wait_until(const std::function<bool()>& condition, Duration timeout = 10s);
  NodeId wait_for_leader();

  /// Repeats `request` until a leader answers.
  pb::ArenaResponse call_leader(pb::ArenaRequest request);
  pb::Ticket issue_creation_ticket(const std::string& owner = "teacher");
  /// Adds no entry to the owner's home.
  pb::ArenaResponse create_arena(const std::string& key, const std::string& owner = "teacher");
  pb::ArenaDescription inspect_arena();
  /// Reads all pages, replays them against the logged hashes, and returns their commands.
  std::vector<ExportedCommand> export_commands();

  /// Waits until the session is opened or closed.
  FakeGateway::Handle& open_session(const SessionOptions& session);
  /// Submits the sequences in [first_sequence, last_sequence] at 30 per second and waits for their
  /// outcomes.
  void submit_commands(const FakeGateway::Handle& handle, uint64_t first_sequence,
                       uint64_t last_sequence);
  static std::vector<ExportedCommand> get_acknowledged_commands(const FakeGateway::Handle& handle);
  static std::vector<ExportedCommand> get_resolved_commands(const FakeGateway::Handle& handle);

  /// Watches the arena and waits until it is live on three replicas, or on all simulators.
  void watch_arena();
  [[nodiscard]] const pb::WatchedArena& get_status() { return get_gateway().statuses.back(); }
  /// Returns the number of ticks that are verified during `duration`.
  uint64_t count_verified_ticks(Duration duration);
  /// Returns the number of files on `node_id` whose path contains `path_part`.
  size_t count_files(NodeId node_id, const std::string& path_part);

  Simulation simulation;
  /// The object store of the sequencers that start while it has a value and `uses_bucket` is set.
  std::optional<SimulatedBucket> bucket;
  /// The object_store.bucket that a sequencer reports from its next start on.
  std::map<NodeId, std::string> bucket_names;
  bool uses_bucket = true;
  SequencerOptions options;
  /// Of the nodes that start from now on.
  Release release;
  /// Replaces the field of `options`, so that tests can name arenas and files.
  bool has_arena_id_gaps = false;
  LogOptions log_options{.segment_bytes = 64 << 10};
  ArenaId arena_id;
  /// An entry is valid while its process runs.
  std::map<NodeId, FakeSimulator*> simulators;
  std::map<NodeId, ClusterClient*> clusters;
  std::map<NodeId, LogHost*> log_hosts;
  /// The names passed to record_coverage().
  std::set<std::string, std::less<>> branches;

 private:
  std::map<NodeId, SimulatedMachine*> machines_;
  std::map<NodeId, FakeGateway*> gateways_;
};

}  // namespace tickarena
