#pragma once

#include <vector>

#include "app/migration/migration_plan.hpp"

namespace tickarena {

struct MemberLog {
  NodeId node_id;
  const pb::LogInventory* log;
};

/// The logs of one partition, the best one first. Never empty.
using MemberLogs = std::vector<MemberLog>;

/// Adds the removed, restored and withheld blobs of one partition to `plan`.
void plan_blobs(const Inventories& inventories, PartitionId partition_id, const MemberLogs& members,
                bool are_blobs_attested, MigrationPlan& plan);

}  // namespace tickarena
