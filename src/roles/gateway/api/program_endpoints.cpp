#include "roles/gateway/api/program_endpoints.hpp"

#include <nlohmann/json.hpp>

#include "base/compression.hpp"
#include "base/hash.hpp"
#include "history/records/program_records.hpp"
#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"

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
  for (const pb::ParticipantPrograms& owner : store.participants()) {
    for (const pb::Program& program : owner.programs()) {
      programs.push_back(describe_program(owner.participant_id(), program, program.versions(0)));
    }
  }
  return programs;
}

/// `store` has one program, of which one version has its frame.
Result<HttpResponse> make_source_response(const pb::ProgramStore& store) {
  const pb::ParticipantPrograms& owner = store.participants(0);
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

void query_programs(ArenaRequester& requester, const CallPointer& call, pb::ProgramQuery query,
                    std::function<void(const pb::ProgramStore&)> on_loaded) {
  query.set_arena_id(call->arena_id.value);
  query.set_subject(call->claims.subject);
  query.set_is_teacher(call->claims.role >= Role::kTeacher);
  pb::ArenaRequest request;
  *request.mutable_program_query() = std::move(query);
  requester.send_request(
      get_partition_id(call->arena_id), std::move(request),
      [call, on_loaded = std::move(on_loaded)](const Result<pb::ArenaResponse>& response) {
        response ? on_loaded(response->programs())
                 : call->respond(tl::unexpected(response.error()));
      });
}

Result<uint32_t> get_program_id(const ApiCall& call) {
  if (call.item_id == 0 || call.item_id > UINT32_MAX) {
    return make_error(ErrorCode::kNotFound, "there is no program with program_id={}", call.item_id);
  }
  return static_cast<uint32_t>(call.item_id);
}

}  // namespace

void load_round_inputs(ArenaRequester& requester, const CallPointer& call,
                       std::function<void(const match::RoundInputs&)> on_loaded) {
  query_programs(requester, call, {},
                 [on_loaded = std::move(on_loaded)](const pb::ProgramStore& store) {
                   match::RoundInputs inputs;
                   for (const pb::ParticipantPrograms& owner : store.participants()) {
                     for (const pb::RoundInput& report : owner.rounds()) {
                       match::RoundInput& input =
                           inputs[{report.round(), ParticipantId{owner.participant_id()}}];
                       input.uses_keys = report.uses_keys();
                       for (const pb::ProgramRun& run : report.runs()) {
                         input.runs.push_back({run.program_id(), run.version(), run.name()});
                       }
                     }
                   }
                   on_loaded(inputs);
                 });
}

Result<void> ProgramEndpoints::list_programs(const CallPointer& call) {
  query_programs(requester_, call, {}, [call](const pb::ProgramStore& store) {
    call->respond(make_program_response({{"programs", describe_programs(store)}}));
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
  query_programs(requester_, call, std::move(query), [call](const pb::ProgramStore& store) {
    call->respond(make_source_response(store));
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
  return submit_change(call, std::move(change));
}

Result<void> ProgramEndpoints::delete_program(const CallPointer& call) {
  return get_program_id(*call).and_then([&](uint32_t program_id) {
    pb::ProgramChange change;
    change.set_deleted_program_id(program_id);
    return submit_change(call, std::move(change));
  });
}

Result<void> ProgramEndpoints::report_input(const CallPointer& call) {
  return api::parse_input_request(call->request.body).and_then([&](const pb::RoundInput& input) {
    pb::ProgramChange change;
    *change.mutable_round_input() = input;
    return submit_change(call, std::move(change));
  });
}

Result<void> ProgramEndpoints::submit_change(const CallPointer& call, pb::ProgramChange change) {
  if (buckets_.size() == kBucketCountMax) {
    buckets_.clear();
  }
  const uint64_t key = hash_bytes(call->claims.subject, call->arena_id.value);
  TokenBucket& bucket =
      buckets_.try_emplace(key, kChangesPerSecond, kChangeBurstCount).first->second;
  if (!bucket.try_consume(environment_.get_time())) {
    return make_error(ErrorCode::kRateLimited,
                      "a participant can change programs at most {} times per second",
                      kChangesPerSecond);
  }
  change.set_subject(call->claims.subject);
  change.set_is_teacher(call->claims.role >= Role::kTeacher);
  pb::AccessChange access_change;
  *access_change.mutable_program_change() = std::move(change);
  requester_.send_request(get_partition_id(call->arena_id),
                          make_access_request(environment_, *call, std::move(access_change)),
                          [call](const Result<pb::ArenaResponse>& response) {
                            call->respond(response.map([](const pb::ArenaResponse& changed) {
                              const nlohmann::json programs =
                                  describe_programs(changed.access().programs());
                              return programs.empty() ? HttpResponse{.status = 204}
                                                      : make_program_response(programs[0]);
                            }));
                          });
  return {};
}

}  // namespace tickarena
