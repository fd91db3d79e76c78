#include <gmock/gmock.h>

#include "gateway_fixture.hpp"
#include "proto/history.pb.h"
#include "simulation/scene/scene_document.hpp"
#include "simulation/world/world.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;

/// Serves kArena from a checkpoint of `world`. A change needs a played_round_count.
class ProgramRequests : public GatewayFixture {
 protected:
  ProgramRequests() {
    sequencer.answer_request = [this](const pb::ArenaRequest& request) {
      pb::ArenaResponse response;
      response.set_request_id(request.request_id());
      if (request.has_change_access()) {
        const pb::ProgramChange& change = request.change_access().change().program_change();
        round_counts.push_back(change.played_round_count());
        const ErrorCode code =
            change.has_round_input() ? ErrorCode::kLimitExceeded : ErrorCode::kConflict;
        response.set_error_code(change.played_round_count() == 0 ? static_cast<uint32_t>(code) : 0);
      } else if (request.has_export_history()) {
        pb::HistoryPage page;
        page.set_first_tick(world.get_tick().next().value);
        world.save(*page.mutable_checkpoint());
        response.set_history(page.SerializeAsString());
      } else if (request.has_program_query()) {
        response.mutable_programs()->add_participants(listing.SerializeAsString());
      } else if (request.has_inspect()) {
        *response.mutable_arena() = sequencer.arenas.at(kArena);
        response.mutable_arena()->set_committed_tick(world.get_tick().value);
        response.mutable_arena()->set_verified_tick(world.get_tick().value);
      }
      return response;
    };
    run_command(world::ClaimRoverCommand{});
  }

  void run_command(const world::Command& command) {
    const Bytes data = world::encode_command(command);
    world.run_tick(std::array{world::TickCommand{{1}, true, data}});
  }

  void play_rounds(int count) {
    for (int round = 0; round < count; ++round) {
      run_command(world::StartRoundCommand{});
      for (int tick = 0; tick < 60; ++tick) {
        world.run_tick({});
      }
      run_command(world::EndRoundCommand{});
    }
  }

  world::World world =
      world::World::create(
          scene::compile_scene(R"({"kind": "maze_race", "match": {"countdown_s": 0}})").value())
          .value();
  pb::ParticipantPrograms listing;
  std::vector<uint32_t> round_counts;
  const std::string student_token = sign_token(Role::kStudent, kArena, "zoe");
  const std::string teacher_token = sign_token(Role::kTeacher, std::nullopt, "ada");
};

TEST_F(ProgramRequests, DeletionOfOneVersionIsRefused) {
  EXPECT_EQ(call_api(student_token, "DELETE", "/v1/arenas/10001/programs/1?version=1").status, 400);
  EXPECT_THAT(round_counts, ElementsAre());
}

TEST_F(ProgramRequests, OnlyTheWorldsRoundLetsInputsExpire) {
  const auto send_changes = [&] {
    return std::array{call_api(student_token, "POST", "/v1/arenas/10001/inputs",
                               R"({"round": 1000, "uses_keys": true})")
                          .status,
                      call_api(student_token, "DELETE", "/v1/arenas/10001/programs/1").status};
  };
  play_rounds(32);
  EXPECT_THAT(send_changes(), ElementsAre(429, 409));
  play_rounds(1);
  EXPECT_THAT(send_changes(), ElementsAre(204, 204));
  EXPECT_THAT(round_counts, ElementsAre(0, 0, 0, 33, 0, 33));
}

TEST_F(ProgramRequests, ResultsNameEachRun) {
  play_rounds(1);
  listing.set_participant_id(1);
  pb::RoundInput& input = *listing.add_rounds();
  input.set_round(1);
  for (const uint32_t version : {1, 2}) {
    pb::ProgramRun& run = *input.add_runs();
    run.set_program_id(7);
    run.set_version(version);
    run.set_name(version == 1 ? "Maze" : "");
  }
  const ApiResponse results =
      call_api(teacher_token, "GET", "/v1/arenas/10001/results?inputs=true");
  EXPECT_EQ(results.json.at("rounds").at(0).at("players").at(0).at("programs").at(1).at("name"),
            "Maze");
}

TEST_F(ProgramRequests, OneTeacherHasAShareOfTheListings) {
  gateway_machine.set_background_task_delay(1s);
  std::map<unsigned, int> counts;
  for (int index = 0; index < 20; ++index) {
    http_client.send_request(
        "http://gateway",
        {"GET", "/v1/arenas/10001/programs", {{"Authorization", "Bearer " + teacher_token}}}, 20s,
        [&](const Result<HttpResponse>& response) { ++counts[response.value().status]; });
  }
  simulation.run_for(5s);
  EXPECT_THAT(counts, ElementsAre(std::pair(200, 16), std::pair(429, 4)));
  EXPECT_EQ(call_api(teacher_token, "GET", "/v1/arenas/10001/programs").status, 200);
}

}  // namespace
}  // namespace tickarena
