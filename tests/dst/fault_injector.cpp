#include "dst/fault_injector.hpp"

#include <spdlog/spdlog.h>

#include <array>

namespace tickarena::dst {

FaultInjector::FaultInjector(Harness& harness)
    : harness_(harness),
      simulation_(harness.simulation),
      random_(harness.random),
      cluster_(harness.cluster),
      participants_(harness.participants),
      disk_damage_(harness.disk_damage),
      time_scale_(random_.draw_below(8) == 0 ? 4 : 1),
      mean_fault_interval_(time_scale_ * random_.draw_duration(100ms, 1s)),
      fault_duration_max_(time_scale_ * random_.draw_duration(300ms, 6s)),
      next_fault_time_(simulation_.get_time() + random_.draw_duration(0s, 1s)) {
  constexpr std::array kFaults = {
      &FaultInjector::kill_node,           &FaultInjector::kill_node,
      &FaultInjector::kill_role,           &FaultInjector::cut_cluster_power,
      &FaultInjector::pause_machine,       &FaultInjector::isolate_machine,
      &FaultInjector::isolate_quorum,      &FaultInjector::block_direction,
      &FaultInjector::split_network,       &FaultInjector::cut_roles,
      &FaultInjector::delay_machine,       &FaultInjector::reset_streams,
      &FaultInjector::wipe_disk,           &FaultInjector::restore_old_disk,
      &FaultInjector::change_host,         &FaultInjector::damage_log_file,
      &FaultInjector::damage_blobs,        &FaultInjector::fail_sync,
      &FaultInjector::fill_disk,           &FaultInjector::hang_disk,
      &FaultInjector::diverge_replica,     &FaultInjector::diverge_replica,
      &FaultInjector::corrupt_router_view, &FaultInjector::slow_down_role,
      &FaultInjector::skew_wall_clock,     &FaultInjector::restart_client,
      &FaultInjector::evict_sessions,      &FaultInjector::vacate_arena,
      &FaultInjector::stall_viewer,        &FaultInjector::stop_node,
      &FaultInjector::drain_node,          &FaultInjector::add_node,
      &FaultInjector::impair_client_paths, &FaultInjector::jitter_client_paths,
      &FaultInjector::throttle_node,       &FaultInjector::drop_packets,
  };
  enabled_faults_.resize(2 + random_.draw_below(10));
  for (Fault& fault : enabled_faults_) {
    fault = kFaults[random_.draw_below(kFaults.size())];
  }
}

Duration FaultInjector::draw_run_duration() {
  return time_scale_ * random_.draw_duration(3s, 12s);
}

void FaultInjector::advance() {
  const Instant now = simulation_.get_time();
  store_faults_.advance(now);
  while (!undos_.empty() && undos_.begin()->first <= now) {
    undos_.extract(undos_.begin()).mapped()();
  }
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.is_running() && node.has_finished_stop) {
      crash_node(node);
    }
  }
  if (now < next_fault_time_) {
    return;
  }
  // A quarter of the faults follow the previous one within an election.
  next_fault_time_ =
      now + random_.draw_duration(0s, random_.draw_below(4) == 0 ? 50ms : 2 * mean_fault_interval_);
  if (random_.draw_below(2) == 0) {
    disk_damage_.save_image(draw_node(NodeRole::kSequencer));
  }
  (this->*enabled_faults_[random_.draw_below(enabled_faults_.size())])();
}

void FaultInjector::heal() {
  spdlog::info("FAULT healing");
  store_faults_.heal();
  while (!undos_.empty()) {
    undos_.extract(undos_.begin()).mapped()();
  }
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.is_running() && node.node->get_cluster().is_stopping()) {
      node.machine->kill_process();
    }
    cluster_.start_node(node);
  }
}

void FaultInjector::cycle_cluster_power() {
  cut_cluster_power();
  heal();
}

// Processes.

void FaultInjector::crash_node(SimulatedNode& node) {
  harness_.crash_node(node);
  schedule_undo([this, &node] { cluster_.start_node(node); });
}

void FaultInjector::kill_node() {
  crash_node(draw_any_node());
}

void FaultInjector::kill_role() {
  for (SimulatedNode* node : cluster_.select_nodes(draw_any_node().config.role)) {
    crash_node(*node);
  }
}

void FaultInjector::cut_cluster_power() {
  spdlog::info("FAULT cut the power of all nodes");
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.machine->cut_power();
    schedule_undo([this, &node] { cluster_.start_node(node); });
  }
}

void FaultInjector::stop_node() {
  SimulatedNode& node = draw_any_node();
  if (node.is_running() && !node.machine->is_paused() && !node.node->get_cluster().is_stopping()) {
    spdlog::info("FAULT stop {} gracefully", node.machine->get_host());
    node.node->begin_stop([&node] { node.has_finished_stop = true; });
    node.machine->request_poll();
  }
}

void FaultInjector::drain_node() {
  const SimulatedNode& node =
      random_.draw_below(3) == 0 ? draw_node(NodeRole::kSimulator) : draw_any_node();
  send_node_request(node, pb::NODE_ACTION_DRAIN);
  if (node.config.role == NodeRole::kSimulator && random_.draw_below(2) == 0) {
    interrupt_moves();
  }
  // A cancellation can fail, so some runs end with drained nodes.
  schedule_undo([this, &node] {
    send_node_request(
        node, random_.draw_below(4) == 0 ? pb::NODE_ACTION_REMOVE : pb::NODE_ACTION_CANCEL_DRAIN);
  });
}

void FaultInjector::interrupt_moves() {
  const ArenaId arena_id = draw_participant().get_arena_id();
  for (SimulatedNode* node : cluster_.select_nodes(NodeRole::kSimulator)) {
    if (node->is_running() && !node->node->find_simulator()->find_replica_id(arena_id)) {
      // The delay keeps a learner from catching up before the crash.
      node->machine->set_background_task_delay(500ms);
      undos_.emplace(simulation_.get_time() + 400ms, [this, node] {
        node->machine->set_background_task_delay(0s);
        crash_node(*node);
      });
    }
  }
}

void FaultInjector::send_node_request(const SimulatedNode& node, pb::NodeAction action) {
  const SimulatedNode& gateway = draw_node(NodeRole::kGateway);
  if (gateway.is_running() && !gateway.machine->is_paused()) {
    spdlog::info("FAULT {} for {}", pb::NodeAction_Name(action), node.machine->get_host());
    gateway.node->get_cluster().send_node_request(node.config.node_id, action,
                                                  [](const Result<void>& /*result*/) {});
    gateway.machine->request_poll();
  }
}

void FaultInjector::add_node() {
  constexpr int kAddedNodeCountMax = 3;
  if (added_node_count_++ < kAddedNodeCountMax) {
    // The participants know only the initial gateways and routers.
    const NodeRole role = random_.draw_below(2) == 0 ? NodeRole::kSequencer : NodeRole::kSimulator;
    SimulatedNode& node = cluster_.add_node(role);
    spdlog::info("FAULT add {}", node.machine->get_host());
    if (random_.draw_below(3) == 0) {
      undos_.emplace(simulation_.get_time() + random_.draw_duration(0s, 200ms),
                     [this, &node] { crash_node(node); });
    }
  }
}

void FaultInjector::pause_machine() {
  SimulatedMachine& machine = draw_machine();
  if (machine.is_running()) {
    spdlog::info("FAULT pause {}", machine.get_host());
    machine.set_paused(true);
    schedule_undo([&machine] {
      spdlog::info("FAULT resume {}", machine.get_host());
      machine.set_paused(false);
    });
  }
}

void FaultInjector::throttle_node() {
  SimulatedMachine& machine = *draw_any_node().machine;
  const Duration period = random_.draw_below(3) == 0 ? random_.draw_duration(500ms, 1500ms)
                                                     : random_.draw_duration(30ms, 200ms);
  const Duration pause = random_.draw_duration(period / 3, period * 9 / 10);
  spdlog::info("FAULT pause {} for {:.0f} of every {:.0f} ms", machine.get_host(),
               to_milliseconds(pause), to_milliseconds(period));
  machine.start_throttling(pause, period);
  schedule_undo([&machine] { machine.stop_throttling(); });
}

// Network.

void FaultInjector::drop_packets() {
  const std::string host = draw_any_node().machine->get_host();
  const double share = 0.3 * random_.draw_fraction();
  spdlog::info("FAULT drop {:.0f}% of the packets of {}", 100 * share, host);
  simulation_.get_network().set_loss(host, share);
  schedule_undo([this, host] { simulation_.get_network().set_loss(host, 0); });
}

void FaultInjector::isolate_machine() {
  const SimulatedMachine& machine = draw_machine();
  harness_.set_isolated(machine, true);
  schedule_undo([this, &machine] { harness_.set_isolated(machine, false); });
}

void FaultInjector::isolate_quorum() {
  for (const SimulatedNode* node : cluster_.select_nodes(NodeRole::kSequencer)) {
    if (random_.draw_below(4) != 0) {
      harness_.set_isolated(*node->machine, true);
      schedule_undo([this, node] { harness_.set_isolated(*node->machine, false); });
    }
  }
}

void FaultInjector::block_direction() {
  const std::string host = draw_machine().get_host();
  const bool is_outbound = random_.draw_below(2) == 0;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (random_.draw_below(2) == 0) {
      const std::string source = is_outbound ? host : node.machine->get_host();
      const std::string target = is_outbound ? node.machine->get_host() : host;
      spdlog::info("FAULT block {} -> {}", source, target);
      simulation_.get_network().set_blocked(source, target, true);
      schedule_undo([=, this] { simulation_.get_network().set_blocked(source, target, false); });
    }
  }
}

void FaultInjector::split_network() {
  std::array<std::vector<std::string>, 2> sides;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    sides[random_.draw_below(2)].push_back(node.machine->get_host());
  }
  cut_links(sides[0], sides[1]);
}

void FaultInjector::cut_roles() {
  std::array<std::vector<std::string>, 2> sides;
  for (std::vector<std::string>& hosts : sides) {
    const SimulatedNode& drawn_node = draw_any_node();
    const double node_fraction = draw_choice(random_, {0.0, 0.5, 1.0});
    for (const SimulatedNode* node : cluster_.select_nodes(drawn_node.config.role)) {
      if (node == &drawn_node || random_.draw_fraction() < node_fraction) {
        hosts.push_back(node->machine->get_host());
      }
    }
  }
  cut_links(sides[0], sides[1]);
}

void FaultInjector::cut_links(const std::vector<std::string>& left_hosts,
                              const std::vector<std::string>& right_hosts) {
  const auto set_split = [this, left_hosts, right_hosts](bool is_split) {
    spdlog::info("FAULT {} [{}] and [{}]", is_split ? "disconnect" : "reconnect",
                 fmt::join(left_hosts, " "), fmt::join(right_hosts, " "));
    for (const std::string& left : left_hosts) {
      for (const std::string& right : right_hosts) {
        simulation_.get_network().set_blocked(left, right, is_split);
        simulation_.get_network().set_blocked(right, left, is_split);
      }
    }
  };
  set_split(true);
  schedule_undo([set_split] { set_split(false); });
}

void FaultInjector::delay_machine() {
  const std::string host = draw_machine().get_host();
  const auto set_delay = [this, host](Duration delay) {
    spdlog::info("FAULT delay what {} sends by {:.0f} ms", host, to_milliseconds(delay));
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      simulation_.get_network().set_delay(host, node.machine->get_host(), delay);
    }
    for (Participant& participant : participants_) {
      simulation_.get_network().set_delay(host, participant.get_machine().get_host(), delay);
    }
  };
  set_delay(random_.draw_duration(5ms, 400ms));
  schedule_undo([set_delay] { set_delay(0s); });
}

void FaultInjector::reset_streams() {
  const std::string host = draw_machine().get_host();
  spdlog::info("FAULT reset streams of {}", host);
  for (int64_t count = random_.draw_between(1, 6); count > 0; --count) {
    simulation_.get_network().reset_random_stream(host);
  }
}

// Disks.

void FaultInjector::damage_disk(DiskFault fault) {
  if (SimulatedNode& node = draw_sequencer(); disk_damage_.begin_fault(node)) {
    crash_node(node);
    disk_damage_.apply_fault(node, fault);
    disk_damage_.end_fault(node);
  }
}

void FaultInjector::wipe_disk() {
  damage_disk(DiskFault::kWipe);
}

void FaultInjector::restore_old_disk() {
  damage_disk(DiskFault::kOldImage);
}

void FaultInjector::change_host() {
  if (random_.draw_below(2) == 0) {
    damage_disk(DiskFault::kFormerHost);
    return;
  }
  SimulatedNode& node = draw_sequencer();
  crash_node(node);
  disk_damage_.move_to_new_host(node);
}

void FaultInjector::damage_log_file() {
  damage_disk(draw_choice(
      random_, {DiskFault::kMissingLogFile, DiskFault::kCorruptLogFile, DiskFault::kCorruptLogFile,
                DiskFault::kCorruptLogFile, DiskFault::kCorruptPartitionFiles}));
}

void FaultInjector::damage_blobs() {
  damage_disk(draw_choice(random_, {DiskFault::kCorruptBlobs, DiskFault::kMissingBlobs}));
}

void FaultInjector::fail_sync() {
  if (SimulatedNode& node = draw_sequencer(); disk_damage_.begin_fault(node)) {
    spdlog::info("FAULT fail syncs of {}", node.machine->get_host());
    node.machine->get_disk().fail_syncs(static_cast<int>(random_.draw_between(1, 3)));
    schedule_undo([this, &node] {
      node.machine->get_disk().fail_syncs(0);
      crash_node(node);
      disk_damage_.end_fault(node);
    });
  }
}

void FaultInjector::fill_disk() {
  SimulatedNode& node = draw_sequencer();
  spdlog::info("FAULT fill the disk of {}", node.machine->get_host());
  node.machine->get_disk().set_full(true);
  schedule_undo([this, &node] {
    spdlog::info("FAULT free the disk of {}", node.machine->get_host());
    node.machine->get_disk().set_full(false);
    cluster_.start_node(node);
  });
}

void FaultInjector::hang_disk() {
  SimulatedMachine& machine = *draw_sequencer().machine;
  spdlog::info("FAULT hang the disk of {}", machine.get_host());
  machine.set_disk_hung(true);
  schedule_undo([&machine] {
    spdlog::info("FAULT release the disk of {}", machine.get_host());
    machine.set_disk_hung(false);
  });
}

// Simulators, routers and clocks.

void FaultInjector::diverge_replica() {
  const auto fault = static_cast<ReplicaFault>(random_.draw_below(3));
  const ArenaId arena_id = draw_participant().get_arena_id();
  if (SimulatedNode& node = draw_node(NodeRole::kSimulator); node.is_running()) {
    spdlog::info("FAULT corrupt arena {} on {} (ReplicaFault {})", arena_id,
                 node.machine->get_host(), fmt::underlying(fault));
    node.node->find_simulator()->inject_fault(fault, arena_id);
    if (random_.draw_below(3) == 0) {
      expose_corrupt_replica(node);
    }
  }
}

void FaultInjector::expose_corrupt_replica(const SimulatedNode& simulator) {
  const auto set_delay = [this, &simulator](Duration delay) {
    for (const SimulatedNode* node : cluster_.select_nodes(NodeRole::kSequencer)) {
      simulation_.get_network().set_delay(simulator.machine->get_host(), node->machine->get_host(),
                                          delay);
    }
  };
  set_delay(400ms);
  schedule_undo([set_delay] { set_delay(0s); });
  for (SimulatedNode* router : cluster_.select_nodes(NodeRole::kRouter)) {
    if (router->is_running()) {
      Harness::kill_node(*router);
      cluster_.start_node(*router);
    }
  }
  // A new client needs a snapshot, and has no backoff.
  for (Participant& participant : participants_) {
    participant.stop();
    schedule_client_start(participant, random_.draw_duration(20ms, 60ms));
  }
}

void FaultInjector::corrupt_router_view() {
  if (const SimulatedNode& node = draw_node(NodeRole::kRouter); node.is_running()) {
    spdlog::info("FAULT corrupt a view on {}", node.machine->get_host());
    node.node->find_router()->corrupt_view(draw_participant().get_arena_id());
  }
}

void FaultInjector::slow_down_role() {
  const NodeRole role =
      random_.draw_below(2) == 0 ? NodeRole::kSimulator : draw_any_node().config.role;
  for (const SimulatedNode* node : cluster_.select_nodes(role)) {
    if (random_.draw_below(2) == 0) {
      spdlog::info("FAULT slow down {}", node->machine->get_host());
      node->machine->set_compute_delay(random_.draw_duration(10ms, 300ms));
      schedule_undo([node] { node->machine->set_compute_delay(0s); });
    }
  }
}

void FaultInjector::skew_wall_clock() {
  SimulatedMachine& machine = draw_machine();
  spdlog::info("FAULT move the wall clock of {}", machine.get_host());
  machine.set_wall_clock_offset(std::chrono::seconds(random_.draw_between(-7200, 7200)));
}

// Clients.

void FaultInjector::schedule_client_start(Participant& participant, Duration delay) {
  undos_.emplace(simulation_.get_time() + delay, [&participant] { participant.start(); });
}

void FaultInjector::restart_client() {
  Participant& participant = draw_participant();
  spdlog::info("FAULT kill {}", participant.get_machine().get_host());
  participant.stop();
  schedule_undo([&participant] { participant.start(); });
}

void FaultInjector::evict_sessions() {
  Participant& participant = draw_participant();
  spdlog::info("FAULT {} opens many sessions", participant.get_machine().get_host());
  // docs/sequencer.md: the replicated state keeps a participant's last 16 sessions.
  participant.open_sessions(static_cast<int>(random_.draw_between(16, 20)));
}

void FaultInjector::vacate_arena() {
  const ArenaId arena_id = draw_participant().get_arena_id();
  spdlog::info("FAULT kill the clients of arena {}", arena_id);
  for (Participant& participant : participants_) {
    if (participant.get_arena_id() == arena_id) {
      participant.stop();
      schedule_client_start(participant, time_scale_ * random_.draw_duration(2s, 10s));
    }
  }
}

void FaultInjector::stall_viewer() {
  Participant& participant = draw_participant();
  spdlog::info("FAULT {} stops reading", participant.get_machine().get_host());
  participant.set_view_reading(false);
  schedule_undo([&participant] { participant.set_view_reading(true); });
}

void FaultInjector::impair_client_paths() {
  const std::string router_host = draw_node(NodeRole::kRouter).machine->get_host();
  const bool is_outbound = random_.draw_below(2) == 0;
  const bool is_blocked = random_.draw_below(2) == 0;
  for (Participant& participant : participants_) {
    const std::string host = participant.uses_gateways() && random_.draw_below(2) == 0
                                 ? draw_node(NodeRole::kGateway).machine->get_host()
                                 : router_host;
    const std::string source = is_outbound ? host : participant.get_machine().get_host();
    const std::string target = is_outbound ? participant.get_machine().get_host() : host;
    spdlog::info("FAULT {} {} -> {}", is_blocked ? "block" : "delay", source, target);
    simulation_.get_network().set_blocked(source, target, is_blocked);
    simulation_.get_network().set_delay(source, target, random_.draw_duration(30ms, 400ms));
    schedule_undo([=, this] {
      simulation_.get_network().set_blocked(source, target, false);
      simulation_.get_network().set_delay(source, target, 0s);
    });
  }
}

void FaultInjector::jitter_client_paths() {
  spdlog::info("FAULT add jitter between clients and routers");
  const Duration duration = draw_fault_duration();
  for (int64_t count = duration / 20ms; count > 0; --count) {
    std::string source = draw_node(NodeRole::kRouter).machine->get_host();
    std::string target = draw_participant().get_machine().get_host();
    if (random_.draw_below(2) == 0) {
      std::swap(source, target);
    }
    const Instant start = simulation_.get_time() + random_.draw_duration(0s, duration);
    const Duration delay = random_.draw_duration(30ms, 200ms);
    SimulatedNetwork& network = simulation_.get_network();
    undos_.emplace(start, [=, &network] { network.set_delay(source, target, delay); });
    undos_.emplace(start + 30ms, [=, &network] { network.set_delay(source, target, 0s); });
  }
}

// Random choices.

void FaultInjector::schedule_undo(Task undo) {
  undos_.emplace(simulation_.get_time() + draw_fault_duration(), std::move(undo));
}

Duration FaultInjector::draw_fault_duration() {
  return random_.draw_duration(0s, random_.draw_below(3) == 0 ? 250ms : fault_duration_max_);
}

SimulatedNode& FaultInjector::draw_sequencer() {
  SimulatedNode* leader = cluster_.find_leader(get_partition_id(draw_participant().get_arena_id()));
  return leader != nullptr && random_.draw_below(3) == 0 ? *leader
                                                         : draw_node(NodeRole::kSequencer);
}

SimulatedNode& FaultInjector::draw_node(NodeRole role) {
  const std::vector<SimulatedNode*> nodes = cluster_.select_nodes(role);
  return *nodes[random_.draw_below(nodes.size())];
}

SimulatedNode& FaultInjector::draw_any_node() {
  auto& nodes = cluster_.get_nodes();
  return random_.draw_below(3) == 0 ? draw_sequencer() : nodes[random_.draw_below(nodes.size())];
}

Participant& FaultInjector::draw_participant() {
  return participants_[random_.draw_below(participants_.size())];
}

SimulatedMachine& FaultInjector::draw_machine() {
  return random_.draw_below(6) == 0 ? draw_participant().get_machine() : *draw_any_node().machine;
}

}  // namespace tickarena::dst
