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
        idempotency_keys.insert(request.change_access().change().idempotency_key());
        const ErrorCode code =
            change.has_deleted_program_id() ? ErrorCode::kConflict : ErrorCode::kLimitExceeded;
        response.set_error_code(change.played_round_count() == 0 ? static_cast<uint32_t>(code) : 0);
      } else if (request.has_export_history()) {
        ++page_count;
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

  /// Refuses the copies of changes with `codes` in turn, and repeats the last. 0 accepts a copy.
  void script_changes(std::vector<ErrorCode> codes) {
    sequencer.answer_request = [serve = sequencer.answer_request, codes = std::move(codes),
                                index = size_t{0}](const pb::ArenaRequest& request) mutable {
      pb::ArenaResponse response = serve(request);
      if (request.has_change_access()) {
        response.set_error_code(static_cast<uint32_t>(codes[std::min(index++, codes.size() - 1)]));
      }
      return response;
    };
  }

  unsigned send_save() {
    return call_api(student_token, "POST", "/v1/arenas/10001/programs/1",
                    R"({"source": "x", "base_version": 1})")
        .status;
  }

  world::World world =
      world::World::create(
          scene::compile_scene(R"({"kind": "maze_race", "match": {"countdown_s": 0}})").value())
          .value();
  pb::ParticipantPrograms listing;
  std::vector<uint32_t> round_counts;
  std::set<std::string> idempotency_keys;
  int page_count = 0;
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

TEST_F(ProgramRequests, RefusedSaveLetsInputsExpire) {
  play_rounds(33);
  EXPECT_EQ(send_save(), 204);
  EXPECT_THAT(round_counts, ElementsAre(0, 33));
  // The leader charges each key once.
  EXPECT_EQ(idempotency_keys.size(), 1);
}

TEST_F(ProgramRequests, ReportsOfAClassShareOneReplay) {
  play_rounds(33);
  gateway_machine.set_background_task_delay(1s);
  std::map<unsigned, int> counts;
  for (int index = 0; index < 300; ++index) {
    const std::string token =
        authority
            .sign_token({.role = Role::kStudent,
                         .arena_id = kArena,
                         .subject = std::to_string(index),
                         .expires_at = client_environment.get_wall_time() + 1h,
                         .grantor = "ada",
                         .link_id = 1})
            .value();
    http_client.send_request(
        "http://gateway",
        {"POST",
         "/v1/arenas/10001/inputs",
         {{"Authorization", "Bearer " + token}},
         R"({"round": 33, "uses_keys": true})"},
        20s, [&](const Result<HttpResponse>& response) { ++counts[response.value().status]; });
  }
  simulation.run_for(10s);
  EXPECT_THAT(counts, ElementsAre(std::pair(204, 300)));
  EXPECT_EQ(page_count, 1);
}

// A leader answers kUnavailable if it resigns with the change in its log.
TEST_F(ProgramRequests, RateLimitRefusesOnlyASaveThatIsNotInDoubt) {
  script_changes({ErrorCode::kRateLimited, ErrorCode::kUnavailable, ErrorCode::kRateLimited,
                  ErrorCode{}, ErrorCode::kUnavailable, ErrorCode::kRateLimited});
  EXPECT_EQ(send_save(), 429);
  EXPECT_EQ(send_save(), 204);
  EXPECT_EQ(send_save(), 504);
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
