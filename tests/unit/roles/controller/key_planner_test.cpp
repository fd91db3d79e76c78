#include "roles/controller/key_planner.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "roles/controller/key_store.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::chrono::sys_seconds kWallTime{1'000s};

class ControllerKeys : public testing::Test {
 protected:
  pb::NodeLoad& add_gateway(const std::vector<uint64_t>& token_keys) {
    pb::NodeEntry& node = *map_.add_nodes();
    node.mutable_description()->set_node_id(map_.nodes_size());
    node.mutable_description()->set_role(pb::NODE_ROLE_GATEWAY);
    node.set_is_alive(!token_keys.empty());
    node.mutable_load()->mutable_token_key_fingerprints()->Add(token_keys.begin(),
                                                               token_keys.end());
    return *node.mutable_load();
  }

  static pb::ControllerUpdate make_record(uint64_t fingerprint, int64_t unix_s,
                                          const char* suffix) {
    pb::ControllerUpdate update;
    pb::SubjectRevocation& revocation = *update.add_revocations();
    revocation.set_subject(fmt::format("token-key-{:016x}-{}{}", fingerprint, unix_s, suffix));
    revocation.set_revoked_at_unix_s(unix_s);
    return update;
  }

  /// Each state also passes through a snapshot.
  void apply_update(pb::ControllerUpdate update) {
    store_.apply_update(update);
    EXPECT_THAT(update.revocations(), IsEmpty());
    pb::ControllerUpdate snapshot;
    std::exchange(store_, {}).write_snapshot(snapshot);
    store_.apply_update(snapshot);
    *map_.mutable_keys() = store_.get_registry().serialize();
  }

  /// Returns the enabled keys after the leader's next update.
  std::vector<uint64_t> plan_update(Duration time = {}, pb::ControllerUpdate update = {}) {
    store_.add_legacy_deletions(kWallTime, update);
    planner_.add_changes(map_, Instant() + time, update);
    apply_update(std::move(update));
    std::vector<uint64_t> enabled_keys;
    for (const pb::KeyEntry& entry : map_.keys().entries()) {
      if (get_key_state(entry) == KeyState::kEnabled) {
        enabled_keys.push_back(entry.fingerprint());
      }
    }
    return enabled_keys;
  }

  bool change_key(pb::KeyAction action, int64_t last_disabled_at_unix_s = 0) {
    pb::KeyChange change;
    change.set_action(action);
    change.set_fingerprint(1);
    change.set_last_disabled_at_unix_s(last_disabled_at_unix_s);
    pb::ControllerUpdate update;
    const bool is_added = add_key_change(map_, change, kWallTime, update).has_value();
    apply_update(std::move(update));
    return is_added;
  }

  pb::ClusterMap map_;
  KeyStore store_;
  KeyPlanner planner_;
};

TEST_F(ControllerKeys, InitialKeysAreThoseOfAllNodesAndLaterFilesChangeNothing) {
  add_gateway({1, 2, 3});
  add_gateway({3, 2, 4});
  EXPECT_THAT(plan_update(), ElementsAre(2, 3));
  map_.clear_nodes();
  add_gateway({5});
  EXPECT_THAT(plan_update(1h), ElementsAre(2, 3));
}

TEST_F(ControllerKeys, NodesWithoutACommonKeyNeedTheOperator) {
  add_gateway({1});
  add_gateway({2});
  EXPECT_THAT(plan_update(1h), IsEmpty());
}

TEST_F(ControllerKeys, InitialKeysWaitForRegisteredNodesUntilTheTimeout) {
  add_gateway({1});
  add_gateway({});
  EXPECT_THAT(plan_update(1h), IsEmpty());
  EXPECT_THAT(plan_update(1h + KeyPlanner::kInitialKeyTimeout), ElementsAre(1));
}

TEST_F(ControllerKeys, FirstSignInKeyNeedsEveryGateway) {
  add_gateway({1}).add_sign_in_key_fingerprints(7);
  pb::NodeLoad& load = add_gateway({1});
  EXPECT_THAT(plan_update(), ElementsAre(1));
  load.add_sign_in_key_fingerprints(7);
  EXPECT_THAT(plan_update(), ElementsAre(1, 7));
}

TEST_F(ControllerKeys, DeletionsOfRelease030StayInForceUnlessTheyWereUndone) {
  pb::ControllerUpdate update = make_record(1, 10, "");
  update.MergeFrom(make_record(2, 10, ""));
  for (const uint64_t fingerprint : {1, 2, 3}) {
    update.add_legacy_deleted_keys(fingerprint);
  }
  apply_update(update);
  update = make_record(2, 10, "-reinstated");
  update.add_legacy_cleared_keys(2);
  apply_update(update);
  add_gateway({1, 2, 3, 4});
  add_gateway({1, 3});
  EXPECT_THAT(plan_update(), ElementsAre(2, 4));
  EXPECT_TRUE(change_key(pb::KEY_ACTION_ENABLE, 10));
  EXPECT_THAT(plan_update(), ElementsAre(1, 2, 4));
}

TEST_F(ControllerKeys, DelayedEnablingUndoesNoLaterDisabling) {
  add_gateway({1});
  EXPECT_TRUE(change_key(pb::KEY_ACTION_DISABLE));
  EXPECT_TRUE(change_key(pb::KEY_ACTION_DISABLE));
  EXPECT_FALSE(change_key(pb::KEY_ACTION_ENABLE, 1'000));
  EXPECT_TRUE(change_key(pb::KEY_ACTION_ENABLE, 1'001));
  EXPECT_THAT(plan_update(), ElementsAre(1));
  EXPECT_TRUE(change_key(pb::KEY_ACTION_DISABLE));
  EXPECT_FALSE(change_key(pb::KEY_ACTION_ENABLE, 1'001));
  EXPECT_THAT(plan_update(), IsEmpty());
}

TEST_F(ControllerKeys, RecordFromAGatewayWithAnOutdatedMapChangesNoState) {
  add_gateway({1});
  plan_update();
  EXPECT_THAT(plan_update({}, make_record(1, 2'000, "")), ElementsAre(1));
  EXPECT_THAT(plan_update({}, make_record(1, 2'000, "-deleted")), ElementsAre(1));
  EXPECT_TRUE(change_key(pb::KEY_ACTION_DISABLE));
  EXPECT_THAT(plan_update({}, make_record(1, 2'000, "-reinstated")), IsEmpty());
}

}  // namespace
}  // namespace tickarena
