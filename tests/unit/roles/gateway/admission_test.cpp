#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/hash.hpp"
#include "gateway_fixture.hpp"
#include "history/records/arena_blobs.hpp"

namespace tickarena {
namespace {

class Admission : public GatewayFixture {
 protected:
  ApiResponse create_with_key(const std::string& key, Role role = Role::kTeacher) {
    return call_api(sign_token(role, std::nullopt, "ada"), "POST", "/v1/arenas",
                    fmt::format(R"({{"name": "a", "scene": {{}}, "idempotency_key": "{}"}})", key));
  }

  /// Returns the statuses of ten creations with unused keys, by the partition that each selects.
  std::map<PartitionId, std::set<unsigned>> create_arenas_without_first_leader() {
    std::map<std::string, PartitionId> partition_ids;
    for (int index = 0; index < 10; ++index) {
      const std::string key = std::to_string(index);
      partition_ids[key] = get_partition_id({create_with_key(key).json.at("id").get<uint64_t>()});
    }
    sequencer.arenas.clear();
    sequencer.resign_partition(kFirstPartition);
    simulation.run_for(100ms);
    std::map<PartitionId, std::set<unsigned>> statuses;
    for (const auto& [key, partition_id] : partition_ids) {
      statuses[partition_id].insert(create_with_key(key).status);
    }
    return statuses;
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

/// Makes `sequencer` answer creations and listings from `lists`, which is keyed by partition id.
void store_created_arenas(ScriptedSequencer& sequencer, std::map<uint32_t, pb::ArenaList>& lists) {
  sequencer.answer_request = [&](const pb::ArenaRequest& request) {
    pb::ArenaList& list = lists[request.partition_id()];
    pb::ArenaResponse response;
    response.set_request_id(request.request_id());
    if (request.has_list()) {
      *response.mutable_list() = list;
    } else {
      response.mutable_arena()->set_idempotency_key(request.create().idempotency_key());
      *list.add_arenas() = response.arena();
    }
    return response;
  };
}

TEST_F(Admission, RepeatedCreationFindsItsArenaAfterAPartitionWasAdded) {
  std::map<uint32_t, pb::ArenaList> lists;
  store_created_arenas(sequencer, lists);
  sequencer.initial_partition_count = 1;
  const std::string token = sign_token(Role::kTeacher, std::nullopt, "ada");
  for (const bool has_second_partition : {false, true}) {
    sequencer.has_second_partition = has_second_partition;
    sequencer.publish_map();
    simulation.run_for(100ms);
    for (int index = 0; index < 20; ++index) {
      const Bytes body =
          fmt::format(R"({{"name": "a", "scene": {{}}, "idempotency_key": "{}"}})", index);
      EXPECT_EQ(call_api(token, "POST", "/v1/arenas", body).status, 201);
    }
  }
  EXPECT_EQ(lists[kSecondPartition.value].arenas_size(), 0);
}

TEST_F(Admission, RepeatedCreationMakesNoSecondArenaWhileItsOriginalPartitionHasNoLeader) {
  std::map<uint32_t, pb::ArenaList> lists;
  store_created_arenas(sequencer, lists);
  sequencer.initial_partition_count = 1;
  const std::string token = sign_token(Role::kTeacher, std::nullopt, "ada");
  const auto create_arenas = [&] {
    sequencer.publish_map();
    simulation.run_for(100ms);
    for (int index = 0; index < 10; ++index) {
      const Bytes body =
          fmt::format(R"({{"name": "a", "scene": {{}}, "idempotency_key": "{}"}})", index);
      EXPECT_THAT(call_api(token, "POST", "/v1/arenas", body).status, testing::AnyOf(201U, 503U));
    }
  };
  sequencer.has_second_partition = false;
  create_arenas();
  ASSERT_EQ(lists[kFirstPartition.value].arenas_size(), 10);

  sequencer.has_second_partition = true;
  sequencer.resign_partition(kFirstPartition);
  create_arenas();
  EXPECT_EQ(lists[kSecondPartition.value].arenas_size(), 0);
}

TEST_F(Admission, RestoreOfAClientKeyWaitsUntilCreationsSearchItsPartition) {
  std::map<uint32_t, pb::ArenaList> lists;
  store_created_arenas(sequencer, lists);
  const auto restore_arena = [&](const std::string& key, PartitionId partition_id) {
    pb::ArenaRecord record;
    record.set_first_tick(1);
    record.mutable_tail()->set_first_tick(1);
    record.mutable_properties()->set_idempotency_key(key);
    return call_api(sign_token(Role::kAdmin, std::nullopt, "root"), "POST",
                    fmt::format("/v1/restore/record?partition_id={}", partition_id),
                    serialize_arena_record(record))
        .status;
  };
  std::vector<std::string> keys;
  int refused_count = 0;
  for (int index = 0; index < 10; ++index) {
    const std::string client_key = fmt::format("request-{}", index);
    const std::string key = "restore-1:" + client_key;
    EXPECT_EQ(restore_arena(fmt::format("restore-1:origin-{}", index), kFirstPartition), 200);
    EXPECT_EQ(restore_arena(key, kSecondPartition), 200) << key;
    // Only the keys that now select the second partition need a lower count.
    const bool selects_second_partition = hash_bytes(client_key, kSecondPartition.value) >=
                                          hash_bytes(client_key, kFirstPartition.value);
    EXPECT_EQ(restore_arena(key, kFirstPartition), selects_second_partition ? 503 : 200) << key;
    refused_count += selects_second_partition ? 1 : 0;
    keys.push_back(key);
  }
  ASSERT_THAT(refused_count, testing::AllOf(testing::Gt(0), testing::Lt(10)));
  sequencer.initial_partition_count = 1;
  sequencer.publish_map();
  simulation.run_for(100ms);
  for (const std::string& key : keys) {
    EXPECT_EQ(restore_arena(key, kFirstPartition), 200) << key;
  }
}

TEST_F(Admission, CreationWithAKeyNeedsOnlyTheLeaderOfItsOwnPartition) {
  auto statuses = create_arenas_without_first_leader();
  EXPECT_THAT(statuses[kFirstPartition], testing::ElementsAre(503));
  EXPECT_THAT(statuses[kSecondPartition], testing::ElementsAre(201));
}

/// A known issue: only the first partition knows the keys that it got while it was the only one.
TEST_F(Admission, CreationWithAKeyNeedsOnlyTheLeaderOfItsOwnPartitionInAGrownCluster) {
  sequencer.initial_partition_count = 1;
  sequencer.publish_map();
  simulation.run_for(100ms);
  auto statuses = create_arenas_without_first_leader();
  EXPECT_THAT(statuses[kFirstPartition], testing::ElementsAre(503));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(statuses[kSecondPartition], testing::ElementsAre(201)),
                          "{ 503 }");
}

TEST_F(Admission, CreationHasThePartitionCountWithWhichItsSearchBegan) {
  std::map<uint32_t, pb::ArenaList> lists;
  store_created_arenas(sequencer, lists);
  sequencer.initial_partition_count = 1;
  sequencer.has_second_partition = false;
  sequencer.publish_map();
  simulation.run_for(100ms);
  sequencer.answer_request = [&, answer_request =
                                     sequencer.answer_request](const pb::ArenaRequest& request) {
    sequencer.has_second_partition = true;
    sequencer.publish_map();
    return answer_request(request);
  };
  for (const uint32_t expected_count : {1, 2}) {
    sequencer.arena_requests.clear();
    create_with_key(std::to_string(expected_count), Role::kAdmin);
    ASSERT_GE(sequencer.arena_requests.size(), 2);
    EXPECT_TRUE(sequencer.arena_requests.back().has_create());
    EXPECT_THAT(sequencer.arena_requests, testing::Each(testing::Property(
                                              &pb::ArenaRequest::partition_count, expected_count)));
  }
}

}  // namespace
}  // namespace tickarena
