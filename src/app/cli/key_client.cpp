#include "app/cli/key_client.hpp"

#include <thread>

#include "client/protocol/common_messages.hpp"
#include "cluster/key_inventory.hpp"
#include "cluster/revocation_confirmation.hpp"

namespace tickarena::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kKeyRetryTimeout = 10s;
constexpr Duration kConfirmationTimeout = 5s;
constexpr Duration kKeyPollInterval = 50ms;

}  // namespace

Result<KeyClient> KeyClient::open(NodeConfig sequencer_config) {
  if (sequencer_config.role != NodeRole::kSequencer) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--config has node.role = \"{}\"; `tickarena key` needs a sequencer's",
                      get_role_name(sequencer_config.role));
  }
  auto link = OperatorLink::open(std::move(sequencer_config));
  TICKARENA_RETURN_IF_ERROR(link);
  return KeyClient(std::move(*link));
}

Result<pb::ClusterMap> KeyClient::send_change(const pb::KeyChange& change) {
  pb::OperatorRequest request;
  *request.mutable_key_change() = change;
  for (const auto deadline = Clock::now() + kKeyRetryTimeout;;) {
    Result<pb::KeyReply> reply = link_->send_request<pb::KeyReply>(request);
    TICKARENA_RETURN_IF_ERROR(reply);
    if (reply->error_code() == 0) {
      return std::move(*reply->mutable_map());
    }
    const auto code = static_cast<ErrorCode>(reply->error_code());
    if (!protocol::is_retryable(code) || Clock::now() >= deadline) {
      return make_error(code, "{}", reply->error_message());
    }
    std::this_thread::sleep_for(kKeyPollInterval);
  }
}

Result<KeyClient::Outcome> KeyClient::wait_for_nodes(const pb::ClusterMap& first_map,
                                                     bool refuses_tokens) {
  const std::pair position(first_map.term(), first_map.sequence());
  Outcome outcome{first_map};
  for (const auto deadline = Clock::now() + kConfirmationTimeout;;) {
    bool awaits_live_node = false;
    outcome.unconfirmed_node_ids.clear();
    for (const pb::NodeEntry& node : outcome.map.nodes()) {
      if (uses_keys(node, pb::KEY_KIND_TOKEN) &&
          std::pair(node.load().map_term(), node.load().map_sequence()) < position) {
        outcome.unconfirmed_node_ids.push_back(node.description().node_id());
        awaits_live_node |= node.is_alive();
      }
    }
    const Result<void> confirmed =
        refuses_tokens ? check_revocation_confirmed(outcome.map, position) : Result<void>();
    if ((confirmed && !awaits_live_node) || Clock::now() >= deadline) {
      return confirmed.map([&] { return outcome; });
    }
    std::this_thread::sleep_for(kKeyPollInterval);
    Result<pb::ClusterMap> map = send_change({});
    TICKARENA_RETURN_IF_ERROR(map);
    outcome.map = std::move(*map);
  }
}

Result<pb::ClusterMap> KeyClient::fetch_map() {
  const Result<pb::ClusterMap> first_map = send_change({});
  TICKARENA_RETURN_IF_ERROR(first_map);
  // The controller does not wait for the reports of unready nodes.
  return wait_for_nodes(*first_map, /*refuses_tokens=*/false).map([](Outcome outcome) {
    return std::move(outcome.map);
  });
}

Result<KeyClient::Outcome> KeyClient::change_key(pb::KeyAction action, uint64_t fingerprint) {
  pb::KeyChange change;
  change.set_action(action);
  change.set_fingerprint(fingerprint);
  if (action == pb::KEY_ACTION_ENABLE) {
    const Result<pb::ClusterMap> map = fetch_map();
    TICKARENA_RETURN_IF_ERROR(map);
    change.set_last_disabled_at_unix_s(
        get_last_change_unix_s(KeyRegistry(map->keys()).get_entry(fingerprint)));
  }
  Result<Outcome> outcome = send_change(change).and_then([&](const pb::ClusterMap& map) {
    return wait_for_nodes(map, action != pb::KEY_ACTION_ENABLE);
  });
  if (!outcome && protocol::is_retryable(outcome.error().code)) {
    outcome.error().message += "; the change may have taken effect, so repeat the command";
  }
  return outcome;
}

}  // namespace tickarena::cli
