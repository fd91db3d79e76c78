#include "cluster/directory/directory_client.hpp"

#include <algorithm>
#include <set>

#include "base/coverage.hpp"

namespace tickarena {
namespace {

/// A reservation is repeated if a release has freed quota, which another request may take first.
constexpr int kReservationAttemptCountMax = 8;

tl::unexpected<Error> make_quota_error(const pb::OwnerReservation& reservation,
                                       const pb::ArenaReport& report) {
  std::vector<uint64_t> unfinished_ids;
  for (const pb::ArenaDescription& arena : report.arenas()) {
    if (!arena.next_blob_name().empty()) {
      unfinished_ids.push_back(arena.arena_id());
    }
  }
  return make_error(ErrorCode::kLimitExceeded, "owner={} has the maximum of {} {}{}",
                    reservation.entry().owner(), reservation.entry_count_max(),
                    reservation.entry().keeps_running()
                        ? "arenas that keep running; turn that off for another one first"
                        : "arenas; delete one first",
                    unfinished_ids.empty()
                        ? ""
                        : fmt::format(". The arenas [{}] are unfinished imports or restores",
                                      fmt::join(unfinished_ids, ", ")));
}

}  // namespace

struct DirectoryClient::Resolution {
  pb::OwnerEntryList entries;
  ResolveOptions options;
  ResultCallback<pb::ArenaReport> callback;
  size_t awaited_count = 0;
  /// The merged answers so far.
  Result<pb::ArenaReport> report;
};

void DirectoryClient::issue_ticket(PartitionId partition_id, ArenaId arena_id,
                                   std::string_view owner, ResultCallback<pb::Ticket> callback) {
  pb::ArenaRequest request;
  pb::Ticket& ticket = *request.mutable_directory_change()->mutable_issued_ticket();
  ticket.set_arena_id(arena_id.value);
  ticket.set_is_creation(arena_id == ArenaId{});
  ticket.set_owner_slot(get_owner_slot(owner));
  requester_.send_request(
      partition_id, std::move(request),
      [callback = std::move(callback)](const Result<pb::ArenaResponse>& response) {
        callback(response.map([](const pb::ArenaResponse& issued) {
          return issued.directory_result().issued_ticket();
        }));
      });
}

void DirectoryClient::use_ticket(const pb::Ticket& ticket, pb::ArenaRequest request,
                                 ArenaRequester::Callback callback) {
  request.set_ticket_id(ticket.ticket_id());
  requester_.send_request(
      get_partition_id({ticket.arena_id()}), std::move(request),
      [this, ticket, callback = std::move(callback)](Result<pb::ArenaResponse> response) {
        if (!response) {
          fence_ticket(ticket);
        }
        callback(std::move(response));
      });
}

void DirectoryClient::fence_ticket(const pb::Ticket& ticket) {
  pb::ArenaRequest request;
  request.mutable_directory_change()->mutable_fenced_tickets()->add_ids(ticket.ticket_id());
  requester_.send_request(get_partition_id({ticket.arena_id()}), std::move(request),
                          [](const Result<pb::ArenaResponse>& /*response*/) {});
}

void DirectoryClient::submit_change(const pb::ArenaDescription& arena,
                                    const std::optional<pb::OwnerReservation>& reservation,
                                    const pb::ArenaRequest& request,
                                    const ArenaRequester::Callback& callback, int attempt_count) {
  const auto send_change = [=, this](const pb::Ticket& ticket) {
    use_ticket(ticket, request, [=, this](Result<pb::ArenaResponse> response) {
      if (is_ticket_fenced(ticket, response) && attempt_count < kTicketAttemptCountMax) {
        submit_change(arena, reservation, request, callback, attempt_count + 1);
      } else {
        callback(std::move(response));
      }
    });
  };
  const ArenaId arena_id{arena.arena_id()};
  issue_ticket(get_partition_id(arena_id), arena_id, arena.owner(),
               [=, this](const Result<pb::Ticket>& ticket) {
                 if (!ticket) {
                   callback(tl::unexpected(ticket.error()));
                 } else if (!reservation) {
                   send_change(*ticket);
                 } else {
                   reserve_entry(*reservation, [=, this](const Result<bool>& is_reserved) {
                     if (is_reserved) {
                       send_change(*ticket);
                     } else {
                       fence_ticket(*ticket);
                       callback(tl::unexpected(is_reserved.error()));
                     }
                   });
                 }
               });
}

void DirectoryClient::reserve_entry(const pb::OwnerReservation& reservation,
                                    const ResultCallback<bool>& callback, int attempt_count) {
  const auto decide_refusal = [=, this](const Result<pb::ArenaReport>& report) {
    const auto is_counted = [&](const pb::ArenaDescription& arena) {
      return arena.arena_id() != reservation.entry().arena_id() &&
             (arena.keeps_running() || !reservation.entry().keeps_running());
    };
    if (!report) {
      callback(tl::unexpected(report.error()));
    } else if (std::ranges::count_if(report->arenas(), is_counted) >=
               reservation.entry_count_max()) {
      record_coverage("directory.quota_reached");
      callback(make_quota_error(reservation, *report));
    } else if (attempt_count < kReservationAttemptCountMax) {
      reserve_entry(reservation, callback, attempt_count + 1);
    } else {
      callback(
          make_error(ErrorCode::kUnavailable,
                     "owner={} has requests in progress that may reach the maximum of {} arenas",
                     reservation.entry().owner(), reservation.entry_count_max()));
    }
  };
  pb::ArenaRequest request;
  *request.mutable_directory_change()->mutable_reservation() = reservation;
  pb::OwnerQuery query;
  query.set_owner(reservation.entry().owner());
  query.set_requires_keeps_running(reservation.entry().keeps_running());
  query.set_entry_count_max(reservation.entry_count_max() + 1);
  const auto resolve_other_entries = [=, this](Result<pb::OwnerEntryList> list) {
    if (!list) {
      callback(tl::unexpected(list.error()));
      return;
    }
    // The request's own ticket is open, so it would wait for itself.
    auto& entries = *list->mutable_entries();
    const auto is_own = [&](const pb::OwnerEntry& entry) {
      return entry.arena_id() == reservation.entry().arena_id() &&
             entry.key_hash() == reservation.entry().key_hash();
    };
    entries.erase(std::remove_if(entries.begin(), entries.end(), is_own), entries.end());
    resolve_entries(*list, {.awaits_tickets = true, .awaits_release = true}, decide_refusal);
  };
  requester_.send_home_request(query.owner(), std::move(request),
                               [=, this](const Result<pb::ArenaResponse>& response) {
                                 if (!response) {
                                   callback(tl::unexpected(response.error()));
                                 } else if (response->directory_result().is_key_used()) {
                                   callback(false);
                                 } else if (response->directory_result().is_quota_reached()) {
                                   query_entries(query, resolve_other_entries);
                                 } else {
                                   callback(true);
                                 }
                               });
}

void DirectoryClient::query_entries(const pb::OwnerQuery& query,
                                    ResultCallback<pb::OwnerEntryList> callback) {
  pb::ArenaRequest request;
  *request.mutable_owner_query() = query;
  requester_.send_home_request(
      query.owner(), std::move(request),
      [callback = std::move(callback)](const Result<pb::ArenaResponse>& response) {
        callback(response.map([](const pb::ArenaResponse& listed) { return listed.entry_list(); }));
      });
}

void DirectoryClient::find_arenas(const pb::OwnerQuery& query, ResolveOptions options,
                                  ResultCallback<pb::ArenaReport> callback) {
  query_entries(query, [this, options,
                        callback = std::move(callback)](const Result<pb::OwnerEntryList>& entries) {
    entries ? resolve_entries(*entries, options, callback)
            : callback(tl::unexpected(entries.error()));
  });
}

void DirectoryClient::resolve_entries(const pb::OwnerEntryList& entries, ResolveOptions options,
                                      ResultCallback<pb::ArenaReport> callback) {
  std::map<PartitionId, std::set<uint64_t>> arena_ids;
  for (const pb::OwnerEntry& entry : entries.entries()) {
    arena_ids[get_partition_id({entry.arena_id()})].insert(entry.arena_id());
  }
  if (arena_ids.empty()) {
    callback(pb::ArenaReport());
    return;
  }
  const auto resolution = std::make_shared<Resolution>(
      Resolution{entries, options, std::move(callback), arena_ids.size()});
  const auto add_report = [this, resolution](const Result<pb::ArenaResponse>& response) {
    if (!response && response.error().code != ErrorCode::kNotFound) {
      resolution->report = tl::unexpected(response.error());
    } else if (response && resolution->report) {
      resolution->report->MergeFrom(response->report());
    }
    if (--resolution->awaited_count == 0) {
      finish_resolution(resolution);
    }
  };
  for (const auto& [partition_id, ids] : arena_ids) {
    if (cluster_.find_partition(partition_id) == nullptr && !cluster_.find_leader(partition_id)) {
      cluster_.explain_unknown_partition(partition_id, {}, add_report);
      continue;
    }
    pb::ArenaRequest request;
    request.mutable_describe()->mutable_arena_ids()->Assign(ids.begin(), ids.end());
    request.mutable_describe()->set_awaits_tickets(options.awaits_tickets);
    requester_.send_request(partition_id, std::move(request), add_report);
  }
}

void DirectoryClient::finish_resolution(const std::shared_ptr<Resolution>& resolution) {
  Result<pb::ArenaReport>& report = resolution->report;
  if (!report) {
    resolution->callback(report);
    return;
  }
  std::map<uint64_t, pb::ArenaDescription> arenas;
  for (pb::ArenaDescription& arena : *report->mutable_arenas()) {
    arenas[arena.arena_id()].Swap(&arena);
  }
  report->clear_arenas();
  pb::ArenaRequest request;
  pb::OwnerRelease& release = *request.mutable_directory_change()->mutable_release();
  for (const pb::OwnerEntry& entry : resolution->entries.entries()) {
    const auto arena = arenas.find(entry.arena_id());
    // A restore can give the id of a lost arena to another one.
    const bool exists = arena != arenas.end() && arena->second.owner() == entry.owner() &&
                        hash_creation_key(arena->second.idempotency_key()) == entry.key_hash();
    if (exists) {
      *report->add_arenas() = arena->second;
    }
    if (std::ranges::count(report->open_tickets(), entry.arena_id(), &pb::Ticket::arena_id) != 0) {
      continue;
    }
    if (!exists) {
      *release.add_removed_entries() = entry;
    } else if (entry.keeps_running() && !arena->second.keeps_running()) {
      *release.add_stopped_entries() = entry;
    }
  }
  std::sort(
      report->mutable_arenas()->pointer_begin(), report->mutable_arenas()->pointer_end(),
      [](const auto* left, const auto* right) { return left->arena_id() < right->arena_id(); });
  const bool has_release = release.ByteSizeLong() != 0;
  if (has_release) {
    requester_.send_request(
        {resolution->entries.home_partition_id()}, std::move(request),
        [resolution](const Result<pb::ArenaResponse>& response) {
          if (resolution->options.awaits_release) {
            resolution->callback(response ? resolution->report : tl::unexpected(response.error()));
          }
        });
  }
  if (!has_release || !resolution->options.awaits_release) {
    resolution->callback(std::move(report));
  }
}

}  // namespace tickarena
