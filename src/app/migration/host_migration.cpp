#include "app/migration/host_migration.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <random>

#include "app/migration/directory_migration.hpp"
#include "base/text_file.hpp"
#include "log/consensus/log_store.hpp"
#include "runtime/posix_file_system.hpp"

namespace tickarena {
namespace {

/// The node reports a directory that cannot be read.
bool needs_migration(const NodeConfig& config) {
  return std::filesystem::exists(config.data_directory) &&
         open_data_directory(config.data_directory)
             .and_then([](const auto& file_system) { return raft::read_stored_logs(*file_system); })
             .map([](const raft::StoredLogs& logs) { return logs.needs_migration; })
             .value_or(false);
}

}  // namespace

Result<void> HostMigration::add_directory(NodeConfig config) {
  if (config.role != NodeRole::kSequencer) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node.id={} is a {}; only sequencers have data to migrate", config.node_id,
                      get_role_name(config.role));
  }
  if (inventories_.contains(config.node_id)) {
    return make_error(ErrorCode::kInvalidArgument, "node.id={} is listed twice", config.node_id);
  }
  struct stat status{};
  if (stat(config.data_directory.c_str(), &status) != 0) {
    return make_system_error("open", config.data_directory);
  }
  // The node could not open the files that another user writes.
  if (status.st_uid != geteuid()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} belongs to uid={}; run the migration as that user", config.data_directory,
                      status.st_uid);
  }
  config.data_directory = std::filesystem::canonical(config.data_directory);
  auto file_system = open_data_directory(config.data_directory);
  TICKARENA_RETURN_IF_ERROR(file_system);
  std::random_device entropy;
  auto inventory =
      take_inventory(**file_system, config, std::uniform_int_distribution<uint64_t>()(entropy));
  if (!inventory) {
    return make_error(inventory.error().code, "{}: {}", config.data_directory,
                      inventory.error().message);
  }
  inventories_[config.node_id] = std::move(*inventory);
  file_systems_[config.node_id] = std::move(*file_system);
  return {};
}

Result<void> HostMigration::add_inventory(const pb::DirectoryInventory& inventory) {
  if (const NodeId node_id{inventory.node_id()};
      !inventories_.try_emplace(node_id, inventory).second && !is_local(node_id)) {
    return make_error(ErrorCode::kInvalidArgument, "node.id={} has two inventories", node_id);
  }
  return {};
}

Result<std::vector<std::string>> HostMigration::preserve_directories(const MigrationPlan& plan) {
  std::vector<std::string> paths;
  for (const auto& [node_id, file_system] : file_systems_) {
    if (const pb::DirectoryInventory& inventory = inventories_.at(node_id);
        !inventory.logs().empty()) {
      TICKARENA_RETURN_IF_ERROR(preserve_directory(*file_system, plan));
      paths.push_back(fmt::format("{}/{}", inventory.path(), get_preserved_directory(plan)));
    }
  }
  return paths;
}

Result<void> HostMigration::migrate_directories(const MigrationPlan& plan) {
  for (const auto& [node_id, file_system] : file_systems_) {
    TICKARENA_RETURN_IF_ERROR(migrate_directory(*file_system, inventories_.at(node_id), plan));
  }
  return {};
}

Result<void> migrate_own_directories(const std::vector<NodeConfig>& sequencers) {
  if (std::ranges::none_of(sequencers, needs_migration)) {
    return {};
  }
  HostMigration migration;
  raft::NodeSet empty_node_ids;
  for (const NodeConfig& config : sequencers) {
    const bool has_directory = std::filesystem::exists(config.data_directory);
    if (has_directory) {
      TICKARENA_RETURN_IF_ERROR(migration.add_directory(config));
    }
    if (!has_directory || migration.get_inventories().at(config.node_id).logs().empty()) {
      empty_node_ids.insert(config.node_id);
    }
  }
  return plan_migration(migration.get_inventories(), empty_node_ids, /*are_blobs_attested=*/true)
      .and_then([&](const MigrationPlan& plan) { return migration.migrate_directories(plan); });
}

}  // namespace tickarena
