#pragma once

#include <map>
#include <memory>
#include <vector>

#include "app/migration/migration_plan.hpp"

namespace tickarena {

/// One host's part of a migration. Its directories stay locked for the life of this object.
class HostMigration {
 public:
  /// Takes the inventory of the sequencer `config`. Fails with kUnavailable while that runs.
  Result<void> add_directory(NodeConfig config);
  /// Adds the inventory of another host. That of a local directory is ignored.
  Result<void> add_inventory(const pb::DirectoryInventory& inventory);

  [[nodiscard]] const Inventories& get_inventories() const { return inventories_; }
  [[nodiscard]] bool is_local(NodeId node_id) const { return file_systems_.contains(node_id); }

  /// Calls preserve_directory() for each local directory with data, and returns the copies' paths.
  Result<std::vector<std::string>> preserve_directories(const MigrationPlan& plan);
  /// Calls migrate_directory() for each local directory.
  Result<void> migrate_directories(const MigrationPlan& plan);

 private:
  std::map<NodeId, std::unique_ptr<FileSystem>> file_systems_;
  Inventories inventories_;
};

/// Migrates the directories of `sequencers`, a whole cluster, if one of them needs that. For a
/// caller that created them, so it needs no confirmation and keeps no whole copy.
Result<void> migrate_own_directories(const std::vector<NodeConfig>& sequencers);

}  // namespace tickarena
