#include "roles/gateway/api/arena_creator.hpp"

#include "base/coverage.hpp"
#include "cluster/sequencer_load.hpp"
#include "roles/gateway/api/api_responses.hpp"

namespace tickarena {

void ArenaCreator::submit_creation(const CallPointer& call, pb::CreateArenaRequest request) {
  const bool has_client_key = !request.idempotency_key().empty();
  if (!has_client_key) {
    request.set_idempotency_key(generate_identifier(environment_));
  }
  request.set_owner(call->claims.subject);
  request.set_created_at_unix_s(environment_.get_wall_time().time_since_epoch().count());
  const auto creation =
      std::make_shared<Creation>(Creation{call->claims, request.idempotency_key()});
  *creation->request.mutable_create() = std::move(request);
  creation->callback = [call](const Result<pb::ArenaDescription>& arena) {
    call->respond(arena.map(std::bind_front(api::make_arena_response, 201)));
  };
  has_client_key ? look_up_key(creation) : issue_ticket(creation);
}

void ArenaCreator::begin_import(const TokenClaims& caller, const pb::ArenaRecord& record,
                                ResultCallback<pb::ArenaDescription> callback) {
  pb::ArenaRequest request;
  request.mutable_restore()->set_record(record.SerializeAsString());
  look_up_key(std::make_shared<Creation>(Creation{caller, record.properties().idempotency_key(),
                                                  std::move(request), std::move(callback)}));
}

void ArenaCreator::look_up_key(const CreationPointer& creation) {
  if (++creation->lookup_count > DirectoryClient::kTicketAttemptCountMax) {
    creation->callback(make_error(ErrorCode::kUnavailable,
                                  "other requests with this idempotency_key are in progress"));
    return;
  }
  pb::OwnerQuery query;
  query.set_owner(creation->caller.subject);
  query.add_key_hashes(hash_creation_key(creation->idempotency_key));
  directory_.find_arenas(
      query, {.awaits_release = true}, [=, this](const Result<pb::ArenaReport>& report) {
        if (const Result<void> checked = report.and_then([&](const auto& /*report*/) {
              return authority_.check_credential(make_credential(creation->caller));
            });
            !checked) {
          creation->callback(tl::unexpected(checked.error()));
          return;
        }
        // A restore adds a prefix to the key, so an unfinished arena with this key is an import.
        const auto arena =
            std::ranges::find_if(report->arenas(), [&](const pb::ArenaDescription& found) {
              return found.next_blob_name().empty() ||
                     found.idempotency_key() == creation->idempotency_key;
            });
        const auto ticket = std::ranges::find_if(report->open_tickets(), &pb::Ticket::is_creation);
        if (arena != report->arenas().end()) {
          creation->callback(*arena);
        } else if (!report->arenas().empty()) {
          creation->callback(make_error(ErrorCode::kConflict,
                                        "this request created arena_id={}, whose restore is "
                                        "unfinished; finish it, or delete the arena",
                                        report->arenas(0).arena_id()));
        } else if (ticket != report->open_tickets().end()) {
          record_coverage("directory.creation_continued");
          create_arena(creation, *ticket);
        } else {
          issue_ticket(creation);
        }
      });
}

Result<PartitionId> ArenaCreator::select_partition(const TokenClaims& caller) {
  const pb::ClusterMap& map = cluster_.get_map();
  // An admin's listing asks all partitions in any case.
  const PartitionId home_id =
      caller.role == Role::kAdmin
          ? PartitionId{}
          : get_home_partition(get_owner_slot(caller.subject), map.partitions_size());
  const std::optional<PartitionId> partition_id = partition_selector_.select_partition(
      map,
      [this](PartitionId id) {
        return cluster_.find_known_leader(id) && check_sequencer_capacity(cluster_, id);
      },
      home_id);
  if (!partition_id) {
    return make_no_partition_error();
  }
  TICKARENA_RETURN_IF_ERROR(check_sequencer_capacity(cluster_, *partition_id));
  return *partition_id;
}

void ArenaCreator::issue_ticket(const CreationPointer& creation) {
  const Result<PartitionId> partition_id = select_partition(creation->caller);
  if (!partition_id) {
    creation->callback(tl::unexpected(partition_id.error()));
    return;
  }
  directory_.issue_ticket(
      *partition_id, {}, creation->caller.subject, [=, this](const Result<pb::Ticket>& ticket) {
        ticket ? reserve_id(creation, *ticket) : creation->callback(tl::unexpected(ticket.error()));
      });
}

void ArenaCreator::reserve_id(const CreationPointer& creation, const pb::Ticket& ticket) {
  // A gateway that was cut off has learned of revocations while it waited for the ticket.
  if (const Result<void> checked = authority_.check_credential(make_credential(creation->caller));
      !checked) {
    directory_.fence_ticket(ticket);
    creation->callback(tl::unexpected(checked.error()));
    return;
  }
  pb::OwnerReservation reservation;
  reservation.mutable_entry()->set_owner(creation->caller.subject);
  reservation.mutable_entry()->set_key_hash(hash_creation_key(creation->idempotency_key));
  reservation.mutable_entry()->set_arena_id(ticket.arena_id());
  reservation.set_requires_unused_key(true);
  reservation.set_entry_count_max(creation->caller.role == Role::kAdmin ? 0
                                                                        : quotas_.arena_count_max);
  directory_.reserve_entry(reservation, [=, this](const Result<bool>& is_reserved) {
    if (is_reserved.value_or(false)) {
      create_arena(creation, ticket);
      return;
    }
    directory_.fence_ticket(ticket);
    is_reserved ? look_up_key(creation) : creation->callback(tl::unexpected(is_reserved.error()));
  });
}

void ArenaCreator::create_arena(const CreationPointer& creation, const pb::Ticket& ticket) {
  directory_.use_ticket(
      ticket, creation->request, [=, this](const Result<pb::ArenaResponse>& response) {
        if (is_ticket_fenced(ticket, response)) {
          // The lookup also releases the fenced ticket's entry.
          look_up_key(creation);
        } else {
          creation->callback(
              response.map([](const pb::ArenaResponse& created) { return created.arena(); }));
        }
      });
}

}  // namespace tickarena
