#include "bench/plan.hpp"

#include <algorithm>
#include <cmath>

#include "base/hash.hpp"
#include "config/text_file.hpp"

namespace tickarena::bench {
namespace {

constexpr uint32_t kPlanVersion = 1;
constexpr size_t kFileBytesMax = (size_t{2} << 30) - 1;

/// A tick reaches all clients of a block at once and one thread reads them in turn, so the size of
/// a student block bounds the delay that the generator adds.
constexpr uint32_t kStudentBlockSizeMax = 50;
constexpr uint32_t kSpectatorBlockSizeMax = 1000;
/// Processes are added while their estimated use of a core exceeds this and cores remain.
constexpr double kStudentCoreShare = 0.1;
constexpr double kSpectatorCoreShare = 0.5;
/// Leaves descriptors for joins and for connections that are closing.
constexpr double kOpenFileShare = 0.45;
constexpr double kSecondsPerMessage = 8e-6;
constexpr double kDecodeSecondsPerRover = 0.3e-6;

struct CostedBlock {
  pb::PlannedBlock block;
  double core_count = 0;
  uint32_t socket_count = 0;
};

std::vector<CostedBlock> make_blocks(const Workload& workload, bool has_students,
                                     uint32_t socket_count_max) {
  const uint32_t sockets_per_client = has_students ? 2 : 1;
  const uint32_t size_max =
      std::clamp(socket_count_max / sockets_per_client / 4, 1U,
                 has_students ? kStudentBlockSizeMax : kSpectatorBlockSizeMax);
  std::vector<CostedBlock> blocks;
  for (size_t arena_index = 0; arena_index < workload.arenas.size(); ++arena_index) {
    const ArenaLoad& arena = workload.arenas[arena_index];
    const uint32_t count =
        has_students ? arena.student_count : arena.spectator_count + arena.surge_count;
    const double messages_per_s =
        kTicksPerSecond + (has_students ? 2 * workload.get_group(arena_index).commands_per_s : 0);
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
  }
  std::ranges::sort(blocks, std::greater{}, &CostedBlock::core_count);
  return blocks;
}

void add_shards(const Workload& workload, const GeneratorCapacity& capacity, bool has_students,
                std::vector<pb::PlannedShard>& shards) {
  const auto socket_count_max = static_cast<uint32_t>(capacity.open_file_limit * kOpenFileShare);
  const std::vector<CostedBlock> blocks = make_blocks(workload, has_students, socket_count_max);
  double core_count = 0;
  for (const CostedBlock& costed : blocks) {
    core_count += costed.core_count;
  }
  const double core_share = has_students ? kStudentCoreShare : kSpectatorCoreShare;
  const size_t shard_count = std::min<size_t>(
      std::ceil(core_count / core_share), std::max(capacity.host_count, capacity.core_count / 3));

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
  for (ShardLoad& load : loads) {
    shards.push_back(std::move(load.shard));
  }
}

}  // namespace

std::vector<pb::PlannedShard> assign_shards(const Workload& workload,
                                            const GeneratorCapacity& capacity) {
  std::vector<pb::PlannedShard> shards;
  add_shards(workload, capacity, /*has_students=*/true, shards);
  add_shards(workload, capacity, /*has_students=*/false, shards);
  if (std::ranges::any_of(workload.groups,
                          [](const ArenaGroup& group) { return group.replays_per_s > 0; })) {
    shards.emplace_back().set_runs_replays(true);
  }
  return shards;
}

Result<void> save_plan(pb::BenchmarkPlan message, const std::filesystem::path& path) {
  message.set_version(kPlanVersion);
  return write_private_file(path, message.SerializeAsString());
}

Result<Plan> load_plan(const std::filesystem::path& path) {
  const Result<std::string> bytes = read_text_file(path, kFileBytesMax);
  TICKARENA_RETURN_IF_ERROR(bytes);
  Plan plan{.checksum = hash_bytes(*bytes)};
  if (!plan.message.ParseFromString(*bytes) || plan.message.version() != kPlanVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} is not a plan of version {}",
                      path.string(), kPlanVersion);
  }
  Result<Workload> workload = parse_workload(plan.message.workload());
  TICKARENA_RETURN_IF_ERROR(workload);
  plan.workload = std::move(*workload);
  if (std::ssize(plan.workload.arenas) != plan.message.arenas_size() ||
      plan.message.gateway_urls().empty() || plan.message.host_count() == 0) {
    return make_error(ErrorCode::kCorruptData, "plan {} is incomplete", path.string());
  }
  return plan;
}

std::filesystem::path get_record_path(const std::filesystem::path& directory, size_t shard_index) {
  return directory / fmt::format("shard-{}.record", shard_index);
}

Result<std::vector<pb::ShardRecord>> load_records(const Plan& plan,
                                                  const std::filesystem::path& directory) {
  std::vector<pb::ShardRecord> records(plan.message.shards_size());
  for (size_t index = 0; index < records.size(); ++index) {
    const std::filesystem::path path = get_record_path(directory, index);
    const Result<std::string> bytes = read_text_file(path, kFileBytesMax);
    TICKARENA_RETURN_IF_ERROR(bytes);
    if (!records[index].ParseFromString(*bytes) ||
        records[index].plan_checksum() != plan.checksum) {
      return make_error(ErrorCode::kCorruptData, "{} is not a record of this plan", path.string());
    }
  }
  return records;
}

}  // namespace tickarena::bench
