#include <gmock/gmock.h>

#include "gateway_fixture.hpp"
#include "history/records/arena_blobs.hpp"

namespace tickarena {
namespace {

using Admission = GatewayFixture;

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
  const auto restore_arenas = [&](std::string_view key_kind, PartitionId partition_id) {
    std::set<unsigned> statuses;
    for (int index = 0; index < 10; ++index) {
      statuses.insert(restore_arena(fmt::format("restore-1:{}-{}", key_kind, index), partition_id));
    }
    return statuses;
  };
  EXPECT_THAT(restore_arenas("origin", kFirstPartition), testing::ElementsAre(200));
  EXPECT_THAT(restore_arenas("request", kSecondPartition), testing::ElementsAre(200));
  // Only the keys that now select the second partition need a lower count.
  EXPECT_THAT(restore_arenas("request", kFirstPartition), testing::ElementsAre(200, 503));
  sequencer.initial_partition_count = 1;
  sequencer.publish_map();
  simulation.run_for(100ms);
  EXPECT_THAT(restore_arenas("request", kFirstPartition), testing::ElementsAre(200));
}

TEST_F(Admission, CreationWithAKeyNeedsOnlyTheLeaderOfItsOwnPartition) {
  sequencer.resign_partition(kFirstPartition);
  simulation.run_for(100ms);
  const std::string token = sign_token(Role::kTeacher, std::nullopt, "ada");
  std::vector<unsigned> statuses;
  for (int index = 0; index < 10; ++index) {
    const Bytes body =
        fmt::format(R"({{"name": "a", "scene": {{}}, "idempotency_key": "{}"}})", index);
    statuses.push_back(call_api(token, "POST", "/v1/arenas", body).status);
  }
  EXPECT_THAT(statuses, testing::IsSupersetOf({201U, 503U}));
}

}  // namespace
}  // namespace tickarena
