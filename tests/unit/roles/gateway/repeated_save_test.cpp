#include <sstream>

#include "gateway_fixture.hpp"
#include "history/experiment/experiment_file.hpp"

namespace tickarena {
namespace {

using RepeatedSave = GatewayFixture;

TEST_F(RepeatedSave, WithoutAKeyMatchesOnlyASaveThatTheLeaderKnowsToBeRecent) {
  pb::Experiment saved;
  saved.set_name("Trial");
  saved.set_first_tick(1);
  saved.set_last_tick(2);
  pb::ArenaDescription description = sequencer.arenas.at(kArena);
  description.set_first_tick(1);
  description.set_committed_tick(300);
  description.set_verified_tick(300);
  bool has_further_request = false;
  bool is_recent = false;
  sequencer.answer_request = [&](const pb::ArenaRequest& request) {
    pb::ArenaResponse response;
    response.set_request_id(request.request_id());
    if (request.has_list_experiments()) {
      *response.mutable_experiment_list()->add_experiments() = saved;
      if (is_recent) {
        response.mutable_experiment_list()->add_recent_ids(saved.experiment_id());
      }
    } else {
      *response.mutable_arena() = description;
    }
    has_further_request |= request.has_save_experiment() || request.has_export_history();
    return response;
  };
  const std::string token = sign_token(Role::kAdmin, std::nullopt, "admin");
  const auto counts_as_retry = [&](std::chrono::seconds clock_offset) {
    saved.set_created_at_unix_s(
        (client_environment.get_wall_time() + clock_offset).time_since_epoch().count());
    const ApiResponse response =
        call_api(token, "POST", "/v1/arenas/10001/experiments", R"({"name": "Trial"})");
    return !std::exchange(has_further_request, false) && response.status == 201;
  };
  for (const std::chrono::seconds clock_offset : {-3600s, -60s, 0s, 60s, 3600s}) {
    is_recent = true;
    EXPECT_TRUE(counts_as_retry(clock_offset));
    is_recent = false;
    EXPECT_FALSE(counts_as_retry(clock_offset));
  }
}

TEST_F(RepeatedSave, ReturnsASaveThatOvertookItUnlessThatHasAnExplicitEnd) {
  pb::ArenaDescription description = sequencer.arenas.at(kArena);
  description.set_first_tick(1);
  description.set_committed_tick(300);
  description.set_verified_tick(300);
  description.set_state(pb::ARENA_STATE_HIBERNATED);
  pb::ExperimentList list;
  bool has_explicit_end = false;
  sequencer.answer_request = [&](const pb::ArenaRequest& request) {
    pb::ArenaResponse response;
    response.set_request_id(request.request_id());
    if (request.has_list_experiments()) {
      *response.mutable_experiment_list() = list;
    } else if (request.has_save_experiment()) {
      pb::Experiment& saved = *list.add_experiments() = request.save_experiment().experiment();
      saved.set_last_tick(290);
      list.add_recent_ids(saved.experiment_id());
      saved.set_has_explicit_end(has_explicit_end);
      response.set_error_code(static_cast<uint32_t>(ErrorCode::kConflict));
    } else {
      *response.mutable_arena() = description;
    }
    return response;
  };
  const auto save_experiment = [&] {
    list.Clear();
    return call_api(sign_token(Role::kAdmin, std::nullopt, "admin"), "POST",
                    "/v1/arenas/10001/experiments", R"({"name": "Trial"})");
  };
  const ApiResponse response = save_experiment();
  ASSERT_EQ(response.status, 201);
  EXPECT_EQ(response.json.at("last_tick"), 290);
  has_explicit_end = true;
  EXPECT_EQ(save_experiment().status, 409);
}

TEST_F(RepeatedSave, CommittedTickIsUnavailableOnlyDuringASuspensionThatIsRetried) {
  pb::ArenaDescription& description = sequencer.arenas.at(kArena);
  description.set_first_tick(1);
  description.set_verified_tick(300);
  description.set_committed_tick(305);
  description.set_state(pb::ARENA_STATE_SUSPENDED);
  const auto save_experiment = [&](uint64_t last_tick) {
    return call_api(sign_token(Role::kAdmin, std::nullopt, "admin"), "POST",
                    "/v1/arenas/10001/experiments",
                    fmt::format(R"({{"name": "Trial", "last_tick": {}}})", last_tick))
        .status;
  };
  description.set_suspension_reason("its ticks after 300 repeatedly crashed simulators");
  EXPECT_EQ(save_experiment(305), 503);
  EXPECT_EQ(save_experiment(306), 400);
  description.set_suspension_reason("its scene does not load");
  EXPECT_EQ(save_experiment(305), 400);
}

/// The arena changes from engine version 2 to 3 at tick 301, while a request waits for that tick.
class UpgradeDuringWait : public GatewayFixture {
 protected:
  UpgradeDuringWait() {
    description_.set_first_tick(1);
    description_.set_committed_tick(300);
    description_.set_verified_tick(300);
    description_.set_engine_version(2);
    description_.set_state(pb::ARENA_STATE_LIVE);
    sequencer.answer_request = [this](const pb::ArenaRequest& request) {
      pb::ArenaResponse response;
      response.set_request_id(request.request_id());
      if (request.has_inspect()) {
        *response.mutable_arena() = description_;
        upgrade_arena();
      } else if (request.has_save_experiment()) {
        *response.mutable_experiment() = request.save_experiment().experiment();
      } else if (request.has_export_history()) {
        pb::HistoryPage page;
        page.set_first_tick(1);
        page.set_scene("scene");
        page.set_tick_count(301);
        page.mutable_state_hashes()->Resize(301, 0);
        response.set_history(page.SerializeAsString());
      }
      return response;
    };
  }

  const std::string token = sign_token(Role::kAdmin, std::nullopt, "admin");

 private:
  void upgrade_arena() {
    description_.set_committed_tick(301);
    description_.set_verified_tick(301);
    description_.set_engine_version(3);
    description_.clear_engine_upgrades();
    pb::EngineUpgrade& upgrade = *description_.add_engine_upgrades();
    upgrade.set_tick(301);
    upgrade.set_previous_version(2);
  }

  pb::ArenaDescription description_ = sequencer.arenas.at(kArena);
};

TEST_F(UpgradeDuringWait, SaveReportsTheVersionOfItsLastTick) {
  const ApiResponse response =
      call_api(token, "POST", "/v1/arenas/10001/experiments", R"({"name": "Trial"})");
  ASSERT_EQ(response.status, 201) << response.json;
  EXPECT_EQ(response.json.at("last_tick"), 301);
  EXPECT_EQ(response.json.at("engine_version"), 3);
}

TEST_F(UpgradeDuringWait, FileHasTheVersionOfItsLastTick) {
  const ApiResponse response = call_api(token, "GET", "/v1/arenas/10001/file");
  ASSERT_EQ(response.status, 200) << response.json;
  std::istringstream file(response.raw.body);
  const pb::ExperimentHeader header = ExperimentFileReader(file, "file").read_header().value();
  EXPECT_EQ(header.last_tick(), 301);
  EXPECT_EQ(header.engine_version(), 3);
}

}  // namespace
}  // namespace tickarena
