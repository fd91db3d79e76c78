#include "roles/sequencer/sequencer.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/assert.hpp"
#include "base/prefetch.hpp"
#include "cluster/student_networks.hpp"
#include "roles/sequencer/fetch_service.hpp"
#include "roles/sequencer/leadership/capacity_tracker.hpp"
#include "roles/sequencer/log_supervisor.hpp"
#include "roles/sequencer/partition.hpp"
#include "roles/sequencer/state/lost_blobs.hpp"

namespace tickarena {
namespace {

constexpr Duration kBlobMaintenanceInterval = 250ms;
constexpr size_t kSubjectBytesMax = 128;

/// Returns the arena that `message`, which is not a batch of hash reports, is about.
ArenaId get_arena_id(const pb::SimulatorMessage& message) {
  switch (message.body_case()) {
    case pb::SimulatorMessage::kCheckpointDigest:
      return {message.checkpoint_digest().arena_id()};
    case pb::SimulatorMessage::kCheckpointUpload:
      return {message.checkpoint_upload().arena_id()};
    case pb::SimulatorMessage::kIsolatedRunNotice:
      return {message.isolated_run_notice().arena_id()};
    case pb::SimulatorMessage::kDivergenceReport:
      return {message.divergence_report().arena_id()};
    default:
      return {message.fetch_request().arena_id()};
  }
}

}  // namespace

/// Owns the partitions and dispatches each input to the one that it concerns.
class Sequencer::Implementation final : private StateMachineProvider,
                                        private PeerHandler,
                                        private ClusterObserver,
                                        private Poller {
 public:
  Implementation(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                 LogHost& log_host, SequencerOptions options)
      : node_{environment,
              network,
              cluster,
              log_host,
              std::move(options),
              {network, cluster, environment.generate_random()}},
        cluster_(cluster),
        blob_store_(environment),
        blob_repairer_(environment, network, blob_store_, is_recomputable_blob) {
    TICKARENA_ASSERT(node_.options.segment_tick_count > 0 &&
                     node_.options.hibernation_delay_ticks > 0);
    log_host.add_provider(kControllerPartitionId.next(), {kPartitionIdLimit - 1}, *this);
    for (const Channel channel :
         {Channel::kSession, Channel::kArena, Channel::kReplica, Channel::kWatch}) {
      network.add_handler(channel, *this);
    }
    if (log_host.get_last_partition_id() != PartitionId{}) {
      node_.router_outages.record_restart(environment.get_time());
    }
    cluster.add_observer(*this);
    environment.add_poller(*this);
  }

 private:
  StateMachine& create_state_machine(PartitionId partition_id) override {
    return partitions_
        .try_emplace(partition_id, node_, cluster_, blob_store_, blob_repairer_, pack_store_,
                     partition_id)
        .first->second;
  }

  void remove_state_machine(PartitionId partition_id) override {
    partitions_.erase(partition_id);
    blob_store_.remove_partition(partition_id);
  }

  void abandon_state_machine(PartitionId partition_id, uint64_t generation,
                             const Task& on_quarantined) override {
    partitions_.erase(partition_id);
    blob_store_.quarantine_partition(partition_id, generation, on_quarantined);
  }

  Instant poll() override {
    const Instant now = node_.environment.get_time();
    if (now >= node_.next_tick_deadline) {
      node_.next_tick_deadline = kNever;
      visit_leaders([&](PartitionLeader& leader) {
        node_.next_tick_deadline = std::min(node_.next_tick_deadline, leader.poll(now));
      });
      node_.flush();
    } else if (now >= next_maintenance_time_) {
      next_maintenance_time_ = now + kBlobMaintenanceInterval;
      node_.router_outages.check_links(cluster_, now);
      for (auto& [partition_id, partition] : partitions_) {
        partition.maintain_blobs();
      }
    }
    return std::min(node_.next_tick_deadline, next_maintenance_time_);
  }

  void on_map_changed() override {
    node_.simulators.update(node_.environment.get_time());
    capacity_.update_queue(node_.admissions, node_.environment.get_time());
    visit_leaders([](PartitionLeader& leader) {
      leader.synchronize_simulators();
      leader.get_index_builder().advance();
    });
  }

  void update_phases() {
    std::vector<PhasePlanner::PartitionWork> works;
    for (auto& [partition_id, partition] : partitions_) {
      if (const PartitionLeader* leader = partition.get_leader()) {
        works.push_back({partition_id, leader->estimate_tick_work()});
      }
    }
    node_.phases.update_phases(std::move(works), node_.environment.get_time());
  }

  void add_load(pb::NodeReport& report) override {
    update_phases();
    pb::SimulatorLoad own_load;
    *own_load.mutable_node_load() = report.load();
    capacity_.record_load(node_.network.get_node_id(), own_load, node_.environment.get_time());
    capacity_.update_queue(node_.admissions, node_.environment.get_time());
    visit_leaders([&](PartitionLeader& leader) {
      pb::PartitionLoad& load = *report.add_partition_loads();
      load = leader.measure_load(node_.environment.get_time());
      if (leader.get_index_builder().is_rebuilding() && report.load().problem().empty()) {
        report.mutable_load()->set_problem(
            make_incomplete_index_error({load.partition_id()}).value().message);
      }
      Partition& partition = partitions_.at({load.partition_id()});
      load.set_object_store_problem(pack_store_.find_problem());
      *load.mutable_lost_blobs() =
          describe_lost_blobs(partition.get_state(), partition.get_blobs());
      if (const auto status = node_.log_host.get_status(PartitionId{load.partition_id()})) {
        load.set_voter_count(status->voter_ids.size());
        for (const std::vector<NodeId>* node_ids : {&status->voter_ids, &status->learner_ids}) {
          for (const NodeId node_id : *node_ids) {
            load.add_member_node_ids(node_id.value);
          }
        }
      }
    });
  }

  void on_peer_connected(NodeId /*node_id*/) override {
    visit_leaders([](PartitionLeader& leader) { leader.synchronize_simulators(); });
  }

  void on_peer_disconnected(NodeId node_id, CloseReason reason) override {
    node_.connections.remove_gateway(node_id);
    capacity_.handle_disconnection(node_id, node_.environment.get_time());
    visit_leaders([&](PartitionLeader& leader) { leader.handle_disconnection(node_id, reason); });
  }

  void on_peer_message(NodeId node_id, Channel channel, ByteView message) override {
    const auto parse = [&](google::protobuf::MessageLite& parsed) {
      return parsed.ParseFromArray(message.data(), static_cast<int>(message.size()));
    };
    pb::ArenaRequest arena_request;
    pb::WatchRequest watch_request;
    if (channel == Channel::kSession && parse(session_requests_)) {
      handle_session_requests(node_id);
    } else if (channel == Channel::kReplica && parse_simulator_message(message)) {
      handle_simulator_message(node_id);
    } else if (channel == Channel::kArena && parse(arena_request)) {
      handle_arena_request(node_id, arena_request);
    } else if (channel == Channel::kWatch && parse(watch_request)) {
      handle_watch_request(node_id, watch_request);
    } else {
      spdlog::warn("node {} sent a malformed message on channel {}", node_id,
                   static_cast<int>(channel));
      node_.network.reset_link(node_id);
    }
    node_.flush();
  }

  void handle_session_requests(NodeId gateway_id) {
    ConnectionTable& connections = node_.connections;
    for (const pb::OpenSession& request : session_requests_.opens()) {
      if (const Result<void> opened = open_session(gateway_id, request); !opened) {
        connections.reject_handle(gateway_id, request.handle(), opened.error());
      }
    }
    const Instant now = node_.environment.get_time();
    for (const pb::SubmitCommand& command : session_requests_.commands()) {
      prefetch_object(connections.find(gateway_id, command.handle()));
    }
    for (const pb::SubmitCommand& command : session_requests_.commands()) {
      SessionConnection* connection = connections.find(gateway_id, command.handle());
      if (connection == nullptr) {
        connections.reject_handle(
            gateway_id, command.handle(),
            {ErrorCode::kUnavailable, fmt::format("handle={} is not open", command.handle())});
      } else if (!connection->is_open) {
        connections.close(
            *connection,
            {ErrorCode::kProtocolViolation,
             fmt::format("sequence={} precedes the session's confirmation", command.sequence())});
      } else {
        connection->sessions->submit_command(*connection, command, now);
      }
    }
    for (const uint64_t handle : session_requests_.closed_handles()) {
      if (SessionConnection* connection = connections.find(gateway_id, handle)) {
        connections.remove(*connection);
      }
    }
    for (const pb::SilenceChange& change : session_requests_.silence_changes()) {
      if (SessionConnection* connection = connections.find(gateway_id, change.handle())) {
        connection->is_silent = change.is_silent();
      }
    }
  }

  Result<void> open_session(NodeId gateway_id, const pb::OpenSession& request) {
    if (SessionConnection* connection = node_.connections.find(gateway_id, request.handle())) {
      node_.connections.remove(*connection);
      return make_error(ErrorCode::kProtocolViolation, "handle={} is in use", request.handle());
    }
    if (request.subject().empty() || request.subject().size() > kSubjectBytesMax) {
      return make_error(ErrorCode::kInvalidArgument, "subject has {} bytes, expected 1 to {}",
                        request.subject().size(), kSubjectBytesMax);
    }
    const PartitionId partition_id = get_partition_id({request.arena_id()});
    PartitionLeader* leader = find_leader(partition_id);
    if (leader == nullptr) {
      return make_not_leader_error(partition_id);
    }
    if (request.is_join()) {
      LiveArena* arena = leader->find_live_arena({request.arena_id()});
      return arena != nullptr ? arena->get_sessions().join_epoch(gateway_id, request)
                              : make_error(ErrorCode::kUnavailable, "arena_id={} has no open epoch",
                                           request.arena_id());
    }
    leader->open_session(gateway_id, request);
    return {};
  }

  bool parse_simulator_message(ByteView message) {
    // Clearing the outer message would free every report of the previous batch.
    simulator_message_.mutable_hash_reports()->Clear();
    google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(message.data()),
                                                 static_cast<int>(message.size()));
    return simulator_message_.MergeFromCodedStream(&input);
  }

  void handle_hash_reports(NodeId node_id, const pb::HashReportBatch& batch) {
    arena_reports_.clear();
    for (const pb::HashReport& report : batch.reports()) {
      if (LiveArena* arena = find_live_arena({report.arena_id()})) {
        arena_reports_.emplace_back(arena, &report);
      }
    }
    visit_with_prefetch(
        arena_reports_.size(),
        [&](size_t index, PrefetchStage stage) {
          arena_reports_[index].first->prefetch_for_report(stage);
        },
        [&](size_t index) {
          arena_reports_[index].first->handle_hash_report(node_id, *arena_reports_[index].second);
        });
  }

  void handle_simulator_message(NodeId node_id) {
    if (simulator_message_.has_hash_reports()) {
      handle_hash_reports(node_id, simulator_message_.hash_reports());
    } else if (simulator_message_.has_load()) {
      capacity_.record_load(node_id, simulator_message_.load(), node_.environment.get_time());
    } else if (simulator_message_.has_fetch_request()) {
      handle_fetch_request(node_id, simulator_message_.fetch_request());
    } else if (LiveArena* arena = find_live_arena(get_arena_id(simulator_message_))) {
      arena->handle_message(node_id, simulator_message_);
    }
  }

  /// Only a leader answers, because a follower's state may be of an abandoned log generation.
  void handle_fetch_request(NodeId node_id, const pb::FetchRequest& request) {
    const ArenaId arena_id{request.arena_id()};
    const auto partition = partitions_.find(get_partition_id(arena_id));
    const pb::ArenaRecord* arena = partition == partitions_.end()
                                       ? nullptr
                                       : partition->second.get_state().find_arena(arena_id);
    const PartitionLeader* leader = find_leader(get_partition_id(arena_id));
    if (leader == nullptr || leader->get_generation().value != request.log_generation()) {
      send_fetch_error(node_.network, node_id, request.request_id(),
                       make_not_leader_error(get_partition_id(arena_id)).value());
    } else if (arena == nullptr) {
      send_fetch_error(node_.network, node_id, request.request_id(),
                       make_arena_not_found_error(arena_id).value());
    } else {
      serve_fetch(node_.network, node_id, request, partition->second.get_blobs(), *arena,
                  find_live_arena(arena_id));
    }
  }

  void handle_member_request(NodeId member_id, const pb::ArenaRequest& request) {
    const auto partition = partitions_.find({request.partition_id()});
    if (partition == partitions_.end() || !cluster_.get_sequencer_ids().contains(member_id)) {
      return;
    }
    if (request.has_deletion_notice()) {
      partition->second.handle_deletion_notice(request.deletion_notice());
    } else {
      partition->second.answer_deletion_query(member_id, request.deletion_query());
    }
  }

  void handle_arena_request(NodeId gateway_id, pb::ArenaRequest& request) {
    const PartitionId partition_id{request.partition_id()};
    if (request.has_deletion_notice() || request.has_deletion_query()) {
      handle_member_request(gateway_id, request);
      return;
    }
    const ArenaResponder responder(node_.network, gateway_id, request);
    // Another attempt may replace a pending partition. Only an outdated map leads a request to one.
    if (PartitionLeader* leader = find_leader(partition_id);
        leader != nullptr && !node_.log_host.get_status(partition_id).value().is_pending) {
      leader->get_arena_service().handle_request(request, responder);
    } else {
      responder.send(make_not_leader_error(partition_id));
    }
  }

  void handle_watch_request(NodeId router_id, const pb::WatchRequest& request) {
    if (request.has_links()) {
      node_.simulators.record_router_links(router_id, request.links(),
                                           node_.environment.get_time());
    }
    for (const uint64_t arena_id : request.unwatched_arena_ids()) {
      if (PartitionLeader* leader = find_leader(get_partition_id({arena_id}))) {
        leader->unwatch_arena(router_id, {arena_id});
      }
    }
    for (const uint64_t arena_id : request.watched_arena_ids()) {
      if (PartitionLeader* leader = find_leader(get_partition_id({arena_id}))) {
        leader->watch_arena(router_id, {arena_id}, request.watched_at_ns());
      }
    }
    for (const pb::RouterBacklog& backlog : request.backlogs()) {
      if (LiveArena* arena = find_live_arena({backlog.arena_id()})) {
        arena->record_backlog(router_id, {backlog.released_tick()});
      }
    }
    for (const pb::Presence& presence : request.presence_answers()) {
      if (PartitionLeader* leader = find_leader(get_partition_id({presence.arena_id()}))) {
        leader->get_roster_service().add_presence(router_id, presence);
      }
    }
    for (const pb::ParticipantLookup& lookup : request.participant_lookups()) {
      if (PartitionLeader* leader = find_leader(get_partition_id({lookup.arena_id()}))) {
        leader->answer_participant_lookup(router_id, lookup);
      }
    }
  }

  PartitionLeader* find_leader(PartitionId partition_id) {
    const auto partition = partitions_.find(partition_id);
    return partition == partitions_.end() ? nullptr : partition->second.get_leader();
  }

  LiveArena* find_live_arena(ArenaId arena_id) {
    PartitionLeader* leader = find_leader(get_partition_id(arena_id));
    return leader == nullptr ? nullptr : leader->find_live_arena(arena_id);
  }

  template <typename Visitor>
  void visit_leaders(Visitor visit) {
    for (auto& [partition_id, partition] : partitions_) {
      if (PartitionLeader* leader = partition.get_leader()) {
        visit(*leader);
      }
    }
  }

  NodeContext node_;
  ClusterClient& cluster_;
  CapacityTracker capacity_{cluster_};
  StudentNetworks student_networks_{node_.environment, node_.network};
  BlobStore blob_store_;
  BlobRepairer blob_repairer_;
  PackStore pack_store_{node_.environment, node_.options.offload.store,
                        node_.options.offload.store_id};
  LogSupervisor log_supervisor_{node_.environment, cluster_, node_.log_host};
  std::map<PartitionId, Partition> partitions_;
  Instant next_maintenance_time_{};
  /// Members, so that their memory is reused.
  pb::SessionRequestBatch session_requests_;
  pb::SimulatorMessage simulator_message_;
  std::vector<std::pair<LiveArena*, const pb::HashReport*>> arena_reports_;
};

Sequencer::Sequencer(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                     LogHost& log_host, SequencerOptions options)
    : implementation_(std::make_unique<Implementation>(environment, network, cluster, log_host,
                                                       std::move(options))) {}

Sequencer::~Sequencer() = default;

}  // namespace tickarena
