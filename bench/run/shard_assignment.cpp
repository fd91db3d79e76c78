#include "bench/shard_assignment.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "cluster/neighborhood.hpp"
#include "proto/cluster.pb.h"

namespace tickarena::bench {
namespace {

/// A tick reaches all clients of a block at once and one thread reads them in turn, so the size of
/// a student block bounds the delay that the generator adds.
constexpr uint32_t kStudentBlockSizeMax = 50;
constexpr uint32_t kSpectatorBlockSizeMax = 1000;
/// Processes are added while their estimated use of a core exceeds this and cores remain.
constexpr double kStudentCoreShare = 0.1;
constexpr double kSpectatorCoreShare = 0.25;
/// Leaves descriptors for joins and for connections that are closing.
constexpr double kGeneratorOpenFileShare = 0.45;
constexpr double kSecondsPerMessage = 8e-6;
/// Loaded routers send a spectator several ticks per message.
constexpr double kSpectatorMessagesPerSecond = kTicksPerSecond / 2.0;
constexpr double kDecodeSecondsPerRover = 0.3e-6;

struct CostedBlock {
  pb::PlannedBlock block;
  double core_count = 0;
  uint32_t socket_count = 0;
};

using Blocks = std::vector<CostedBlock>;

double sum_core_counts(const Blocks& blocks) {
  double core_count = 0;
  for (const CostedBlock& costed : blocks) {
    core_count += costed.core_count;
  }
  return core_count;
}

Blocks make_blocks(const Workload& workload, size_t arena_index, bool has_students,
                   uint32_t socket_count_max) {
  const uint32_t sockets_per_client = has_students ? 2 : 1;
  const uint32_t size_max =
      std::clamp(socket_count_max / sockets_per_client / 4, 1U,
                 has_students ? kStudentBlockSizeMax : kSpectatorBlockSizeMax);
  const ArenaLoad& arena = workload.arenas[arena_index];
  const uint32_t count =
      has_students ? arena.student_count : arena.spectator_count + arena.surge_count;
  const double messages_per_s =
      has_students ? kTicksPerSecond + 2 * workload.get_group(arena_index).commands_per_s
                   : kSpectatorMessagesPerSecond;
  Blocks blocks;
  for (uint32_t first = 0; first < count; first += size_max) {
    CostedBlock& costed = blocks.emplace_back();
    const uint32_t size = std::min(size_max, count - first);
    costed.block.set_arena_index(arena_index);
    costed.block.set_has_students(has_students);
    costed.block.set_first_client_index(first);
    costed.block.set_client_count(size);
    costed.socket_count = size * sockets_per_client;
    costed.core_count = size * messages_per_s * kSecondsPerMessage +
                        kTicksPerSecond * arena.student_count * kDecodeSecondsPerRover;
  }
  return blocks;
}

/// Returns the hosts' neighborhoods, as if each host were a router.
Neighborhoods make_host_neighborhoods(std::span<const ArenaId> arena_ids, uint32_t host_count) {
  std::map<PartitionId, uint32_t> arena_counts;
  for (const ArenaId arena_id : arena_ids) {
    ++arena_counts[get_partition_id(arena_id)];
  }
  pb::ClusterMap map;
  for (const auto& [partition_id, arena_count] : arena_counts) {
    pb::PartitionEntry& partition = *map.add_partitions();
    partition.set_partition_id(partition_id.value);
    partition.mutable_load()->set_arena_count(arena_count);
  }
  for (uint32_t host_index = 0; host_index < host_count; ++host_index) {
    pb::NodeDescription& host = *map.add_nodes()->mutable_description();
    host.set_node_id(host_index);
    host.set_role(pb::NODE_ROLE_ROUTER);
  }
  return {map, pb::NODE_ROLE_ROUTER};
}

/// Returns the blocks of each host. Students go to a host in their arena's neighborhood, so that
/// generators beside routers load the links between nodes as the cluster's own choice does.
std::vector<Blocks> assign_hosts(const Workload& workload, std::span<const ArenaId> arena_ids,
                                 const GeneratorCapacity& capacity, uint32_t socket_count_max) {
  std::vector<Blocks> colocated_sets;
  for (size_t index = 0; index < workload.arenas.size(); ++index) {
    Blocks blocks = make_blocks(workload, index, /*has_students=*/true, socket_count_max);
    const Blocks audience = make_blocks(workload, index, /*has_students=*/false, socket_count_max);
    for (const CostedBlock& costed : audience) {
      (audience.size() == 1 ? blocks : colocated_sets.emplace_back()).push_back(costed);
    }
    colocated_sets.push_back(std::move(blocks));
  }
  std::erase_if(colocated_sets, [](const Blocks& blocks) { return blocks.empty(); });
  std::ranges::sort(colocated_sets, std::greater{}, sum_core_counts);

  const uint32_t class_host_count = capacity.host_count - capacity.audience_host_count;
  const auto class_hosts = std::views::iota(0U, class_host_count);
  const auto audience_hosts = std::views::iota(
      capacity.audience_host_count > 0 ? class_host_count : 0U, capacity.host_count);
  const Neighborhoods neighborhoods = make_host_neighborhoods(arena_ids, class_host_count);
  std::vector<Blocks> hosts(capacity.host_count);
  std::vector<double> core_counts(capacity.host_count);
  for (const Blocks& blocks : colocated_sets) {
    const bool is_class = blocks.front().block.has_students();
    const ArenaId arena_id = arena_ids[blocks.front().block.arena_index()];
    const uint32_t host_index =
        std::ranges::min(is_class ? class_hosts : audience_hosts, {}, [&](uint32_t index) {
          return std::pair(is_class && !neighborhoods.has_node(arena_id, {index}),
                           core_counts[index]);
        });
    core_counts[host_index] += sum_core_counts(blocks);
    std::ranges::copy(blocks, std::back_inserter(hosts[host_index]));
  }
  return hosts;
}

/// Divides `blocks`, which are all of one kind, among the processes of one host.
std::vector<pb::PlannedShard> assign_processes(Blocks blocks, double core_share,
                                               uint32_t process_count_max,
                                               uint32_t socket_count_max) {
  std::ranges::sort(blocks, std::greater{}, &CostedBlock::core_count);
  const size_t shard_count = std::min<size_t>(std::ceil(sum_core_counts(blocks) / core_share),
                                              std::max(1U, process_count_max));
  struct ShardLoad {
    pb::PlannedShard shard;
    double core_count = 0;
    uint32_t socket_count = 0;
  };
  std::vector<ShardLoad> loads(std::min(shard_count, blocks.size()));
  for (const CostedBlock& costed : blocks) {
    const auto is_full = [&](const ShardLoad& load) {
      return load.socket_count + costed.socket_count > socket_count_max;
    };
    ShardLoad* load = &*std::ranges::min_element(loads, {}, [&](const ShardLoad& candidate) {
      return std::pair(is_full(candidate), candidate.core_count);
    });
    if (is_full(*load)) {
      load = &loads.emplace_back();
    }
    *load->shard.add_blocks() = costed.block;
    load->core_count += costed.core_count;
    load->socket_count += costed.socket_count;
  }
  std::vector<pb::PlannedShard> shards;
  shards.reserve(loads.size());
  for (ShardLoad& load : loads) {
    shards.push_back(std::move(load.shard));
  }
  return shards;
}

}  // namespace

std::vector<pb::PlannedShard> assign_shards(const Workload& workload,
                                            std::span<const ArenaId> arena_ids,
                                            const GeneratorCapacity& capacity) {
  const auto socket_count_max =
      static_cast<uint32_t>(capacity.open_file_limit * kGeneratorOpenFileShare);
  const std::vector<Blocks> hosts = assign_hosts(workload, arena_ids, capacity, socket_count_max);
  std::vector<pb::PlannedShard> shards;
  for (uint32_t host_index = 0; host_index < hosts.size(); ++host_index) {
    for (const bool has_students : {true, false}) {
      Blocks blocks = hosts[host_index];
      std::erase_if(blocks, [&](const CostedBlock& costed) {
        return costed.block.has_students() != has_students;
      });
      const double core_share = has_students ? kStudentCoreShare : kSpectatorCoreShare;
      // A busy student process delays its reads, and that counts as the cluster's latency.
      const uint32_t process_count_max =
          has_students ? capacity.core_count / 2 : (capacity.core_count + 1) / 3;
      for (pb::PlannedShard& shard :
           assign_processes(std::move(blocks), core_share, process_count_max, socket_count_max)) {
        shard.set_host_index(host_index);
        shards.push_back(std::move(shard));
      }
    }
  }
  if (std::ranges::any_of(workload.groups,
                          [](const ArenaGroup& group) { return group.replays_per_s > 0; })) {
    shards.emplace_back().set_runs_replays(true);
  }
  return shards;
}

}  // namespace tickarena::bench
