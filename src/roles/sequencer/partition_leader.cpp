#include "roles/sequencer/partition_leader.hpp"

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "base/metrics.hpp"
#include "base/prefetch.hpp"
#include "roles/sequencer/state/lost_blobs.hpp"

namespace tickarena {
namespace {

/// No tick closes while this many entries are uncommitted. That bounds the burst of ticks that
/// follows a stalled disk or link.
constexpr size_t kUncommittedEntryCountMax = 8;
/// Further control records wait for the next entry, so that what gathered during a pause does not
/// exceed the little disk space with which the log resumes.
constexpr size_t kEntryRecordBytesMax = 256 << 10;
/// Per tick period. Further openings wait for the tick's entry.
constexpr int kEarlyEntryCountMax = 3;
/// Estimated CPU time per tick of an arena's messages, and of a router's write to one student.
constexpr Duration kArenaMessageCost = 10us;
constexpr Duration kStudentWriteCost = 10us;

}  // namespace

PartitionLeader::PartitionLeader(NodeContext& node, PartitionId partition_id, Term term,
                                 const PartitionState& state, PartitionBlobs& blobs,
                                 const SuspensionTimes& suspension_times,
                                 const ArenaInterruptions& interruptions,
                                 const HibernationTimers& hibernation_timers,
                                 const SaveAgeTracker& save_ages)
    : context_{node,  partition_id,     term,          state,
               blobs, suspension_times, interruptions, hibernation_timers},
      arena_service_(context_, live_arenas_, archiver_, bulk_proposer_, save_ages, index_builder_),
      deadline_(node.environment.get_time()),
      load_measured_at_(deadline_) {
  context_.prepare_wake = [this](ArenaId arena_id) { return archiver_.prepare_wake(arena_id); };
  for (const auto& [arena_id, arena] : state.get_arenas()) {
    // An incomplete restore ignores replica changes, so a LiveArena would wait for one forever.
    if (arena.missing_blob_count() == 0 && (arena.is_awake() || runs_without_clients(arena))) {
      wake_arena(arena);
      feed_.update_replicas(arena, {}, {});
    }
  }
  synchronize_simulators();
  // The first tick closes at once. The posted task makes the event loop poll again.
  node.next_tick_deadline = std::min(node.next_tick_deadline, deadline_);
  node.environment.post([] {});
}

void PartitionLeader::resign() {
  const Error error = make_not_leader_error(context_.partition_id).value();
  context_.node.connections.close_partition(context_.partition_id, error);
  arena_service_.fail_proposals(error);
  bulk_proposer_.fail_records(error);
}

LiveArena& PartitionLeader::wake_arena(const pb::ArenaRecord& arena) {
  LiveArena& live_arena =
      live_arenas_.try_emplace({arena.arena_id()}, context_, arena).first->second;
  if (live_arena_index_.emplace(arena.arena_id(), &live_arena).second) {
    ordered_arenas_.clear();
  }
  return live_arena;
}

void PartitionLeader::remove_live_arena(ArenaId arena_id) {
  ordered_arenas_.clear();
  live_arena_index_.erase(arena_id.value);
  live_arenas_.erase(arena_id);
}

LiveArena* PartitionLeader::find_live_arena(ArenaId arena_id) {
  const auto position = live_arena_index_.find(arena_id.value);
  return position == live_arena_index_.end() ? nullptr : position->second;
}

Instant PartitionLeader::poll(Instant now) {
  if (now < deadline_) {
    if (can_propose_early_openings()) {
      propose_early_openings(now);
    }
    return deadline_;
  }
  early_entry_count_ = 0;
  get_roster_service().expire_queries(now);
  drop_abandoned_openings();
  if (!is_entry_unproposed_ && uncommitted_indexes_.size() < kUncommittedEntryCountMax) {
    build_entry(now);
  } else {
    for (auto& [arena_id, arena] : live_arenas_) {
      arena.get_sessions().expire_commands(now);
    }
  }
  const bool has_proposed_entry = is_entry_unproposed_ && propose_entry();
  update_paused_state(has_proposed_entry);
  bulk_proposer_.propose_records();
  deadline_ = context_.get_next_deadline(deadline_, now);
  return deadline_;
}

SessionConnection* PartitionLeader::find_waiting_connection(
    ArenaId arena_id, const pb::SessionOpening& opening) const {
  SessionConnection* connection =
      context_.node.connections.find({opening.gateway_node_id()}, opening.handle());
  // The client may have left, and a restarted gateway may have reused the handle.
  const bool is_waiting = connection != nullptr && connection->sessions == nullptr &&
                          connection->arena_id == arena_id &&
                          connection->session_id.value == opening.session_id() &&
                          connection->epoch == opening.epoch();
  return is_waiting ? connection : nullptr;
}

void PartitionLeader::drop_abandoned_openings() {
  const auto is_abandoned = [&](const pb::ControlRecord& record) {
    if (!record.has_session_opening() ||
        find_waiting_connection({record.arena_id()}, record.session_opening()) != nullptr) {
      return false;
    }
    unapplied_openings_.extract({{record.arena_id()}, record.session_opening().subject()});
    return true;
  };
  auto& records = context_.pending_records;
  records.erase(std::remove_if(records.begin(), records.end(), is_abandoned), records.end());
}

bool PartitionLeader::can_propose_early_openings() const {
  return has_pending_reopening_ && early_entry_index_ == LogIndex{} &&
         early_entry_count_ < kEarlyEntryCountMax && !is_entry_unproposed_ &&
         uncommitted_indexes_.size() < kUncommittedEntryCountMax;
}

void PartitionLeader::schedule_early_openings() {
  if (can_propose_early_openings()) {
    NodeContext& node = context_.node;
    node.next_tick_deadline = std::min(node.next_tick_deadline, node.environment.get_time());
  }
}

void PartitionLeader::propose_early_openings(Instant now) {
  has_pending_reopening_ = false;
  ++early_entry_count_;
  drop_abandoned_openings();
  pb::SequencerEntry entry;
  auto& records = context_.pending_records;
  auto end = records.begin();
  for (size_t size_bytes = 0;
       end != records.end() && end->has_session_opening() && size_bytes < kEntryRecordBytesMax;
       ++end) {
    size_bytes += end->ByteSizeLong();
    *entry.add_records() = *end;
  }
  if (entry.records().empty()) {
    return;
  }
  context_.set_entry_header(entry);
  entry.set_deadline_ns(to_nanoseconds(now));
  if (const Result<LogIndex> index =
          context_.node.log_host.propose(context_.partition_id, entry.SerializeAsString())) {
    record_coverage("sequencer.early_openings");
    early_entry_index_ = *index;
    records.erase(records.begin(), end);
  }
}

void PartitionLeader::build_entry(Instant now) {
  entry_.Clear();
  has_pending_reopening_ = false;
  if (ordered_arenas_.empty()) {
    for (auto& [arena_id, arena] : live_arenas_) {
      ordered_arenas_.push_back(&arena);
    }
  }
  std::vector<ArenaId> dormant_ids;
  visit_with_prefetch(
      ordered_arenas_.size(),
      [&](size_t index, PrefetchStage stage) {
        ordered_arenas_[index]->prefetch_for_update(stage);
      },
      [&](size_t index) {
        if (LiveArena& arena = *ordered_arenas_[index]; arena.is_dormant()) {
          dormant_ids.push_back({arena.get_record().arena_id()});
        } else {
          arena.add_update(entry_, now);
        }
      });
  for (const ArenaId arena_id : dormant_ids) {
    remove_live_arena(arena_id);
  }
  auto& records = context_.pending_records;
  auto end = records.begin();
  for (size_t size_bytes = 0; end != records.end() && size_bytes < kEntryRecordBytesMax; ++end) {
    size_bytes += end->ByteSizeLong();
    entry_.add_records()->Swap(&*end);
  }
  records.erase(records.begin(), end);
  context_.set_entry_header(entry_);
  entry_.set_deadline_ns(to_nanoseconds(deadline_));
  is_entry_unproposed_ = !entry_.records().empty() || !entry_.updates().empty();
}

bool PartitionLeader::propose_entry() {
  const Result<LogIndex> index =
      context_.node.log_host.propose(context_.partition_id, entry_.SerializeAsString());
  if (!index) {
    record_coverage("sequencer.proposal_refused");
    return false;
  }
  is_entry_unproposed_ = false;
  uncommitted_indexes_.push_back(*index);
  Environment& environment = context_.node.environment;
  environment.get_metrics().tick_proposed.record(environment.get_time() -
                                                 make_instant(entry_.deadline_ns()));
  return true;
}

void PartitionLeader::update_paused_state(bool has_proposed_entry) {
  // An accepted proposal implies disk space, so a ticking partition builds no PartitionStatus.
  const bool is_paused = !has_proposed_entry && !live_arenas_.empty() &&
                         context_.node.log_host.get_status(context_.partition_id)
                             .value_or(PartitionStatus{})
                             .lacks_majority_with_space;
  if (std::exchange(context_.lacks_majority_with_space, is_paused) != is_paused) {
    for (auto& [arena_id, arena] : live_arenas_) {
      arena.publish_status();
    }
    context_.node.flush();
  }
}

void PartitionLeader::begin_entry(LogIndex index, const pb::SequencerEntry& entry) {
  if (!uncommitted_indexes_.empty() && uncommitted_indexes_.front() == index) {
    uncommitted_indexes_.pop_front();
  }
  if (early_entry_index_ == index) {
    early_entry_index_ = {};
    schedule_early_openings();
  }
  bulk_proposer_.begin_entry(index);
  if (std::exchange(served_generation_, context_.get_generation()) != context_.get_generation()) {
    change_generation();
  }
  context_.applied_deadline = make_instant(entry.deadline_ns());
  commit_latency_ = context_.node.environment.get_time() - context_.applied_deadline;
  context_.node.environment.get_metrics().tick_committed.record(commit_latency_);
  for (const pb::ArenaUpdate& update : entry.updates()) {
    if (const LiveArena* arena = find_live_arena({update.arena_id()})) {
      arena->prefetch_for_commit(update.command_count() != 0);
      feed_.prefetch_arena({update.arena_id()});
    }
  }
}

void PartitionLeader::change_generation() {
  context_.node.connections.close_partition(
      context_.partition_id,
      make_error(ErrorCode::kUnavailable, "a restore began log_generation={} of partition_id={}",
                 served_generation_, context_.partition_id)
          .value());
  // Each simulator gets a complete assignment again.
  for (const NodeId node_id : context_.node.network.get_connected_nodes()) {
    feed_.handle_disconnection(node_id);
  }
  synchronize_simulators();
  for (auto& [arena_id, arena] : live_arenas_) {
    arena.enforce_revocations();
    arena.publish_status();
  }
}

void PartitionLeader::finish_entry() {
  feed_.flush(context_.applied_deadline);
  context_.node.flush();
}

void PartitionLeader::open_session(NodeId gateway_id, const pb::OpenSession& request) {
  context_.node.connections.add(gateway_id, request);
  get_roster_service().add_client_node(gateway_id);
  continue_opening(gateway_id, request);
}

void PartitionLeader::continue_opening(NodeId gateway_id, const pb::OpenSession& request) {
  const ArenaId arena_id{request.arena_id()};
  // The client of a deferred request may have left.
  SessionConnection* connection = context_.node.connections.find(gateway_id, request.handle());
  if (connection == nullptr || connection->arena_id != arena_id) {
    return;
  }
  if (!archiver_.use_arena(arena_id, /*wakes=*/true) &&
      archiver_.defer_request(arena_id, [=, this] { continue_opening(gateway_id, request); })) {
    return;
  }
  if (const Result<void> result = check_can_wake(context_.state, context_.blobs, arena_id);
      !result) {
    context_.node.connections.close(*connection, result.error());
    return;
  }
  propose_opening(gateway_id, request);
}

void PartitionLeader::propose_opening(NodeId gateway_id, const pb::OpenSession& request) {
  pb::SessionOpening& opening =
      *context_.add_record({request.arena_id()}).mutable_session_opening();
  opening.set_gateway_node_id(gateway_id.value);
  opening.set_handle(request.handle());
  opening.set_subject(request.subject());
  opening.set_session_id(request.session_id());
  opening.set_epoch(request.epoch());
  opening.set_is_teacher(request.is_teacher());
  opening.set_link_id(request.link_id());
  opening.set_name(request.name());
  opening.set_limits_connected_participants(true);
  opening.set_link_nonce(request.link_nonce());
  opening.set_records_revision(true);
  const std::pair identity(ArenaId{request.arena_id()}, request.subject());
  size_t session_count = unapplied_openings_.count(identity);
  unapplied_openings_.insert(identity);
  LiveArena* arena = find_live_arena({request.arena_id()});
  if (const auto id = context_.state.find_participant({request.arena_id()}, request.subject());
      id && arena != nullptr) {
    session_count += arena->get_sessions().count_sessions(*id);
  }
  opening.set_connected_session_count(session_count);
  has_pending_reopening_ = has_pending_reopening_ || request.epoch() > 1;
  schedule_early_openings();
}

void PartitionLeader::continue_watch(NodeId router_id, ArenaId arena_id, int64_t watched_at_ns) {
  const auto [first, last] = deferred_watches_.equal_range({router_id, arena_id});
  const auto watch =
      std::find_if(first, last, [&](const auto& entry) { return entry.second == watched_at_ns; });
  if (watch == last) {
    return;
  }
  if (archiver_.use_arena(arena_id, /*wakes=*/true)) {
    deferred_watches_.erase(watch);
    answer_watch(router_id, arena_id, watched_at_ns);
  } else if (!archiver_.defer_request(
                 arena_id, [=, this] { continue_watch(router_id, arena_id, watched_at_ns); })) {
    // A router repeats its watches on a new link.
    context_.node.network.reset_link(router_id);
  }
}

void PartitionLeader::unwatch_arena(NodeId router_id, ArenaId arena_id) {
  deferred_watches_.erase({router_id, arena_id});
  if (LiveArena* arena = find_live_arena(arena_id)) {
    arena->remove_watcher(router_id);
  }
}

void PartitionLeader::watch_arena(NodeId router_id, ArenaId arena_id, int64_t watched_at_ns) {
  deferred_watches_.emplace(std::pair(router_id, arena_id), watched_at_ns);
  // A deposed leader does not know the arenas, links and revocations of its successor.
  context_.node.log_host.request_read_index(
      context_.partition_id,
      [=, this, token = lifetime_.get_token()](const Result<void>& confirmed) {
        if (token.expired()) {
          return;
        }
        if (confirmed) {
          continue_watch(router_id, arena_id, watched_at_ns);
          context_.node.flush();
        } else if (confirmed.error().code == ErrorCode::kOverloaded) {
          context_.node.network.reset_link(router_id);
        }
      });
}

void PartitionLeader::answer_watch(NodeId router_id, ArenaId arena_id, int64_t watched_at_ns) {
  const pb::ArenaRecord* arena = context_.state.find_arena(arena_id);
  const Result<void> result = arena != nullptr
                                  ? check_can_wake(context_.state, context_.blobs, arena_id)
                                  : context_.state.make_lookup_error(arena_id);
  if (result) {
    get_roster_service().add_client_node(router_id);
    wake_arena(*arena).add_watcher(router_id, watched_at_ns);
    return;
  }
  pb::WatchedArena& status = *context_.node.watch_updates.get_message(router_id).add_arenas();
  status.set_arena_id(arena_id.value);
  status.set_log_generation(context_.get_generation().value);
  status.set_state(pb::ARENA_STATE_NOT_FOUND);
  status.set_is_unknown_id(!context_.state.get_table().has_used_id(arena_id));
  if (result.error().code == ErrorCode::kCorruptData) {
    status.set_loss_message(result.error().message);
  }
}

void PartitionLeader::answer_participant_lookup(NodeId router_id,
                                                const pb::ParticipantLookup& lookup) {
  if (const auto id = context_.state.find_participant({lookup.arena_id()}, lookup.subject())) {
    pb::ParticipantLookup& answer =
        *context_.node.watch_updates.get_message(router_id).add_participants();
    answer = lookup;
    answer.set_log_generation(context_.get_generation().value);
    answer.set_participant_id(id->value);
  }
}

void PartitionLeader::synchronize_simulators() {
  for (const NodeId node_id : context_.node.simulators.get_node_ids()) {
    feed_.add_simulator(node_id);
  }
  feed_.flush();
}

void PartitionLeader::handle_disconnection(NodeId node_id, CloseReason reason) {
  feed_.handle_disconnection(node_id);
  get_roster_service().handle_disconnection(node_id);
  std::erase_if(deferred_watches_, [&](const auto& watch) { return watch.first.first == node_id; });
  for (auto& [arena_id, arena] : live_arenas_) {
    arena.handle_disconnection(node_id, reason);
  }
}

void PartitionLeader::run_maintenance() {
  archiver_.sweep_arenas();
  index_builder_.advance();
  directory_sweeper_.fence_old_tickets();
  directory_sweeper_.resolve_next_page();
}

Duration PartitionLeader::estimate_tick_work() const {
  Duration work{};
  for (const auto& [arena_id, arena] : live_arena_index_) {
    work += kArenaMessageCost + arena->get_tick_cost() +
            static_cast<int64_t>(arena->get_sessions().get_connection_count()) * kStudentWriteCost;
  }
  return work;
}

pb::PartitionLoad PartitionLeader::measure_load(Instant now) {
  const Duration interval = std::max(now - std::exchange(load_measured_at_, now), kTickPeriod);
  pb::PartitionLoad load;
  load.set_partition_id(context_.partition_id.value);
  load.set_arena_count(context_.state.get_arenas().size() +
                       context_.state.get_catalog().get_size());
  load.set_live_arena_count(live_arenas_.size());
  load.set_commands_per_s(std::exchange(saved_command_count_, 0) * 1s / interval);
  for (const auto& [arena_id, arena] : live_arenas_) {
    arena.add_load(load);
  }
  size_t suspended_count = context_.state.get_catalog().get_suspended_count();
  for (const auto& [arena_id, arena] : context_.state.get_arenas()) {
    suspended_count +=
        arena.is_suspended() && is_suspended_by_fault(summarize_arena(arena)) ? 1 : 0;
  }
  load.set_suspended_arena_count(suspended_count);
  return load;
}

void PartitionLeader::on_arena_created(const Result<pb::ArenaDescription>& arena) {
  if (arena) {
    // The record of a restored arena is found once its last blob is committed.
    const pb::ArenaRecord* record = context_.state.find_arena({arena->arena_id()});
    if (record != nullptr && runs_without_clients(*record)) {
      wake_arena(*record);
    }
  }
  arena_service_.finish_creation(arena);
}

void PartitionLeader::on_arena_deleting(ArenaId arena_id, const pb::ArenaRecord* arena) {
  if (LiveArena* live_arena = find_live_arena(arena_id)) {
    live_arena->close();
    remove_live_arena(arena_id);
  }
  if (arena != nullptr) {
    feed_.remove_arena(*arena);
  }
  arena_service_.finish_deletion(arena_id, arena != nullptr);
}

void PartitionLeader::on_experiment_changed(const Result<pb::Experiment>& experiment) {
  arena_service_.finish_experiment_change(experiment);
}

void PartitionLeader::on_access_changed(ArenaId arena_id, const pb::AccessChange& change,
                                        const Result<pb::AccessChangeResult>& result) {
  if (change.has_program_change()) {
    arena_service_.finish_access_change(result);
    return;
  }
  if (result && !change.has_created_link()) {
    // An arena without scheduled commands, sessions or watchers is dormant, and is dropped again.
    LiveArena& live_arena = wake_arena(*context_.state.find_arena(arena_id));
    if (!change.has_command()) {
      live_arena.enforce_revocations();
    }
  } else if (LiveArena* live_arena = find_live_arena(arena_id); result && live_arena != nullptr) {
    // Routers must know a new link in order to admit its viewers while there is no leader.
    live_arena->enforce_revocations();
  }
  arena_service_.finish_access_change(result);
}

void PartitionLeader::on_session_opened(ArenaId arena_id, const pb::SessionOpening& opening,
                                        const Result<ParticipantId>& participant_id) {
  unapplied_openings_.extract({arena_id, opening.subject()});
  SessionConnection* connection = find_waiting_connection(arena_id, opening);
  if (connection == nullptr) {
    return;
  }
  if (participant_id) {
    wake_arena(*context_.state.find_arena(arena_id))
        .get_sessions()
        .attach(*connection, *participant_id);
  } else if (opening.epoch() > 1 && !context_.state.get_table().has_used_id(arena_id)) {
    context_.node.connections.close(
        *connection,
        make_error(ErrorCode::kUnavailable, "arena_id={} has not been restored", arena_id).value());
  } else {
    context_.node.connections.close(*connection, participant_id.error());
  }
}

void PartitionLeader::on_replicas_changed(const pb::ArenaRecord& arena,
                                          const pb::ControlRecord& record,
                                          const ReplicaRecords& previous_replicas) {
  feed_.update_replicas(arena, previous_replicas, record.replica_change());
  get_live_arena({arena.arena_id()}).on_replicas_changed();
}

void PartitionLeader::on_command_saved(ArenaId arena_id, const pb::ProposedCommand& command,
                                       Tick tick, uint32_t index) {
  ++saved_command_count_;
  get_live_arena(arena_id).get_sessions().acknowledge_command(command, tick, index,
                                                              commit_latency_);
}

void PartitionLeader::on_command_fenced(ArenaId arena_id, const pb::ProposedCommand& command) {
  get_live_arena(arena_id).get_sessions().fence_command(command);
}

void PartitionLeader::on_tick_committed(const pb::ArenaRecord& arena, const pb::LoggedTick& tick) {
  feed_.add_tick(arena, tick, get_live_arena({arena.arena_id()}).should_checkpoint({tick.tick()}));
}

}  // namespace tickarena
