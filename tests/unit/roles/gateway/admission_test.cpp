#include <gmock/gmock.h>

#include "gateway_fixture.hpp"

namespace tickarena {
namespace {

class Admission : public GatewayFixture {
 protected:
  ApiResponse create_with_key(const std::string& owner, int key, Role role = Role::kTeacher) {
    return call_api(sign_token(role, std::nullopt, owner), "POST", "/v1/arenas",
                    fmt::format(R"({{"name": "a", "scene": {{}}, "idempotency_key": "{}"}})", key));
  }

  /// Creates `arena_count` arenas, and returns how many of them are in the second partition.
  int count_placements(const std::string& owner, Role role, int arena_count) {
    int second_count = 0;
    for (int key = 0; key < arena_count; ++key) {
      const ArenaId arena_id{create_with_key(owner, key, role).json.at("id").get<uint64_t>()};
      second_count += get_partition_id(arena_id) == kSecondPartition ? 1 : 0;
    }
    return second_count;
  }

  static std::string find_owner(PartitionId home_id) {
    std::string owner = "a";
    while (get_home_partition(get_owner_slot(owner), 2) != home_id) {
      owner += "a";
    }
    return owner;
  }
};

TEST_F(Admission, ForksAndImportsAreRefusedWhileMemoryIsShort) {
  const std::string token = sign_token(Role::kTeacher, std::nullopt, "ada");
  sequencer.load.set_memory_utilization(0.9F);
  sequencer.publish_map();
  simulation.run_for(100ms);
  for (const char* target :
       {"/v1/arenas/10001/fork", "/v1/arenas/10001/experiments/1/fork", "/v1/experiments"}) {
    const ApiResponse response = call_api(token, "POST", target, R"({"name": "Copy"})");
    EXPECT_EQ(response.status, 503) << target;
    EXPECT_THAT(response.raw.body, testing::HasSubstr("of their memory limit")) << target;
  }
}

TEST_F(Admission, CreationAndListingNeedOnlyTheOwnersHomeInAGrownCluster) {
  for (const bool has_second_partition : {false, true}) {
    sequencer.has_second_partition = has_second_partition;
    sequencer.publish_map();
    simulation.run_for(100ms);
  }
  sequencer.resign_partition(kFirstPartition);
  sequencer.resign_controller();
  simulation.run_for(100ms);
  const std::string owner = find_owner(kSecondPartition);
  for (int key = 0; key < 10; ++key) {
    EXPECT_EQ(create_with_key(owner, key).status, 201);
  }
  const std::string token = sign_token(Role::kTeacher, std::nullopt, owner);
  EXPECT_EQ(call_api(token, "GET", "/v1/arenas").json.at("arenas").size(), 10);
  EXPECT_EQ(create_with_key(find_owner(kFirstPartition), 0).status, 503);
}

TEST_F(Admission, RepeatedCreationMakesNoSecondArenaWhileItsOriginalPartitionHasNoLeader) {
  const std::string owner = find_owner(kSecondPartition);
  sequencer.has_second_partition = false;
  sequencer.publish_map();
  simulation.run_for(100ms);
  const ApiResponse first = create_with_key(owner, 0);
  const size_t arena_count = sequencer.arenas.size();

  sequencer.has_second_partition = true;
  sequencer.publish_map();
  sequencer.resign_partition(kFirstPartition);
  simulation.run_for(100ms);
  EXPECT_EQ(create_with_key(owner, 0).status, 503);
  sequencer.set_leadership(true);
  EXPECT_EQ(create_with_key(owner, 0).json.at("id"), first.json.at("id"));
  EXPECT_EQ(sequencer.arenas.size(), arena_count);
}

TEST_F(Admission, TeachersArenasStayInTheHomeUntilItIsClearlyMoreLoaded) {
  const std::string owner = find_owner(kFirstPartition);
  EXPECT_EQ(count_placements(owner, Role::kTeacher, 30), 0);
  EXPECT_GT(count_placements(owner, Role::kTeacher, 200), 60);
}

TEST_F(Admission, UnfinishedImportCountsTowardTheQuotaUntilItExpires) {
  count_placements("ada", Role::kTeacher, 199);
  sequencer.arenas.at(kArena).set_next_blob_name("10001.scene");
  const std::string token = sign_token(Role::kTeacher, std::nullopt, "ada");
  EXPECT_EQ(call_api(token, "GET", "/v1/arenas?limit=200").json.at("arenas").size(), 199);
  const ApiResponse refusal = create_with_key("ada", 200);
  EXPECT_EQ(refusal.status, 429);
  EXPECT_THAT(refusal.raw.body, testing::HasSubstr("[10001] are unfinished"));
  sequencer.arenas.erase(kArena);
  EXPECT_EQ(create_with_key("ada", 200).status, 201);
}

TEST_F(Admission, EarlierHomeServesUntilTheAddedOneTakesOver) {
  sequencer.is_second_home_rebuilding = true;
  const std::string owner = find_owner(kSecondPartition);
  EXPECT_EQ(create_with_key(owner, 0).status, 201);
  const std::string token = sign_token(Role::kTeacher, std::nullopt, owner);
  EXPECT_EQ(call_api(token, "GET", "/v1/arenas").json.at("arenas").size(), 1);
}

TEST_F(Admission, RequestWhoseTicketIsFencedTakesANewOne) {
  sequencer.arenas.at(kArena).set_first_tick(1);
  sequencer.arenas.at(kArena).set_verified_tick(1);
  const std::string token = sign_token(Role::kTeacher, std::nullopt, "ada");
  for (const auto& [target, body] :
       {std::pair("/v1/arenas", R"({"name": "a", "scene": {}})"),
        std::pair("/v1/arenas/10001/settings", R"({"keeps_running": true})"),
        std::pair("/v1/arenas/10001/experiments", R"({"name": "a", "last_tick": 1})")}) {
    sequencer.fenced_ticket_count = 2;
    EXPECT_LT(call_api(token, "POST", target, body).status, 300) << target;
    EXPECT_EQ(sequencer.fenced_ticket_count, 0) << target;
  }
  EXPECT_EQ(sequencer.arenas.size(), 3);
}

TEST_F(Admission, AdminsArenasSpreadEvenly) {
  EXPECT_NEAR(count_placements("root", Role::kAdmin, 40), 20, 1);
}

TEST_F(Admission, AccountWithMoreArenasThanAHomeReturnsListsAllOfThem) {
  for (uint64_t serial_number = 2; serial_number <= 1'100; ++serial_number) {
    const ArenaId arena_id = make_arena_id(kFirstPartition, serial_number);
    (sequencer.arenas[arena_id] = sequencer.arenas.at(kArena)).set_arena_id(arena_id.value);
  }
  const std::string target =
      fmt::format("/v1/arenas?after={}", make_arena_id(kFirstPartition, 1'000));
  const ApiResponse page = call_api(sign_token(Role::kTeacher, std::nullopt, "ada"), "GET", target);
  EXPECT_EQ(page.json.at("arenas").size(), 100);
}

}  // namespace
}  // namespace tickarena
