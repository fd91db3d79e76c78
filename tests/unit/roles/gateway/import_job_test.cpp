#include "roles/gateway/jobs/import_job.hpp"

#include <gmock/gmock.h>

#include "history/experiment/experiment_file.hpp"
#include "simulation/physics/engine.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

TEST(ImportJob, EndsAtItsTimeout) {
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("gateway");
  Environment& environment = machine.start_process();
  auto& network = machine.emplace<PeerNetwork>(environment, NodeId{2}, "test");
  pb::NodeDescription description;
  description.set_node_id(2);
  description.set_role(pb::NODE_ROLE_GATEWAY);
  auto& cluster = machine.emplace<ClusterClient>(
      environment, network, description, std::vector<ControllerAddress>{{NodeId{1}, "gateway:1"}});
  auto& requester = machine.emplace<ArenaRequester>(environment, network, cluster);

  pb::ExperimentHeader header;
  header.set_engine_version(physics::kEngineVersion);
  header.set_first_tick(1);
  header.set_last_tick(1);
  header.set_verified_tick(1);
  const auto get_error_after_pause = [&](Duration pause) {
    std::string message;
    Bytes file = ExperimentFileEncoder().encode_header(header);
    ImportJob::Request request{
        .read_file = [&](const auto& callback) { callback(std::exchange(file, {})); },
        .on_progress = [](double) {},
        .on_finished = [&](const auto& arena, const auto&) { message = arena.error().message; }};
    std::make_shared<ImportJob>(environment, cluster, requester, std::move(request))->start();
    machine.set_paused(true);
    simulation.run_for(pause);
    machine.set_paused(false);
    simulation.run_for(1s);
    return message;
  };
  EXPECT_THAT(get_error_after_pause(119min), testing::HasSubstr("is truncated"));
  EXPECT_THAT(get_error_after_pause(121min), testing::HasSubstr("maximum of 120 minutes"));
}

}  // namespace
}  // namespace tickarena
