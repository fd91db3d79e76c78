#include "roles/controller/key_planner.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/auth/key_records.hpp"
#include "cluster/key_inventory.hpp"

namespace tickarena {
namespace {

Result<void> validate_enabling(const pb::KeyChange& change, const pb::KeyEntry& entry,
                               const KeyStatus& status) {
  const std::string key = format_fingerprint(change.fingerprint());
  // A copy that is repeated after a failover must not report a committed change as refused.
  if (status.state == KeyState::kEnabled) {
    return {};
  }
  if (status.state == KeyState::kDeleted) {
    return make_error(ErrorCode::kConflict, "key={} was deleted, which cannot be undone", key);
  }
  if (status.state == KeyState::kDisabled &&
      get_last_change_unix_s(entry) > change.last_disabled_at_unix_s()) {
    return make_error(ErrorCode::kConflict, "key={} was disabled after this command began", key);
  }
  if (status.holding_node_ids.empty()) {
    return make_error(ErrorCode::kConflict, "no running node has key={}; install it and reload",
                      key);
  }
  if (!status.lacking_node_ids.empty()) {
    return make_error(ErrorCode::kConflict,
                      "nodes [{}] lack key={}; install it and reload them, or stop them",
                      fmt::join(status.lacking_node_ids, ", "), key);
  }
  return {};
}

/// Returns the unregistered keys of `kind` that every node has, of those that have reported. A node
/// whose keys are all refused has missed a rotation, and does not count.
std::set<uint64_t> find_common_keys(const pb::ClusterMap& map, const KeyRegistry& registry,
                                    pb::KeyKind kind) {
  std::optional<std::set<uint64_t>> common_keys;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (!uses_keys(node, kind) || !has_reported_keys(node)) {
      continue;
    }
    const auto& loaded_keys = get_loaded_keys(node, kind);
    std::set<uint64_t> keys(loaded_keys.begin(), loaded_keys.end());
    std::erase_if(keys,
                  [&](uint64_t key) { return registry.get_state(key) != KeyState::kUnregistered; });
    if (keys.empty() && !loaded_keys.empty()) {
      continue;
    }
    if (common_keys) {
      std::erase_if(*common_keys, [&](uint64_t key) { return !keys.contains(key); });
    } else {
      common_keys = std::move(keys);
    }
  }
  return common_keys.value_or(std::set<uint64_t>());
}

}  // namespace

Result<void> add_key_change(const pb::ClusterMap& map, const pb::KeyChange& change,
                            std::chrono::sys_seconds wall_time, pb::ControllerUpdate& update) {
  const std::string key = format_fingerprint(change.fingerprint());
  const std::map<uint64_t, KeyStatus> statuses = list_key_statuses(map);
  const auto status = statuses.find(change.fingerprint());
  if (status == statuses.end()) {
    return make_error(ErrorCode::kNotFound,
                      "key={} is neither registered nor loaded by a running node", key);
  }
  pb::KeyEntry entry = KeyRegistry(map.keys()).get_entry(change.fingerprint());
  switch (change.action()) {
    case pb::KEY_ACTION_ENABLE:
      TICKARENA_RETURN_IF_ERROR(validate_enabling(change, entry, status->second));
      entry.set_kind(status->second.kind);
      entry.set_enabled_at_unix_s(
          std::max<int64_t>(wall_time.time_since_epoch().count(), get_last_change_unix_s(entry)));
      break;
    case pb::KEY_ACTION_DISABLE:
      add_disabling(wall_time, entry);
      break;
    case pb::KEY_ACTION_DELETE:
      entry.set_deleted_at_unix_s(std::min(wall_time, get_refusal_time(entry).value_or(wall_time))
                                      .time_since_epoch()
                                      .count());
      break;
    default:
      return make_error(ErrorCode::kInvalidArgument, "action={} is unknown",
                        static_cast<int>(change.action()));
  }
  spdlog::info("applying {} to key={}", pb::KeyAction_Name(change.action()), key);
  *update.mutable_keys()->add_entries() = std::move(entry);
  return {};
}

void KeyPlanner::record_report(const pb::NodeReport& report) {
  returned_keys_.merge(report.keys());
}

void KeyPlanner::add_changes(const pb::ClusterMap& map, Instant now, pb::ControllerUpdate& update) {
  KeyRegistry registry(map.keys());
  for (const auto& [fingerprint, entry] : returned_keys_.get_entries()) {
    if (!registry.includes_entry(entry)) {
      *update.mutable_keys()->add_entries() = entry;
    }
  }
  returned_keys_ = {};
  registry.merge(update.keys());
  auto& revocations = *update.mutable_revocations();
  const auto is_refused = [&](const pb::SubjectRevocation& revocation) {
    const auto record = parse_key_record(revocation.subject(), revocation.revoked_at_unix_s());
    return record && !check_restored_key_record(registry, *record);
  };
  revocations.erase(std::remove_if(revocations.begin(), revocations.end(), is_refused),
                    revocations.end());
  for (const pb::KeyKind kind : {pb::KEY_KIND_TOKEN, pb::KEY_KIND_SIGN_IN}) {
    if (!registry.has_kind(kind)) {
      add_initial_keys(map, registry, kind, now, update);
    }
  }
}

void KeyPlanner::add_initial_keys(const pb::ClusterMap& map, const KeyRegistry& registry,
                                  pb::KeyKind kind, Instant now, pb::ControllerUpdate& update) {
  const std::set<uint64_t> common_keys = find_common_keys(map, registry, kind);
  if (common_keys.empty()) {
    return;
  }
  const Instant deadline =
      initial_key_deadlines_.try_emplace(kind, now + kInitialKeyTimeout).first->second;
  if (now < deadline && std::ranges::any_of(
                            map.nodes(),
                            [&](const pb::NodeEntry& node) {
                              return uses_keys(node, kind) && !has_reported_keys(node);
                            })) {
    return;
  }
  for (const uint64_t fingerprint : common_keys) {
    spdlog::info("enabling the initial key={}", format_fingerprint(fingerprint));
    pb::KeyEntry& entry = *update.mutable_keys()->add_entries();
    entry.set_fingerprint(fingerprint);
    entry.set_kind(kind);
  }
}

}  // namespace tickarena
