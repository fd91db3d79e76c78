#include "app/migration/blob_plan.hpp"

#include <algorithm>

#include "app/migration/log_comparison.hpp"
#include "app/offline/replayed_partition.hpp"

namespace tickarena {
namespace {

/// Returns the digest of `name` in the latest committed state, or the most frequent of several.
uint64_t select_blob_digest(const MemberLogs& members, const std::string& name) {
  std::map<uint64_t, std::pair<raft::Position, int>> ranks;
  for (const auto& [node_id, log] : members) {
    if (const auto digest = log->blob_digests().find(name); digest != log->blob_digests().end()) {
      auto& [position, copy_count] = ranks[digest->second];
      position = std::max(position, raft::decode(log->applied()));
      ++copy_count;
    }
  }
  return std::ranges::max_element(ranks, {}, [](const auto& entry) { return entry.second; })->first;
}

/// Otherwise a snapshot has replaced the entries to compare, and `log` may be a diverged clone's.
bool overlaps_best_log(const pb::LogInventory& log, const pb::LogInventory& best_log) {
  return log.log_id() == best_log.log_id() &&
         (contains_position(best_log, log.applied()) || contains_position(best_log, log.last()));
}

/// Returns true if the file with `checksum` would repair a current member's blob `name`, and
/// neither a damaged file nor the current members' intact ones show that it is the original.
bool is_unproven_repair(const MemberLogs& members, const std::string& name, uint64_t checksum) {
  bool is_needed = false;
  bool differs_from_damaged_file = false;
  int current_copy_count = 0;
  for (const auto& [node_id, log] : members) {
    if (!overlaps_best_log(*log, *members[0].log)) {
      continue;
    }
    current_copy_count += log->blob_digests().contains(name) ? 1 : 0;
    if (const auto blob = log->unreadable_blobs().find(name);
        blob != log->unreadable_blobs().end()) {
      const auto& checksums = blob->second.possible_checksums();
      if (std::ranges::find(checksums, checksum) != checksums.end()) {
        return false;
      }
      is_needed = true;
      differs_from_damaged_file |= !checksums.empty();
    }
  }
  return is_needed && current_copy_count < (differs_from_damaged_file ? 2 : 1);
}

}  // namespace

void plan_blobs(const Inventories& inventories, PartitionId partition_id, const MemberLogs& members,
                bool are_blobs_attested, MigrationPlan& plan) {
  const pb::LogInventory& best_log = *members[0].log;
  // Another log or generation uses the same names for other content.
  const auto has_other_names = [&](const MemberLog& member) {
    return member.log->log_id() != best_log.log_id() ||
           get_generation(Term{member.log->last().term()}) !=
               get_generation(Term{best_log.last().term()});
  };
  const auto is_withheld = [&](const std::string& name, uint64_t checksum) {
    return !are_blobs_attested && is_unproven_repair(members, name, checksum);
  };
  MemberLogs continued_members = members;
  std::erase_if(continued_members, has_other_names);
  const std::set<std::string> missing_names(best_log.missing_blob_names().begin(),
                                            best_log.missing_blob_names().end());
  std::set<std::string> lost_names = missing_names;

  for (const MemberLog& member : members) {
    const bool needs_migration = inventories.at(member.node_id).needs_migration();
    const bool is_continued = !has_other_names(member);
    DirectoryPlan& directory = plan.directories[member.node_id];
    for (const auto& [name, digest] : member.log->blob_digests()) {
      // An abandoned log still supplies the blobs that its survivor inherited.
      if (needs_migration && (is_continued || missing_names.contains(name)) &&
          is_withheld(name, member.log->blob_checksums().at(name))) {
        directory.withheld_blobs.insert(make_blob_key(partition_id, name));
      } else if (is_continued) {
        lost_names.erase(name);
        if (needs_migration && digest != select_blob_digest(continued_members, name)) {
          directory.removed_blobs.insert(make_blob_key(partition_id, name));
        }
      }
    }
  }
  for (const auto& [node_id, log] : continued_members) {
    for (const auto& [name, checksum] : log->unverified_blob_checksums()) {
      if (lost_names.contains(name) && is_withheld(name, checksum)) {
        plan.directories[node_id].withheld_blobs.insert(make_blob_key(partition_id, name));
      } else if (lost_names.erase(name) != 0) {
        plan.directories[node_id].restored_blobs.insert(make_blob_key(partition_id, name));
        plan.has_changes = true;
      }
    }
  }
}

}  // namespace tickarena
