#include "roles/gateway/api/arena_endpoints.hpp"

#include <algorithm>

#include "cluster/simulator_load.hpp"
#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"

namespace tickarena {
namespace {

/// Creations in progress; a further one fails with kOverloaded.
/// The trees of a JSON body take up to 60 times its size, so larger ones are parsed one at a time.
constexpr size_t kConcurrentBodyBytesMax = 64 << 10;
constexpr uint64_t kDefaultListSize = 100;
constexpr uint64_t kListSizeMax = 1'000;

/// Merges the pages of all partitions into one.
class ArenaListMerger {
 public:
  ArenaListMerger(int partition_count, size_t limit, ApiCall::Responder respond)
      : remaining_count_(partition_count), limit_(limit), respond_(std::move(respond)) {}

  void add_page(const Result<pb::ArenaResponse>& response) {
    if (!response) {
      error_ = response.error();
    } else {
      const pb::ArenaList& page = response->list();
      arenas_.insert(arenas_.end(), page.arenas().begin(), page.arenas().end());
      std::ranges::sort(arenas_, {}, &pb::ArenaDescription::arena_id);
      has_more_ |= page.has_more() || arenas_.size() > limit_;
      arenas_.resize(std::min(arenas_.size(), limit_));
    }
    if (--remaining_count_ == 0) {
      respond_(error_ ? make_error_response(*error_) : api::make_list_response(arenas_, has_more_));
    }
  }

 private:
  int remaining_count_;
  size_t limit_;
  ApiCall::Responder respond_;
  std::vector<pb::ArenaDescription> arenas_;
  bool has_more_ = false;
  std::optional<Error> error_;
};

HttpResponse make_page_response(const pb::ListArenasRequest& list, const pb::ArenaReport& report) {
  std::vector<pb::ArenaDescription> arenas;
  std::ranges::copy_if(report.arenas(), std::back_inserter(arenas), [&](const auto& arena) {
    return arena.arena_id() > list.after_arena_id() && arena.next_blob_name().empty();
  });
  const bool has_more = arenas.size() > list.arena_count_max();
  arenas.resize(std::min<size_t>(arenas.size(), list.arena_count_max()));
  return api::make_list_response(arenas, has_more);
}

}  // namespace

Result<void> ArenaEndpoints::create_arena(const CallPointer& call) {
  // Only the controller renews the loads in the map.
  if (cluster_.find_leader(kControllerPartitionId)) {
    TICKARENA_RETURN_IF_ERROR(check_simulator_capacity(cluster_.get_map()));
  }
  const Result<UsageLease> lease = creation_limiter_.acquire(call->claims);
  TICKARENA_RETURN_IF_ERROR(lease);
  call->hold_until_response(*lease);
  if (call->request.body.size() <= kConcurrentBodyBytesMax) {
    parse_creation(call, [] {});
    return {};
  }
  large_creations_.emplace(call->request.body.size(), call);
  if (!is_parsing_large_creation_) {
    parse_next_large_creation();
  }
  return {};
}

void ArenaEndpoints::parse_next_large_creation() {
  is_parsing_large_creation_ = !large_creations_.empty();
  if (is_parsing_large_creation_) {
    parse_creation(large_creations_.extract(large_creations_.begin()).mapped(),
                   [this] { parse_next_large_creation(); });
  }
}

void ArenaEndpoints::parse_creation(const CallPointer& call, Task on_parsed) {
  run_in_background<pb::CreateArenaRequest>(
      environment_,
      [body = std::move(call->request.body),
       engine_version = cluster_.get_formats().engine_version] {
        return api::parse_create_request(body, engine_version);
      },
      [this, call, on_parsed = std::move(on_parsed)](Result<pb::CreateArenaRequest> creation) {
        on_parsed();
        creation ? creator_.submit_creation(call, std::move(*creation))
                 : call->respond(tl::unexpected(creation.error()));
      });
}

Result<void> ArenaEndpoints::list_arenas(const CallPointer& call) {
  const Result<uint64_t> limit =
      api::parse_query_integer(call->request, "limit", kDefaultListSize, kListSizeMax);
  TICKARENA_RETURN_IF_ERROR(limit);
  if (*limit == 0) {
    return make_error(ErrorCode::kInvalidArgument, "limit=0 must be positive");
  }
  const Result<uint64_t> after = api::parse_query_integer(call->request, "after", 0, INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(after);
  pb::ListArenasRequest list;
  list.set_after_arena_id(*after);
  list.set_arena_count_max(*limit);
  if (call->claims.role == Role::kAdmin) {
    enumerate_arenas(call, list);
  } else {
    list.set_owner(call->claims.subject);
    list_owned_arenas(call, list);
  }
  return {};
}

void ArenaEndpoints::list_owned_arenas(const CallPointer& call, const pb::ListArenasRequest& list) {
  pb::OwnerQuery query;
  query.set_owner(list.owner());
  directory_.query_entries(query, [=, this](const Result<pb::OwnerEntryList>& entries) {
    if (!entries) {
      call->respond(tl::unexpected(entries.error()));
    } else if (entries->has_more()) {
      // Only an admin's subject has this many arenas.
      enumerate_arenas(call, list);
    } else {
      directory_.resolve_entries(*entries, {}, [=](const Result<pb::ArenaReport>& report) {
        call->respond(report.map(std::bind_front(make_page_response, list)));
      });
    }
  });
}

void ArenaEndpoints::enumerate_arenas(const CallPointer& call, const pb::ListArenasRequest& list) {
  // An outdated map would omit partitions.
  controller_.confirm_map([=, this](const Result<void>& confirmed) {
    const auto& partitions = cluster_.get_map().partitions();
    if (!confirmed || partitions.empty()) {
      call->respond(confirmed ? make_no_partition_error() : tl::unexpected(confirmed.error()));
      return;
    }
    pb::ArenaRequest request;
    *request.mutable_list() = list;
    const auto merger =
        std::make_shared<ArenaListMerger>(partitions.size(), list.arena_count_max(), call->respond);
    for (const pb::PartitionEntry& partition : partitions) {
      requester_.send_request(PartitionId{partition.partition_id()}, request,
                              [merger](const auto& response) { merger->add_page(response); });
    }
  });
}

Result<void> ArenaEndpoints::inspect_arena(const CallPointer& call) {
  call->respond(api::make_arena_response(200, call->arena));
  return {};
}

Result<void> ArenaEndpoints::change_settings(const CallPointer& call) {
  const Result<bool> keeps_running = api::parse_settings_request(call->request.body);
  TICKARENA_RETURN_IF_ERROR(keeps_running);
  pb::AccessChange change;
  change.set_keeps_running(*keeps_running);
  const pb::ArenaRequest request = make_access_request(environment_, *call, std::move(change));
  const auto respond = [call](const Result<pb::ArenaResponse>& response) {
    call->respond(response ? HttpResponse{.status = 204} : make_error_response(response.error()));
  };
  const PartitionId partition_id = get_partition_id(call->arena_id);
  // The request has no effect if the setting has changed since `call->arena` was read.
  if (!*keeps_running || call->arena.keeps_running()) {
    requester_.send_request(partition_id, request, respond);
    return {};
  }
  pb::OwnerReservation reservation;
  *reservation.mutable_entry() = make_owner_entry(call->arena);
  reservation.mutable_entry()->set_keeps_running(true);
  reservation.set_entry_count_max(call->claims.role == Role::kAdmin ? 0
                                                                    : quotas_.running_count_max);
  directory_.submit_change(call->arena, reservation, request, respond);
  return {};
}

Result<void> ArenaEndpoints::delete_arena(const CallPointer& call) {
  const Result<bool> deletes_experiments =
      api::parse_query_flag(call->request, "delete_experiments");
  TICKARENA_RETURN_IF_ERROR(deletes_experiments);
  pb::ArenaRequest request;
  request.mutable_deletion()->set_arena_id(call->arena_id.value);
  request.mutable_deletion()->set_deletes_experiments(*deletes_experiments);
  pb::OwnerQuery query;
  query.set_owner(call->arena.owner());
  query.add_key_hashes(hash_creation_key(call->arena.idempotency_key()));
  call->respond = [this, query, respond = std::move(call->respond)](Result<HttpResponse> response) {
    // Releases the arena's entry. The deletion does not depend on the owner's home.
    directory_.find_arenas(query, {}, [](const Result<pb::ArenaReport>& /*report*/) {});
    respond(std::move(response));
  };
  submit_deletion(requester_, call, std::move(request));
  return {};
}

void submit_deletion(ArenaRequester& requester, const CallPointer& call, pb::ArenaRequest request) {
  requester.send_request(get_partition_id(call->arena_id), std::move(request),
                         [call](const Result<pb::ArenaResponse>& response) {
                           // The object existed a moment ago, so kNotFound answers a repetition of
                           // this request.
                           const bool is_deleted =
                               response || response.error().code == ErrorCode::kNotFound;
                           call->respond(is_deleted ? HttpResponse{.status = 204}
                                                    : make_error_response(response.error()));
                         });
}

}  // namespace tickarena
