#include "roles/gateway/api/arena_quota.hpp"

#include <algorithm>
#include <utility>

namespace tickarena {
namespace {

/// While the outcome depends on a request of another gateway.
constexpr Duration kQuotaRetryDelay = 100ms;

struct ArenaCount {
  Result<size_t> arena_count = 0;
  size_t awaited_page_count = 1;
};

}  // namespace

void ArenaQuota::check_quota(const CallPointer& call, const std::function<void()>& on_passed) {
  ++owner_requests_[call->claims.subject].request_count;
  const auto& partitions = cluster_.get_map().partitions();
  const auto partition = std::ranges::find_if(partitions, [this](const pb::PartitionEntry& entry) {
    return cluster_.find_leader({entry.partition_id()}).has_value();
  });
  Reservation reservation{
      .partition_id = {partition == partitions.end() ? 1 : partition->partition_id()},
      .deadline = environment_.get_time() + ArenaRequester::kTimeout};
  pb::QuotaReservationRequest& request = *reservation.request.mutable_quota_reservation();
  request.set_key(fmt::format("{} {}", limit_.error_suffix, call->claims.subject));
  request.set_reservation_id(environment_.generate_random());
  decide_request(call, on_passed, reservation);
}

void ArenaQuota::count_usage(
    const std::string& owner, const Reservation& reservation,
    const std::function<void(Result<size_t> arena_count, size_t earlier_count)>& callback) {
  requester_.send_request(
      reservation.partition_id, reservation.request,
      [=, this](const Result<pb::ArenaResponse>& response) {
        if (!response) {
          callback(tl::unexpected(response.error()), 0);
          return;
        }
        count_arenas(owner, [callback, earlier_count = response->earlier_reservation_count()](
                                const Result<size_t>& arena_count) {
          callback(arena_count, earlier_count);
        });
      });
}

void ArenaQuota::decide_request(const CallPointer& call, const std::function<void()>& on_passed,
                                const Reservation& reservation) {
  const std::string owner = call->claims.subject;
  const size_t finished_count = owner_requests_.at(owner).finished_count;
  count_usage(
      owner, reservation, [=, this](const Result<size_t>& arena_count, size_t earlier_count) {
        OwnerRequests& requests = owner_requests_.at(owner);
        // The arenas of these requests may or may not be in `arena_count`.
        const size_t concurrent_count =
            std::max(requests.passed_count - finished_count, earlier_count);
        if (!arena_count || *arena_count >= limit_.arena_count_max) {
          finish_request(owner, reservation, /*has_passed=*/false);
          const auto error = arena_count ? make_error(ErrorCode::kLimitExceeded,
                                                      "owner={} has the maximum of {} {}", owner,
                                                      limit_.arena_count_max, limit_.error_suffix)
                                         : tl::unexpected(arena_count.error());
          if (arena_count && limit_.defers_refusal) {
            call->quota_result = error;
            on_passed();
          } else {
            call->respond(error);
          }
        } else if (*arena_count + concurrent_count < limit_.arena_count_max) {
          ++requests.passed_count;
          call->respond = [this, owner, reservation,
                           respond = std::move(call->respond)](Result<HttpResponse> response) {
            finish_request(owner, reservation, /*has_passed=*/true);
            respond(std::move(response));
          };
          on_passed();
        } else if (requests.finished_count > finished_count) {
          decide_request(call, on_passed, reservation);
        } else if (environment_.get_time() >= reservation.deadline) {
          finish_request(owner, reservation, /*has_passed=*/false);
          call->respond(make_error(
              ErrorCode::kUnavailable,
              "owner={} has {} requests in progress that may reach the maximum of {} arenas", owner,
              concurrent_count, limit_.arena_count_max));
        } else {
          requests.deferred_checks.emplace(environment_.get_time() + kQuotaRetryDelay, [=, this] {
            decide_request(call, on_passed, reservation);
          });
        }
      });
}

void ArenaQuota::finish_request(const std::string& owner, Reservation reservation,
                                bool has_passed) {
  reservation.request.mutable_quota_reservation()->set_is_release(true);
  requester_.send_request(reservation.partition_id, std::move(reservation.request),
                          [](const Result<pb::ArenaResponse>& /*response*/) {});
  OwnerRequests& requests = owner_requests_.at(owner);
  if (--requests.request_count == 0) {
    owner_requests_.erase(owner);
  } else if (has_passed) {
    ++requests.finished_count;
    for (const auto& [deadline, repeat_check] : std::exchange(requests.deferred_checks, {})) {
      repeat_check();
    }
  }
}

Instant ArenaQuota::poll() {
  Instant next_deadline = kNever;
  for (auto& [owner, requests] : owner_requests_) {
    auto& checks = requests.deferred_checks;
    if (checks.empty()) {
      continue;
    }
    next_deadline = std::min(next_deadline, checks.begin()->first);
    if (next_deadline <= environment_.get_time()) {
      // One per call, because the check may change `owner_requests_`.
      checks.extract(checks.begin()).mapped()();
      break;
    }
  }
  return next_deadline;
}

void ArenaQuota::count_arenas(const std::string& owner, const CountCallback& callback) {
  const auto count = std::make_shared<ArenaCount>();
  const auto add_page = [this, count, callback](const Result<pb::ArenaResponse>& response) {
    if (!response) {
      count->arena_count = tl::unexpected(response.error());
    } else if (count->arena_count) {
      *count->arena_count += std::ranges::count_if(response->list().arenas(), limit_.is_counted);
    }
    if (--count->awaited_page_count == 0) {
      callback(count->arena_count);
    }
  };
  pb::ArenaRequest request;
  request.mutable_list()->set_owner(owner);
  for (const pb::PartitionEntry& partition : cluster_.get_map().partitions()) {
    // A partition without a leader is not counted, so that its outage blocks no request.
    if (const PartitionId partition_id{partition.partition_id()};
        cluster_.find_leader(partition_id)) {
      ++count->awaited_page_count;
      requester_.send_request(partition_id, request, add_page);
    }
  }
  add_page(pb::ArenaResponse());
}

}  // namespace tickarena
