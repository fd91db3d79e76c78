// The members of HttpApi that create, list, inspect and delete arenas.
#include <algorithm>

#include "cluster/sequencer_load.hpp"
#include "cluster/simulator_load.hpp"
#include "roles/gateway/api_requests.hpp"
#include "roles/gateway/api_responses.hpp"
#include "roles/gateway/http_api.hpp"

namespace tickarena {
namespace {

/// Creations in progress; a further one fails with kOverloaded.
constexpr size_t kCreationCountMax = 256;
constexpr uint64_t kDefaultListSize = 100;
constexpr uint64_t kListSizeMax = 1'000;

/// Merges the pages of all partitions into one.
class ArenaListMerger {
 public:
  ArenaListMerger(int partition_count, size_t limit, HttpApi::Responder respond)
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
  HttpApi::Responder respond_;
  std::vector<pb::ArenaDescription> arenas_;
  bool has_more_ = false;
  std::optional<Error> error_;
};

}  // namespace

Result<void> HttpApi::create_arena(const CallPointer& call) {
  TICKARENA_RETURN_IF_ERROR(check_simulator_capacity(cluster_.get_map()));
  if (creation_count_ >= kCreationCountMax) {
    return make_error(ErrorCode::kOverloaded, "the gateway is creating its maximum of {} arenas",
                      kCreationCountMax);
  }
  ++creation_count_;
  call->respond = [this, respond = std::move(call->respond)](Result<HttpResponse> response) {
    --creation_count_;
    respond(std::move(response));
  };
  const auto creation = std::make_shared<Result<pb::CreateArenaRequest>>();
  environment_.run_task(
      TaskQueue::kBackground, environment_.get_time(),
      [creation, body = std::move(call->request.body)] {
        *creation = api::parse_create_request(body);
      },
      [this, call, creation] {
        const Result<void> result = creation->and_then([&](pb::CreateArenaRequest& parsed) {
          return submit_creation(call, std::move(parsed));
        });
        if (!result) {
          call->respond(tl::unexpected(result.error()));
        }
      });
  return {};
}

Result<PartitionId> HttpApi::select_partition() {
  const std::optional<PartitionId> partition_id =
      partition_selector_.select_partition(cluster_.get_map(), [this](PartitionId id) {
        return cluster_.find_leader(id) && check_sequencer_capacity(cluster_, id);
      });
  if (!partition_id) {
    return make_no_partition_error();
  }
  return *partition_id;
}

Result<void> HttpApi::submit_creation(const CallPointer& call, pb::CreateArenaRequest creation) {
  const Result<PartitionId> partition_id = select_partition();
  TICKARENA_RETURN_IF_ERROR(partition_id);
  TICKARENA_RETURN_IF_ERROR(check_sequencer_capacity(cluster_, *partition_id));
  creation.set_idempotency_key(generate_identifier());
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

Result<void> HttpApi::list_arenas(const CallPointer& call) {
  const Result<uint64_t> limit =
      api::parse_query_integer(call->request, "limit", kDefaultListSize, kListSizeMax);
  TICKARENA_RETURN_IF_ERROR(limit);
  if (*limit == 0) {
    return make_error(ErrorCode::kInvalidArgument, "limit=0 must be positive");
  }
  const Result<uint64_t> after = api::parse_query_integer(call->request, "after", 0, INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(after);
  const auto& partitions = cluster_.get_map().partitions();
  if (partitions.empty()) {
    return make_no_partition_error();
  }
  pb::ArenaRequest request;
  request.mutable_list()->set_after_arena_id(*after);
  request.mutable_list()->set_arena_count_max(*limit);
  if (call->claims.role != Role::kAdmin) {
    request.mutable_list()->set_owner(call->claims.subject);
  }
  const auto merger = std::make_shared<ArenaListMerger>(partitions.size(), *limit, call->respond);
  for (const pb::PartitionEntry& partition : partitions) {
    requester_.send_request(PartitionId{partition.partition_id()}, request,
                            [merger](const auto& response) { merger->add_page(response); });
  }
  return {};
}

Result<void> HttpApi::inspect_arena(const CallPointer& call) {
  call->respond(api::make_arena_response(200, call->arena));
  return {};
}

Result<void> HttpApi::delete_arena(const CallPointer& call) {
  const Result<bool> deletes_experiments =
      api::parse_query_flag(call->request, "delete_experiments");
  TICKARENA_RETURN_IF_ERROR(deletes_experiments);
  pb::ArenaRequest request;
  request.mutable_deletion()->set_arena_id(call->arena_id.value);
  request.mutable_deletion()->set_deletes_experiments(*deletes_experiments);
  submit_deletion(call, std::move(request));
  return {};
}

void HttpApi::submit_deletion(const CallPointer& call, pb::ArenaRequest request) {
  requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                          [call](const Result<pb::ArenaResponse>& response) {
                            // The object existed a moment ago, so kNotFound answers a repetition of
                            // this request.
                            const bool is_deleted =
                                response || response.error().code == ErrorCode::kNotFound;
                            call->respond(is_deleted ? HttpResponse{.status = 204}
                                                     : make_error_response(response.error()));
                          });
}

Result<void> HttpApi::inspect_cluster(const CallPointer& call) {
  call->respond(api::make_cluster_response(cluster_));
  return {};
}

}  // namespace tickarena
