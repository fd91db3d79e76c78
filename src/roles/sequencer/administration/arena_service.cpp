#include "roles/sequencer/administration/arena_service.hpp"

#include <algorithm>
#include <string_view>

#include "base/assert.hpp"
#include "base/limits.hpp"
#include "history/records/access_records.hpp"
#include "history/records/copy_lineages.hpp"
#include "history/records/engine_version_check.hpp"
#include "log/consensus/configuration.hpp"
#include "roles/sequencer/administration/home_scan.hpp"
#include "roles/sequencer/leadership/round_absences.hpp"
#include "roles/sequencer/state/lost_blobs.hpp"

namespace tickarena {
namespace {

constexpr size_t kNameBytesMax = 256;
constexpr size_t kOwnerBytesMax = 128;
constexpr size_t kIdempotencyKeyBytesMax = 128;
constexpr uint32_t kListedArenaCountMax = 1000;
/// Above the highest quota.
constexpr uint32_t kOwnerEntryCountMax = 16'384;
/// Leaves the log room for ticks. Further requests are refused with kOverloaded.
constexpr size_t kProposedBytesMax = size_t{8} << 20;
/// A larger request waits in the BulkProposer if the uncommitted ones would exceed its rate.
constexpr size_t kSmallRequestBytesMax = 1 << 10;
/// Of the requests that wait there. Further ones are refused with kOverloaded.
constexpr size_t kQueuedBytesMax = size_t{16} << 20;
/// Per partition. A further ticket is refused with kOverloaded.
constexpr size_t kTicketCountMax = 16'384;
/// Of one owner in one partition. No listing shows them, and an admin has no other quota.
constexpr size_t kUnfinishedImportCountMax = 8;

Result<void> check_size(std::string_view parameter, ByteView value, size_t minimum,
                        size_t maximum) {
  if (value.size() < minimum || value.size() > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} bytes, expected {} to {}", parameter,
                      value.size(), minimum, maximum);
  }
  return {};
}

Result<void> fill_creation(pb::CreateArenaRequest& request, const SequencerOptions& options,
                           pb::ArenaCreation& creation) {
  TICKARENA_RETURN_IF_ERROR(check_size("name", request.name(), 0, kNameBytesMax));
  TICKARENA_RETURN_IF_ERROR(check_size("owner", request.owner(), 0, kOwnerBytesMax));
  TICKARENA_RETURN_IF_ERROR(
      check_size("idempotency_key", request.idempotency_key(), 1, kIdempotencyKeyBytesMax));
  TICKARENA_RETURN_IF_ERROR(check_size("scene", request.scene(), 1, limits::kSceneBytesMax));
  pb::ArenaProperties& properties = *creation.mutable_properties();
  properties.set_name(request.name());
  properties.set_owner(request.owner());
  properties.set_idempotency_key(request.idempotency_key());
  properties.set_engine_version(request.engine_version());
  properties.set_created_at_unix_s(request.created_at_unix_s());
  properties.set_segment_tick_count(options.segment_tick_count);
  properties.set_segment_bytes(options.segment_bytes);
  if (request.has_scene_cost()) {
    *properties.mutable_scene_cost() = request.scene_cost();
  }
  creation.set_scene(std::move(*request.mutable_scene()));
  return {};
}

bool wakes_arena(const pb::ArenaRequest& request) {
  const pb::AccessChange& change = request.change_access().change();
  return change.has_command() || change.keeps_running();
}

/// Returns the arena whose record `request` needs in memory, or 0.
ArenaId get_arena_id(const pb::ArenaRequest& request) {
  switch (request.body_case()) {
    case pb::ArenaRequest::kInspect:
      return {request.inspect().arena_id()};
    case pb::ArenaRequest::kDeletion:
      return {request.deletion().arena_id()};
    case pb::ArenaRequest::kExportHistory:
      return {request.export_history().arena_id()};
    case pb::ArenaRequest::kSaveExperiment:
      return {request.save_experiment().arena_id()};
    case pb::ArenaRequest::kListExperiments:
      return {request.list_experiments().arena_id()};
    case pb::ArenaRequest::kDeleteExperiment:
      return {request.delete_experiment().arena_id()};
    case pb::ArenaRequest::kChangeAccess:
      return {request.change_access().arena_id()};
    case pb::ArenaRequest::kLinksArenaId:
      return {request.links_arena_id()};
    case pb::ArenaRequest::kParticipantNames:
      return {request.participant_names().arena_id()};
    case pb::ArenaRequest::kProgramQuery:
      return {request.program_query().arena_id()};
    case pb::ArenaRequest::kRosterArenaId:
      return {request.roster_arena_id()};
    case pb::ArenaRequest::kOfflineStudents:
      return {request.offline_students().arena_id()};
    default:
      return {};
  }
}

/// Translates a request that changes the replicated state.
Result<void> fill_record(pb::ArenaRequest& request, NodeContext& node, pb::ControlRecord& record) {
  record.set_arena_id(get_arena_id(request).value);
  record.set_ticket_id(request.ticket_id());
  if (request.has_create()) {
    // The gateway may have learned of a finalization first, so it repeats the request.
    if (const uint32_t version_max = node.cluster.get_formats().engine_version;
        request.create().engine_version() > version_max) {
      return make_error(ErrorCode::kUnavailable,
                        "engine_version={} needs `tickarena finalize-upgrade`; the cluster has {}",
                        request.create().engine_version(), version_max);
    }
    pb::ArenaCreation& creation = *record.mutable_creation();
    creation.mutable_properties()->set_history_id(node.environment.generate_random());
    return fill_creation(*request.mutable_create(), node.options, creation);
  }
  if (request.has_restore()) {
    if (!record.mutable_restored_record()->ParseFromString(request.restore().record())) {
      return make_error(ErrorCode::kMalformed, "record is not an ArenaRecord");
    }
    // Nested unknown fields could exceed Protobuf's recursion limit once they are in an entry.
    record.mutable_restored_record()->DiscardUnknownFields();
    record.mutable_restored_record()->clear_lineage_position();
    trim_copy_lineages(*record.mutable_restored_record(), node.cluster.get_version());
    pb::ArenaProperties& properties = *record.mutable_restored_record()->mutable_properties();
    properties.set_history_id(node.environment.generate_random());
    properties.set_segment_tick_count(node.options.segment_tick_count);
    properties.set_segment_bytes(node.options.segment_bytes);
  } else if (request.has_upload_blob()) {
    record.mutable_uploaded_blob()->Swap(request.mutable_upload_blob());
  } else if (request.has_reserve_ids()) {
    record.set_reserved_serial_number(request.reserve_ids().serial_number());
    // Exceeds the generation of any earlier forced recovery.
    const uint64_t clock_generation =
        node.environment.get_wall_time().time_since_epoch().count() + kForcedGenerationSpread;
    record.set_restore_generation(
        std::max(clock_generation, request.reserve_ids().served_generation() + 1));
  } else if (request.has_save_experiment()) {
    pb::SaveExperimentRequest& save = *record.mutable_saved_experiment();
    save.Swap(request.mutable_save_experiment());
    if (save.experiment().first_tick() > 1 && save.start_frame().empty()) {
      return make_error(ErrorCode::kInvalidArgument, "first_tick={} needs a start_frame",
                        save.experiment().first_tick());
    }
    return check_size("name", save.experiment().name(), 1, kNameBytesMax);
  } else if (request.has_change_access()) {
    *record.mutable_access_change() = request.change_access().change();
  } else if (request.has_directory_change()) {
    pb::DirectoryChange& change = *record.mutable_directory_change() = request.directory_change();
    const uint64_t random_bits = node.environment.generate_random();
    if (change.has_issued_ticket()) {
      change.mutable_issued_ticket()->set_ticket_id(random_bits | 1);
    } else {
      change.set_entry_version(static_cast<uint32_t>(random_bits));
    }
  } else if (request.has_delete_experiment()) {
    record.set_deleted_experiment_id(request.delete_experiment().experiment_id());
  } else {
    record.mutable_deletion()->set_deletes_archived_arena(true);
    record.mutable_deletion()->set_retains_blob_digests(true);
    record.mutable_deletion()->set_deletes_experiments(request.deletion().deletes_experiments());
  }
  return {};
}

/// True for a small change that frees space, or without which other partitions cannot serve.
bool can_use_wal_reserve(const pb::ArenaRequest& request) {
  const pb::DirectoryChange& change = request.directory_change();
  return request.has_deletion() || change.has_home_fence() || change.has_completes_index();
}

/// Fails if `record` starts a further import of an owner who has kUnfinishedImportCountMax.
Result<void> check_import_quota(const PartitionState& state, const pb::ArenaRecord& record) {
  const pb::ArenaProperties& properties = record.properties();
  // The restore of an imported arena has another key.
  if (!properties.idempotency_key().starts_with("import-") ||
      state.get_table().find_creation(properties)) {
    return {};
  }
  std::vector<ArenaId> arena_ids;
  for (const auto& [arena_id, arena] : state.get_arenas()) {
    if (arena.missing_blob_count() != 0 && arena.properties().is_imported() &&
        arena.properties().owner() == properties.owner()) {
      arena_ids.push_back(arena_id);
    }
  }
  if (arena_ids.size() >= kUnfinishedImportCountMax) {
    return make_error(
        ErrorCode::kLimitExceeded,
        "owner={} has the maximum of {} unfinished imports; repeat one, or delete one "
        "of the arenas [{}]",
        properties.owner(), kUnfinishedImportCountMax, fmt::join(arena_ids, ", "));
  }
  return {};
}

/// Describes an archived arena, or an unfinished import or restore.
Result<pb::ArenaResponse> inspect_unloaded_arena(const PartitionState& state, ArenaId arena_id) {
  std::optional<pb::ArenaDescription> summary = state.get_table().find_summary(arena_id);
  if (!summary) {
    return make_arena_not_found_error(arena_id);
  }
  pb::ArenaResponse response;
  *response.mutable_arena() = std::move(*summary);
  return response;
}

}  // namespace

tl::unexpected<Error> make_not_leader_error(PartitionId partition_id) {
  return make_error(ErrorCode::kUnavailable, "this node does not lead partition_id={}",
                    partition_id);
}

ArenaResponder::ArenaResponder(PeerNetwork& network, NodeId gateway_id,
                               const pb::ArenaRequest& request)
    : network_(&network),
      gateway_id_(gateway_id),
      incarnation_(network.get_incarnation(gateway_id)),
      request_id_(request.request_id()),
      channel_(request.is_from_sequencer() ? Channel::kDirectory : Channel::kArena) {}

void ArenaResponder::send(Result<pb::ArenaResponse> response) const {
  if (!is_connected()) {
    return;
  }
  pb::ArenaResponse message;
  if (response) {
    message = std::move(*response);
  } else {
    message.set_error_code(static_cast<uint32_t>(response.error().code));
    message.set_error_message(response.error().message);
  }
  message.set_request_id(request_id_);
  const bool is_large = message.has_history() || message.has_data() || message.has_list() ||
                        message.has_experiment_list() || message.has_roster() ||
                        message.has_link_list() || message.has_offline_students() ||
                        message.has_entry_list() || message.has_report() ||
                        message.has_participant_names() || message.has_programs();
  network_->send(gateway_id_, channel_, message, is_large ? Lane::kBulk : Lane::kLive);
}

ArenaService::ArenaService(LeaderContext& context, const LiveArenas& live_arenas,
                           ArenaArchiver& archiver, BulkProposer& bulk_proposer,
                           const SaveAgeTracker& save_ages, const IndexBuilder& index_builder)
    : context_(context),
      live_arenas_(live_arenas),
      archiver_(archiver),
      bulk_proposer_(bulk_proposer),
      save_ages_(save_ages),
      index_builder_(index_builder) {}

void ArenaService::handle_request(pb::ArenaRequest& request, const ArenaResponder& responder) {
  if (const ArenaId arena_id = get_arena_id(request);
      !request.has_deletion() && !request.inspect().is_for_deletion() &&
      !archiver_.use_arena(arena_id, wakes_arena(request))) {
    if (!archiver_.defer_request(
            arena_id, [this, request, responder]() mutable { handle_request(request, responder); },
            [responder](const Error& error) { responder.send(tl::unexpected(error)); })) {
      responder.send(make_error(ErrorCode::kOverloaded, "partition_id={} is loading other arenas",
                                context_.partition_id));
    }
    return;
  }
  if (request.has_create() || request.has_deletion() || request.has_save_experiment() ||
      request.has_delete_experiment() || request.has_restore() || request.has_upload_blob() ||
      request.has_change_access() || request.has_reserve_ids() || request.has_directory_change()) {
    if (const Result<void> proposed = propose_change(request, responder); !proposed) {
      responder.send(tl::unexpected(proposed.error()));
    }
    return;
  }
  context_.node.log_host.request_read_index(
      context_.partition_id, [this, token = lifetime_.get_token(), request, responder,
                              partition_id = context_.partition_id](const Result<void>& confirmed) {
        if (confirmed && !token.expired()) {
          serve_read(request, responder);
          context_.node.flush();
        } else {
          responder.send(make_not_leader_error(partition_id));
        }
      });
}

Result<void> ArenaService::check_directory_conditions(const pb::ArenaRequest& request) const {
  const DirectoryState& directory = context_.state.get_directory();
  if (request.ticket_id() != 0 || request.has_create()) {
    TICKARENA_RETURN_IF_ERROR(directory.find_ticket(request.ticket_id()));
  }
  const pb::DirectoryChange& change = request.directory_change();
  if (change.has_issued_ticket() && directory.get_tickets().size() >= kTicketCountMax) {
    return make_error(ErrorCode::kOverloaded, "partition_id={} has the maximum of {} tickets",
                      context_.partition_id, kTicketCountMax);
  }
  if (change.leadership_id() != 0 && change.leadership_id() != context_.leadership_id) {
    return make_error(ErrorCode::kConflict, "leadership_id={} has ended", change.leadership_id());
  }
  return {};
}

Result<void> ArenaService::propose_change(pb::ArenaRequest& request,
                                          const ArenaResponder& responder) {
  TICKARENA_RETURN_IF_ERROR(check_directory_conditions(request));
  if (wakes_arena(request)) {
    TICKARENA_RETURN_IF_ERROR(
        check_can_wake(context_.state, context_.blobs, get_arena_id(request)));
  }
  if (request.change_access().change().has_program_change()) {
    TICKARENA_RETURN_IF_ERROR(program_service_.admit_change(request.change_access()));
  }
  if (const pb::ArenaRecord* arena = context_.state.find_arena(get_arena_id(request));
      arena != nullptr && request.has_change_access()) {
    pb::AccessChange& change = *request.mutable_change_access()->mutable_change();
    adapt_to_unprefixed_keys(*arena, change);
    if (change.has_command()) {
      const auto live = live_arenas_.find({arena->arena_id()});
      change.set_command(add_round_absences(
          context_, *arena, live != live_arenas_.end() ? &live->second.get_sessions() : nullptr,
          change.command()));
    }
  }
  pb::SequencerEntry entry;
  context_.set_entry_header(entry);
  TICKARENA_RETURN_IF_ERROR(fill_record(request, context_.node, *entry.add_records()));
  const uint32_t version_max = context_.node.cluster.get_formats().engine_version;
  TICKARENA_RETURN_IF_ERROR(check_engine_version(entry.records(0).restored_record(), version_max));
  TICKARENA_RETURN_IF_ERROR(check_engine_version(entry.records(0).uploaded_blob(), version_max));
  TICKARENA_RETURN_IF_ERROR(check_import_quota(context_.state, entry.records(0).restored_record()));
  set_record_times(*entry.mutable_records(0));
  entry.set_deadline_ns(to_nanoseconds(context_.node.environment.get_time()));
  const size_t size_bytes = entry.ByteSizeLong();
  // An operator's restore takes all the throughput that it can get.
  const bool is_restore =
      request.has_restore() || entry.records(0).uploaded_blob().history_id() != 0;
  if (size_bytes > kSmallRequestBytesMax &&
      proposed_bytes_ + size_bytes > context_.node.options.bulk_bytes_per_tick && !is_restore &&
      !can_use_wal_reserve(request)) {
    return queue_record(entry.records(0), {responder, size_bytes});
  }
  if (!proposals_.empty() && proposed_bytes_ + size_bytes > kProposedBytesMax) {
    return make_error(ErrorCode::kOverloaded,
                      "partition_id={} has {} bytes of uncommitted requests", context_.partition_id,
                      proposed_bytes_);
  }
  LogHost& log_host = context_.node.log_host;
  const Result<LogIndex> index =
      can_use_wal_reserve(request)
          ? log_host.propose_deletion(context_.partition_id, entry.SerializeAsString())
          : log_host.propose(context_.partition_id, entry.SerializeAsString());
  return add_proposal(index.map([](LogIndex /*index*/) {}), {responder, size_bytes});
}

Result<void> ArenaService::queue_record(const pb::ControlRecord& record, const Proposal& proposal) {
  if (queued_bytes_ != 0 && queued_bytes_ + proposal.size_bytes > kQueuedBytesMax) {
    return make_error(ErrorCode::kOverloaded, "partition_id={} has {} bytes of waiting requests",
                      context_.partition_id, queued_bytes_);
  }
  queued_bytes_ += proposal.size_bytes;
  bulk_proposer_.add_record(record, [this, proposal](const Result<void>& proposed) {
    queued_bytes_ -= proposal.size_bytes;
    // All but the last part of a large record have been applied.
    const Proposal last_part{
        proposal.responder,
        std::min<size_t>(proposal.size_bytes, context_.node.options.bulk_bytes_per_tick)};
    if (const Result<void> added = add_proposal(proposed, last_part); !added) {
      proposal.responder.send(tl::unexpected(added.error()));
    }
  });
  return {};
}

Result<void> ArenaService::add_proposal(const Result<void>& proposed, const Proposal& proposal) {
  if (!proposed) {
    return proposed.error().code == ErrorCode::kOverloaded
               ? proposed
               : make_not_leader_error(context_.partition_id);
  }
  proposals_.push_back(proposal);
  proposed_bytes_ += proposal.size_bytes;
  return {};
}

void ArenaService::set_record_times(pb::ControlRecord& record) const {
  if (record.access_change().has_created_link()) {
    record.mutable_access_change()->set_eviction_unix_s(archiver_.get_unix_s_min());
  } else if (record.has_restored_record()) {
    record.mutable_restored_record()->set_used_at_unix_s(archiver_.get_unix_s_max());
  }
}

void ArenaService::finish_creation(const Result<pb::ArenaDescription>& arena) {
  finish_proposal(arena.map([&](const pb::ArenaDescription& created) {
    pb::ArenaResponse response;
    add_members(get_partition_status().voter_ids, *response.mutable_arena() = created);
    return response;
  }));
}

void ArenaService::finish_deletion(ArenaId arena_id, bool has_existed) {
  finish_proposal(has_existed || context_.state.get_catalog().contains(arena_id)
                      ? Result<pb::ArenaResponse>()
                      : make_arena_not_found_error(arena_id));
}

void ArenaService::finish_experiment_change(const Result<pb::Experiment>& experiment) {
  finish_proposal(experiment.map([](const pb::Experiment& changed) {
    pb::ArenaResponse response;
    *response.mutable_experiment() = changed;
    return response;
  }));
}

void ArenaService::finish_access_change(const Result<pb::AccessChangeResult>& result) {
  finish_proposal(result.map([](const pb::AccessChangeResult& changed) {
    pb::ArenaResponse response;
    *response.mutable_access() = changed;
    return response;
  }));
}

void ArenaService::finish_directory_change(const Result<pb::DirectoryChangeResult>& result) {
  finish_proposal(result.map([](const pb::DirectoryChangeResult& changed) {
    pb::ArenaResponse response;
    *response.mutable_directory_result() = changed;
    return response;
  }));
}

void ArenaService::fail_proposals(const Error& error) {
  while (!proposals_.empty()) {
    finish_proposal(tl::unexpected(error));
  }
}

void ArenaService::finish_proposal(Result<pb::ArenaResponse> response) {
  TICKARENA_ASSERT(!proposals_.empty());
  proposals_.front().responder.send(std::move(response));
  proposed_bytes_ -= proposals_.front().size_bytes;
  proposals_.pop_front();
}

void ArenaService::serve_read(const pb::ArenaRequest& request, const ArenaResponder& responder) {
  const pb::LineagePosition& position = request.has_list()
                                            ? request.list().required_position()
                                            : request.read_stored_data().required_position();
  if (!context_.state.get_table().get_lineage().contains(position)) {
    responder.send(make_error(ErrorCode::kConflict,
                              "partition_id={} has another history than the one with log_index={}",
                              context_.partition_id, position.log_index()));
    return;
  }
  if (request.has_list()) {
    responder.send(list_arenas(request.list()));
    return;
  }
  if (request.has_owner_query() || request.has_home_scan() || request.has_describe()) {
    responder.send(read_directory(request));
    return;
  }
  if (request.has_read_stored_data()) {
    read_stored_data(request.read_stored_data(), responder);
    return;
  }
  const ArenaId arena_id = get_arena_id(request);
  const pb::ArenaRecord* arena = context_.state.find_arena(arena_id);
  if (arena == nullptr && request.inspect().is_for_deletion()) {
    responder.send(inspect_unloaded_arena(context_.state, arena_id));
  } else if (arena == nullptr) {
    responder.send(context_.state.make_lookup_error(arena_id));
  } else if (request.has_inspect()) {
    const pb::InspectArenaRequest& inspect = request.inspect();
    const uint64_t joined_link_id = inspect.is_new_participant() ? inspect.caller().link_id() : 0;
    const auto live = live_arenas_.find(arena_id);
    responder.send(check_caller(*arena, inspect.caller())
                       .and_then([&] {
                         return live == live_arenas_.end()
                                    ? Result<void>()
                                    : live->second.get_sessions().check_link_capacity(
                                          joined_link_id);
                       })
                       .map([&] { return inspect_arena(*arena); }));
  } else if (request.has_roster_arena_id()) {
    roster_service_.request_roster(arena_id, responder);
  } else if (request.has_participant_names()) {
    responder.send(list_participant_names(*arena, request.participant_names()));
  } else if (request.has_program_query()) {
    program_service_.answer_query(request.program_query(), responder);
  } else if (request.has_offline_students()) {
    roster_service_.request_offline_students(request.offline_students(), responder);
  } else if (request.has_links_arena_id()) {
    pb::ArenaResponse response;
    *response.mutable_link_list()->mutable_links() = arena->access().links();
    response.mutable_link_list()->set_leader_unix_s(
        context_.node.environment.get_wall_time().time_since_epoch().count());
    responder.send(std::move(response));
  } else if (request.has_list_experiments()) {
    pb::ArenaResponse response;
    *response.mutable_experiment_list()->mutable_experiments() = arena->experiments();
    for (const pb::Experiment& experiment : arena->experiments()) {
      if (save_ages_.is_recent(arena_id, experiment.experiment_id())) {
        response.mutable_experiment_list()->add_recent_ids(experiment.experiment_id());
      }
    }
    responder.send(std::move(response));
  } else {
    export_history(request.export_history(), responder);
  }
}

Result<pb::ArenaResponse> ArenaService::read_directory(const pb::ArenaRequest& request) const {
  if (request.has_describe()) {
    return report_arenas(request.describe());
  }
  pb::ArenaResponse response;
  pb::OwnerEntryList& entries = *response.mutable_entry_list();
  if (request.has_home_scan()) {
    entries = scan_owned_arenas(context_.state.get_table(), request.home_scan());
    return response;
  }
  if (!index_builder_.is_complete()) {
    return make_incomplete_index_error(context_.partition_id);
  }
  const DirectoryState& directory = context_.state.get_directory();
  TICKARENA_RETURN_IF_ERROR(directory.check_is_home(request.owner_query().owner()));
  const uint32_t count_max = std::clamp(request.owner_query().entry_count_max(),
                                        kListedArenaCountMax, kOwnerEntryCountMax);
  entries =
      directory.get_index().select_entries(request.owner_query(), static_cast<int>(count_max));
  entries.set_home_partition_id(context_.partition_id.value);
  return response;
}

Result<pb::ArenaResponse> ArenaService::report_arenas(
    const pb::DescribeArenasRequest& request) const {
  pb::ArenaResponse response;
  pb::ArenaReport& report = *response.mutable_report();
  for (const auto& [ticket_id, ticket] : context_.state.get_directory().get_tickets()) {
    if (ticket.result_id() == 0 &&
        std::binary_search(request.arena_ids().begin(), request.arena_ids().end(),
                           ticket.arena_id())) {
      *report.add_open_tickets() = ticket;
    }
  }
  if (request.awaits_tickets() && !report.open_tickets().empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "the quota depends on a request for arena_id={} that is in progress",
                      report.open_tickets(0).arena_id());
  }
  const PartitionStatus status = get_partition_status();
  for (const uint64_t arena_id : request.arena_ids()) {
    if (const pb::ArenaRecord* arena = context_.state.find_arena({arena_id})) {
      describe_arena(*arena, status, *report.add_arenas());
    } else if (auto summary = context_.state.get_table().find_summary({arena_id})) {
      add_members(status.voter_ids, *report.add_arenas() = std::move(*summary));
    }
  }
  return response;
}

pb::ArenaResponse ArenaService::list_arenas(const pb::ListArenasRequest& request) const {
  const uint32_t count_max = request.arena_count_max() == 0
                                 ? kListedArenaCountMax
                                 : std::min(request.arena_count_max(), kListedArenaCountMax);
  const PartitionStatus status = get_partition_status();
  const auto& arenas = context_.state.get_arenas();
  pb::ArenaResponse response;
  pb::ArenaList& list = *response.mutable_list();
  list.set_served_generation(context_.get_generation().value);
  list.set_disk_available_bytes(context_.node.cluster.get_load().disk_available_bytes());
  auto position = arenas.upper_bound({request.after_arena_id()});
  const auto has_room = [&] {
    list.set_has_more(static_cast<uint32_t>(list.arenas_size()) == count_max);
    return !list.has_more();
  };
  const auto add_resident_arenas = [&](ArenaId end_id) {
    for (; position != arenas.end() && position->first < end_id && !list.has_more(); ++position) {
      const pb::ArenaRecord& arena = position->second;
      if ((request.owner().empty() || arena.properties().owner() == request.owner()) &&
          arena.missing_blob_count() == 0 && has_room()) {
        describe_arena(arena, status, *list.add_arenas());
      }
    }
  };
  context_.state.get_catalog().visit_arenas(
      {request.after_arena_id()}, request.owner(), [&](const pb::ArchivedArena& arena) {
        add_resident_arenas({arena.description().arena_id()});
        if (has_room()) {
          add_members(status.voter_ids, *list.add_arenas() = arena.description());
        }
        return !list.has_more();
      });
  add_resident_arenas({UINT64_MAX});
  return response;
}

pb::ArenaResponse ArenaService::inspect_arena(const pb::ArenaRecord& arena) const {
  pb::ArenaResponse response;
  describe_arena(arena, get_partition_status(), *response.mutable_arena());
  return response;
}

PartitionStatus ArenaService::get_partition_status() const {
  return context_.node.log_host.get_status(context_.partition_id).value_or(PartitionStatus{});
}

void ArenaService::describe_arena(const pb::ArenaRecord& arena, const PartitionStatus& status,
                                  pb::ArenaDescription& description) const {
  description = summarize_arena(arena);
  add_members(status.voter_ids, description);
  add_placements(arena, *description.mutable_replicas());
  *description.mutable_lost_blobs() =
      describe_lost_blobs(context_.state, context_.blobs, ArenaId{arena.arena_id()});
  *description.mutable_fences() = arena.fences();
  description.set_has_scheduled_next_tick(!arena.scheduled_ticks().empty() &&
                                          arena.scheduled_ticks(0).tick() ==
                                              description.committed_tick() + 1);
  if (const auto live = live_arenas_.find({arena.arena_id()}); live != live_arenas_.end()) {
    description.set_state(live->second.get_state());
    description.set_open_session_count(live->second.get_sessions().get_connection_count());
  }
}

void ArenaService::add_members(const std::vector<NodeId>& voter_ids,
                               pb::ArenaDescription& description) const {
  description.set_log_generation(raft::get_generation(context_.term));
  description.set_leader_node_id(context_.node.network.get_node_id().value);
  for (const NodeId voter_id : voter_ids) {
    description.add_member_node_ids(voter_id.value);
  }
}

}  // namespace tickarena
