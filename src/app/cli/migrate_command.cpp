#include "app/cli/migrate_command.hpp"

#include <fmt/chrono.h>

#include "app/cli/table.hpp"
#include "app/local_cluster/cluster_directory.hpp"
#include "app/migration/directory_migration.hpp"
#include "app/migration/host_migration.hpp"
#include "base/text_file.hpp"

namespace tickarena::cli {
namespace {

Result<void> write_inventories(const Inventories& inventories,
                               const std::filesystem::path& directory, bool prints_json) {
  TICKARENA_RETURN_IF_ERROR(make_directory(directory));
  Json paths = Json::array();
  for (const auto& [node_id, inventory] : inventories) {
    const std::string path = directory / fmt::format("node-{}.inventory", node_id);
    TICKARENA_RETURN_IF_ERROR(write_private_file(path, encode_inventory(inventory)));
    paths.push_back(path);
  }
  return print_object(Json{{"inventory_files", paths}}, prints_json);
}

Json describe_directory(const pb::DirectoryInventory& inventory, const DirectoryPlan& plan) {
  size_t arena_count = 0;
  const pb::ArenaDescription* newest_arena = nullptr;
  for (const auto& [partition_id, log] : inventory.logs()) {
    arena_count += log.arena_count();
    if (const pb::ArenaDescription& arena = log.newest_arena();
        log.has_newest_arena() &&
        (newest_arena == nullptr ||
         std::pair(arena.created_at_unix_s(), arena.arena_id()) >
             std::pair(newest_arena->created_at_unix_s(), newest_arena->arena_id()))) {
      newest_arena = &arena;
    }
  }
  Json description = {{"node_id", inventory.node_id()},
                      {"directory", inventory.path()},
                      {"needs_migration", inventory.needs_migration()},
                      {"arena_count", arena_count},
                      {"matching_nodes", Json::array()},
                      {"newest_arena", nullptr},
                      {"removed_blobs", Json::array()},
                      {"restored_blobs", Json::array()},
                      {"withheld_blobs", Json::array()}};
  if (newest_arena != nullptr) {
    description["newest_arena"] =
        fmt::format("{:%F} {}: {}", fmt::gmtime(newest_arena->created_at_unix_s()),
                    newest_arena->owner(), newest_arena->name());
  }
  for (const NodeId node_id : plan.matching_node_ids) {
    description["matching_nodes"].push_back(node_id.value);
  }
  for (const BlobKey& key : plan.removed_blobs) {
    description["removed_blobs"].push_back(key.name);
  }
  for (const BlobKey& key : plan.restored_blobs) {
    description["restored_blobs"].push_back(key.name);
  }
  for (const BlobKey& key : plan.withheld_blobs) {
    description["withheld_blobs"].push_back(key.name);
  }
  return description;
}

void print_directories(const Json& directories) {
  print_table(directories, {"node_id", "directory", "needs_migration", "arena_count",
                            "matching_nodes", "newest_arena"});
  for (const Json& directory : directories) {
    for (const Json& name : directory.at("removed_blobs")) {
      fmt::print("Node {} replaces {} with another member's different copy.\n",
                 format_value(directory.at("node_id")), format_value(name));
    }
    for (const Json& name : directory.at("withheld_blobs")) {
      fmt::print(
          "Node {} quarantines its copy of the lost blob {}, which may be another cluster's. To "
          "use it, add --attest-blobs.\n",
          format_value(directory.at("node_id")), format_value(name));
    }
    for (const Json& name : directory.at("restored_blobs")) {
      fmt::print("Node {} takes the lost blob {} from its quarantine.\n",
                 format_value(directory.at("node_id")), format_value(name));
    }
  }
}

Result<void> check_confirmation(const MigrationPlan& plan, const std::optional<std::string>& code) {
  if (code == plan.code) {
    return {};
  }
  if (code) {
    return make_error(
        ErrorCode::kConflict,
        "nothing was migrated: --confirm {} is not the code of these directories; list the same, "
        "unchanged directories as "
        "when that code was printed, or repeat without --confirm if no host has used it",
        *code);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "nothing was migrated. Earlier releases stored no cluster identity, so check "
                    "that each directory is the current one of this cluster, "
                    "above all where matching_nodes does not connect them. The cluster would serve "
                    "a foreign directory's arenas instead of its own, "
                    "which would remain only in {}. Repeat with --confirm {} on every host",
                    get_preserved_directory(plan), plan.code);
}

/// Returns the paths of the preserved copies.
Result<std::vector<std::string>> apply_plan(HostMigration& migration, const MigrationPlan& plan,
                                            const MigrateOptions& options) {
  if (!plan.has_changes) {
    return {};
  }
  TICKARENA_RETURN_IF_ERROR(check_confirmation(plan, options.confirmation_code));
  Result<std::vector<std::string>> paths = migration.preserve_directories(plan);
  TICKARENA_RETURN_IF_ERROR(paths);
  TICKARENA_RETURN_IF_ERROR(migration.migrate_directories(plan));
  return paths;
}

}  // namespace

Result<void> run_migrate(const MigrateOptions& options, bool prints_json) {
  HostMigration migration;
  for (const std::string& path : options.config_files) {
    TICKARENA_RETURN_IF_ERROR(load_own_config(path).and_then(
        [&](const NodeConfig& config) { return migration.add_directory(config); }));
  }
  if (options.inventory_directory) {
    return write_inventories(migration.get_inventories(), *options.inventory_directory,
                             prints_json);
  }
  for (const std::string& path : options.inventory_files) {
    const auto inventory = read_text_file(path, INT32_MAX).and_then(decode_inventory);
    if (!inventory) {
      return make_error(inventory.error().code, "--inventory {}: {}", path,
                        inventory.error().message);
    }
    TICKARENA_RETURN_IF_ERROR(migration.add_inventory(*inventory));
  }
  raft::NodeSet missing_node_ids;
  for (const uint32_t node_id : options.missing_node_ids) {
    missing_node_ids.insert({node_id});
  }
  const Result<MigrationPlan> plan =
      plan_migration(migration.get_inventories(), missing_node_ids, options.are_blobs_attested);
  TICKARENA_RETURN_IF_ERROR(plan);
  Json directories = Json::array();
  for (const auto& [node_id, inventory] : migration.get_inventories()) {
    directories.push_back(describe_directory(inventory, plan->directories.at(node_id)));
  }

  const Result<std::vector<std::string>> preserved_paths = apply_plan(migration, *plan, options);
  if (prints_json) {
    fmt::print("{}\n",
               Json{{"code", plan->code},
                    {"directories", directories},
                    {"is_migrated", preserved_paths.has_value()},
                    {"preserved_directories", preserved_paths.value_or(std::vector<std::string>())}}
                   .dump());
    return preserved_paths.map([](const auto& /*paths*/) {});
  }
  print_directories(directories);
  TICKARENA_RETURN_IF_ERROR(preserved_paths);
  fmt::print("\n{}\n", plan->has_changes
                           ? "This host is migrated. Start the nodes once every host is."
                           : "No directory needs a migration.");
  for (const std::string& path : *preserved_paths) {
    fmt::print(
        "{} keeps the earlier data, also of deleted arenas. Delete it once you have checked the "
        "arenas.\n",
        path);
  }
  return {};
}

}  // namespace tickarena::cli
