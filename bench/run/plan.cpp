#include "bench/plan.hpp"

#include "base/hash.hpp"

namespace tickarena::bench {
namespace {

constexpr uint32_t kPlanVersion = 1;

}  // namespace

Result<void> save_plan(pb::BenchmarkPlan message, const std::filesystem::path& path) {
  message.set_version(kPlanVersion);
  return write_private_file(path, message.SerializeAsString());
}

Result<Plan> load_plan(const std::filesystem::path& path) {
  const Result<std::string> bytes = read_text_file(path, kProtobufFileBytesMax);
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

Result<std::vector<pb::ShardRecord>> load_records(const Plan& plan, uint32_t host_index,
                                                  const std::filesystem::path& directory) {
  std::vector<pb::ShardRecord> records;
  for (int index = 0; index < plan.message.shards_size(); ++index) {
    if (plan.message.shards(index).host_index() == host_index) {
      auto record = load_record<pb::ShardRecord>(plan, get_record_path(directory, index));
      TICKARENA_RETURN_IF_ERROR(record);
      records.push_back(std::move(*record));
    }
  }
  return records;
}

}  // namespace tickarena::bench
