#include "roles/gateway/api/arena_creator.hpp"

#include "cluster/sequencer_load.hpp"
#include "roles/gateway/api/api_responses.hpp"

namespace tickarena {
namespace {

constexpr size_t kOwnedArenaCountMax = 200;

struct ArenaCount {
  size_t arena_count = 0;
  size_t awaited_page_count = 0;
  std::optional<Error> error;
};

}  // namespace

void ArenaCreator::check_arena_quota(const CallPointer& call,
                                     const std::function<void()>& on_passed) {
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

Result<PartitionId> ArenaCreator::select_partition() {
  const std::optional<PartitionId> partition_id =
      partition_selector_.select_partition(cluster_.get_map(), [this](PartitionId id) {
        return cluster_.find_leader(id) && check_sequencer_capacity(cluster_, id);
      });
  if (!partition_id) {
    return make_no_partition_error();
  }
  return *partition_id;
}

Result<void> ArenaCreator::submit_creation(const CallPointer& call,
                                           pb::CreateArenaRequest creation) {
  const Result<PartitionId> partition_id = select_partition();
  TICKARENA_RETURN_IF_ERROR(partition_id);
  TICKARENA_RETURN_IF_ERROR(check_sequencer_capacity(cluster_, *partition_id));
  creation.set_idempotency_key(generate_identifier(environment_));
  creation.set_owner(call->claims.subject);
  creation.set_created_at_unix_s(environment_.get_wall_time().time_since_epoch().count());
  pb::ArenaRequest request;
  *request.mutable_create() = std::move(creation);
  requester_.send_request(
      *partition_id, std::move(request), [call](const Result<pb::ArenaResponse>& response) {
        call->respond(response.map(
            [](const auto& created) { return api::make_arena_response(201, created.arena()); }));
      });
  return {};
}

}  // namespace tickarena
