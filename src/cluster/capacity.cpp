#include "cluster/capacity.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <vector>

#include "base/limits.hpp"
#include "cluster/resource_limits.hpp"
#include "cluster/simulator_load.hpp"

namespace tickarena {
namespace {

struct CpuSetUsage {
  double other_role_core_count = 0;
  int simulator_count = 0;
  std::set<std::string_view> zones;
};

struct ZoneCapacity {
  double core_limit = 0;
  /// The load of other roles on the simulators' cores, which the other zones would take over.
  double other_role_core_count = 0;
};

bool is_simulator_in_service(const pb::NodeEntry& node) {
  return node.description().role() == pb::NODE_ROLE_SIMULATOR && node.is_alive() &&
         !node.is_drain_requested();
}

std::map<uint64_t, CpuSetUsage> sum_cpu_sets(std::span<const LoadedNode> nodes) {
  std::map<uint64_t, CpuSetUsage> cpu_sets;
  for (const auto& [entry, load, simulator_load] : nodes) {
    if (!entry->is_alive() || load->cpu_set_id() == 0) {
      continue;
    }
    CpuSetUsage& usage = cpu_sets[load->cpu_set_id()];
    if (is_simulator_in_service(*entry)) {
      ++usage.simulator_count;
      usage.zones.insert(entry->description().zone());
    } else if (entry->description().role() != pb::NODE_ROLE_SIMULATOR) {
      usage.other_role_core_count += get_live_core_count(entry->description().role(), *load);
    }
  }
  return cpu_sets;
}

/// Returns the part of `core_limit` of which two of three replicas fit after the loss of any zone.
double apply_zone_reserve(double core_limit,
                          const std::map<std::string_view, ZoneCapacity>& zones) {
  // The reserve is in use while a zone is down.
  if (zones.size() < 2 ||
      std::ranges::any_of(zones, [](const auto& zone) { return zone.second.core_limit == 0; })) {
    return core_limit;
  }
  double limit = core_limit;
  for (const auto& [name, zone] : zones) {
    const double surviving_limit = core_limit - zone.core_limit - zone.other_role_core_count;
    limit = std::min(limit, surviving_limit * limits::kReplicaCount / (limits::kReplicaCount - 1));
  }
  return limit;
}

Budget sum_memory(std::span<const LoadedNode> nodes) {
  Budget memory_mib;
  // Each report has the usage of its whole group, but only its own reservations.
  std::map<uint64_t, double> group_used_mibs;
  for (const auto& [entry, load, simulator_load] : nodes) {
    if (!is_simulator_in_service(*entry)) {
      continue;
    }
    const double limit_mib = load->memory_limit_mib();
    if (limit_mib == 0) {
      return Capacity().memory_mib;
    }
    const uint64_t group_id =
        load->memory_group_id() != 0 ? load->memory_group_id() : entry->description().node_id();
    const auto [group, is_new] = group_used_mibs.try_emplace(group_id, 0);
    group->second = std::max(group->second, load->memory_utilization() * limit_mib);
    memory_mib.limit += is_new ? kMemoryUtilizationMax * limit_mib : 0;
    memory_mib.reserved += simulator_load->reserved_memory_mib();
  }
  for (const auto& [group_id, used_mib] : group_used_mibs) {
    memory_mib.reserved += used_mib;
  }
  return memory_mib;
}

double find_simulator_memory_mib_min(std::span<const LoadedNode> nodes) {
  double memory_mib_min = Capacity().simulator_memory_mib_min;
  std::map<uint64_t, int> member_counts;
  for (const auto& [entry, load, simulator_load] : nodes) {
    if (is_simulator_in_service(*entry) && load->memory_limit_mib() != 0) {
      const int member_count =
          load->memory_group_id() != 0 ? ++member_counts[load->memory_group_id()] : 1;
      memory_mib_min =
          std::min(memory_mib_min, static_cast<double>(load->memory_limit_mib()) / member_count);
    }
  }
  return memory_mib_min;
}

}  // namespace

Capacity compute_capacity(std::span<const LoadedNode> nodes) {
  const std::map<uint64_t, CpuSetUsage> cpu_sets = sum_cpu_sets(nodes);
  Capacity capacity{.memory_mib = sum_memory(nodes),
                    .simulator_memory_mib_min = find_simulator_memory_mib_min(nodes)};
  std::map<std::string_view, ZoneCapacity> zones;
  std::vector<uint32_t> congestion_durations_ms;
  for (const auto& [entry, load, simulator_load] : nodes) {
    if (entry->description().role() != pb::NODE_ROLE_SIMULATOR) {
      continue;
    }
    ZoneCapacity& zone = zones[entry->description().zone()];
    if (entry->is_alive()) {
      // A replica's cost is elapsed time, which a busy host inflates; CPU time is not inflated.
      capacity.cores.reserved += std::min(load->replica_core_count(), load->busy_core_count()) +
                                 simulator_load->reserved_core_count();
      capacity.hot_cores.reserved += simulator_load->hot_core_count();
    }
    if (!is_simulator_in_service(*entry)) {
      continue;
    }
    const double core_count = get_usable_core_count(*load);
    double limit = kSimulatorUtilizationMax * core_count;
    if (const auto cpu_set = cpu_sets.find(load->cpu_set_id()); cpu_set != cpu_sets.end()) {
      const CpuSetUsage& usage = cpu_set->second;
      const double other_share = usage.other_role_core_count / usage.simulator_count;
      limit =
          std::min(limit, kCpuSetUtilizationMax * core_count / usage.simulator_count - other_share);
      zone.other_role_core_count += other_share;
    }
    zone.core_limit += limit;
    capacity.cores.limit += limit;
    // The cost of a hot replica is elapsed time, which includes stolen time.
    capacity.hot_cores.limit += kHotThreadUtilizationMax * (simulator_load->thread_count() != 0
                                                                ? simulator_load->thread_count()
                                                                : get_nominal_core_count(*load));
    capacity.has_established_arenas |= simulator_load->is_established();
    capacity.replica_count += load->replica_count();
    congestion_durations_ms.push_back(simulator_load->congestion_duration_ms());
  }
  if (!congestion_durations_ms.empty()) {
    std::ranges::sort(congestion_durations_ms);
    capacity.congestion_duration =
        congestion_durations_ms[(congestion_durations_ms.size() - 1) / 2] * 1ms;
  }
  // Zones that share cores lose none of them alone.
  if (std::ranges::none_of(cpu_sets, [](const auto& set) { return set.second.zones.size() > 1; })) {
    capacity.cores.limit = apply_zone_reserve(capacity.cores.limit, zones);
  }
  return capacity;
}

}  // namespace tickarena
