#include "roles/controller/key_deletions.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "cluster/cluster_health.hpp"

namespace tickarena {
namespace {

using Keys = std::set<uint64_t>;
using Indices = std::initializer_list<int>;

constexpr uint64_t kOldKey = 1;
constexpr uint64_t kNewKey = 2;
constexpr uint64_t kOtherKey = 3;

/// Hosts with a gateway and a router each. All start with kOldKey.
class KeyCluster {
 public:
  KeyCluster(int host_count, bool uses_sign_in_keys) : uses_sign_in_keys_(uses_sign_in_keys) {
    for (int index = 0; index < 2 * host_count; ++index) {
      pb::NodeEntry& node = *map_.add_nodes();
      node.mutable_description()->set_role(index % 2 == 0 ? pb::NODE_ROLE_GATEWAY
                                                          : pb::NODE_ROLE_ROUTER);
      node.mutable_description()->set_node_id(index);
      node.set_is_alive(true);
      node.mutable_load()->add_token_key_fingerprints(uses_sign_in_keys ? kOtherKey : kOldKey);
      if (uses_sign_in_keys && index % 2 == 0) {
        node.mutable_load()->add_issuer_key_hashes(kOldKey);
      }
    }
    apply_changes();
  }

  void reload_nodes(Indices indices, const Keys& keys) {
    for (const int index : indices) {
      load_keys(index, keys);
      apply_changes();
    }
  }

  void stop_nodes(Indices indices) {
    for (const int index : indices) {
      map_.mutable_nodes(index)->set_is_alive(false);
      apply_changes();
    }
  }

  void restart_nodes(Indices indices, const Keys& keys) {
    for (const int index : indices) {
      stop_nodes({index});
      load_keys(index, keys);
      map_.mutable_nodes(index)->mutable_load()->clear_deleted_token_key_fingerprints();
      map_.mutable_nodes(index)->set_is_alive(true);
      apply_changes();
    }
  }

  void remove_last_host() {
    map_.mutable_nodes()->DeleteSubrange(map_.nodes_size() - 2, 2);
    apply_changes();
  }

  void confirm_key(int index, uint64_t key) {
    map_.mutable_nodes(index)->mutable_load()->add_confirmed_key_fingerprints(key);
    apply_changes();
  }

  void await_report(int index) {
    map_.mutable_nodes(index)->clear_load();
    awaits_reports_ = true;
    stop_nodes({index});
  }

  [[nodiscard]] const Keys& get_deleted_keys() const { return deleted_keys_; }

  [[nodiscard]] bool has_key_problem() const {
    return std::ranges::any_of(find_cluster_problems(map_), [](const std::string& problem) {
      return problem.starts_with("client.token_public_key_file");
    });
  }

 private:
  void load_keys(int index, const Keys& keys) {
    pb::NodeLoad& load = *map_.mutable_nodes(index)->mutable_load();
    auto& loaded_keys = uses_sign_in_keys_ ? *load.mutable_issuer_key_hashes()
                                           : *load.mutable_token_key_fingerprints();
    for (const uint64_t key : loaded_keys) {
      if (!keys.contains(key)) {
        load.add_deleted_token_key_fingerprints(key);
      }
    }
    loaded_keys.Assign(keys.begin(), keys.end());
  }

  void apply_changes() {
    pb::ControllerUpdate update;
    add_key_changes(map_, awaits_reports_, {}, update);
    deleted_keys_.insert(update.deleted_token_key_fingerprints().begin(),
                         update.deleted_token_key_fingerprints().end());
    for (const uint64_t key : update.reinstated_token_key_fingerprints()) {
      deleted_keys_.erase(key);
    }
    map_.mutable_deleted_token_key_fingerprints()->Assign(deleted_keys_.begin(),
                                                          deleted_keys_.end());
    for (const pb::NodeKeyHistory& changed : update.key_histories()) {
      *map_.mutable_nodes(static_cast<int>(changed.node_id()))->mutable_key_history() =
          changed.history();
    }
    update.Clear();
    add_key_changes(map_, awaits_reports_, {}, update);
    EXPECT_EQ(update.ByteSizeLong(), 0) << "equal reports caused a second change";
  }

  bool uses_sign_in_keys_;
  bool awaits_reports_ = false;
  pb::ClusterMap map_;
  Keys deleted_keys_;
};

TEST(TokenKeyDeletion, IsStoredAlthoughOneOfTwoRunningHostsMissesIt) {
  KeyCluster cluster(2, /*uses_sign_in_keys=*/false);
  cluster.reload_nodes({0, 1, 2, 3}, {kOldKey, kNewKey});
  cluster.reload_nodes({0}, {kNewKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{});
  cluster.reload_nodes({1}, {kNewKey});
  cluster.restart_nodes({0, 1}, {kNewKey});
  cluster.stop_nodes({0, 1});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOldKey});
}

TEST(TokenKeyDeletion, DoesNotFollowFromAWrongFileOnOneOfTwoHosts) {
  KeyCluster cluster(2, /*uses_sign_in_keys=*/false);
  cluster.reload_nodes({0, 1}, {kOtherKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{});
}

TEST(TokenKeyDeletion, IsNotUndoneByAnEarlierCorrectionOnAMinority) {
  KeyCluster cluster(3, /*uses_sign_in_keys=*/false);
  cluster.reload_nodes({5}, {kNewKey});
  cluster.reload_nodes({0, 1, 2, 3, 4, 5}, {kOldKey, kNewKey});
  cluster.reload_nodes({0, 1, 2, 3}, {kNewKey});
  cluster.restart_nodes({0, 1, 2, 3}, {kNewKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOldKey});
}

TEST(TokenKeyDeletion, EndsWithACorrectedReloadWhileAHostIsDown) {
  KeyCluster cluster(2, /*uses_sign_in_keys=*/false);
  cluster.stop_nodes({0, 1});
  for (const uint64_t key : {kNewKey, kOldKey, kNewKey}) {
    cluster.reload_nodes({2, 3}, {key});
  }
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOldKey});
}

TEST(TokenKeyDeletion, EndsOnceEveryNodeHasRestartedWithTheKey) {
  KeyCluster cluster(2, /*uses_sign_in_keys=*/false);
  cluster.reload_nodes({0, 1, 2, 3}, {kOtherKey});
  cluster.restart_nodes({0, 1, 2}, {kOldKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOldKey});
  cluster.restart_nodes({3}, {kOldKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOtherKey});
}

TEST(TokenKeyDeletion, FollowsFromARotationByRestartsOfTheOnlyLiveHost) {
  KeyCluster cluster(3, /*uses_sign_in_keys=*/false);
  cluster.stop_nodes({2, 3, 4, 5});
  cluster.restart_nodes({0, 1}, {kOldKey, kNewKey});
  cluster.restart_nodes({0, 1}, {kNewKey});
  cluster.restart_nodes({2, 3, 4, 5}, {kOldKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOldKey});
}

TEST(TokenKeyDeletion, FollowsFromRestartsOfMostHostsWithAnotherKey) {
  KeyCluster cluster(3, /*uses_sign_in_keys=*/false);
  cluster.restart_nodes({0, 1, 2, 3}, {kNewKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOldKey});
}

TEST(TokenKeyDeletion, DoesNotFollowFromAHostThatStartsFirstWithAnOutdatedOrForeignFile) {
  for (const uint64_t key : {kOldKey, kOtherKey}) {
    KeyCluster cluster(2, /*uses_sign_in_keys=*/false);
    cluster.reload_nodes({0, 1, 2, 3}, {kOldKey, kNewKey});
    cluster.stop_nodes({2, 3});
    cluster.restart_nodes({0, 1}, {key});
    EXPECT_EQ(cluster.get_deleted_keys(), Keys{});
  }
}

TEST(TokenKeyDeletion, DoesNotFollowFromAnOutdatedFileOnOneOfTwoHosts) {
  KeyCluster cluster(2, /*uses_sign_in_keys=*/false);
  cluster.reload_nodes({0, 1, 2, 3}, {kOldKey, kNewKey});
  cluster.reload_nodes({0, 1}, {kOldKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{});
}

TEST(TokenKeyDeletion, DoesNotFollowFromMostHostsThatStartWithADeletedKey) {
  KeyCluster cluster(3, /*uses_sign_in_keys=*/false);
  cluster.reload_nodes({0, 1, 2, 3, 4, 5}, {kNewKey});
  cluster.restart_nodes({0, 1, 2, 3}, {kOldKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOldKey});
}

TEST(TokenKeyDeletion, IsNotRepeatedByAHostThatMissedTheReinstatement) {
  for (const Keys& keys : {Keys{kOldKey}, Keys{kOldKey, kNewKey}}) {
    KeyCluster cluster(2, /*uses_sign_in_keys=*/false);
    cluster.reload_nodes({0, 1, 2, 3}, {kOldKey, kNewKey});
    cluster.reload_nodes({0, 1, 2, 3}, {kNewKey});
    cluster.stop_nodes({2, 3});
    cluster.reload_nodes({0, 1}, keys);
    cluster.restart_nodes({2, 3}, {kNewKey});
    EXPECT_FALSE(cluster.get_deleted_keys().contains(kOldKey));
  }
}

TEST(KeyDeletion, OutlastsTheRemovalOfAllNodesThatMadeItUntilAReloadConfirmsTheKey) {
  for (const bool uses_sign_in_keys : {false, true}) {
    KeyCluster cluster(2, uses_sign_in_keys);
    cluster.stop_nodes({0, 1, 3});
    cluster.reload_nodes({2}, {kNewKey});
    cluster.restart_nodes({0}, {kOldKey});
    cluster.remove_last_host();
    EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOldKey});
    cluster.confirm_key(0, kOldKey);
    EXPECT_EQ(cluster.get_deleted_keys(), Keys{});
  }
}

TEST(SignInKeyDeletion, DoesNotFollowFromOneOfTwoGateways) {
  KeyCluster cluster(2, /*uses_sign_in_keys=*/true);
  cluster.reload_nodes({2}, {kNewKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{});
  cluster.await_report(0);
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{});
}

TEST(SignInKeyDeletion, OutlastsTheGatewaysThatMadeIt) {
  KeyCluster cluster(3, /*uses_sign_in_keys=*/true);
  cluster.reload_nodes({0, 2}, {kNewKey});
  EXPECT_FALSE(cluster.has_key_problem());
  cluster.stop_nodes({0, 2});
  cluster.restart_nodes({4}, {kOldKey});
  EXPECT_TRUE(cluster.has_key_problem());
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOldKey});
}

TEST(SignInKeyDeletion, EndsOnceEveryLiveGatewayHasReloadedTheKey) {
  KeyCluster cluster(3, /*uses_sign_in_keys=*/true);
  cluster.reload_nodes({0, 2, 4}, {});
  cluster.stop_nodes({4});
  cluster.reload_nodes({0}, {kOldKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOldKey});
  cluster.reload_nodes({2}, {kOldKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{});
}

/// The controller receives the same reports as in the following test.
TEST(SignInKeyDeletion, FollowsFromARestartIfTheOtherGatewayStopsBeforeItsFileChanges) {
  KeyCluster cluster(2, /*uses_sign_in_keys=*/true);
  cluster.restart_nodes({2}, {});
  cluster.restart_nodes({0}, {kOldKey});
  // As by the renewal of a certificate.
  cluster.confirm_key(0, kOldKey);
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{kOldKey});
}

TEST(KnownError, OutdatedFileOnTheOnlyRunningGatewayDeletesASignInKey) {
  KeyCluster cluster(2, /*uses_sign_in_keys=*/true);
  cluster.restart_nodes({2}, {});
  ASSERT_EQ(cluster.get_deleted_keys(), Keys{});
  cluster.restart_nodes({0}, {kOldKey});
  cluster.confirm_key(0, kOldKey);
  const bool is_deleted = cluster.get_deleted_keys().contains(kOldKey);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_deleted), "is_deleted");

  cluster.reload_nodes({2}, {kOldKey});
  EXPECT_EQ(cluster.get_deleted_keys(), Keys{});
}

}  // namespace
}  // namespace tickarena
