#include "roles/gateway/api/experiment_endpoints.hpp"

#include "history/records/creation_keys.hpp"
#include "history/records/engine_records.hpp"
#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"
#include "roles/gateway/api/arena_endpoints.hpp"
#include "roles/gateway/api/scene_cost.hpp"
#include "simulation/replay/logged_ticks.hpp"
#include "simulation/world/world.hpp"

namespace tickarena {
namespace {

/// A command may be acknowledged for a tick this far ahead.
constexpr uint64_t kAwaitedTickCountMax = 120;
/// As the verified tick, it lets a parser accept any tick, and marks a request that names none.
constexpr uint64_t kOpenEnd = INT64_MAX;

pb::ArenaRequest make_list_request(ArenaId arena_id) {
  pb::ArenaRequest request;
  request.mutable_list_experiments()->set_arena_id(arena_id.value);
  return request;
}

pb::ExperimentHeader make_header(const pb::ArenaDescription& arena) {
  pb::ExperimentHeader header;
  header.set_name(arena.name());
  header.set_arena_id(arena.arena_id());
  header.set_engine_version(get_engine_version(arena, {arena.committed_tick()}));
  header.set_first_tick(arena.first_tick());
  header.set_last_tick(arena.committed_tick());
  header.set_verified_tick(arena.verified_tick());
  return header;
}

/// Extends `arena` to the verified tick of its later description `newer`.
void extend_verified_ticks(pb::ArenaDescription& arena, const pb::ArenaDescription& newer) {
  arena.set_verified_tick(newer.verified_tick());
  arena.set_committed_tick(std::max(arena.committed_tick(), newer.verified_tick()));
  arena.set_engine_version(newer.engine_version());
  *arena.mutable_engine_upgrades() = newer.engine_upgrades();
}

/// A reader that lacks an engine version would report the change to it as a hash mismatch.
Result<void> check_page_version(const Bytes& bytes, physics::EngineVersion version_max) {
  pb::HistoryPage page;
  if (version_max >= physics::kNewestEngineVersion || !page.ParseFromString(bytes)) {
    return {};
  }
  return check_engine_upgrades(page, version_max);
}

/// Returns true if `requested` repeats the request for `saved`, which is an element of `list`.
bool is_repeated_save(const pb::Experiment& requested, const pb::Experiment& saved,
                      const pb::ExperimentList& list) {
  const bool has_key = !requested.idempotency_key().empty();
  if (has_key && requested.idempotency_key() == saved.idempotency_key()) {
    return true;
  }
  const bool has_same_end =
      requested.last_tick() == kOpenEnd
          ? !has_key && !saved.has_explicit_end() &&
                std::ranges::count(list.recent_ids(), saved.experiment_id()) != 0
          : saved.last_tick() == requested.last_tick();
  return saved.name() == requested.name() && saved.first_tick() == requested.first_tick() &&
         has_same_end;
}

/// Identifies the arena or experiment. A restored copy reuses the ticks and experiment ids that
/// follow its backup, so only its arena id distinguishes it from its original.
uint64_t hash_fork_source(const ApiCall& call, ArenaId source_id) {
  return hash_bytes(fmt::format("{} {} {}", source_id, call.item_id,
                                get_original_creation_key(call.arena.idempotency_key())));
}

/// Accepts any tick, and returns the key that the call has if its arena's id is `source_id`.
Result<api::ForkRequest> parse_open_fork_request(const ApiCall& call, ArenaId source_id) {
  pb::ExperimentHeader endless_header = make_header(call.arena);
  endless_header.set_first_tick(1);
  endless_header.set_verified_tick(kOpenEnd);
  return api::parse_fork_request(call.request.body, endless_header,
                                 hash_fork_source(call, source_id));
}

}  // namespace

void ExperimentEndpoints::wait_for_verification(const CallPointer& call, Tick tick, Task on_ready) {
  if (const Result<void> checked = check_suspended_tick(call->arena, tick); !checked) {
    call->respond(tl::unexpected(checked.error()));
    return;
  }
  if (call->arena.state() == pb::ARENA_STATE_SUSPENDED ||
      tick.value <= call->arena.verified_tick() ||
      tick.value > call->arena.committed_tick() + kAwaitedTickCountMax) {
    on_ready();
    return;
  }
  verification_waiter_.require_tick(
      call->arena_id, tick,
      [call, on_ready = std::move(on_ready)](const Result<pb::ArenaDescription>& arena) {
        if (!arena) {
          call->respond(tl::unexpected(arena.error()));
          return;
        }
        extend_verified_ticks(call->arena, *arena);
        on_ready();
      });
}

Result<void> ExperimentEndpoints::save_experiment(const CallPointer& call) {
  pb::ArenaDescription endless_arena = call->arena;
  endless_arena.set_verified_tick(kOpenEnd);
  Result<pb::Experiment> requested =
      api::parse_experiment_request(call->request.body, endless_arena);
  // A range of trimmed ticks may repeat an earlier save.
  const bool may_be_trimmed = !requested;
  if (may_be_trimmed) {
    endless_arena.set_first_tick(1);
    requested = api::parse_experiment_request(call->request.body, endless_arena);
  }
  const auto submit = [this, call,
                       has_explicit_end = requested && requested->last_tick() != kOpenEnd] {
    submit_experiment(call, has_explicit_end);
  };
  if (!requested || (requested->last_tick() != kOpenEnd && !may_be_trimmed)) {
    wait_for_verification(call, {requested ? requested->last_tick() : 0}, submit);
    return {};
  }
  check_repeated_save(call, *requested, [=, this] {
    wait_for_verification(call, get_current_tick(call->arena), submit);
  });
  return {};
}

void ExperimentEndpoints::check_repeated_save(const CallPointer& call,
                                              const pb::Experiment& requested, const Task& on_new) {
  requester_.send_request(
      get_partition_id(call->arena_id), make_list_request(call->arena_id),
      [=](const Result<pb::ArenaResponse>& response) {
        if (!response) {
          call->respond(tl::unexpected(response.error()));
          return;
        }
        for (const pb::Experiment& saved : response->experiment_list().experiments()) {
          if (is_repeated_save(requested, saved, response->experiment_list())) {
            call->respond(api::make_experiment_response(201, call->arena, saved));
            return;
          }
        }
        on_new();
      });
}

void ExperimentEndpoints::submit_experiment(const CallPointer& call, bool has_explicit_end) {
  Result<pb::Experiment> experiment =
      api::parse_experiment_request(call->request.body, call->arena);
  if (!experiment) {
    call->respond(tl::unexpected(experiment.error()));
    return;
  }
  experiment->set_has_explicit_end(has_explicit_end);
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
    const auto respond = [this, call, experiment](const Result<pb::ArenaResponse>& response) {
      if (response) {
        call->respond(api::make_experiment_response(201, call->arena, response->experiment()));
      } else if (response.error().code == ErrorCode::kConflict && !experiment.has_explicit_end()) {
        // Another copy of this request may have been saved meanwhile, with another last tick.
        pb::Experiment requested = experiment;
        requested.set_last_tick(kOpenEnd);
        check_repeated_save(call, requested, [call, error = response.error()] {
          call->respond(tl::unexpected(error));
        });
      } else {
        call->respond(tl::unexpected(response.error()));
      }
    };
    directory_.submit_change(call->arena, std::nullopt, request, respond);
  };
  if (experiment->first_tick() == 1) {
    submit(Bytes());
  } else {
    replays_.compute_checkpoint(call->claims, {call->arena_id}, {experiment->first_tick() - 1},
                                /*compresses=*/true, submit);
  }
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

Result<void> ExperimentEndpoints::export_history(const CallPointer& call) {
  const Result<uint64_t> first_tick =
      api::parse_query_integer(call->request, "from_tick", 0, INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(first_tick);
  const Result<uint64_t> tick_count =
      api::parse_query_integer(call->request, "limit", 0, INT32_MAX);
  TICKARENA_RETURN_IF_ERROR(tick_count);
  const Result<bool> is_from_checkpoint = api::parse_query_flag(call->request, "from_checkpoint");
  TICKARENA_RETURN_IF_ERROR(is_from_checkpoint);
  // A page that starts with a newer scene or checkpoint states its version itself.
  const Result<uint64_t> version_max = api::parse_query_integer(
      call->request, "engine_version_max", physics::kOldestEngineVersion, INT32_MAX);
  TICKARENA_RETURN_IF_ERROR(version_max);
  // The id 0 would select the whole arena, which the route's role may not read.
  if (call->has_item && call->item_id == 0) {
    return make_error(ErrorCode::kNotFound, "arena_id={} has no experiment_id=0", call->arena_id);
  }
  pb::ExportHistoryRequest request =
      HistoryOrigin{call->arena_id, call->item_id}.make_request({*first_tick}, *is_from_checkpoint);
  request.set_tick_count_max(*tick_count);
  return exports_.export_page(
      call->claims, request, [call, version_max = *version_max](Result<Bytes> page) {
        if (const Result<void> result =
                page ? check_page_version(*page, version_max) : Result<void>();
            !result) {
          page = tl::unexpected(result.error());
        }
        call->respond(page.map([](Bytes& bytes) {
          return api::make_binary_response("application/x-protobuf", std::move(bytes));
        }));
      });
}

Result<void> ExperimentEndpoints::export_file(const CallPointer& call) {
  const Tick tick = get_current_tick(call->arena);
  if (call->has_item || tick.value <= call->arena.verified_tick()) {
    send_file(call);
    return {};
  }
  // An import omits the ticks that have no hash. /history serves them without simulators.
  verification_waiter_.require_tick(call->arena_id, tick,
                                    [this, call](const Result<pb::ArenaDescription>& arena) {
                                      if (!arena) {
                                        call->respond(tl::unexpected(arena.error()));
                                        return;
                                      }
                                      extend_verified_ticks(call->arena, *arena);
                                      send_file(call);
                                    });
  return {};
}

void ExperimentEndpoints::send_file(const CallPointer& call) {
  find_range(call, [this, call](const pb::ExperimentHeader& header) {
    const Result<BodyReader> read_file =
        exports_.open_file(call->claims, {call->arena_id, call->item_id}, header);
    if (!read_file) {
      call->respond(tl::unexpected(read_file.error()));
      return;
    }
    // The status waits for the first page, so that it can report most errors.
    (*read_file)([call, read_file = *read_file](Result<Bytes> first_part) {
      call->respond(first_part.map([&](Bytes& bytes) {
        HttpResponse response =
            api::make_binary_response("application/octet-stream", std::move(bytes));
        response.read_body = read_file;
        response.headers.push_back(
            {"Content-Disposition", fmt::format("attachment; filename=\"{}-{}.experiment\"",
                                                call->arena_id, call->item_id)});
        return response;
      }));
    });
  });
}

Result<void> ExperimentEndpoints::fork_arena(const CallPointer& call) {
  TICKARENA_RETURN_IF_ERROR(creator_.check_capacity());
  const auto fork = [this, call] {
    find_range(call, std::bind_front(&ExperimentEndpoints::submit_fork, this, call));
  };
  const Result<api::ForkRequest> requested = parse_open_fork_request(*call, call->arena_id);
  const Tick tick = requested && !call->has_item ? requested->tick : Tick{};
  const auto wait_and_fork = [=, this] {
    wait_for_verification(call, tick.value == kOpenEnd ? get_current_tick(call->arena) : tick,
                          fork);
  };
  // A repetition must not depend on the simulators.
  if (requested && !requested->idempotency_key.empty()) {
    check_repeated_fork(call, wait_and_fork);
  } else {
    wait_and_fork();
  }
  return {};
}

void ExperimentEndpoints::check_repeated_fork(const CallPointer& call, const Task& on_new) {
  pb::OwnerQuery query;
  query.set_owner(call->claims.subject);
  const auto add_key_hash = [&](uint64_t source_id) {
    query.add_key_hashes(
        hash_creation_key(parse_open_fork_request(*call, {source_id}).value().idempotency_key));
  };
  add_key_hash(call->arena_id.value);
  std::ranges::for_each(call->arena.former_arena_ids(), add_key_hash);
  directory_.find_arenas(query, {}, [=](const Result<pb::ArenaReport>& report) {
    if (!report) {
      call->respond(tl::unexpected(report.error()));
      return;
    }
    const auto fork =
        std::ranges::find_if(report->arenas(), [&](const pb::ArenaDescription& arena) {
          return hash_creation_key(arena.idempotency_key()) == query.key_hashes(0);
        });
    if (fork == report->arenas().end() && !report->arenas().empty()) {
      call->respond(make_error(ErrorCode::kConflict,
                               "this request created arena_id={} before a restore gave its source "
                               "arena_id={}, which may "
                               "have other ticks; use that fork, or send another idempotency_key",
                               report->arenas(0).arena_id(), call->arena_id));
    } else if (fork != report->arenas().end() && fork->next_blob_name().empty()) {
      call->respond(api::make_arena_response(201, *fork));
    } else {
      on_new();
    }
  });
}

void ExperimentEndpoints::submit_fork(const CallPointer& call, const pb::ExperimentHeader& header) {
  const Result<api::ForkRequest> fork =
      api::parse_fork_request(call->request.body, header, hash_fork_source(*call, call->arena_id));
  fork ? create_fork(call, *fork) : call->respond(tl::unexpected(fork.error()));
}

void ExperimentEndpoints::create_fork(const CallPointer& call, const api::ForkRequest& request) {
  replays_.compute_checkpoint(
      call->claims, {call->arena_id, call->item_id}, request.tick,
      /*compresses=*/false, [this, call, request](Result<Bytes> checkpoint) {
        const Result<void> result = checkpoint.map([&](Bytes& scene) {
          pb::CreateArenaRequest creation;
          creation.set_name(request.name);
          creation.set_idempotency_key(request.idempotency_key);
          creation.set_scene(std::move(scene));
          creation.set_engine_version(world::read_engine_version(creation.scene()));
          estimate_and_submit_fork(call, std::move(creation));
        });
        if (!result) {
          call->respond(tl::unexpected(result.error()));
        }
      });
}

void ExperimentEndpoints::estimate_and_submit_fork(const CallPointer& call,
                                                   pb::CreateArenaRequest request) {
  const auto creation = std::make_shared<pb::CreateArenaRequest>(std::move(request));
  environment_.run_task(
      TaskQueue::kBackground, environment_.get_time(),
      [creation] { *creation->mutable_scene_cost() = estimate_scene_cost(creation->scene()); },
      [this, call, creation] { creator_.submit_creation(call, std::move(*creation)); });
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
    header.set_engine_version(get_engine_version(call->arena, {experiment.last_tick()}));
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
