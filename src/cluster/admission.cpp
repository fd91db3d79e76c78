#include "cluster/admission.hpp"

#include <algorithm>
#include <map>

#include "base/limits.hpp"
#include "cluster/lateness.hpp"
#include "cluster/resource_limits.hpp"

namespace tickarena {
namespace {

constexpr double kAdmissionLateShareMax = 0.02;
constexpr double kCpuSetUtilizationMax = 0.8;
/// Below either value, lateness has another cause than the cluster's load.
constexpr double kIdleUtilizationMax = 0.3;
constexpr size_t kIdleArenaCountMax = 16;
/// Of all roles together, for 30 students.
constexpr double kClassCoreCount = 0.05;

struct CpuSetLoad {
  double core_count = 0;
  double busy_core_count = 0;
};

struct RoleLoad {
  double node_count = 0;
  double utilization_sum = 0;
  double late_share_sum = 0;
};

uint64_t get_cpu_set_id(const pb::NodeEntry& node) {
  return node.load().cpu_set_id() != 0 ? node.load().cpu_set_id() : node.description().node_id();
}

}  // namespace

Result<double> estimate_spare_arena_count(const pb::ClusterMap& map) {
  std::map<uint64_t, CpuSetLoad> cpu_sets;
  size_t replica_count = 0;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.is_alive()) {
      CpuSetLoad& cpu_set = cpu_sets[get_cpu_set_id(node)];
      cpu_set.core_count = get_usable_core_count(node.load());
      cpu_set.busy_core_count += node.load().busy_core_count();
      replica_count += node.load().replica_count();
    }
  }
  std::map<pb::NodeRole, RoleLoad> roles;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.is_alive() && !node.is_draining() && node.load().core_count() > 0) {
      const CpuSetLoad& cpu_set = cpu_sets[get_cpu_set_id(node)];
      RoleLoad& role = roles[node.description().role()];
      ++role.node_count;
      role.utilization_sum += cpu_set.busy_core_count / cpu_set.core_count;
      role.late_share_sum += node.load().late_tick_share();
    }
  }
  double utilization = 0;
  double late_share = 0;
  for (const auto& [role, load] : roles) {
    utilization = std::max(utilization, load.utilization_sum / load.node_count);
    late_share = std::max(late_share, load.late_share_sum / load.node_count);
  }
  const size_t arena_count = replica_count / limits::kReplicaCount;
  if (arena_count >= kIdleArenaCountMax && utilization > kIdleUtilizationMax &&
      (late_share > kAdmissionLateShareMax || utilization > kCpuSetUtilizationMax)) {
    return make_error(
        ErrorCode::kOverloaded,
        "the cluster is at capacity: {} running arenas use {:.0f}% of a role's cores, "
        "and {:.1f}% of their ticks are more than {} ms late",
        arena_count, 100 * utilization, 100 * late_share, kTickAgeMax / 1ms);
  }
  double free_core_count = 0;
  for (const auto& [id, cpu_set] : cpu_sets) {
    free_core_count += kCpuSetUtilizationMax * cpu_set.core_count - cpu_set.busy_core_count;
  }
  return std::max(free_core_count / kClassCoreCount,
                  static_cast<double>(kIdleArenaCountMax) - static_cast<double>(arena_count));
}

}  // namespace tickarena
