#include "log/consensus/plan_store.hpp"

#include <spdlog/spdlog.h>

#include "base/hash.hpp"
#include "log/storage/whole_file.hpp"

namespace tickarena::raft {
namespace {

// Layout of the file: checksum of the rest (8 bytes), version (4), StoredRecoveryPlans.
constexpr uint32_t kPlanFileVersion = 1;
constexpr const char* kPlanDirectory = "log";
constexpr const char* kPlanPath = "log/recovery-plans";
constexpr Duration kPlanRetryInterval = 500ms;

PlanStore::Plans::key_type make_plan_key(const pb::RecoveryPlan& plan) {
  return {PartitionId{plan.partition_id()}, LogId{plan.log_id()}};
}

const pb::RecoveryPlan& select_plan(const PlanStore::Plans& plans, PartitionId partition_id,
                                    LogId log_id) {
  const auto entry = plans.find({partition_id, log_id});
  return entry != plans.end() ? entry->second : pb::RecoveryPlan::default_instance();
}

Result<void> write_recovery_plans(FileSystem& file_system, const pb::StoredRecoveryPlans& stored) {
  Bytes body;
  ByteWriter(body).write(kPlanFileVersion);
  body += stored.SerializeAsString();
  Bytes content;
  ByteWriter(content).write(hash_bytes(body));
  TICKARENA_RETURN_IF_ERROR(replace_file(file_system, kPlanPath, content + body));
  return file_system.sync_directory(kPlanDirectory);
}

}  // namespace

Result<std::optional<pb::StoredRecoveryPlans>> read_recovery_plans(FileSystem& file_system) {
  const Result<std::optional<Bytes>> content = read_file_if_readable(file_system, kPlanPath);
  if (!content && content.error().code == ErrorCode::kNotFound) {
    return pb::StoredRecoveryPlans();
  }
  TICKARENA_RETURN_IF_ERROR(content);
  ByteReader reader(*content ? ByteView(**content) : ByteView());
  if (const auto checksum = reader.read<uint64_t>();
      checksum == hash_bytes(reader.get_remaining())) {
    if (const auto version = reader.read<uint32_t>(); version != kPlanFileVersion) {
      return make_error(ErrorCode::kUnsupportedVersion, "{} has version={}, expected {}", kPlanPath,
                        version, kPlanFileVersion);
    }
    if (pb::StoredRecoveryPlans stored; stored.ParseFromString(Bytes(reader.get_remaining()))) {
      return stored;
    }
  }
  spdlog::warn("{} is damaged; peers supply whatever it held", kPlanPath);
  return std::nullopt;
}

PlanStore::PlanStore(Environment& environment, const std::optional<pb::StoredRecoveryPlans>& stored)
    : environment_(environment) {
  if (!stored) {
    write_time_ = environment.get_time();
    return;
  }
  history_id_ = {stored->cluster_history_id()};
  for (const pb::RecoveryPlan& plan : stored->plans()) {
    plans_[make_plan_key(plan)] = plan;
  }
  synced_plans_ = plans_;
}

bool PlanStore::add_plan(const pb::RecoveryPlan& plan) {
  const auto present = plans_.find(make_plan_key(plan));
  if (plan.generation() <= (present == plans_.end() ? 0 : present->second.generation())) {
    return false;
  }
  plans_[make_plan_key(plan)] = plan;
  write_time_ = environment_.get_time();
  return true;
}

const pb::RecoveryPlan& PlanStore::get_plan(PartitionId partition_id, LogId log_id) const {
  return select_plan(plans_, partition_id, log_id);
}

const pb::RecoveryPlan& PlanStore::get_synced_plan(PartitionId partition_id, LogId log_id) const {
  return select_plan(synced_plans_, partition_id, log_id);
}

Instant PlanStore::poll(ClusterHistoryId history_id) {
  if (history_id != kNoHistory && history_id != history_id_) {
    if (!plans_.empty()) {
      write_time_ = environment_.get_time();
    }
    if (std::exchange(history_id_, history_id) != kNoHistory) {
      plans_.clear();
      synced_plans_.clear();
      has_changed_ = true;
    }
  }
  if (write_time_ != kNever && !is_writing_ && environment_.get_time() >= write_time_) {
    start_write();
  }
  return is_writing_ ? kNever : write_time_;
}

void PlanStore::start_write() {
  is_writing_ = true;
  write_time_ = kNever;
  pb::StoredRecoveryPlans stored;
  stored.set_cluster_history_id(history_id_.value);
  for (const auto& [partition_id, plan] : plans_) {
    *stored.add_plans() = plan;
  }
  const auto result = std::make_shared<Result<void>>();
  environment_.run_task(
      TaskQueue::kDisk, kNever,
      [this, result, stored = std::move(stored)] {
        *result = write_recovery_plans(environment_.get_file_system(), stored);
      },
      [this, result, written_plans = plans_] {
        is_writing_ = false;
        if (*result) {
          synced_plans_ = written_plans;
          has_changed_ = true;
          return;
        }
        spdlog::warn("{} cannot be written, retrying: {}", kPlanPath, result->error().message);
        write_time_ = environment_.get_time() + kPlanRetryInterval;
      });
}

}  // namespace tickarena::raft
