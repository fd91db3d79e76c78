#include "roles/simulator/simulator.hpp"

#include <google/protobuf/arena.h>
#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "base/coverage.hpp"
#include "base/metrics.hpp"
#include "cluster/simulator_load.hpp"
#include "roles/simulator/load_reporter.hpp"
#include "roles/simulator/replica.hpp"

namespace tickarena {
namespace {

/// The last hashes of an arena that has stopped ticking wait for up to twice this long.
constexpr Duration kHashCheckInterval = 100ms;

/// Returns null for malformed bytes. Ticks and pages point into the message until they have run.
std::shared_ptr<const pb::LeaderMessage> parse_leader_message(ByteView bytes) {
  google::protobuf::ArenaOptions options;
  options.start_block_size = 4096;
  options.max_block_size = 65536;
  const auto memory = std::make_shared<google::protobuf::Arena>(options);
  auto* message = google::protobuf::Arena::CreateMessage<pb::LeaderMessage>(memory.get());
  if (!message->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return nullptr;
  }
  return {memory, message};
}

}  // namespace

class Simulator::Implementation final : PeerHandler, Poller, ClusterObserver {
 public:
  Implementation(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                 SimulatorOptions options)
      : environment_(environment),
        network_(network),
        cluster_(cluster),
        options_(options),
        services_(environment, network) {
    network.add_handler(Channel::kReplica, *this);
    network.add_handler(Channel::kFrame, *this);
    environment.add_poller(*this);
    cluster.add_observer(*this);
  }

  std::optional<ArenaId> inject_fault(ReplicaFault fault, std::optional<ArenaId> arena_id) {
    if (!options_.enable_fault_injection) {
      return std::nullopt;
    }
    Replica* target = nullptr;
    for (const auto& [id, replica] : replicas_) {
      if (replica->is_live() && arena_id.value_or(id) == id &&
          (target == nullptr || std::pair(replica->get_tick_cost(), id) >
                                    std::pair(target->get_tick_cost(), target->get_arena_id()))) {
        target = replica.get();
      }
    }
    if (target == nullptr) {
      return std::nullopt;
    }
    spdlog::warn("injecting a fault into arena={} replica={}", target->get_arena_id(),
                 target->get_replica_id());
    target->inject_fault({fault, environment_.generate_random()});
    return target->get_arena_id();
  }

  [[nodiscard]] std::optional<ReplicaId> find_replica_id(ArenaId arena_id) const {
    const auto entry = replicas_.find(arena_id);
    return entry == replicas_.end() ? std::nullopt : std::optional(entry->second->get_replica_id());
  }

 private:
  Instant poll() override {
    const Instant now = environment_.get_time();
    services_.defers_reports = replicas_.size() >= options_.deferred_report_replica_count;
    services_.scheduler.dispatch_jobs();
    return std::min({report_overdue_hashes(now),
                     services_.routers.poll(now, services_.scheduler.has_running_batch()),
                     services_.leaders.poll(now), services_.checkpoints.poll(now),
                     services_.diagnoser.poll(now),
                     services_.fetcher.poll(now, services_.scheduler.has_background_capacity())});
  }

  /// Returns the time of the next call.
  Instant report_overdue_hashes(Instant now) {
    if (now >= next_hash_check_time_ && std::exchange(services_.has_unreported_hashes, false)) {
      next_hash_check_time_ = now + kHashCheckInterval;
      for (const auto& [arena_id, replica] : replicas_) {
        replica->report_overdue_hashes();
      }
    }
    return services_.has_unreported_hashes ? next_hash_check_time_ : kNever;
  }

  void add_load(pb::NodeReport& report) override {
    const Instant now = environment_.get_time();
    pb::SimulatorLoad load;
    report.mutable_load()->set_replica_count(static_cast<uint32_t>(replicas_.size()));
    for (const auto& [arena_id, replica] : replicas_) {
      cluster_.use_partition(get_partition_id(arena_id));
      add_replica_load(*report.mutable_load(), replica->get_tick_cost());
      load_reporter_.add_usage(
          arena_id, {replica->get_tick_cost(), replica->get_committed_tick(), replica->is_live()},
          now, load);
    }
    *load.mutable_node_load() = report.load();
    load.set_thread_count(options_.thread_count);
    load.set_congestion_duration_ms(services_.scheduler.measure_congestion(now) / 1ms);
    load_reporter_.end_report(load);
    if (!replicas_.empty()) {
      services_.leaders.send_load(load);
    }
  }

  void on_history_changed() override {
    services_.checkpoints.discard_checkpoints();
    for (const auto& [partition_id, generation] : std::exchange(generations_, {})) {
      services_.leaders.forget_partition(partition_id);
      discard_partition(partition_id);
    }
  }

  void on_peer_disconnected(NodeId node_id, CloseReason /*reason*/) override {
    services_.leaders.remove_node(node_id);
    services_.fetcher.handle_leader_change();
    services_.routers.remove_router(node_id);
    for (const auto& [arena_id, replica] : replicas_) {
      replica->get_publisher().unsubscribe(node_id);
    }
  }

  void on_peer_message(NodeId node_id, Channel channel, ByteView bytes) override {
    const bool is_valid = channel == Channel::kReplica ? handle_leader_message(node_id, bytes)
                                                       : handle_router_message(node_id, bytes);
    if (!is_valid) {
      spdlog::error("node={} sent a malformed message of size={}", node_id, bytes.size());
      network_.reset_link(node_id);
    }
  }

  bool handle_leader_message(NodeId node_id, ByteView bytes) {
    const std::shared_ptr<const pb::LeaderMessage> message = parse_leader_message(bytes);
    if (!message) {
      return false;
    }
    if (message->has_tick_batch()) {
      handle_tick_batch(node_id, message);
    } else if (message->has_assignment_update()) {
      handle_assignment_update(node_id, message->assignment_update());
    } else if (message->has_fetch_response()) {
      services_.fetcher.handle_response({message, &message->fetch_response()},
                                        environment_.get_time());
    } else if (message->has_upload_request()) {
      services_.checkpoints.handle_upload_request(message->upload_request());
    }
    return true;
  }

  void handle_tick_batch(NodeId node_id, const std::shared_ptr<const pb::LeaderMessage>& message) {
    const pb::TickBatch& batch = message->tick_batch();
    const std::optional<Instant> closed_at =
        batch.has_closed_at_ns()
            ? network_.convert_peer_time(node_id, make_instant(batch.closed_at_ns()))
            : std::nullopt;
    record_tick_age(environment_.get_metrics().tick_received, closed_at, environment_.get_time());
    // A first pass overlaps the cache misses of all replicas.
    batch_replicas_.clear();
    for (const pb::CommittedTick& tick : batch.ticks()) {
      const auto entry = replicas_.find({tick.arena_id()});
      batch_replicas_.push_back(entry == replicas_.end() ? nullptr : entry->second.get());
      if (batch_replicas_.back() != nullptr) {
        batch_replicas_.back()->prefetch(PrefetchStage::kObject);
      }
    }
    for (int index = 0; index < batch.ticks_size(); ++index) {
      const pb::CommittedTick& tick = batch.ticks(index);
      Replica* const replica = batch_replicas_[index];
      if (replica == nullptr || replica->get_key().generation.value != batch.log_generation()) {
        continue;
      }
      TickInput input{.tick = {tick.tick()},
                      .closed_at = closed_at,
                      .requests_checkpoint = tick.requests_checkpoint()};
      if (!tick.commands().empty()) {
        input.commands = {message, &tick.commands()};
      }
      replica->add_tick(std::move(input));
    }
  }

  void handle_assignment_update(NodeId node_id, const pb::AssignmentUpdate& update) {
    const PartitionId partition_id{update.partition_id()};
    if (!services_.leaders.set_leader(partition_id, {update.term()}, node_id)) {
      record_coverage("simulator.outdated_leader");
      return;
    }
    const LogGeneration generation{update.log_generation()};
    if (std::exchange(generations_[partition_id], generation) != generation) {
      discard_partition(partition_id);
    }
    for (const pb::ReplicaFence& fence : update.fences()) {
      if (find_replica({{fence.arena_id()}, generation, {fence.replica_id()}}) != nullptr) {
        record_coverage("simulator.fence");
        release_replica({fence.arena_id()}, Tick{fence.tick()});
      }
    }
    for (const uint64_t arena_id : update.released_arena_ids()) {
      release_replica({arena_id});
    }
    if (update.is_complete()) {
      services_.fetcher.handle_leader_change();
      std::set<ArenaId> unassigned_ids = partition_arena_ids_[partition_id];
      for (const pb::ReplicaAssignment& assignment : update.assignments()) {
        unassigned_ids.erase({assignment.arena_id()});
      }
      for (const ArenaId arena_id : unassigned_ids) {
        release_replica(arena_id);
      }
    }
    for (const pb::ReplicaAssignment& assignment : update.assignments()) {
      assign_replica(generation, assignment);
    }
  }

  /// Drops all state that may stem from ticks that a forced recovery abandoned.
  void discard_partition(PartitionId partition_id) {
    for (const ArenaId arena_id : std::set(partition_arena_ids_[partition_id])) {
      record_coverage("simulator.generation_ended");
      release_replica(arena_id);
    }
    services_.diagnoser.cancel_diagnoses(partition_id);
  }

  void assign_replica(LogGeneration generation, const pb::ReplicaAssignment& assignment) {
    const ArenaId arena_id{assignment.arena_id()};
    const ReplicaKey key{arena_id, generation, {assignment.replica_id()}};
    if (Replica* replica = find_replica(key)) {
      if (replica->renew_assignment(assignment)) {
        return;
      }
      record_coverage("simulator.rebuild_for_old_hashes");
    }
    release_replica(arena_id);
    services_.requests_recent_states = cluster_.get_version() >= kSecondClusterVersion;
    replicas_[arena_id] = Replica::create(services_, key, assignment);
    load_reporter_.add_replica(assignment, environment_.get_time());
    partition_arena_ids_[get_partition_id(arena_id)].insert(arena_id);
  }

  void release_replica(ArenaId arena_id, std::optional<Tick> fence_tick = {}) {
    if (const auto entry = replicas_.find(arena_id); entry != replicas_.end()) {
      entry->second->stop(fence_tick);
      replicas_.erase(entry);
      load_reporter_.remove_replica(arena_id);
      partition_arena_ids_[get_partition_id(arena_id)].erase(arena_id);
    }
  }

  bool handle_router_message(NodeId router_id, ByteView bytes) {
    pb::FrameMessage message;
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return false;
    }
    for (const pb::FrameSource& source : message.requests().unsubscribes()) {
      if (Replica* replica = find_replica(read_replica_key(source))) {
        replica->get_publisher().unsubscribe(router_id);
      }
    }
    for (const pb::FrameSubscribe& request : message.requests().subscribes()) {
      Replica* replica = find_replica(read_replica_key(request));
      if (replica != nullptr && !replica->is_stopped()) {
        replica->get_publisher().subscribe(router_id, {request.next_tick()});
      } else {
        services_.routers.add_ended_subscription(router_id, read_replica_key(request));
      }
    }
    for (const pb::FrameSource& source : message.requests().snapshot_requests()) {
      if (Replica* replica = find_replica(read_replica_key(source))) {
        replica->request_snapshot(router_id);
      }
    }
    for (const pb::SensorSet& sensor_set : message.requests().sensor_sets()) {
      const pb::FrameSource& source = sensor_set.source();
      if (Replica* replica = find_replica(read_replica_key(source))) {
        replica->get_publisher().set_sensors(router_id, sensor_set);
      }
    }
    return true;
  }

  Replica* find_replica(const ReplicaKey& key) {
    const auto entry = replicas_.find(key.arena_id);
    const bool is_hosted = entry != replicas_.end() && entry->second->get_key() == key;
    return is_hosted ? entry->second.get() : nullptr;
  }

  Environment& environment_;
  PeerNetwork& network_;
  ClusterClient& cluster_;
  SimulatorOptions options_;
  ReplicaServices services_;
  LoadReporter load_reporter_;
  boost::unordered_flat_map<ArenaId, std::shared_ptr<Replica>, std::hash<ArenaId>> replicas_;
  /// Of the ticks of the batch that is being handled; null for an unknown arena.
  std::vector<Replica*> batch_replicas_;
  std::map<PartitionId, std::set<ArenaId>> partition_arena_ids_;
  std::map<PartitionId, LogGeneration> generations_;
  Instant next_hash_check_time_{};
};

Simulator::Simulator(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                     SimulatorOptions options)
    : implementation_(std::make_unique<Implementation>(environment, network, cluster, options)) {}

Simulator::~Simulator() = default;

std::optional<ArenaId> Simulator::inject_fault(ReplicaFault fault,
                                               std::optional<ArenaId> arena_id) {
  return implementation_->inject_fault(fault, arena_id);
}

std::optional<ReplicaId> Simulator::find_replica_id(ArenaId arena_id) const {
  return implementation_->find_replica_id(arena_id);
}

}  // namespace tickarena
