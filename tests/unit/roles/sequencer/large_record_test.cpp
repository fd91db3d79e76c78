#include "arena_fixture.hpp"
#include "proto/history.pb.h"
#include "simulation/formats/engine_version.hpp"

namespace tickarena {
namespace {

class LargeRecords : public Arenas {
 protected:
  LargeRecords() { options.bulk_bytes_per_tick = 16 << 10; }

  pb::ArenaRequest make_creation(const std::string& key, size_t scene_bytes) {
    pb::ArenaRequest request;
    request.set_partition_id(kPartitionId.value);
    request.set_ticket_id(issue_creation_ticket().ticket_id());
    pb::CreateArenaRequest& creation = *request.mutable_create();
    creation.set_idempotency_key(key);
    creation.set_owner("teacher");
    creation.set_engine_version(physics::kEngineVersion);
    while (creation.scene().size() < scene_bytes) {
      *creation.mutable_scene() += std::to_string(creation.scene().size());
    }
    return request;
  }

  pb::ArenaResponse wait_for_response(uint64_t request_id) {
    wait_until([&] { return get_gateway().responses.contains(request_id); });
    return get_gateway().responses.at(request_id);
  }

  Bytes read_scene(uint64_t id) {
    pb::ArenaRequest request;
    request.mutable_export_history()->set_arena_id(id);
    pb::HistoryPage page;
    EXPECT_TRUE(page.ParseFromString(call_leader(request).history()));
    return page.scene();
  }
};

TEST_F(LargeRecords, EnterTheLogBetweenTicksAndSmallestFirst) {
  start_cluster();
  watch_arena();
  const std::array requests{make_creation("a", 480 << 10), make_creation("b", 400 << 10),
                            make_creation("c", 20 << 10)};
  const NodeId leader_id = wait_for_leader();
  const uint64_t first_tick = inspect_arena().committed_tick();
  std::vector<uint64_t> request_ids;
  request_ids.reserve(requests.size());
  for (const pb::ArenaRequest& request : requests) {
    request_ids.push_back(get_gateway().send_request(leader_id, request));
  }
  wait_for_response(request_ids[2]);
  EXPECT_FALSE(get_gateway().responses.contains(request_ids[0]) &&
               get_gateway().responses.contains(request_ids[1]));
  for (size_t index = 0; index < requests.size(); ++index) {
    const uint64_t id = wait_for_response(request_ids[index]).arena().arena_id();
    EXPECT_TRUE(read_scene(id) == requests[index].create().scene());
  }
  EXPECT_GE(inspect_arena().committed_tick() - first_tick, 900 / 16);
}

TEST_F(LargeRecords, RequestThatLostItsLeaderMidwayCanBeRepeated) {
  start_cluster();
  const pb::ArenaRequest request = make_creation("a", 480 << 10);
  const NodeId leader_id = wait_for_leader();
  const uint64_t request_id = get_gateway().send_request(leader_id, request);
  simulation.run_for(200ms);
  ASSERT_FALSE(get_gateway().responses.contains(request_id));
  get_machine(leader_id).kill_process();
  const uint64_t id =
      wait_for_response(get_gateway().send_request(wait_for_leader(), request)).arena().arena_id();
  EXPECT_TRUE(read_scene(id) == request.create().scene());
}

}  // namespace
}  // namespace tickarena
