#include "app/migration/migration_plan.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "app/migration/blob_plan.hpp"
#include "app/migration/log_comparison.hpp"
#include "base/hash.hpp"
#include "log/consensus/raft_log.hpp"

namespace tickarena {
namespace {

using raft::decode;
using raft::NodeSet;

constexpr std::string_view kRemedy =
    "omit each directory that is foreign or outdated, and name its node with --missing-node; if "
    "that is a majority, see `tickarena log force-recovery` after the migration";

uint64_t hash_inventories(const Inventories& inventories) {
  std::string text;
  for (const auto& [node_id, inventory] : inventories) {
    std::map<uint32_t, std::pair<uint64_t, uint64_t>> log_ends;
    for (const auto& [partition_id, log] : inventory.logs()) {
      if (has_payloads(log)) {
        log_ends[partition_id] = {log.last().term(), log.last().index()};
      }
    }
    if (!inventory.logs().empty()) {
      text += fmt::format("{} {} {} {}\n", node_id, inventory.nonce(), inventory.path(), log_ends);
    }
  }
  return hash_bytes(text);
}

class MigrationPlanner {
 public:
  explicit MigrationPlanner(const Inventories& inventories) : inventories_(inventories) {
    for (const auto& [node_id, inventory] : inventories) {
      plan_.directories.try_emplace(node_id);
      plan_.has_changes |= inventory.needs_migration();
      for (const auto& [partition_id, log] : inventory.logs()) {
        partitions_[{partition_id}].push_back({node_id, &log});
      }
    }
    for (auto& [partition_id, members] : partitions_) {
      std::ranges::sort(members, std::greater(), [](const MemberLog& member) {
        return std::pair(decode(member.log->last()), member.node_id);
      });
      if (partition_id == kControllerPartitionId && has_payloads(*members[0].log)) {
        controller_ = &inventories.at(members[0].node_id);
      }
    }
  }

  Result<MigrationPlan> make_plan(const NodeSet& missing_node_ids, bool are_blobs_attested) {
    TICKARENA_RETURN_IF_ERROR(choose_history_id());
    for (const auto& [partition_id, members] : partitions_) {
      TICKARENA_RETURN_IF_ERROR(compare_members(partition_id, members));
    }
    TICKARENA_RETURN_IF_ERROR(check_completeness(missing_node_ids));
    for (const auto& [partition_id, members] : partitions_) {
      TICKARENA_RETURN_IF_ERROR(check_commits(partition_id, members[0]));
      TICKARENA_RETURN_IF_ERROR(check_recorded_upgrade(partition_id, members));
      plan_blobs(inventories_, partition_id, members, are_blobs_attested, plan_);
      plan_creation(partition_id, members);
    }
    return std::move(plan_);
  }

 private:
  [[nodiscard]] bool has_data(NodeId node_id) const {
    return inventories_.contains(node_id) && !inventories_.at(node_id).logs().empty();
  }

  [[nodiscard]] const pb::PartitionEntry* find_controller_entry(PartitionId partition_id) const {
    return controller_ != nullptr &&
                   controller_->controller_partitions().contains(partition_id.value)
               ? &controller_->controller_partitions().at(partition_id.value)
               : nullptr;
  }

  Result<void> choose_history_id() {
    std::map<std::string, NodeSet> clusters;
    std::map<uint64_t, NodeSet> histories;
    for (const auto& [node_id, inventory] : inventories_) {
      clusters[inventory.cluster_id()].insert(node_id);
      histories[inventory.cluster_history_id()].insert(node_id);
    }
    if (controller_ != nullptr) {
      histories[controller_->controller_history_id()].insert({controller_->node_id()});
    }
    histories.erase(kNoHistory.value);
    if (clusters.size() > 1) {
      return make_error(ErrorCode::kConflict, "nodes [{}] and nodes [{}] differ in cluster.id",
                        fmt::join(clusters.begin()->second, ", "),
                        fmt::join(clusters.rbegin()->second, ", "));
    }
    if (histories.size() > 1) {
      return make_error(
          ErrorCode::kConflict,
          "the directories of nodes [{}] and of nodes [{}] are of different cluster histories; {}",
          fmt::join(histories.begin()->second, ", "), fmt::join(histories.rbegin()->second, ", "),
          kRemedy);
    }
    const uint64_t hash = hash_inventories(inventories_);
    plan_.code = fmt::format("{:08x}", hash >> 32);
    plan_.history_id =
        histories.empty() ? make_history_id(hash) : ClusterHistoryId{histories.begin()->first};
    return {};
  }

  Result<void> compare_members(PartitionId partition_id, const MemberLogs& members) {
    for (const auto& [first_id, first_log] : members) {
      for (const auto& [second_id, second_log] : members) {
        const LogComparison comparison =
            first_id < second_id ? compare_logs(*first_log, *second_log) : LogComparison();
        if (!comparison.conflict.empty() && (inventories_.at(first_id).needs_migration() ||
                                             inventories_.at(second_id).needs_migration())) {
          return make_error(ErrorCode::kConflict,
                            "the directories of nodes {} and {} are of different cluster "
                            "histories: in partition_id={}, {}; {}",
                            first_id, second_id, partition_id, comparison.conflict, kRemedy);
        }
        if (comparison.has_common_arena) {
          plan_.directories[first_id].matching_node_ids.insert(second_id);
          plan_.directories[second_id].matching_node_ids.insert(first_id);
        }
      }
    }
    return {};
  }

  /// Separate migrations of a cluster's directories would give them different histories.
  Result<void> check_completeness(const NodeSet& missing_node_ids) const {
    std::set<uint32_t> node_ids;
    const auto add_nodes = [&](const auto& ids) { node_ids.insert(ids.begin(), ids.end()); };
    for (const auto& [partition_id, members] : partitions_) {
      add_nodes(members[0].log->voter_ids());
    }
    for (const auto& [node_id, inventory] : inventories_) {
      if (has_data(node_id) && missing_node_ids.contains(node_id)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "node {} is named by --missing-node, but its directory is listed too",
                          node_id);
      }
      if (controller_ == nullptr && has_data(node_id)) {
        add_nodes(inventory.controller_node_ids());
      }
    }
    if (controller_ != nullptr) {
      for (const auto& [partition_id, partition] : controller_->controller_partitions()) {
        add_nodes(partition.desired_node_ids());
      }
    }
    std::erase_if(node_ids,
                  [&](uint32_t id) { return has_data({id}) || missing_node_ids.contains({id}); });
    if (node_ids.empty()) {
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "nodes [{}] are members of the cluster, but no directory with data is listed "
                      "for them; add their --config or --inventory, or "
                      "name those that will start on an empty directory with --missing-node",
                      fmt::join(node_ids, ", "));
  }

  /// Returns true if the voter `node_id` lacks what `best` has committed, and is not shown to lag.
  [[nodiscard]] bool contradicts_commits(NodeId node_id, PartitionId partition_id,
                                         const MemberLog& best) const {
    if (!has_data(node_id)) {
      return false;
    }
    const auto& logs = inventories_.at(node_id).logs();
    const pb::LogInventory& log = logs.contains(partition_id.value)
                                      ? logs.at(partition_id.value)
                                      : pb::LogInventory::default_instance();
    if (std::max(decode(log.last()), decode(log.committed())) >= decode(best.log->applied())) {
      return false;
    }
    return log.last().index() == 0
               ? !plan_.directories.at(node_id).matching_node_ids.contains(best.node_id)
               : !contains_position(*best.log, log.applied());
  }

  /// The best log replaces the others, so a majority of its voters must be able to have its
  /// commits.
  Result<void> check_commits(PartitionId partition_id, const MemberLog& best) const {
    const auto is_refuted = [&](const auto& voter_ids) {
      const auto refuting_count = std::ranges::count_if(
          voter_ids, [&](uint32_t id) { return contradicts_commits({id}, partition_id, best); });
      return 2 * refuting_count > voter_ids.size();
    };
    const bool replaces_other_log =
        std::ranges::any_of(partitions_.at(partition_id), [&](const MemberLog& member) {
          return member.log->applied().index() != 0 &&
                 !contains_position(*best.log, member.log->applied());
        });
    if (inventories_.at(best.node_id).needs_migration() && replaces_other_log &&
        is_refuted(best.log->voter_ids()) && is_refuted(best.log->applied_voter_ids())) {
      return make_error(ErrorCode::kConflict,
                        "node {} has committed entries of partition_id={} that most of its voters "
                        "lack, so its directory is "
                        "of another cluster or theirs are outdated; {}",
                        best.node_id, partition_id, kRemedy);
    }
    return {};
  }

  Result<void> check_recorded_upgrade(PartitionId partition_id, const MemberLogs& members) const {
    const pb::PartitionEntry* entry = find_controller_entry(partition_id);
    if (entry != nullptr && entry->is_upgraded() && has_payloads(*members[0].log) &&
        std::ranges::none_of(members, [&](const MemberLog& member) {
          return inventories_.at(member.node_id).has_identity();
        })) {
      return make_error(ErrorCode::kConflict,
                        "release 0.3.0 has continued partition_id={}, but has run neither on the "
                        "directory of node {} nor on another member's; {}",
                        partition_id, members[0].node_id, kRemedy);
    }
    return {};
  }

  void plan_creation(PartitionId partition_id, const MemberLogs& members) {
    if (std::ranges::any_of(members, [](const MemberLog& member) {
          return member.log->committed().index() != 0;
        })) {
      return;
    }
    NodeSet initial_ids;
    if (const pb::PartitionEntry* entry = find_controller_entry(partition_id);
        entry != nullptr && entry->log_id() == 0) {
      for (const uint32_t node_id : entry->initial_node_ids()) {
        initial_ids.insert({node_id});
      }
    }
    // Otherwise the missing directories may have committed entries.
    const bool has_majority =
        2 * std::ranges::count_if(initial_ids, [&](NodeId node_id) { return has_data(node_id); }) >
        std::ssize(initial_ids);
    for (const auto& [node_id, log] : members) {
      if (log->last().index() == 0) {
        plan_.waiting_member_ids[partition_id].insert(node_id);
      }
      if (members[0].log->last().index() == 0 && has_majority && initial_ids.contains(node_id)) {
        plan_.directories[node_id].unfinished_creations[partition_id] = initial_ids;
      }
    }
  }

  const Inventories& inventories_;
  std::map<PartitionId, MemberLogs> partitions_;
  /// The directory with the best log of the controller. May be null.
  const pb::DirectoryInventory* controller_ = nullptr;
  MigrationPlan plan_;
};

}  // namespace

Result<MigrationPlan> plan_migration(const Inventories& inventories,
                                     const NodeSet& missing_node_ids, bool are_blobs_attested) {
  return MigrationPlanner(inventories).make_plan(missing_node_ids, are_blobs_attested);
}

}  // namespace tickarena
