#include "roles/gateway/api/backup_endpoints.hpp"

#include <utility>

#include "base/limits.hpp"
#include "history/experiment/restore_validation.hpp"
#include "history/records/blob_names.hpp"
#include "history/records/engine_version_check.hpp"
#include "history/records/serial_numbers.hpp"
#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"
#include "roles/gateway/jobs/background_task.hpp"

namespace tickarena {
namespace {

/// A further id replaces the oldest.
constexpr int kFormerArenaIdCountMax = 16;

/// Reads the id from the key of make_restore_key(), because a merge may have cleared arena_id.
void add_former_arena_id(pb::ArenaProperties& properties) {
  const std::string& key = properties.idempotency_key();
  const uint64_t arena_id = get_blob_arena_id(key.substr(key.find('-') + 1)).value;
  auto& arena_ids = *properties.mutable_former_arena_ids();
  if (arena_id != 0 && std::ranges::find(arena_ids, arena_id) == arena_ids.end()) {
    arena_ids.Add(arena_id);
  }
  if (arena_ids.size() > kFormerArenaIdCountMax) {
    arena_ids.erase(arena_ids.begin(), arena_ids.end() - kFormerArenaIdCountMax);
  }
}

Result<PartitionId> parse_partition_id(const HttpRequest& request) {
  return api::parse_query_integer(request, "partition_id", 0, kPartitionIdLimit - 1)
      .map([](uint64_t id) { return PartitionId{static_cast<uint32_t>(id)}; });
}

/// Reads the blob name, which is empty if absent, and checks that it is one of the arena's.
Result<std::pair<ArenaId, std::string>> parse_blob_query(const HttpRequest& request) {
  const Result<uint64_t> arena_id = api::parse_query_integer(request, "arena_id", 0, INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(arena_id);
  const std::string name = request.find_query_parameter("name").value_or("");
  if (!name.empty() &&
      (!name.starts_with(fmt::format("{}.", *arena_id)) || name.size() > 64 ||
       name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.") != std::string_view::npos)) {
    return make_error(ErrorCode::kInvalidArgument, "name={:.64} is not a blob of arena_id={}", name,
                      *arena_id);
  }
  return std::pair(ArenaId{*arena_id}, name);
}

Result<void> parse_position(const HttpRequest& request, pb::LineagePosition& position) {
  return api::parse_query_integer(request, "leadership_id", 0, UINT64_MAX)
      .and_then([&](uint64_t leadership_id) {
        position.set_leadership_id(leadership_id);
        return api::parse_query_integer(request, "log_index", 0, INT64_MAX);
      })
      .map([&](uint64_t log_index) { position.set_log_index(log_index); });
}

}  // namespace

void BackupEndpoints::add_load(pb::NodeReport& report) {
  if (cluster_.find_partition({requested_partition_count_}) != nullptr) {
    requested_partition_count_ = 0;
  }
  report.set_requested_partition_count(requested_partition_count_);
}

void BackupEndpoints::submit_backup_request(const CallPointer& call, PartitionId partition_id,
                                            Result<pb::ArenaRequest> request) {
  if (!request) {
    call->respond(tl::unexpected(api::blame_request(request.error())));
    return;
  }
  if (cluster_.find_partition(partition_id) == nullptr) {
    cluster_.explain_unknown_partition(
        partition_id, fmt::format("partition_id={} has no arenas", partition_id), call->respond);
    return;
  }
  const auto respond = [call](Result<pb::ArenaResponse> response) {
    call->respond(response.map([](pb::ArenaResponse& answer) {
      Bytes body = answer.has_data()   ? std::move(*answer.mutable_data())
                   : answer.has_list() ? answer.list().SerializeAsString()
                                       : answer.arena().SerializeAsString();
      return api::make_binary_response("application/octet-stream", std::move(body));
    }));
  };
  if (!request->has_restore()) {
    requester_.send_request(partition_id, std::move(*request), respond);
    return;
  }
  // The arena appears with its last blob, so its entry precedes it.
  requester_.send_request(
      partition_id, std::move(*request),
      [this, respond](const Result<pb::ArenaResponse>& response) {
        if (!response) {
          respond(response);
          return;
        }
        pb::OwnerReservation reservation;
        *reservation.mutable_entry() = make_owner_entry(response->arena());
        directory_.reserve_entry(reservation, [=](const Result<bool>& is_reserved) {
          respond(is_reserved ? response
                              : make_error(ErrorCode::kTimeout,
                                           "the record is stored but not indexed; repeat it: {}",
                                           is_reserved.error().message));
        });
      });
}

Result<void> BackupEndpoints::list_stored_arenas(const CallPointer& call) {
  const Result<PartitionId> partition_id = parse_partition_id(call->request);
  TICKARENA_RETURN_IF_ERROR(partition_id);
  const Result<uint64_t> after = api::parse_query_integer(call->request, "after", 0, INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(after);
  pb::ArenaRequest request;
  request.mutable_list()->set_after_arena_id(*after);
  TICKARENA_RETURN_IF_ERROR(
      parse_position(call->request, *request.mutable_list()->mutable_required_position()));
  submit_backup_request(call, *partition_id, std::move(request));
  return {};
}

Result<void> BackupEndpoints::read_stored_data(const CallPointer& call) {
  const auto query = parse_blob_query(call->request);
  TICKARENA_RETURN_IF_ERROR(query);
  const Result<uint64_t> log_generation =
      api::parse_query_integer(call->request, "log_generation", 0, UINT32_MAX);
  TICKARENA_RETURN_IF_ERROR(log_generation);
  const Result<bool> was_created = api::parse_query_flag(call->request, "was_created");
  TICKARENA_RETURN_IF_ERROR(was_created);
  pb::ArenaRequest request;
  TICKARENA_RETURN_IF_ERROR(parse_position(
      call->request, *request.mutable_read_stored_data()->mutable_required_position()));
  request.mutable_read_stored_data()->set_was_created(*was_created);
  request.mutable_read_stored_data()->set_log_generation(*log_generation);
  request.mutable_read_stored_data()->set_arena_id(query->first.value);
  request.mutable_read_stored_data()->set_name(query->second);
  submit_backup_request(call, get_partition_id(query->first), std::move(request));
  return {};
}

Result<void> BackupEndpoints::reserve_ids(const CallPointer& call) {
  const Result<PartitionId> partition_id = parse_partition_id(call->request);
  TICKARENA_RETURN_IF_ERROR(partition_id);
  const Result<uint64_t> serial_number = api::parse_query_integer(
      call->request, "serial_number", 0, limits::kArenaIdMax / kPartitionIdLimit);
  TICKARENA_RETURN_IF_ERROR(serial_number);
  const Result<bool> creates_partition = api::parse_query_flag(call->request, "creates_partition");
  TICKARENA_RETURN_IF_ERROR(creates_partition);
  const Result<uint64_t> served_generation =
      api::parse_query_integer(call->request, "served_generation", 0, uint64_t{1} << 52);
  TICKARENA_RETURN_IF_ERROR(served_generation);
  pb::ArenaRequest request;
  request.mutable_reserve_ids()->set_served_generation(*served_generation);
  request.mutable_reserve_ids()->set_serial_number(*serial_number);
  if (*creates_partition && partition_id->value <= kRestoredPartitionCountMax &&
      std::cmp_greater(partition_id->value, cluster_.get_map().partitions_size())) {
    requested_partition_count_ = std::max(requested_partition_count_, partition_id->value);
    return make_error(ErrorCode::kUnavailable, "partition_id={} is being created", *partition_id);
  }
  submit_backup_request(call, *partition_id, std::move(request));
  return {};
}

Result<void> BackupEndpoints::restore_record(const CallPointer& call) {
  const Result<PartitionId> partition_id = parse_partition_id(call->request);
  TICKARENA_RETURN_IF_ERROR(partition_id);
  run_in_background<pb::ArenaRequest>(
      environment_,
      [body = std::move(call->request.body),
       formats = cluster_.get_formats()]() -> Result<pb::ArenaRequest> {
        Result<pb::ArenaRecord> arena = parse_restored_record(body, formats.partition_format);
        TICKARENA_RETURN_IF_ERROR(arena);
        TICKARENA_RETURN_IF_ERROR(check_engine_version(*arena, formats.engine_version));
        add_former_arena_id(*arena->mutable_properties());
        pb::ArenaRequest request;
        request.mutable_restore()->set_record(arena->SerializeAsString());
        return request;
      },
      std::bind_front(&BackupEndpoints::submit_backup_request, this, call, *partition_id));
  return {};
}

Result<void> BackupEndpoints::restore_blob(const CallPointer& call) {
  const auto query = parse_blob_query(call->request);
  TICKARENA_RETURN_IF_ERROR(query);
  const Result<uint64_t> history_id =
      api::parse_query_integer(call->request, "history_id", 0, UINT64_MAX);
  TICKARENA_RETURN_IF_ERROR(history_id);
  run_in_background<pb::ArenaRequest>(
      environment_,
      [query = *query, history_id = *history_id, frame = std::move(call->request.body)] {
        return validate_restored_blob(query.second, frame).map([&] {
          pb::ArenaRequest request;
          request.mutable_upload_blob()->set_arena_id(query.first.value);
          request.mutable_upload_blob()->set_name(query.second);
          request.mutable_upload_blob()->set_history_id(history_id);
          request.mutable_upload_blob()->set_frame(frame);
          return request;
        });
      },
      [this, call, arena_id = query->first](Result<pb::ArenaRequest> request) {
        submit_backup_request(call, get_partition_id(arena_id), std::move(request));
      });
  return {};
}

}  // namespace tickarena
