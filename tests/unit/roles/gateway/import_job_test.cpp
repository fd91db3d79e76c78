#include "roles/gateway/jobs/import_job.hpp"

#include <gmock/gmock.h>

#include "gateway_fixture.hpp"
#include "history/experiment/experiment_file.hpp"
#include "history/records/arena_blobs.hpp"
#include "simulation/physics/engine.hpp"
#include "support/simulation.hpp"
#include "world_support/recorded_arena.hpp"

namespace tickarena {
namespace {

class SlowImport : public testing::Test {
 protected:
  SlowImport() {
    header.set_engine_version(physics::kEngineVersion);
    header.set_first_tick(1);
    header.set_last_tick(1);
    header.set_verified_tick(1);
  }

  static pb::NodeDescription describe_gateway() {
    pb::NodeDescription description;
    description.set_node_id(2);
    description.set_role(pb::NODE_ROLE_GATEWAY);
    return description;
  }

  /// The first step of the job takes `pause`.
  void run_job(ImportJob::Request request, Duration pause) {
    request.check_credential = [this] { return credential_state; };
    std::make_shared<ImportJob>(environment, requester, std::move(request))->start();
    machine.set_paused(true);
    simulation.run_for(pause);
    machine.set_paused(false);
    simulation.run_for(1s);
  }

  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("gateway");
  Environment& environment = machine.start_process();
  PeerNetwork& network = machine.emplace<PeerNetwork>(environment, NodeId{2}, "test");
  ClusterClient& cluster =
      machine.emplace<ClusterClient>(environment, network, describe_gateway(),
                                     std::vector<ControllerAddress>{{NodeId{1}, "gateway:1"}});
  ArenaRequester& requester = machine.emplace<ArenaRequester>(environment, network, cluster);
  pb::ExperimentHeader header;
  Result<void> credential_state;
};

TEST_F(SlowImport, ReportsProgressAndReadsOnWhileItsReplayThrottlesTheUpload) {
  int read_count = 0;
  const auto count_reports = [&](Duration pause) {
    int report_count = 0;
    Bytes part = ExperimentFileEncoder().encode_header(header);
    run_job({.read_file =
                 [&](const auto& callback) {
                   ++read_count;
                   callback(std::exchange(part, Bytes(1 << 20, 'x')));
                 },
             .on_progress = [&](double) { ++report_count; },
             .on_finished = [](const auto&, const auto&) {}},
            pause);
    return report_count;
  };
  EXPECT_EQ(count_reports(20s), 0);
  const int initial_read_count = std::exchange(read_count, 0);
  EXPECT_GT(count_reports(40s), 0);
  EXPECT_GT(read_count, initial_read_count);
}

/// A proxy ends an upload that is blocked.
TEST_F(SlowImport, KeepsReadingUntilItsTimeout) {
  constexpr Duration kProxyTimeout = 120s;
  constexpr uint64_t kTickCount = 400;
  header.set_last_tick(kTickCount);
  header.set_verified_tick(kTickCount);
  ExperimentFileEncoder encoder;
  Bytes part = encoder.encode_header(header);
  RecordedArena source(R"({"kind": "pile", "bodies": 3})", 1);
  for (Tick tick{1}; tick.value <= kTickCount; tick = tick.next()) {
    source.run_tick();
    pb::HistoryPage page = source.make_page(tick, tick, tick);
    if (tick == Tick{1}) {
      page.set_scene(source.get_scene());
    }
    part += encoder.encode_page(page);
  }
  Instant read_time;
  int read_count = 0;
  machine.set_background_task_delay(30s);
  run_job({.read_file =
               [&](const auto& callback) {
                 read_time = environment.get_time();
                 ++read_count;
                 callback(std::exchange(part, Bytes(1 << 20, 'x')));
               },
           .on_progress = [](double) {},
           .on_finished = [](const auto& arena, const auto&) { FAIL() << arena.error().message; }},
          0s);
  for (int minute = 1; minute < 120; ++minute) {
    simulation.run_for(1min);
    ASSERT_LT(environment.get_time() - read_time, kProxyTimeout) << "minute=" << minute;
  }
  // Each read adds 1 MiB to the buffer.
  EXPECT_LE(read_count, 250);
}

TEST_F(SlowImport, EndsWhenItsOwnerIsRevoked) {
  std::optional<ErrorCode> code;
  ResultCallback<Bytes> on_part;
  run_job({.read_file = [&](const auto& callback) { on_part = callback; },
           .on_progress = [](double) {},
           .on_finished = [&](const auto& arena, const auto&) { code = arena.error().code; }},
          0s);
  credential_state = make_error(ErrorCode::kTokenRevoked, "the subject was revoked");
  std::exchange(on_part, {})(ExperimentFileEncoder().encode_header(header));
  simulation.run_for(1s);
  EXPECT_EQ(code, ErrorCode::kTokenRevoked);
}

TEST_F(SlowImport, EndsAtItsTimeout) {
  const auto get_error_after_pause = [&](Duration pause) {
    std::string message;
    Bytes file = ExperimentFileEncoder().encode_header(header);
    ImportJob::Request request{
        .read_file = [&](const auto& callback) { callback(std::exchange(file, {})); },
        .on_progress = [](double) {},
        .on_finished = [&](const auto& arena, const auto&) { message = arena.error().message; }};
    run_job(std::move(request), pause);
    return message;
  };
  EXPECT_THAT(get_error_after_pause(119min), testing::HasSubstr("is truncated"));
  EXPECT_THAT(get_error_after_pause(121min), testing::HasSubstr("maximum of 120 minutes"));
}

/// Its sequencer accepts any engine version, like one of release 0.4.0.
using UnfinalizedCluster = GatewayFixture;

TEST_F(UnfinalizedCluster, GatewayRefusesDataOfTheNewerEngine) {
  pb::ArenaRecord record;
  record.set_first_tick(1);
  record.mutable_tail()->set_first_tick(1);
  record.mutable_properties()->set_idempotency_key("key");
  record.mutable_properties()->set_engine_version(physics::kEngineVersion);
  pb::ExperimentHeader header;
  header.set_name("run");
  header.set_engine_version(physics::kEngineVersion);
  header.set_first_tick(1);
  header.set_last_tick(1);
  header.set_verified_tick(1);
  RecordedArena source(R"({"kind": "pile", "bodies": 3})", 1);
  source.run_tick();
  pb::HistoryPage page = source.make_page({1}, {1}, {1});
  page.set_scene(source.get_scene());
  ExperimentFileEncoder encoder;
  Bytes file = encoder.encode_header(header);
  file += encoder.encode_page(page);
  const std::string token = sign_token(Role::kAdmin, std::nullopt, "admin");
  for (const auto& [target, body] :
       {std::pair("/v1/restore/record?partition_id=1",
                  serialize_arena_record(record, kFirstFormats.partition_format)),
        std::pair("/v1/experiments", file)}) {
    EXPECT_THAT(call_api(token, "POST", target, body).raw.body,
                testing::HasSubstr("the data has engine_version=5"))
        << target;
  }
  EXPECT_TRUE(std::ranges::none_of(sequencer.arena_requests, &pb::ArenaRequest::has_restore));
}

using RepeatedFork = GatewayFixture;

TEST_F(RepeatedFork, ReadsNoHistory) {
  RecordedArena source(R"({"kind": "pile", "bodies": 3})", 1);
  source.run_tick();
  pb::HistoryPage page = source.make_page({1}, {1}, {1});
  page.set_scene(source.get_scene());
  pb::ArenaDescription description = sequencer.arenas.at(kArena);
  description.set_first_tick(1);
  description.set_verified_tick(1);
  int read_count = 0;
  sequencer.answer_request = [&](const pb::ArenaRequest& request) {
    pb::ArenaResponse response;
    response.set_request_id(request.request_id());
    if (request.has_export_history()) {
      ++read_count;
      response.set_history(page.SerializeAsString());
    } else {
      *response.mutable_arena() = description;
    }
    if (request.has_create()) {
      sequencer.arenas.at(kOtherArena).set_owner("admin");
      sequencer.arenas.at(kOtherArena).set_idempotency_key(request.create().idempotency_key());
    }
    return response;
  };
  const std::string token = sign_token(Role::kAdmin, std::nullopt, "admin");
  for (int index = 0; index < 2; ++index) {
    const Bytes body = R"({"tick": 1, "idempotency_key": "key"})";
    EXPECT_EQ(call_api(token, "POST", "/v1/arenas/10001/fork", body).status, 201);
    EXPECT_EQ(read_count, 1);
  }
}

class ConcurrentImport : public GatewayFixture {
 protected:
  ConcurrentImport() {
    sequencer.cluster_version = kSecondClusterVersion;
    sequencer.publish_map();
    simulation.run_for(1s);
    RecordedArena source(R"({"kind": "pile", "bodies": 3})", 1);
    source.run_tick();
    page = source.make_page({1}, {1}, {1});
    page.set_scene(source.get_scene());
    pb::ExperimentHeader header;
    header.set_name("Lesson");
    header.set_engine_version(physics::kEngineVersion);
    header.set_first_tick(1);
    header.set_last_tick(1);
    header.set_verified_tick(1);
    ExperimentFileEncoder encoder;
    file = encoder.encode_header(header);
    file += encoder.encode_page(page);
  }

  pb::HistoryPage page;
  Bytes file;
};

TEST_F(ConcurrentImport, ContinuesAnUnfinishedImportInAnyPartition) {
  sequencer.answer_request = [&](const pb::ArenaRequest& request) {
    pb::ArenaResponse response;
    response.set_request_id(request.request_id());
    response.set_error_code(static_cast<uint32_t>(ErrorCode::kOverloaded));
    return response;
  };
  const auto start_import = [&] {
    call_api(sign_token(Role::kAdmin, std::nullopt, "admin"), "POST", "/v1/experiments", file);
    return sequencer.arena_requests.back();
  };
  pb::ArenaRecord record;
  ASSERT_TRUE(record.ParseFromString(start_import().restore().record()));
  for (auto& [arena_id, arena] : sequencer.arenas) {
    arena.set_owner("admin");
    arena.set_idempotency_key(record.properties().idempotency_key());
    arena.set_next_blob_name(fmt::format("{}.scene", arena_id));
    const pb::ArenaRequest request = start_import();
    EXPECT_EQ(request.partition_id(), get_partition_id(arena_id).value);
    EXPECT_EQ(request.upload_blob().arena_id(), arena_id.value);
    arena.clear_idempotency_key();
  }
}

TEST_F(ConcurrentImport, FailsIfAnotherImportStoredItsLastSegmentFirst) {
  // The answer to an upload does not show whose blob was stored.
  sequencer.answer_request = [&](const pb::ArenaRequest& request) {
    pb::ArenaResponse response;
    response.set_request_id(request.request_id());
    response.mutable_arena()->set_arena_id(kArena.value);
    if (request.has_restore()) {
      response.mutable_arena()->set_next_blob_name(fmt::format("{}.scene", kArena));
    } else if (request.upload_blob().name().ends_with(".scene")) {
      response.mutable_arena()->set_next_blob_name(fmt::format("{}.history.1", kArena));
    } else if (request.has_export_history()) {
      response.set_history(page.SerializeAsString());
    }
    return response;
  };
  const std::string token = sign_token(Role::kAdmin, std::nullopt, "admin");
  EXPECT_EQ(call_api(token, "POST", "/v1/experiments", file).status, 201);
  page.set_state_hashes(0, page.state_hashes(0) + 1);
  EXPECT_EQ(call_api(token, "POST", "/v1/experiments", file).status, 409);
}

}  // namespace
}  // namespace tickarena
