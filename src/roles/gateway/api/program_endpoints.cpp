#include "roles/gateway/api/program_endpoints.hpp"

#include <nlohmann/json.hpp>

#include "base/compression.hpp"
#include "history/records/program_records.hpp"
#include "history/records/program_store.hpp"
#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"
#include "simulation/world/world.hpp"

namespace tickarena {
namespace {

HttpResponse make_program_response(const nlohmann::json& body) {
  return api::make_binary_response(
      "application/json", body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

nlohmann::json describe_version(const pb::ProgramVersion& version) {
  return {{"version", version.version()}, {"saved_at", version.saved_at_unix_s()}};
}

nlohmann::json describe_program(uint32_t participant_id, const pb::Program& program,
                                const pb::ProgramVersion& version) {
  nlohmann::json fields = describe_version(version);
  fields.update({{"id", program.program_id()},
                 {"participant_id", participant_id},
                 {"name", program.name()},
                 {"language", program.language()}});
  return fields;
}

/// Each program of `store` has one version.
nlohmann::json describe_programs(const pb::ProgramStore& store) {
  nlohmann::json programs = nlohmann::json::array();
  for (const Bytes& entry : store.participants()) {
    const pb::ParticipantPrograms owner = parse_participant_programs(entry);
    for (const pb::Program& program : owner.programs()) {
      programs.push_back(describe_program(owner.participant_id(), program, program.versions(0)));
    }
  }
  return programs;
}

/// `store` has one program, of which one version has its frame.
Result<HttpResponse> make_source_response(const pb::ProgramStore& store) {
  const pb::ParticipantPrograms owner = parse_participant_programs(store.participants(0));
  const pb::Program& program = owner.programs(0);
  nlohmann::json body;
  nlohmann::json versions = nlohmann::json::array();
  for (const pb::ProgramVersion& version : program.versions()) {
    versions.push_back(describe_version(version));
    if (!version.frame().empty()) {
      const Result<Bytes> source =
          decompress_bounded_blob(version.frame(), api::kProgramSourceBytesMax);
      TICKARENA_RETURN_IF_ERROR(source);
      body = describe_program(owner.participant_id(), program, version);
      body["source"] = *source;
    }
  }
  body["versions"] = std::move(versions);
  return make_program_response(body);
}

/// Returns the number of rounds that have run, in decimal.
Bytes count_played_rounds(const world::World& world) {
  const Result<match::Results> results = world.collect_results();
  return std::to_string(results && !results->rounds.empty() ? results->rounds.back().status.round
                                                            : 0);
}

/// True if `change` may succeed once the inputs of old rounds have expired.
bool is_blocked_by_inputs(const pb::ProgramChange& change, ErrorCode code) {
  return code ==
         (change.has_deleted_program_id() ? ErrorCode::kConflict : ErrorCode::kLimitExceeded);
}

Result<uint32_t> get_program_id(const ApiCall& call) {
  if (call.item_id == 0 || call.item_id > UINT32_MAX) {
    return make_error(ErrorCode::kNotFound, "there is no program with program_id={}", call.item_id);
  }
  return static_cast<uint32_t>(call.item_id);
}

}  // namespace

match::RoundInputs collect_round_inputs(const pb::ProgramStore& listing) {
  match::RoundInputs inputs;
  for (const Bytes& entry : listing.participants()) {
    const pb::ParticipantPrograms owner = parse_participant_programs(entry);
    for (const pb::RoundInput& report : owner.rounds()) {
      match::RoundInput& input = inputs[{report.round(), ParticipantId{owner.participant_id()}}];
      input.uses_keys = report.uses_keys();
      std::map<uint32_t, std::string> names;
      for (const pb::ProgramRun& run : report.runs()) {
        const std::string& name = names.try_emplace(run.program_id(), run.name()).first->second;
        input.runs.push_back({run.program_id(), run.version(), name});
      }
    }
  }
  return inputs;
}

void ProgramEndpoints::query_programs(const CallPointer& call, pb::ProgramQuery query,
                                      StoreCallback on_loaded) {
  query.set_arena_id(call->arena_id.value);
  query.set_subject(call->claims.subject);
  query.set_is_teacher(call->claims.role >= Role::kTeacher);
  pb::ArenaRequest request;
  *request.mutable_program_query() = std::move(query);
  requester_.send_request(
      get_partition_id(call->arena_id), std::move(request),
      [call, on_loaded = std::move(on_loaded)](Result<pb::ArenaResponse> response) {
        response ? on_loaded(
                       std::make_shared<pb::ProgramStore>(std::move(*response->mutable_programs())))
                 : call->respond(tl::unexpected(response.error()));
      });
}

void ProgramEndpoints::load_listing(const CallPointer& call, StoreCallback on_loaded) {
  const Result<UsageLease> lease =
      call->claims.role >= Role::kTeacher ? listing_limiter_.acquire(call->claims) : UsageLease();
  if (!lease) {
    call->respond(tl::unexpected(lease.error()));
    return;
  }
  call->hold_until_response(*lease);
  query_programs(call, {}, std::move(on_loaded));
}

Result<void> ProgramEndpoints::list_programs(const CallPointer& call) {
  load_listing(call, [this, call](const StorePointer& store) {
    run_in_background<HttpResponse>(
        environment_,
        [store] { return make_program_response({{"programs", describe_programs(*store)}}); },
        [call](Result<HttpResponse> response) { call->respond(std::move(response)); });
  });
  return {};
}

Result<void> ProgramEndpoints::inspect_program(const CallPointer& call) {
  const Result<uint32_t> program_id = get_program_id(*call);
  TICKARENA_RETURN_IF_ERROR(program_id);
  const Result<uint64_t> version =
      api::parse_query_integer(call->request, "version", 0, UINT32_MAX);
  TICKARENA_RETURN_IF_ERROR(version);
  pb::ProgramQuery query;
  query.set_program_id(*program_id);
  query.set_version(static_cast<uint32_t>(*version));
  query_programs(call, std::move(query), [call](const StorePointer& store) {
    call->respond(make_source_response(*store));
  });
  return {};
}

Result<void> ProgramEndpoints::save_program(const CallPointer& call) {
  Result<pb::Program> program = api::parse_program_request(call->request.body, !call->has_item);
  TICKARENA_RETURN_IF_ERROR(program);
  if (call->has_item) {
    const Result<uint32_t> program_id = get_program_id(*call);
    TICKARENA_RETURN_IF_ERROR(program_id);
    program->set_program_id(*program_id);
  }
  pb::ProgramVersion& version = *program->mutable_versions(0);
  if (version.frame().size() > kProgramFrameBytesMax) {
    return make_error(ErrorCode::kTooLarge, "source has {} compressed bytes; the maximum is {}",
                      version.frame().size(), kProgramFrameBytesMax);
  }
  version.set_saved_at_unix_s(environment_.get_wall_time().time_since_epoch().count());
  pb::ProgramChange change;
  *change.mutable_saved_program() = std::move(*program);
  submit_change(call, std::move(change));
  return {};
}

Result<void> ProgramEndpoints::delete_program(const CallPointer& call) {
  if (call->request.find_query_parameter("version")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a single version cannot be deleted; omit the parameter version to delete "
                      "the program with all its versions");
  }
  return get_program_id(*call).map([&](uint32_t program_id) {
    pb::ProgramChange change;
    change.set_deleted_program_id(program_id);
    submit_change(call, std::move(change));
  });
}

Result<void> ProgramEndpoints::report_input(const CallPointer& call) {
  return api::parse_input_request(call->request.body).map([&](const pb::RoundInput& input) {
    pb::ProgramChange change;
    *change.mutable_round_input() = input;
    submit_change(call, std::move(change));
  });
}

void ProgramEndpoints::submit_change(const CallPointer& call, pb::ProgramChange change) {
  change.set_subject(call->claims.subject);
  change.set_is_teacher(call->claims.role >= Role::kTeacher);
  change.set_has_reserves(true);
  pb::AccessChange access_change;
  *access_change.mutable_program_change() = std::move(change);
  send_change(call, make_access_request(environment_, *call, std::move(access_change)));
}

void ProgramEndpoints::send_change(const CallPointer& call, pb::ArenaRequest request) {
  auto on_response = [this, call, request](const Result<pb::ArenaResponse>& response) {
    const pb::ProgramChange& change = request.change_access().change().program_change();
    if (!response && change.played_round_count() == 0 &&
        is_blocked_by_inputs(change, response.error().code)) {
      resubmit_with_round_count(call, request, response.error());
      return;
    }
    call->respond(response.map([](const pb::ArenaResponse& changed) {
      const nlohmann::json programs = describe_programs(changed.access().programs());
      return programs.empty() ? HttpResponse{.status = 204} : make_program_response(programs[0]);
    }));
  };
  requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                          std::move(on_response));
}

void ProgramEndpoints::resubmit_with_round_count(const CallPointer& call, pb::ArenaRequest request,
                                                 const Error& refusal) {
  load_round_count(call->arena, [this, call, request = std::move(request),
                                 refusal](const Result<uint32_t>& count) mutable {
    pb::ProgramChange& change =
        *request.mutable_change_access()->mutable_change()->mutable_program_change();
    if (count.value_or(0) > kRetainedRoundCount) {
      change.set_played_round_count(*count);
      send_change(call, std::move(request));
    } else {
      // The refusal of a save names a limit that its caller can act on without any expiry.
      call->respond(tl::unexpected(count || change.has_saved_program() ? refusal : count.error()));
    }
  });
}

void ProgramEndpoints::load_round_count(const pb::ArenaDescription& arena,
                                        ResultCallback<uint32_t> callback) {
  const ArenaId arena_id{arena.arena_id()};
  auto& callbacks = round_count_callbacks_[arena_id];
  callbacks.push_back(std::move(callback));
  if (callbacks.size() > 1) {
    return;
  }
  // The replay counts against the share of the owner's students, but against no student or link.
  const TokenClaims students{
      .role = Role::kStudent, .arena_id = arena_id, .grantor = arena.owner()};
  replays_.read_world(students, {.source = {arena_id}, .tick = {arena.verified_tick()}},
                      count_played_rounds, [this, arena_id](const Result<Bytes>& text) {
                        const Result<uint32_t> count = text.map([](const Bytes& digits) {
                          return static_cast<uint32_t>(std::stoul(digits));
                        });
                        const auto waiting = round_count_callbacks_.extract(arena_id);
                        for (const ResultCallback<uint32_t>& waiter : waiting.mapped()) {
                          waiter(count);
                        }
                      });
}

}  // namespace tickarena
