#include "app/cli/key_commands.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "app/cli/key_client.hpp"
#include "app/cli/table.hpp"
#include "app/local_cluster/cluster_directory.hpp"
#include "base/text_file.hpp"
#include "cluster/auth/token_keys.hpp"
#include "cluster/key_inventory.hpp"

namespace tickarena::cli {
namespace {

Result<KeyClient> open_client(const KeyOptions& options) {
  if (!options.config_file.empty()) {
    return load_own_config(options.config_file).and_then(KeyClient::open);
  }
  auto config = load_local_config(options.data_directory, NodeRole::kSequencer);
  if (!config) {
    return make_error(config.error().code,
                      "no cluster in data directory {} ({}); pass --data-directory, or --config "
                      "with a sequencer's configuration",
                      options.data_directory, config.error().message);
  }
  return KeyClient::open(std::move(*config));
}

Json format_key(uint64_t fingerprint, const KeyStatus& status) {
  const char* kind = status.kind == pb::KEY_KIND_TOKEN ? "token" : "sign_in";
  return {{"fingerprint", format_fingerprint(fingerprint)},
          {"kind", status.kind == pb::KEY_KIND_UNSPECIFIED ? Json() : Json(kind)},
          {"state", get_state_name(status.state)},
          {"holding_node_ids", status.holding_node_ids},
          {"lacking_node_ids", status.lacking_node_ids}};
}

}  // namespace

Result<void> list_keys(const KeyOptions& options, bool prints_json) {
  Result<KeyClient> client = open_client(options);
  TICKARENA_RETURN_IF_ERROR(client);
  const Result<pb::ClusterMap> map = client->fetch_map();
  TICKARENA_RETURN_IF_ERROR(map);
  Json rows = Json::array();
  for (const auto& [fingerprint, status] : list_key_statuses(*map)) {
    rows.push_back(format_key(fingerprint, status));
  }
  if (prints_json) {
    fmt::print("{}\n", rows.dump());
  } else {
    print_table(rows, {"fingerprint", "kind", "state", "holding_node_ids", "lacking_node_ids"});
  }
  return {};
}

Result<void> print_fingerprints(const std::string& key_file, bool prints_json) {
  constexpr size_t kFileBytesMax = size_t{64} << 10;
  const Result<std::string> text = read_text_file(key_file, kFileBytesMax);
  TICKARENA_RETURN_IF_ERROR(text);
  const Result<std::vector<TokenKey>> keys = parse_key_file(*text);
  if (!keys) {
    return make_error(keys.error().code, "{}: {}", key_file, keys.error().message);
  }
  std::vector<std::string> fingerprints;
  for (const TokenKey& key : *keys) {
    fingerprints.push_back(format_fingerprint(compute_fingerprint(key)));
  }
  if (prints_json) {
    fmt::print("{}\n", Json(fingerprints).dump());
  } else {
    fmt::print("{}\n", fmt::join(fingerprints, "\n"));
  }
  return {};
}

Result<void> change_key(const KeyOptions& options, pb::KeyAction action, bool prints_json) {
  const std::optional<uint64_t> fingerprint = parse_fingerprint(options.fingerprint);
  if (!fingerprint) {
    // The argument is not quoted, because it may be the secret.
    return make_error(ErrorCode::kInvalidArgument,
                      "the fingerprint must be 16 hexadecimal digits, as `tickarena key list` and "
                      "`tickarena key fingerprint FILE` print it");
  }
  if (action == pb::KEY_ACTION_DELETE && !options.is_confirmed) {
    return make_error(ErrorCode::kInvalidArgument,
                      "deleting key={} ends its tokens, links and identities for good, so nothing "
                      "was changed; repeat with --yes, or use `tickarena key disable`, which can "
                      "be undone",
                      options.fingerprint);
  }
  Result<KeyClient> client = open_client(options);
  TICKARENA_RETURN_IF_ERROR(client);
  const Result<KeyClient::Outcome> outcome = client->change_key(action, *fingerprint);
  TICKARENA_RETURN_IF_ERROR(outcome);
  std::map<uint64_t, KeyStatus> statuses = list_key_statuses(outcome->map);
  const KeyStatus& status = statuses[*fingerprint];
  if (prints_json) {
    Json row = format_key(*fingerprint, status);
    row["unconfirmed_node_ids"] = outcome->unconfirmed_node_ids;
    fmt::print("{}\n", row.dump());
    return {};
  }
  fmt::print("Key {} is {}.\n", format_fingerprint(*fingerprint), get_state_name(status.state));
  if (!outcome->unconfirmed_node_ids.empty()) {
    fmt::print(
        "Nodes [{}] have not confirmed it. They apply it when they reach a sequencer, and accept "
        "no token after 60 s without one.\n",
        fmt::join(outcome->unconfirmed_node_ids, ", "));
  }
  if (std::ranges::none_of(statuses, [](const auto& entry) {
        return entry.second.kind == pb::KEY_KIND_TOKEN && entry.second.state == KeyState::kEnabled;
      })) {
    fmt::print("No token key is enabled, so nobody has access until `tickarena key enable`.\n");
  }
  return {};
}

Result<void> register_local_keys(const NodeConfig& sequencer, const NodeConfig& gateway) {
  const Result<std::vector<TokenKey>> keys = load_token_key(gateway).and_then(parse_key_file);
  TICKARENA_RETURN_IF_ERROR(keys);
  Result<KeyClient> client = KeyClient::open(sequencer);
  TICKARENA_RETURN_IF_ERROR(client);
  const Result<pb::ClusterMap> map = client->fetch_map();
  TICKARENA_RETURN_IF_ERROR(map);
  const KeyRegistry registry(map->keys());
  const uint64_t signing_key = compute_fingerprint(keys->front());
  if (const KeyState state = registry.get_state(signing_key); state >= KeyState::kDisabled) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the first key of {} was {}; {}remove its line, or the file, and restart",
                      gateway.client.token_key_file, get_state_name(state),
                      state == KeyState::kDeleted
                          ? ""
                          : fmt::format("run `tickarena key enable {}` now, or ",
                                        format_fingerprint(signing_key)));
  }
  // A restore takes an explicit enabling for the operator's confirmation, so the first keys of a
  // cluster are left to the controller.
  if (!registry.has_kind(pb::KEY_KIND_TOKEN)) {
    return make_error(ErrorCode::kUnavailable, "the controller has not enabled a token key yet");
  }
  for (const TokenKey& key : *keys) {
    if (const uint64_t fingerprint = compute_fingerprint(key);
        registry.get_state(fingerprint) == KeyState::kUnregistered) {
      TICKARENA_RETURN_IF_ERROR(client->change_key(pb::KEY_ACTION_ENABLE, fingerprint));
    }
  }
  for (const auto& [fingerprint, entry] : registry.get_entries()) {
    if (entry.kind() == pb::KEY_KIND_TOKEN && get_key_state(entry) == KeyState::kEnabled &&
        std::ranges::count(*keys, fingerprint, compute_fingerprint) == 0) {
      TICKARENA_RETURN_IF_ERROR(client->change_key(pb::KEY_ACTION_DISABLE, fingerprint));
    }
  }
  return {};
}

}  // namespace tickarena::cli
