#include "sequencer_fixture.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <stdexcept>

#include "base/coverage.hpp"
#include "base/hash.hpp"
#include "history/records/owner_homes.hpp"
#include "roles/controller/controller.hpp"
#include "roles/sequencer/sequencer.hpp"

namespace tickarena {
namespace {

std::string get_address(NodeId node_id) {
  return fmt::format("{}:1", node_id);
}

pb::ArenaRequest make_ticket_request(const std::string& owner) {
  pb::ArenaRequest request;
  pb::Ticket& ticket = *request.mutable_directory_change()->mutable_issued_ticket();
  ticket.set_is_creation(true);
  ticket.set_owner_slot(get_owner_slot(owner));
  return request;
}

}  // namespace

SequencerFixture::SequencerFixture() {
  spdlog::set_level(spdlog::level::off);
  set_coverage_observer([this](std::string_view name) { branches.emplace(name); });
}

SequencerFixture::~SequencerFixture() {
  set_coverage_observer({});
}

void SequencerFixture::start_cluster(uint32_t simulator_count) {
  for (const NodeId node_id : {NodeId{1}, NodeId{2}, NodeId{3}, kGatewayId, kOtherGatewayId}) {
    start_node(node_id);
  }
  for (uint32_t index = 0; index < simulator_count; ++index) {
    start_node({kFirstSimulatorId.value + index});
  }
  // Lets leadership settle on the preferred members.
  simulation.run_for(log_options.transfer_delay + 3s);
  arena_id = {create_arena("first").arena().arena_id()};
}

void SequencerFixture::start_node(NodeId node_id) {
  if (!machines_.contains(node_id)) {
    machines_[node_id] = &simulation.add_machine(std::to_string(node_id.value));
  }
  SimulatedMachine& machine = get_machine(node_id);
  Environment& environment = machine.start_process();
  pb::NodeDescription description;
  description.set_node_id(node_id.value);
  description.set_zone(machine.get_host());
  description.set_object_store_bucket(bucket_names[node_id]);
  description.set_peer_address(get_address(node_id));
  description.set_role(node_id < kFirstSimulatorId ? pb::NODE_ROLE_SEQUENCER
                       : node_id < kGatewayId      ? pb::NODE_ROLE_SIMULATOR
                                                   : pb::NODE_ROLE_GATEWAY);
  std::vector<ControllerAddress> controllers;
  for (const NodeId controller_id : {NodeId{1}, NodeId{2}, NodeId{3}}) {
    controllers.push_back({controller_id, get_address(controller_id)});
  }
  auto& network = machine.emplace<PeerNetwork>(environment, node_id, "test");
  auto& cluster =
      machine.emplace<ClusterClient>(environment, network, description, controllers, release);
  clusters[node_id] = &cluster;
  if (description.role() == pb::NODE_ROLE_SEQUENCER) {
    LogHost& log_host = machine.adopt(LogHost::open(environment, network, log_options).value());
    log_hosts[node_id] = &log_host;
    machine.emplace<Controller>(environment, network, cluster, log_host,
                                ControllerOptions{.partitions_per_sequencer = 1});
    options.has_arena_id_gaps = has_arena_id_gaps;
    options.offload.store =
        bucket && uses_bucket ? &machine.adopt(bucket->create_client(environment)) : nullptr;
    machine.emplace<Sequencer>(environment, network, cluster, log_host, options);
  } else if (description.role() == pb::NODE_ROLE_SIMULATOR) {
    simulators[node_id] = &machine.emplace<FakeSimulator>(network);
    cluster.add_observer(*simulators[node_id]);
  } else {
    gateways_[node_id] = &machine.emplace<FakeGateway>(network, cluster);
  }
  ASSERT_TRUE(network.listen(get_address(node_id)));
}

void SequencerFixture::wait_until(const std::function<bool()>& condition, Duration timeout) {
  if (!simulation.run_until(condition, timeout)) {
    throw std::runtime_error(fmt::format("timeout after {} ms", to_milliseconds(timeout)));
  }
}

NodeId SequencerFixture::wait_for_leader() {
  wait_until([&] {
    const std::optional<NodeId> leader_id = get_gateway().find_leader(kPartitionId);
    return leader_id && get_machine(*leader_id).is_running() &&
           !get_machine(*leader_id).is_paused();
  });
  return *get_gateway().find_leader(kPartitionId);
}

pb::ArenaResponse SequencerFixture::call_leader(pb::ArenaRequest request) {
  request.set_partition_id(kPartitionId.value);
  FakeGateway& gateway = get_gateway();
  for (int attempt = 0; attempt < 10; ++attempt) {
    const uint64_t request_id = gateway.send_request(wait_for_leader(), request);
    if (simulation.run_until([&] { return gateway.responses.contains(request_id); }, 1s) &&
        ErrorCode(gateway.responses[request_id].error_code()) != ErrorCode::kUnavailable) {
      return gateway.responses[request_id];
    }
    simulation.run_for(100ms);
  }
  throw std::runtime_error("no leader answered " + request.ShortDebugString());
}

pb::Ticket SequencerFixture::issue_creation_ticket(const std::string& owner) {
  return call_leader(make_ticket_request(owner)).directory_result().issued_ticket();
}

pb::ArenaResponse SequencerFixture::create_arena(const std::string& key, const std::string& owner) {
  pb::ArenaResponse issued = call_leader(make_ticket_request(owner));
  if (issued.error_code() != 0) {
    return issued;
  }
  pb::ArenaRequest request;
  request.set_ticket_id(issued.directory_result().issued_ticket().ticket_id());
  request.mutable_create()->set_idempotency_key(key);
  request.mutable_create()->set_name("arena " + key);
  request.mutable_create()->set_owner(owner);
  request.mutable_create()->set_scene(kScene);
  request.mutable_create()->set_engine_version(release.formats.back().engine_version);
  return call_leader(request);
}

pb::ArenaDescription SequencerFixture::inspect_arena() {
  pb::ArenaRequest request;
  request.mutable_inspect()->set_arena_id(arena_id.value);
  return call_leader(request).arena();
}

std::vector<SequencerFixture::ExportedCommand> SequencerFixture::export_commands() {
  std::vector<ExportedCommand> commands;
  uint64_t state = hash_bytes(kScene);
  uint64_t tick = 1;
  pb::HistoryPage page;
  do {
    pb::ArenaRequest request;
    request.mutable_export_history()->set_arena_id(arena_id.value);
    request.mutable_export_history()->set_first_tick(tick);
    const pb::ArenaResponse response = call_leader(request);
    EXPECT_EQ(response.error_message(), "");
    EXPECT_TRUE(page.ParseFromString(response.history()));
    EXPECT_EQ(page.scene(), tick == 1 ? kScene : "");
    for (int offset = 0; offset < static_cast<int>(page.tick_count()); ++offset, ++tick) {
      const auto position = std::ranges::find(page.ticks(), tick, &pb::LoggedTick::tick);
      const pb::LoggedTick logged = position == page.ticks().end() ? pb::LoggedTick() : *position;
      for (int index = 0; index < logged.commands_size(); ++index) {
        commands.push_back({logged.commands(index).sequence(), tick, static_cast<uint32_t>(index)});
      }
      state = step_fake_world(state, logged.commands());
      if (offset < page.state_hashes_size()) {
        EXPECT_EQ(page.state_hashes(offset), state) << "tick " << tick;
      }
    }
  } while (tick <= page.committed_tick());
  return commands;
}

FakeGateway::Handle& SequencerFixture::open_session(const SessionOptions& session) {
  pb::OpenSession request;
  request.set_arena_id(arena_id.value);
  request.set_subject(session.subject);
  request.set_session_id(session.session_id);
  request.set_epoch(session.epoch);
  request.set_first_unresolved_sequence(session.first_unresolved_sequence);
  request.set_opened_tick(session.opened_tick);
  request.set_is_joinable(session.is_joinable);
  request.set_is_join(session.is_join);
  FakeGateway::Handle& handle =
      get_gateway(session.gateway_id).open_session(wait_for_leader(), request);
  wait_until([&] { return handle.opened || handle.closed; });
  return handle;
}

void SequencerFixture::submit_commands(const FakeGateway::Handle& handle, uint64_t first_sequence,
                                       uint64_t last_sequence) {
  for (uint64_t sequence = first_sequence; sequence <= last_sequence; ++sequence) {
    get_gateway().submit_command(handle, sequence, std::to_string(sequence));
    simulation.run_for(2 * kTickPeriod);
  }
  wait_until([&] { return handle.outcomes.contains(last_sequence); });
}

std::vector<SequencerFixture::ExportedCommand> SequencerFixture::get_acknowledged_commands(
    const FakeGateway::Handle& handle) {
  std::vector<ExportedCommand> commands;
  for (const auto& [sequence, outcome] : handle.outcomes) {
    if (outcome.error_code() == 0) {
      commands.push_back({sequence, outcome.tick(), outcome.index()});
    }
  }
  return commands;
}

std::vector<SequencerFixture::ExportedCommand> SequencerFixture::get_resolved_commands(
    const FakeGateway::Handle& handle) {
  std::vector<ExportedCommand> commands;
  for (const pb::SavedCommand& saved : handle.opened.value().saved_commands()) {
    commands.push_back({saved.sequence(), saved.tick(), saved.index()});
  }
  return commands;
}

void SequencerFixture::watch_arena() {
  const size_t status_count = get_gateway().statuses.size();
  get_gateway().set_watched(wait_for_leader(), arena_id, true);
  wait_until([&] {
    return get_gateway().statuses.size() > status_count &&
           get_status().state() == pb::ARENA_STATE_LIVE &&
           get_status().replicas_size() == std::min(3, static_cast<int>(simulators.size()));
  });
}

uint64_t SequencerFixture::count_verified_ticks(Duration duration) {
  const uint64_t first_tick = inspect_arena().verified_tick();
  simulation.run_for(duration);
  return inspect_arena().verified_tick() - first_tick;
}

size_t SequencerFixture::count_files(NodeId node_id, const std::string& path_part) {
  return std::ranges::count_if(get_machine(node_id).get_disk().copy_image(), [&](const auto& file) {
    return file.first.find(path_part) != std::string::npos;
  });
}

}  // namespace tickarena
