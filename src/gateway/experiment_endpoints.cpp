// The members of HttpApi that serve /v1/arenas/{id}/experiments.
#include "gateway/api_requests.hpp"
#include "gateway/api_responses.hpp"
#include "gateway/http_api.hpp"

namespace tickarena {
namespace {

pb::ArenaRequest make_list_request(ArenaId arena_id) {
  pb::ArenaRequest request;
  request.mutable_list_experiments()->set_arena_id(arena_id.value);
  return request;
}

}  // namespace

Result<void> HttpApi::save_experiment(const CallPointer& call) {
  Result<pb::Experiment> experiment =
      api::parse_experiment_request(call->request.body, call->arena.verified_tick());
  TICKARENA_RETURN_IF_ERROR(experiment);
  experiment->set_created_at_unix_s(environment_.get_wall_time().time_since_epoch().count());
  pb::ArenaRequest request;
  request.mutable_save_experiment()->set_arena_id(call->arena_id.value);
  *request.mutable_save_experiment()->mutable_experiment() = std::move(*experiment);
  requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                          [call](const Result<pb::ArenaResponse>& response) {
                            call->respond(response.map([&](const pb::ArenaResponse& saved) {
                              return api::make_experiment_response(201, call->arena,
                                                                   saved.experiment());
                            }));
                          });
  return {};
}

Result<void> HttpApi::list_experiments(const CallPointer& call) {
  requester_.send_request(get_partition_id(call->arena_id), make_list_request(call->arena_id),
                          [call](const Result<pb::ArenaResponse>& response) {
                            call->respond(response.map([&](const pb::ArenaResponse& listed) {
                              return api::make_experiment_list_response(call->arena,
                                                                        listed.experiment_list());
                            }));
                          });
  return {};
}

Result<void> HttpApi::inspect_experiment(const CallPointer& call) {
  find_experiment(call, [call](const pb::Experiment& experiment) {
    call->respond(api::make_experiment_response(200, call->arena, experiment));
  });
  return {};
}

Result<void> HttpApi::delete_experiment(const CallPointer& call) {
  find_experiment(call, [this, call](const pb::Experiment& experiment) {
    pb::ArenaRequest request;
    request.mutable_delete_experiment()->set_arena_id(call->arena_id.value);
    request.mutable_delete_experiment()->set_experiment_id(experiment.experiment_id());
    submit_deletion(call, std::move(request));
  });
  return {};
}

void HttpApi::find_experiment(const CallPointer& call,
                              std::function<void(const pb::Experiment&)> on_found) {
  requester_.send_request(
      get_partition_id(call->arena_id), make_list_request(call->arena_id),
      [call, on_found = std::move(on_found)](const Result<pb::ArenaResponse>& response) {
        if (!response) {
          call->respond(tl::unexpected(response.error()));
          return;
        }
        for (const pb::Experiment& experiment : response->experiment_list().experiments()) {
          if (experiment.experiment_id() == call->item_id) {
            on_found(experiment);
            return;
          }
        }
        call->respond(make_error(ErrorCode::kNotFound, "arena_id={} has no experiment_id={}",
                                 call->arena_id, call->item_id));
      });
}

}  // namespace tickarena
