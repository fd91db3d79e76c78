#include "roles/gateway/api/arena_quota.hpp"

#include <algorithm>
#include <utility>

namespace tickarena {
namespace {

struct ArenaCount {
  Result<size_t> arena_count = 0;
  size_t awaited_page_count = 1;
};

}  // namespace

void ArenaQuota::check_quota(const CallPointer& call, const std::function<void()>& on_passed) {
  ++owner_requests_[call->claims.subject].request_count;
  decide_request(call, on_passed, environment_.get_time() + ArenaRequester::kTimeout);
}

void ArenaQuota::decide_request(const CallPointer& call, const std::function<void()>& on_passed,
                                Instant deadline) {
  const std::string owner = call->claims.subject;
  const size_t finished_count = owner_requests_.at(owner).finished_count;
  count_arenas(owner, [=, this](const Result<size_t>& arena_count) {
    OwnerRequests& requests = owner_requests_.at(owner);
    // The arenas of these requests may or may not be in `arena_count`.
    const size_t concurrent_count = requests.passed_count - finished_count;
    if (!arena_count || *arena_count >= limit_.arena_count_max) {
      finish_request(owner, /*has_passed=*/false);
      const auto error =
          arena_count ? make_error(ErrorCode::kLimitExceeded, "owner={} has the maximum of {} {}",
                                   owner, limit_.arena_count_max, limit_.error_suffix)
                      : tl::unexpected(arena_count.error());
      if (arena_count && limit_.defers_refusal) {
        call->quota_result = error;
        on_passed();
      } else {
        call->respond(error);
      }
    } else if (*arena_count + concurrent_count < limit_.arena_count_max) {
      ++requests.passed_count;
      call->respond = [this, owner,
                       respond = std::move(call->respond)](Result<HttpResponse> response) {
        finish_request(owner, /*has_passed=*/true);
        respond(std::move(response));
      };
      on_passed();
    } else if (requests.finished_count > finished_count) {
      decide_request(call, on_passed, deadline);
    } else if (environment_.get_time() >= deadline) {
      finish_request(owner, /*has_passed=*/false);
      call->respond(
          make_error(ErrorCode::kUnavailable,
                     "owner={} has {} requests in progress that may reach the maximum of {} arenas",
                     owner, concurrent_count, limit_.arena_count_max));
    } else {
      requests.deferred_checks.emplace(deadline,
                                       [=, this] { decide_request(call, on_passed, deadline); });
    }
  });
}

void ArenaQuota::finish_request(const std::string& owner, bool has_passed) {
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
