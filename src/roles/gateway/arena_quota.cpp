// The member of HttpApi that limits the arenas of a teacher account.
#include "roles/gateway/http_api.hpp"

namespace tickarena {
namespace {

constexpr size_t kOwnedArenaCountMax = 200;

struct ArenaCount {
  size_t arena_count = 0;
  size_t awaited_page_count = 0;
  std::optional<Error> error;
};

}  // namespace

void HttpApi::check_arena_quota(const CallPointer& call, const std::function<void()>& on_passed) {
  const std::string& owner = call->claims.subject;
  const auto count = std::make_shared<ArenaCount>(creating_owners_.count(owner), 1);
  call->respond = [this, entry = creating_owners_.insert(owner),
                   respond = std::move(call->respond)](Result<HttpResponse> response) {
    creating_owners_.erase(entry);
    respond(std::move(response));
  };
  const auto add_page = [call, count, on_passed](const Result<pb::ArenaResponse>& response) {
    if (response) {
      count->arena_count += response->list().arenas_size();
    } else {
      count->error = response.error();
    }
    if (--count->awaited_page_count > 0) {
      return;
    }
    if (count->error) {
      call->respond(tl::unexpected(*count->error));
    } else if (count->arena_count >= kOwnedArenaCountMax) {
      call->respond(make_error(ErrorCode::kLimitExceeded,
                               "owner={} has the maximum of {} arenas; delete one first",
                               call->claims.subject, kOwnedArenaCountMax));
    } else {
      on_passed();
    }
  };
  pb::ArenaRequest request;
  request.mutable_list()->set_owner(owner);
  request.mutable_list()->set_arena_count_max(kOwnedArenaCountMax);
  for (const pb::PartitionEntry& partition : cluster_.get_map().partitions()) {
    // A partition without a leader is not counted, so that its outage blocks no creation.
    if (const PartitionId partition_id{partition.partition_id()};
        cluster_.find_leader(partition_id)) {
      ++count->awaited_page_count;
      requester_.send_request(partition_id, request, add_page);
    }
  }
  add_page(pb::ArenaResponse());
}

}  // namespace tickarena
