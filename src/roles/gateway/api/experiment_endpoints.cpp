#include "roles/gateway/api/experiment_endpoints.hpp"

#include "history/experiment/experiment_importer.hpp"
#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"
#include "roles/gateway/api/arena_endpoints.hpp"

namespace tickarena {
namespace {

pb::ArenaRequest make_list_request(ArenaId arena_id) {
  pb::ArenaRequest request;
  request.mutable_list_experiments()->set_arena_id(arena_id.value);
  return request;
}

pb::ExperimentHeader make_header(const pb::ArenaDescription& arena) {
  pb::ExperimentHeader header;
  header.set_name(arena.name());
  header.set_arena_id(arena.arena_id());
  header.set_engine_version(arena.engine_version());
  header.set_first_tick(arena.first_tick());
  header.set_last_tick(arena.committed_tick());
  header.set_verified_tick(arena.verified_tick());
  return header;
}

}  // namespace

Result<void> ExperimentEndpoints::save_experiment(const CallPointer& call) {
  Result<pb::Experiment> experiment =
      api::parse_experiment_request(call->request.body, call->arena);
  TICKARENA_RETURN_IF_ERROR(experiment);
  experiment->set_created_at_unix_s(environment_.get_wall_time().time_since_epoch().count());
  const auto submit = [this, call, experiment = *experiment](Result<Bytes> start_frame) {
    if (!start_frame) {
      call->respond(tl::unexpected(start_frame.error()));
      return;
    }
    pb::ArenaRequest request;
    request.mutable_save_experiment()->set_arena_id(call->arena_id.value);
    *request.mutable_save_experiment()->mutable_experiment() = experiment;
    request.mutable_save_experiment()->set_start_frame(std::move(*start_frame));
    requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                            [call](const Result<pb::ArenaResponse>& response) {
                              call->respond(response.map([&](const pb::ArenaResponse& saved) {
                                return api::make_experiment_response(201, call->arena,
                                                                     saved.experiment());
                              }));
                            });
  };
  if (experiment->first_tick() == 1) {
    submit(Bytes());
  } else {
    jobs_.compute_checkpoint({call->arena_id}, {experiment->first_tick() - 1}, /*compresses=*/true,
                             submit);
  }
  return {};
}

Result<void> ExperimentEndpoints::list_experiments(const CallPointer& call) {
  requester_.send_request(get_partition_id(call->arena_id), make_list_request(call->arena_id),
                          [call](const Result<pb::ArenaResponse>& response) {
                            call->respond(response.map([&](const pb::ArenaResponse& listed) {
                              return api::make_experiment_list_response(call->arena,
                                                                        listed.experiment_list());
                            }));
                          });
  return {};
}

Result<void> ExperimentEndpoints::inspect_experiment(const CallPointer& call) {
  find_experiment(call, [call](const pb::Experiment& experiment) {
    call->respond(api::make_experiment_response(200, call->arena, experiment));
  });
  return {};
}

Result<void> ExperimentEndpoints::delete_experiment(const CallPointer& call) {
  find_experiment(call, [this, call](const pb::Experiment& experiment) {
    pb::ArenaRequest request;
    request.mutable_delete_experiment()->set_arena_id(call->arena_id.value);
    request.mutable_delete_experiment()->set_experiment_id(experiment.experiment_id());
    submit_deletion(requester_, call, std::move(request));
  });
  return {};
}

Result<void> ExperimentEndpoints::import_experiment(const CallPointer& call) {
  jobs_.import_file(
      call->claims.subject, std::move(call->request.body), [this, call](const auto& imported) {
        const Result<PartitionId> partition_id =
            imported.map_error(api::blame_request)
                .and_then([](const auto& arena) {
                  return api::validate_name(arena->record.properties().name());
                })
                .and_then([this] { return creator_.select_partition(); });
        if (!partition_id) {
          call->respond(tl::unexpected(partition_id.error()));
          return;
        }
        const int64_t unix_s = environment_.get_wall_time().time_since_epoch().count();
        pb::ArenaRecord& record = (*imported)->record;
        record.mutable_properties()->set_owner(call->claims.subject);
        record.mutable_properties()->set_idempotency_key(generate_identifier(environment_));
        record.mutable_properties()->set_created_at_unix_s(unix_s);
        record.mutable_experiments(0)->set_created_at_unix_s(unix_s);
        record.set_used_at_unix_s(unix_s);
        jobs_.store_arena(*partition_id, *imported,
                          [call, experiment = record.experiments(0)](const auto& stored) {
                            call->respond(stored.map([&](const pb::ArenaDescription& arena) {
                              return api::make_experiment_response(201, arena, experiment);
                            }));
                          });
      });
  return {};
}

Result<void> ExperimentEndpoints::export_history(const CallPointer& call) {
  const Result<uint64_t> first_tick =
      api::parse_query_integer(call->request, "from_tick", 0, INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(first_tick);
  const Result<uint64_t> tick_count =
      api::parse_query_integer(call->request, "limit", 0, INT32_MAX);
  TICKARENA_RETURN_IF_ERROR(tick_count);
  const Result<bool> is_from_checkpoint = api::parse_query_flag(call->request, "from_checkpoint");
  TICKARENA_RETURN_IF_ERROR(is_from_checkpoint);
  // The id 0 would select the whole arena, which the route's role may not read.
  if (call->has_item && call->item_id == 0) {
    return make_error(ErrorCode::kNotFound, "arena_id={} has no experiment_id=0", call->arena_id);
  }
  pb::ArenaRequest request;
  pb::ExportHistoryRequest& history = *request.mutable_export_history();
  history.set_arena_id(call->arena_id.value);
  history.set_experiment_id(call->item_id);
  history.set_first_tick(*first_tick);
  history.set_tick_count_max(*tick_count);
  history.set_is_from_checkpoint(*is_from_checkpoint);
  requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                          [call](Result<pb::ArenaResponse> response) {
                            call->respond(response.map([](pb::ArenaResponse& page) {
                              return api::make_binary_response("application/x-protobuf",
                                                               std::move(*page.mutable_history()));
                            }));
                          });
  return {};
}

Result<void> ExperimentEndpoints::export_file(const CallPointer& call) {
  find_range(call, [this, call](const pb::ExperimentHeader& header) {
    jobs_.export_file({call->arena_id, call->item_id}, header, [call](Result<Bytes> file) {
      call->respond(file.map([&](Bytes& bytes) {
        HttpResponse response =
            api::make_binary_response("application/octet-stream", std::move(bytes));
        response.headers.push_back(
            {"Content-Disposition", fmt::format("attachment; filename=\"{}-{}.experiment\"",
                                                call->arena_id, call->item_id)});
        return response;
      }));
    });
  });
  return {};
}

Result<void> ExperimentEndpoints::fork_arena(const CallPointer& call) {
  find_range(call, [this, call](const pb::ExperimentHeader& header) {
    const Result<api::ForkRequest> fork = api::parse_fork_request(call->request.body, header);
    if (!fork) {
      call->respond(tl::unexpected(fork.error()));
      return;
    }
    jobs_.compute_checkpoint({call->arena_id, call->item_id}, fork->tick, /*compresses=*/false,
                             [this, call, name = fork->name](Result<Bytes> checkpoint) {
                               const Result<void> result = checkpoint.and_then([&](Bytes& scene) {
                                 pb::CreateArenaRequest creation;
                                 creation.set_name(name);
                                 creation.set_scene(std::move(scene));
                                 creation.set_engine_version(physics::kEngineVersion);
                                 return creator_.submit_creation(call, std::move(creation));
                               });
                               if (!result) {
                                 call->respond(tl::unexpected(result.error()));
                               }
                             });
  });
  return {};
}

void ExperimentEndpoints::find_range(const CallPointer& call,
                                     std::function<void(const pb::ExperimentHeader&)> on_found) {
  if (!call->has_item) {
    on_found(make_header(call->arena));
    return;
  }
  find_experiment(call, [call, on_found = std::move(on_found)](const pb::Experiment& experiment) {
    pb::ExperimentHeader header = make_header(call->arena);
    header.set_name(experiment.name());
    header.set_first_tick(experiment.first_tick());
    header.set_last_tick(experiment.last_tick());
    header.set_verified_tick(experiment.last_tick());
    on_found(header);
  });
}

void ExperimentEndpoints::find_experiment(const CallPointer& call,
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
