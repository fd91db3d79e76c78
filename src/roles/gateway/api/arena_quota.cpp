#include "roles/gateway/api/arena_quota.hpp"

#include <algorithm>

namespace tickarena {
namespace {

struct ArenaCount {
  size_t arena_count = 0;
  size_t awaited_page_count = 0;
  std::optional<Error> error;
};

}  // namespace

void ArenaQuota::check_quota(const CallPointer& call, const std::function<void()>& on_passed) {
  const std::string& owner = call->claims.subject;
  const auto count = std::make_shared<ArenaCount>(pending_owners_.count(owner), 1);
  call->respond = [this, entry = pending_owners_.insert(owner),
                   respond = std::move(call->respond)](Result<HttpResponse> response) {
    pending_owners_.erase(entry);
    respond(std::move(response));
  };
  const auto add_page = [this, call, count, on_passed](const Result<pb::ArenaResponse>& response) {
    if (response) {
      count->arena_count += std::ranges::count_if(response->list().arenas(), limit_.is_counted);
    } else {
      count->error = response.error();
    }
    if (--count->awaited_page_count > 0) {
      return;
    }
    if (count->error) {
      call->respond(tl::unexpected(*count->error));
    } else if (count->arena_count >= limit_.arena_count_max) {
      call->respond(make_error(ErrorCode::kLimitExceeded, "owner={} has the maximum of {} {}",
                               call->claims.subject, limit_.arena_count_max, limit_.error_suffix));
    } else {
      on_passed();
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
