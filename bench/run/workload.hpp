#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/node_config.hpp"
#include "base/time.hpp"

/// The load benchmark. docs/benchmark.md defines the workload file and the report.
namespace tickarena::bench {

enum class Steering : uint8_t { kWander, kConverge, kIdle };
enum class Arrival : uint8_t { kPeriodic, kPoisson, kSynchronized };
enum class CommandKind : uint8_t { kForce, kSpawn, kJoint, kRemove };

struct ClientLink {
  Duration round_trip{};
  /// Of IP packets, in each direction.
  double loss_fraction = 0;
  double bits_per_s = 0;
  /// The mean length of an outage; zero if packets are lost independently.
  Duration mean_burst{};
};

/// Times are measured from the start of the run.
struct ArenaGroup {
  std::string name;
  std::string scene_kind;
  /// The `match` of the scene document, as JSON. Empty for an arena without rules.
  std::string match_document;
  double commands_per_s = 0;
  /// Weights, indexed by CommandKind.
  std::array<double, 4> command_mix{1, 0, 0, 0};
  Steering steering = Steering::kWander;
  Arrival arrival = Arrival::kPeriodic;
  Duration start{};
  Duration stop{};
  /// The clients connect at random times within this period after `start`.
  Duration ramp{};
  double slow_fraction = 0;
  double slow_read_bytes_per_s = 0;
  double churn_per_s = 0;
  /// If false, a client that lost its router discards its view and so needs a snapshot.
  bool resumes_view = true;
  double over_limit_fraction = 0;
  double over_limit_commands_per_s = 0;
  Duration surge_at{};
  Duration surge_over{};
  double replays_per_s = 0;
  std::optional<ClientLink> link;
  /// The group exceeds the cluster's capacity on purpose, so refusals do not fail the run.
  bool may_be_refused = false;
};

/// One arena, with its group's distributions evaluated.
struct ArenaLoad {
  size_t group_index = 0;
  uint32_t body_count = 0;
  uint32_t student_count = 0;
  uint32_t spectator_count = 0;
  uint32_t surge_count = 0;
  uint64_t seed = 0;
};

enum class FaultAction : uint8_t {
  kKill,
  kPause,
  kPartition,
  kSlow,
  kWipeDisk,
  kStaleDisk,
  kDiverge,
  kRestart
};
enum class FaultScope : uint8_t { kProcess, kMachine, kQuorum, kViewers };

/// Indexed by FaultAction.
inline constexpr std::array<std::string_view, 8> kFaultActionNames = {
    "kill", "pause", "partition", "slow", "wipe_disk", "stale_disk", "diverge", "restart"};

struct Fault {
  Duration at{};
  /// Absent: the fault lasts until the load ends.
  std::optional<Duration> duration;
  FaultAction action = FaultAction::kKill;
  NodeRole role = NodeRole::kSequencer;
  bool targets_busiest = true;
  FaultScope scope = FaultScope::kProcess;
  /// For FaultScope::kViewers.
  uint32_t viewer_count = 0;
  /// For FaultAction::kSlow.
  double cpu_share = 1;

  [[nodiscard]] bool can_hit_role(NodeRole node_role) const {
    return role == node_role || scope == FaultScope::kMachine;
  }
};

/// A local cluster whose nodes lose CPU time unevenly, like virtual machines on shared hardware.
struct NoisyHosts {
  uint32_t sequencer_count = 0;
  uint32_t simulator_count = 0;
  uint32_t router_count = 0;
  uint32_t replication_factor = 0;
  /// The node at position r (from 1) in its role is stopped for `stall_share_max / r` of the time.
  double stall_share_max = 0;
  /// Stalls have exponentially distributed lengths.
  Duration mean_stall{};
};

struct Workload {
  std::string name;
  uint64_t seed = 0;
  Duration duration{};
  Duration warmup{};
  std::vector<ArenaGroup> groups;
  std::vector<ArenaLoad> arenas;
  std::vector<Fault> faults;
  std::optional<NoisyHosts> noisy_hosts;

  [[nodiscard]] const ArenaGroup& get_group(size_t arena_index) const {
    return groups[arenas[arena_index].group_index];
  }
  [[nodiscard]] bool has_links() const {
    return std::ranges::any_of(groups,
                               [](const ArenaGroup& group) { return group.link.has_value(); });
  }
};

/// Returns kInvalidArgument, naming the key and value, for an unknown key or a bad value.
[[nodiscard]] Result<Workload> parse_workload(std::string_view document);

constexpr Duration to_duration(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr int64_t to_microseconds(Duration duration) {
  return duration / 1us;
}

}  // namespace tickarena::bench
