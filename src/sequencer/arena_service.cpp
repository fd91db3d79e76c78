#include "sequencer/arena_service.hpp"

#include <algorithm>
#include <limits>
#include <string_view>

#include "base/assert.hpp"
#include "base/limits.hpp"
#include "sequencer/history_chunk.hpp"
#include "sequencer/history_reader.hpp"

namespace tickarena {
namespace {

constexpr size_t kNameBytesMax = 256;
constexpr size_t kOwnerBytesMax = 128;
constexpr size_t kIdempotencyKeyBytesMax = 128;
constexpr uint32_t kListedArenaCountMax = 1000;
/// Leaves the log room for ticks. Further requests are refused with kOverloaded.
constexpr size_t kProposedBytesMax = size_t{8} << 20;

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
  creation.set_scene(std::move(*request.mutable_scene()));
  return {};
}

void export_history(PartitionBlobs& blobs, const pb::ArenaRecord& arena,
                    const pb::ExportHistoryRequest& request, const ArenaResponder& responder) {
  // Clamped, so that the sum below cannot overflow.
  const uint64_t first_tick =
      std::clamp<uint64_t>(request.first_tick(), 1, std::numeric_limits<int64_t>::max());
  const uint32_t tick_count = request.tick_count_max() != 0 ? request.tick_count_max()
                                                            : std::numeric_limits<uint32_t>::max();
  read_history_page(blobs, arena,
                    {.first_tick = {first_tick},
                     .last_tick = {first_tick + tick_count - 1},
                     .includes_scene = first_tick == 1},
                    [responder](Result<Bytes> page) {
                      responder.send(page.map([](Bytes& history) {
                        pb::ArenaResponse response;
                        response.set_history(std::move(history));
                        return response;
                      }));
                    });
}

ArenaId get_read_arena_id(const pb::ArenaRequest& request) {
  if (request.has_list_experiments()) {
    return {request.list_experiments().arena_id()};
  }
  return {request.has_inspect() ? request.inspect().arena_id()
                                : request.export_history().arena_id()};
}

}  // namespace

tl::unexpected<Error> make_not_leader_error(PartitionId partition_id) {
  return make_error(ErrorCode::kUnavailable, "this node does not lead partition_id={}",
                    partition_id);
}

ArenaResponder::ArenaResponder(PeerNetwork& network, NodeId gateway_id, uint64_t request_id)
    : network_(&network),
      gateway_id_(gateway_id),
      incarnation_(network.get_incarnation(gateway_id)),
      request_id_(request_id) {}

void ArenaResponder::send(Result<pb::ArenaResponse> response) const {
  if (network_->get_incarnation(gateway_id_) != incarnation_) {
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
  const bool is_large =
      message.has_history() || message.has_list() || message.has_experiment_list();
  network_->send(gateway_id_, Channel::kArena, message, is_large ? Lane::kBulk : Lane::kLive);
}

ArenaService::ArenaService(LeaderContext& context, const LiveArenas& live_arenas)
    : context_(context), live_arenas_(live_arenas) {}

void ArenaService::handle_request(pb::ArenaRequest& request, const ArenaResponder& responder) {
  if (request.has_create() || request.has_deletion() || request.has_save_experiment() ||
      request.has_delete_experiment()) {
    if (const Result<void> proposed = propose_change(request, responder); !proposed) {
      responder.send(tl::unexpected(proposed.error()));
    }
    return;
  }
  context_.node.log_host.confirm_leadership(
      context_.partition_id, [this, token = lifetime_.get_token(), request, responder,
                              partition_id = context_.partition_id](const Result<void>& confirmed) {
        if (confirmed && !token.expired()) {
          serve_read(request, responder);
        } else {
          responder.send(make_not_leader_error(partition_id));
        }
      });
}

Result<void> ArenaService::propose_change(pb::ArenaRequest& request,
                                          const ArenaResponder& responder) {
  pb::SequencerEntry entry;
  entry.set_format_version(kPartitionFormatVersion);
  pb::ControlRecord& record = *entry.add_records();
  if (request.has_create()) {
    TICKARENA_RETURN_IF_ERROR(fill_creation(*request.mutable_create(), context_.node.options,
                                            *record.mutable_creation()));
  } else if (request.has_save_experiment()) {
    const pb::Experiment& experiment = request.save_experiment().experiment();
    TICKARENA_RETURN_IF_ERROR(check_size("name", experiment.name(), 1, kNameBytesMax));
    record.set_arena_id(request.save_experiment().arena_id());
    *record.mutable_saved_experiment() = experiment;
  } else if (request.has_delete_experiment()) {
    record.set_arena_id(request.delete_experiment().arena_id());
    record.set_deleted_experiment_id(request.delete_experiment().experiment_id());
  } else {
    record.set_arena_id(request.deletion().arena_id());
    record.mutable_deletion()->set_deletes_experiments(request.deletion().deletes_experiments());
  }
  const size_t size_bytes = entry.ByteSizeLong();
  if (proposed_bytes_ + size_bytes > kProposedBytesMax) {
    return make_error(ErrorCode::kOverloaded,
                      "partition_id={} has {} bytes of uncommitted requests", context_.partition_id,
                      proposed_bytes_);
  }
  const Result<LogIndex> index =
      context_.node.log_host.propose(context_.partition_id, entry.SerializeAsString());
  if (!index) {
    return index.error().code == ErrorCode::kOverloaded
               ? tl::unexpected(index.error())
               : make_not_leader_error(context_.partition_id);
  }
  proposals_.push_back({responder, size_bytes});
  proposed_bytes_ += size_bytes;
  return {};
}

void ArenaService::finish_creation(const pb::ArenaRecord& arena) {
  finish_proposal(inspect_arena(arena));
}

void ArenaService::finish_deletion(ArenaId arena_id, bool has_existed) {
  finish_proposal(has_existed ? Result<pb::ArenaResponse>() : make_arena_not_found_error(arena_id));
}

void ArenaService::finish_experiment_change(const Result<pb::Experiment>& experiment) {
  finish_proposal(experiment.map([](const pb::Experiment& changed) {
    pb::ArenaResponse response;
    *response.mutable_experiment() = changed;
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
  if (request.has_list()) {
    responder.send(list_arenas(request.list()));
    return;
  }
  const ArenaId arena_id = get_read_arena_id(request);
  const pb::ArenaRecord* arena = context_.state.find_arena(arena_id);
  if (arena == nullptr) {
    responder.send(make_arena_not_found_error(arena_id));
  } else if (request.has_inspect()) {
    responder.send(inspect_arena(*arena));
  } else if (request.has_list_experiments()) {
    pb::ArenaResponse response;
    *response.mutable_experiment_list()->mutable_experiments() = arena->experiments();
    responder.send(std::move(response));
  } else {
    export_history(context_.blobs, *arena, request.export_history(), responder);
  }
}

pb::ArenaResponse ArenaService::list_arenas(const pb::ListArenasRequest& request) const {
  const uint32_t count_max = request.arena_count_max() == 0
                                 ? kListedArenaCountMax
                                 : std::min(request.arena_count_max(), kListedArenaCountMax);
  const std::vector<NodeId> voter_ids = get_voter_ids();
  const auto& arenas = context_.state.get_arenas();
  pb::ArenaResponse response;
  pb::ArenaList& list = *response.mutable_list();
  for (auto position = arenas.upper_bound({request.after_arena_id()}); position != arenas.end();
       ++position) {
    if (!request.owner().empty() && position->second.properties().owner() != request.owner()) {
      continue;
    }
    if (static_cast<uint32_t>(list.arenas_size()) == count_max) {
      list.set_has_more(true);
      break;
    }
    describe_arena(position->second, voter_ids, *list.add_arenas());
  }
  return response;
}

pb::ArenaResponse ArenaService::inspect_arena(const pb::ArenaRecord& arena) const {
  pb::ArenaResponse response;
  describe_arena(arena, get_voter_ids(), *response.mutable_arena());
  return response;
}

std::vector<NodeId> ArenaService::get_voter_ids() const {
  return context_.node.log_host.get_status(context_.partition_id)
      .value_or(PartitionStatus{})
      .voter_ids;
}

void ArenaService::describe_arena(const pb::ArenaRecord& arena,
                                  const std::vector<NodeId>& voter_ids,
                                  pb::ArenaDescription& description) const {
  description.set_arena_id(arena.arena_id());
  description.set_name(arena.properties().name());
  description.set_owner(arena.properties().owner());
  description.set_engine_version(arena.properties().engine_version());
  description.set_created_at_unix_s(arena.properties().created_at_unix_s());
  description.set_committed_tick(get_committed_tick(arena).value);
  description.set_verified_tick(get_verified_tick(arena).value);
  description.set_checkpoint_tick(get_checkpoint_tick(arena).value);
  description.set_leader_node_id(context_.node.network.get_node_id().value);
  for (const NodeId voter_id : voter_ids) {
    description.add_member_node_ids(voter_id.value);
  }
  add_placements(arena, *description.mutable_replicas());
  *description.mutable_fences() = arena.fences();
  description.set_participant_count(arena.participants_size());
  description.set_experiment_count(arena.experiments_size());
  description.set_command_count(arena.command_count());
  if (const auto live = live_arenas_.find({arena.arena_id()}); live != live_arenas_.end()) {
    description.set_state(live->second.get_state());
    description.set_open_session_count(live->second.get_sessions().get_connection_count());
  } else {
    description.set_state(arena.is_suspended() ? pb::ARENA_STATE_SUSPENDED
                                               : pb::ARENA_STATE_HIBERNATED);
  }
}

}  // namespace tickarena
