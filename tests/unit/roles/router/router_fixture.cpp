#include "router_fixture.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace tickarena {

RouterFixture::RouterFixture(size_t body_count, const SimulationOptions& options)
    : stream_(body_count),
      simulation_(options),
      authority_(TokenAuthority::create(std::string(32, 'k'), "test").value()),
      viewer_machine_(simulation_.add_machine("viewers")) {
  viewer_environment_ = &viewer_machine_.start_process();
  status_.set_arena_id(kArenaId.value);
  status_.set_state(pb::ARENA_STATE_LIVE);
  for (const NodeId node_id : {kLeaderId, kFollowerId}) {
    NodeLinks& links = start_node(node_id, pb::NODE_ROLE_SEQUENCER);
    sequencers_[node_id] = &machines_[node_id]->emplace<MockSequencer>(links, status_, stream_);
  }
  for (const NodeId node_id : {kSimulatorA, kSimulatorB, kSimulatorC, kSpareSimulator}) {
    NodeLinks& links = start_node(node_id, pb::NODE_ROLE_SIMULATOR);
    simulators_[node_id] = &machines_[node_id]->emplace<MockSimulator>(links, simulation_, stream_);
    if (node_id != kSpareSimulator) {
      simulators_[node_id]->replica_id = replace_replica({}, node_id);
    }
  }
  set_leader(kLeaderId, true);
  run_tick();
}

Router& RouterFixture::start_router(NodeId node_id, RouterOptions options, int extra_loop_count) {
  NodeLinks& links = start_node(node_id, pb::NODE_ROLE_ROUTER);
  SimulatedMachine& machine = *machines_[node_id];
  std::vector<Environment*> loops(extra_loop_count);
  std::ranges::generate(loops, [&] { return &machine.add_event_loop(); });
  return add_router(links, std::move(options), loops);
}

void RouterFixture::start_split_router(NodeId node_id, SimulatedMachine& loop_machine) {
  add_router(start_node(node_id, pb::NODE_ROLE_ROUTER), {}, {&loop_machine.start_process()});
}

Router& RouterFixture::add_router(NodeLinks& links, RouterOptions options,
                                  const std::vector<Environment*>& loops) {
  const NodeId node_id = links.network.get_node_id();
  SimulatedMachine& machine = *machines_[node_id];
  viewer_loops_.insert(viewer_loops_.end(), loops.begin(), loops.end());
  options.listen_address = get_host(node_id) + ":80";
  auto& router = machine.emplace<Router>(links.environment, links.network, links.cluster,
                                         authority_, options, loops);
  TICKARENA_ASSERT(router.listen().has_value());
  publish_map();
  simulation_.run_for(500ms);
  return router;
}

void RouterFixture::start_generation(const RecordingViewer& viewer) {
  status_.set_log_generation(status_.log_generation() + 1);
  status_.set_replica_set_version(1);
  publish_status();
  simulation_.run_for(10ms);
  const std::pair counts(viewer.frame_count, viewer.readings.size());
  simulation_.run_for(490ms);
  EXPECT_EQ(std::pair(viewer.frame_count, viewer.readings.size()), counts);
  for (const auto& [node_id, simulator] : simulators_) {
    simulator->log_generation = status_.log_generation();
  }
}

void RouterFixture::block_relays() {
  for (const auto& [simulator_id, simulator] : simulators_) {
    for (const auto& [sequencer_id, sequencer] : sequencers_) {
      simulation_.get_network().set_blocked(get_host(simulator_id), get_host(sequencer_id), true);
    }
  }
}

void RouterFixture::kill_node(NodeId node_id) {
  sequencers_.erase(node_id);
  simulators_.erase(node_id);
  machines_.at(node_id)->kill_process();
}

void RouterFixture::set_leader(NodeId node_id, bool is_leader) {
  term_ = term_.next();
  MockSequencer& sequencer = *sequencers_.at(node_id);
  sequencer.watcher_ids.clear();
  sequencer.links.cluster.announce_leadership(get_partition_id(kArenaId), term_, is_leader);
}

ReplicaId RouterFixture::replace_replica(NodeId old_node_id, NodeId node_id) {
  auto& replicas = *status_.mutable_replicas();
  const auto old = std::ranges::find(replicas, old_node_id.value, &pb::ReplicaPlacement::node_id);
  pb::ReplicaPlacement& placement = old == replicas.end() ? *replicas.Add() : *old;
  placement.set_replica_id(++last_replica_id_);
  placement.set_node_id(node_id.value);
  placement.set_first_tick(stream_.get_newest_tick().value);
  status_.set_replica_set_version(last_replica_id_);
  publish_status();
  return {last_replica_id_};
}

void RouterFixture::publish_status() {
  for (const auto& [node_id, sequencer] : sequencers_) {
    sequencer->publish_status();
  }
}

void RouterFixture::publish_map() {
  map_.set_sequence(map_.sequence() + 1);
  sequencers_.begin()->second->links.cluster.publish_map(map_);
}

pb::NodeEntry& RouterFixture::get_map_entry(NodeId node_id) {
  auto& nodes = *map_.mutable_nodes();
  const auto entry = std::ranges::find(
      nodes, node_id.value, [](const pb::NodeEntry& node) { return node.description().node_id(); });
  return entry == nodes.end() ? *nodes.Add() : *entry;
}

RecordingViewer& RouterFixture::connect_viewer(const ViewerOptions& options) {
  const std::string token =
      sign_token({.role = options.role,
                  .arena_id = kArenaId,
                  .subject = options.subject.value_or(fmt::format("viewer-{}", ++identity_count_)),
                  .expires_at = viewer_environment_->get_wall_time() +
                                std::chrono::floor<std::chrono::seconds>(options.token_lifetime),
                  .link_id = options.link_id,
                  .link_nonce = options.link_id});
  protocol::Subscribe subscribe{.token = token};
  if (options.resume_from) {
    subscribe.resume_tick = options.resume_from->tick;
    subscribe.resume_view_hash = options.resume_from->view_hash;
  }
  return viewer_machine_.emplace<RecordingViewer>(
      *viewer_environment_, stream_,
      fmt::format("ws://{}:80/v1/view?pinned={}", get_host(options.router_id), options.is_pinned),
      protocol::encode(subscribe), options.resume_from);
}

RecordingViewer& RouterFixture::connect_raw_viewer(Bytes first_message) {
  return viewer_machine_.emplace<RecordingViewer>(
      *viewer_environment_, stream_, fmt::format("ws://{}:80/v1/view", get_host(kRouterA)),
      std::move(first_message), std::nullopt);
}

RecordingViewer& RouterFixture::join_viewer(const ViewerOptions& options) {
  RecordingViewer& viewer = connect_viewer(options);
  EXPECT_TRUE(wait_until_live(viewer));
  return viewer;
}

bool RouterFixture::wait_until_live(const RecordingViewer& viewer, Duration timeout) {
  const uint64_t old_frame_count = viewer.frame_count;
  return simulation_.run_until(
      [&] { return viewer.frame_count > old_frame_count && viewer.is_live(); }, timeout);
}

std::string RouterFixture::sign_token(const TokenClaims& claims) const {
  return authority_.sign_token(claims).value();
}

int RouterFixture::count_source_snapshots() const {
  int count = 0;
  for (const auto& [node_id, simulator] : simulators_) {
    count += simulator->snapshot_count;
  }
  return count;
}

std::string RouterFixture::get_host(NodeId node_id) {
  return fmt::format("simulated-{}", node_id);
}

NodeLinks& RouterFixture::start_node(NodeId node_id, pb::NodeRole role) {
  pb::NodeEntry& entry = get_map_entry(node_id);
  entry.set_is_alive(true);
  pb::NodeDescription& description = *entry.mutable_description();
  description.set_node_id(node_id.value);
  description.set_role(role);
  description.set_peer_address(get_host(node_id) + ":1");
  description.set_client_url(fmt::format("ws://{}:80", get_host(node_id)));
  SimulatedMachine& machine = *(machines_[node_id] = &simulation_.add_machine(get_host(node_id)));
  return machine.emplace<NodeLinks>(machine.start_process(), description);
}

void RouterFixture::run_tick() {
  if (is_ticking_) {
    stream_.add_tick(simulation_.get_time());
    for (const auto& [node_id, simulator] : simulators_) {
      simulator->publish_frames();
    }
  }
  simulation_.schedule(kTickPeriod, [this] { run_tick(); });
}

}  // namespace tickarena
