#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <bitset>

#include "classroom_cluster.hpp"
#include "cluster/auth/token_keys.hpp"

namespace tickarena {
namespace {

using std::chrono::sys_seconds;

constexpr std::array<std::string_view, 3> kPublicKeyPoints = {
    "DxfKXX2UISbfkj9fkIhLEaSMLpOC\nvhvBErtPWaR2qwO/zGjKuL6Hmb98HGTF1oyfV81IWxcXTzFKUUY7xmX5PQ==",
    "qQIL1XKWeHFbzVLB0TQs9wbHki0R\nj58J+s/8ARASGxAWzQ2ugSZyRcanm1o3Nh8ZPcpyQmPygkU/LH78w2tX4Q==",
    "NKELvISI+oTvYeRjkbB0qD2q9VgD\n9BKni/eJxuToQAfC9iOJUPwMsaQhTyLfXaFquRQJXjUuzrod0o7TkS9ROQ=="};
/// Token keys, then sign-in keys.
constexpr size_t kTokenKeyCount = 3;
constexpr size_t kKeyCount = kTokenKeyCount + kPublicKeyPoints.size();

/// Which keys a node's files have, beside the cluster's first token key.
using KeyFiles = std::bitset<kKeyCount>;

std::string get_key_text(size_t key_index) {
  return key_index < kTokenKeyCount
             ? fmt::format("{:032}\n", key_index)
             : fmt::format(
                   "-----BEGIN PUBLIC KEY-----\nMFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAE{}\n"
                   "-----END PUBLIC KEY-----\n",
                   kPublicKeyPoints.at(key_index - kTokenKeyCount));
}

/// Runs key commands on production nodes, between arbitrary key files, restarts and failovers.
class KeyModel {
 public:
  explicit KeyModel(uint64_t seed) : test_(seed, {}, 0) {
    // The cluster's first sign-in key needs no command.
    install_on_all_nodes(KeyFiles().set(kTokenKeyCount));
    keys_[kTokenKeyCount].state = KeyState::kEnabled;
    test_.simulation.run_for(2s);
  }

  void run_random_step() {
    dst::SimulatedNode& node =
        test_.cluster.get_nodes()[draw_below(test_.cluster.get_nodes().size())];
    switch (draw_below(8)) {
      case 0:
        test_.cluster.start_all_nodes();
        load_files();
        node.machine->kill_process();
        break;
      case 1:
        for (dst::SimulatedNode& other : test_.cluster.get_nodes()) {
          restart_node(other);
        }
        break;
      case 2:
        files_[node.config.node_id] = draw_below(1 << kKeyCount);
        restart_node(node);
        break;
      case 3:
        install_on_all_nodes(draw_below(2) == 0 ? KeyFiles().set() : draw_below(1 << kKeyCount));
        break;
      default:
        run_command();
    }
    test_.simulation.run_for(4s);
  }

  void check_nodes() {
    for (const dst::SimulatedNode& node : test_.cluster.get_nodes()) {
      for (size_t index = 0; is_serving(node) && index < kKeyCount; ++index) {
        SCOPED_TRACE(fmt::format("node_id={} key_index={}", node.config.node_id, index));
        check_key(node, index);
      }
    }
  }

  std::map<pb::KeyAction, int> applied_counts;

 private:
  struct ExpectedKey {
    KeyState state = KeyState::kUnregistered;
    /// Before and after the command since which the key is refused.
    sys_seconds refusal_begin{};
    sys_seconds refusal_end{};
  };

  static bool is_serving(const dst::SimulatedNode& node) {
    return node.is_running() && serves_clients(node.config.role);
  }

  static uint64_t get_fingerprint(size_t key_index) {
    return compute_fingerprint(parse_key_file(get_key_text(key_index)).value().front());
  }

  size_t draw_below(size_t limit) { return test_.simulation.get_random().draw_below(limit); }

  void check_key(const dst::SimulatedNode& node, size_t key_index) {
    const TokenAuthority& authority = *node.node->find_token_authority();
    const auto is_accepted = [&](Credential credential) {
      credential.key_hash = authority.list_fingerprints(pb::KEY_KIND_TOKEN).front();
      return authority.get_revocations()->check_credential(credential).has_value();
    };
    const ExpectedKey& key = keys_.at(key_index);
    const uint64_t fingerprint = get_fingerprint(key_index);
    const bool is_token_key = key_index < kTokenKeyCount;
    const bool needs_file = is_token_key || node.config.role == NodeRole::kGateway;
    EXPECT_EQ(
        is_accepted(is_token_key ? Credential{.origin_key_hash = fingerprint}
                                 : Credential{.issuer_key_hash = fingerprint}),
        key.state == KeyState::kEnabled && (!needs_file || files_[node.config.node_id][key_index]));
    // A guest's link ends exactly if the guest's token outlasts the command that refused its key.
    EXPECT_TRUE(is_accepted({.creator_token = {fingerprint, key.refusal_begin}}));
    EXPECT_EQ(is_accepted({.creator_token = {fingerprint, key.refusal_end + 1s}}),
              key.state < KeyState::kDisabled);
  }

  void load_files() {
    for (const dst::SimulatedNode& node : test_.cluster.get_nodes()) {
      std::string secret_keys = test_.cluster.get_shape().resources.token_key + '\n';
      std::string public_keys;
      for (size_t index = 0; index < kKeyCount; ++index) {
        if (files_[node.config.node_id][index]) {
          (index < kTokenKeyCount ? secret_keys : public_keys) += get_key_text(index);
        }
      }
      if (is_serving(node)) {
        ASSERT_TRUE(node.node->find_token_authority()->set_keys(secret_keys, public_keys));
      }
    }
  }

  void install_on_all_nodes(KeyFiles files) {
    for (const dst::SimulatedNode& node : test_.cluster.get_nodes()) {
      files_[node.config.node_id] = files;
    }
    load_files();
  }

  void restart_node(dst::SimulatedNode& node) {
    if (node.is_running()) {
      node.machine->kill_process();
    }
    test_.cluster.start_node(node);
    load_files();
  }

  /// Repeats `change` until the controller decides it. The first attempt may meet a failover.
  bool send_change(const pb::KeyChange& change) {
    for (bool has_failover = draw_below(3) == 0;; has_failover = false) {
      const dst::SimulatedNode& sender = test_.cluster.get_nodes()[draw_below(3)];
      const auto result =
          std::make_shared<Result<void>>(make_error(ErrorCode::kTimeout, "no reply"));
      if (sender.is_running()) {
        sender.node->get_cluster().send_key_change(
            change, [result](Result<void> reply) { *result = std::move(reply); });
      }
      test_.simulation.run_for(std::chrono::milliseconds(draw_below(30)));
      if (dst::SimulatedNode* leader = test_.cluster.find_leader(kControllerPartitionId);
          has_failover && leader != nullptr) {
        test_.cluster.start_all_nodes();
        restart_node(*leader);
      }
      test_.simulation.run_for(4s);
      if (*result || !protocol::is_retryable(result->error().code)) {
        return result->has_value();
      }
    }
  }

  void run_command() {
    constexpr std::array kActions = {pb::KEY_ACTION_ENABLE,  pb::KEY_ACTION_ENABLE,
                                     pb::KEY_ACTION_ENABLE,  pb::KEY_ACTION_ENABLE,
                                     pb::KEY_ACTION_DISABLE, pb::KEY_ACTION_DISABLE,
                                     pb::KEY_ACTION_DELETE};
    const size_t key_index = draw_below(kKeyCount);
    pb::KeyChange change;
    change.set_action(kActions.at(draw_below(kActions.size())));
    change.set_fingerprint(get_fingerprint(key_index));
    const sys_seconds begin_time = test_.client_environment.get_wall_time();
    change.set_last_disabled_at_unix_s(begin_time.time_since_epoch().count());
    if (!send_change(change)) {
      return;
    }
    ++applied_counts[change.action()];
    ExpectedKey& key = keys_.at(key_index);
    if (change.action() == pb::KEY_ACTION_ENABLE) {
      EXPECT_NE(key.state, KeyState::kDeleted);
      key.state = KeyState::kEnabled;
      return;
    }
    if (key.state < KeyState::kDisabled) {
      key = {KeyState::kDisabled, begin_time, test_.client_environment.get_wall_time()};
    }
    if (change.action() == pb::KEY_ACTION_DELETE) {
      key.state = KeyState::kDeleted;
    }
  }

  ClassroomCluster test_;
  std::array<ExpectedKey, kKeyCount> keys_;
  std::map<NodeId, KeyFiles> files_;
};

TEST(KeyModel, NodesAcceptExactlyTheLoadedKeysThatCommandsHaveEnabled) {
  std::map<pb::KeyAction, int> applied_counts;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    KeyModel model(seed);
    for (int step = 0; step < 40; ++step) {
      model.run_random_step();
      model.check_nodes();
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
    for (const auto& [action, count] : model.applied_counts) {
      applied_counts[action] += count;
    }
  }
  for (const auto action : {pb::KEY_ACTION_ENABLE, pb::KEY_ACTION_DISABLE, pb::KEY_ACTION_DELETE}) {
    EXPECT_GE(applied_counts[action], 10) << pb::KeyAction_Name(action);
  }
}

TEST(KeyModel, ControllerTakesKeyChangesFromSequencersOnly) {
  ClassroomCluster test(1, {}, 0);
  pb::KeyChange change;
  change.set_action(pb::KEY_ACTION_ENABLE);
  change.set_fingerprint(
      compute_fingerprint({.text = test.cluster.get_shape().resources.token_key}));
  for (const dst::SimulatedNode& node : test.cluster.get_nodes()) {
    std::optional<bool> is_applied;
    node.node->get_cluster().send_key_change(
        change, [&](const Result<void>& result) { is_applied = result.has_value(); });
    test.run_until([&] { return is_applied.has_value(); });
    EXPECT_EQ(is_applied, node.config.role == NodeRole::kSequencer);
  }
}

}  // namespace
}  // namespace tickarena
