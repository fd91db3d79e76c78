#include "gateway_fixture.hpp"
#include "proto/history.pb.h"
#include "simulation/formats/engine_upgrade.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/world/world.hpp"
#include "support/stream_recorder.hpp"

namespace tickarena {
namespace {

/// Serves kArena as a history without commands or checkpoints, one tick per page.
class ReplayEndpoints : public GatewayFixture {
 protected:
  static constexpr uint64_t kTickCount = 1'000'000;

  ReplayEndpoints() {
    description.set_first_tick(1);
    set_tick_count(kTickCount);
    sequencer.answer_request = [this](const pb::ArenaRequest& request) {
      pb::ArenaResponse response;
      response.set_request_id(request.request_id());
      if (!request.has_export_history()) {
        *response.mutable_arena() = description;
        return response;
      }
      ++page_count;
      const bool is_first = request.export_history().is_from_checkpoint();
      pb::HistoryPage page;
      page.set_first_tick(is_first ? 1 : request.export_history().first_tick());
      page.set_tick_count(1);
      page.set_scene(is_first ? scene : Bytes());
      if (!description.engine_upgrades().empty() &&
          description.engine_upgrades(0).tick() == page.first_tick()) {
        pb::LoggedTick& tick = *page.add_ticks();
        tick.set_tick(page.first_tick());
        tick.add_commands()->set_data(world::encode_engine_upgrade(description.engine_version()));
      }
      response.set_history(page.SerializeAsString());
      return response;
    };
  }

  void set_tick_count(uint64_t tick_count) {
    description.set_committed_tick(tick_count);
    description.set_verified_tick(tick_count);
  }

  std::string sign_student_token(uint64_t link_id, const std::string& subject) {
    return authority
        .sign_token({.role = Role::kStudent,
                     .arena_id = kArena,
                     .subject = subject,
                     .expires_at = client_environment.get_wall_time() + 1h,
                     .grantor = "ada",
                     .link_id = link_id})
        .value();
  }

  StreamId start_request(const std::string& token, std::string_view resource) {
    const StreamId stream_id = raw_client.connect("gateway:80");
    raw_client.send(stream_id, fmt::format("GET /v1/arenas/{}/{} HTTP/1.1\r\nHost: gateway\r\n"
                                           "Authorization: Bearer {}\r\n\r\n",
                                           kArena, resource, token));
    return stream_id;
  }

  Bytes scene = scene::compile_scene(R"({"kind": "pile", "bodies": 3})").value();
  pb::ArenaDescription description = sequencer.arenas.at(kArena);
  int page_count = 0;
  const std::string teacher_token = sign_token(Role::kTeacher, std::nullopt, "ada");
  StreamRecorder& raw_client = client_machine.emplace<StreamRecorder>(client_environment);
};

TEST_F(ReplayEndpoints, SceneOfAFrozenEngineIsRefusedUntilTheArenaIsUpgraded) {
  world::Scene frozen_scene = world::decode_scene(scene).value();
  frozen_scene.engine_version = 1;
  scene = world::encode_scene(frozen_scene);
  set_tick_count(3);
  for (const std::string resource : {"scene", "scene/document"}) {
    EXPECT_EQ(call_api(teacher_token, "GET", "/v1/arenas/10001/" + resource).status, 409);
  }
  description.set_engine_version(world::kNewestFrozenVersion + 1);
  description.add_engine_upgrades()->set_tick(2);
  for (const std::string resource : {"scene", "scene/document"}) {
    EXPECT_EQ(call_api(teacher_token, "GET", "/v1/arenas/10001/" + resource).status, 200);
  }
}

TEST_F(ReplayEndpoints, SceneOfAnUpgradedArenaHasItsPresentEngineVersion) {
  const Bytes expected_scene = scene;
  world::Scene stored_scene = world::decode_scene(scene).value();
  set_tick_count(3);
  description.set_engine_version(physics::kEngineVersion);
  description.add_engine_upgrades()->set_tick(2);
  while (--stored_scene.engine_version > 0) {
    scene = world::encode_scene(stored_scene);
    const ApiResponse response = call_api(teacher_token, "GET", "/v1/arenas/10001/scene");
    EXPECT_TRUE(response.raw.body == expected_scene) << stored_scene.engine_version;
  }
  EXPECT_EQ(page_count, 2 * (physics::kEngineVersion - 1));
}

TEST_F(ReplayEndpoints, StateIsUnavailableUntilAnAcknowledgedActionIsVerified) {
  set_tick_count(3);
  for (const pb::ArenaState state : {pb::ARENA_STATE_WAITING, pb::ARENA_STATE_OVERLOADED}) {
    description.set_state(state);
    for (const std::string resource : {"controls", "objects", "scene/document"}) {
      description.set_has_scheduled_next_tick(true);
      EXPECT_EQ(call_api(teacher_token, "GET", "/v1/arenas/10001/" + resource).status, 503);
    }
  }
  description.set_has_scheduled_next_tick(false);
  for (const pb::ArenaState state : {pb::ARENA_STATE_WAITING, pb::ARENA_STATE_SUSPENDED}) {
    description.set_state(state);
    EXPECT_EQ(call_api(teacher_token, "GET", "/v1/arenas/10001/controls").json.at("tick"), 3);
  }
}

TEST_F(ReplayEndpoints, SceneIsUnavailableUntilTheUpgradeIsVerified) {
  world::Scene stored_scene = world::decode_scene(scene).value();
  --stored_scene.engine_version;
  scene = world::encode_scene(stored_scene);
  set_tick_count(3);
  description.set_state(pb::ARENA_STATE_OVERLOADED);
  description.set_committed_tick(4);
  description.set_engine_version(physics::kEngineVersion);
  description.add_engine_upgrades()->set_tick(4);
  EXPECT_EQ(call_api(teacher_token, "GET", "/v1/arenas/10001/scene").status, 503);
}

TEST_F(ReplayEndpoints, WholeClassGetsTheSceneWithoutAReplay) {
  gateway_machine.set_background_task_delay(500ms);
  std::vector<StreamId> stream_ids;
  stream_ids.reserve(300);
  for (int index = 0; index < 300; ++index) {
    stream_ids.push_back(start_request(sign_student_token(1, std::to_string(index)), "scene"));
  }
  simulation.run_for(2s);
  for (const StreamId stream_id : stream_ids) {
    ASSERT_TRUE(raw_client.get_stream(stream_id).received.ends_with(scene));
  }
  EXPECT_EQ(page_count, 1);
}

TEST_F(ReplayEndpoints, ReplayEndsWithItsClient) {
  const StreamId stream_id = start_request(sign_student_token(1, "eve"), "objects");
  const auto count_pages_in_a_second = [&] {
    page_count = 0;
    simulation.run_for(1s);
    return page_count;
  };
  simulation.run_for(3s);
  EXPECT_GT(count_pages_in_a_second(), 0);
  client_environment.close(stream_id);
  simulation.run_for(100ms);
  EXPECT_EQ(count_pages_in_a_second(), 0);
}

TEST_F(ReplayEndpoints, StudentsTakeNeitherTheTeachersReplaysNorTheScene) {
  gateway_machine.set_background_task_delay(50ms);
  for (int index = 0; index < 64; ++index) {
    start_request(sign_student_token(1 + index % 2, std::to_string(index)), "objects");
  }
  simulation.run_for(1s);
  set_tick_count(3);
  const std::string student_token = sign_student_token(1, "zoe");
  EXPECT_EQ(call_api(student_token, "GET", "/v1/arenas/10001/objects").status, 429);
  EXPECT_EQ(call_api(student_token, "GET", "/v1/arenas/10001/scene").status, 200);
  EXPECT_EQ(call_api(teacher_token, "GET", "/v1/arenas/10001/controls").status, 200);
}

}  // namespace
}  // namespace tickarena
