#include "roles/gateway/api/match_endpoints.hpp"

#include <nlohmann/json.hpp>

#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"
#include "simulation/world/world.hpp"

namespace tickarena {
namespace {

/// Produces what `read` returns for the world after `tick`, or kNotFound if it has no match.
void read_match_world(ReplayJobs& replays, const ApiCall& call, Tick tick,
                      ReplayJobs::WorldReader read, ResultCallback<Bytes> callback) {
  replays.read_world(
      call.claims, make_replay_request(call, tick),
      [arena_id = call.arena_id, read = std::move(read)](const world::World& world) {
        return world.find_match() ? read(world)
                                  : make_error(ErrorCode::kNotFound,
                                               "the scene of arena_id={} has no match", arena_id);
      },
      std::move(callback));
}

Bytes format_approved_names(const pb::ApprovedNames& names) {
  nlohmann::json body{{"names", nlohmann::json::array()}};
  for (const pb::ApprovedName& entry : names.entries()) {
    if (entry.name().empty()) {
      body["hidden_ids"].push_back(entry.participant_id());
    } else {
      body["names"].push_back({{"id", entry.participant_id()}, {"name", entry.name()}});
    }
  }
  return body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

void load_match_definition(ReplayJobs& replays, const CallPointer& call,
                           std::function<Result<void>(const match::Definition&)> on_loaded) {
  const auto encode_definition = [](const world::World& world) {
    Bytes bytes;
    ByteWriter writer(bytes);
    match::write_definition(writer, world.find_match()->definition);
    return bytes;
  };
  read_match_world(replays, *call, get_stored_state_tick(call->arena), encode_definition,
                   [call, on_loaded = std::move(on_loaded)](const Result<Bytes>& bytes) {
                     const Result<void> result = bytes.and_then([&](const Bytes& encoding) {
                       ByteReader reader(encoding);
                       return on_loaded(match::read_definition(reader));
                     });
                     if (!result) {
                       call->respond(tl::unexpected(result.error()));
                     }
                   });
}

Result<void> MatchEndpoints::inspect_results(const CallPointer& call) {
  const Result<bool> is_csv = api::parse_query_flag(call->request, "csv");
  TICKARENA_RETURN_IF_ERROR(is_csv);
  TICKARENA_RETURN_IF_ERROR(api::parse_query_flag(call->request, "inputs"));
  const uint64_t newest_tick = get_current_tick(call->arena).value;
  const Result<uint64_t> tick =
      api::parse_query_integer(call->request, "tick", newest_tick, newest_tick);
  TICKARENA_RETURN_IF_ERROR(tick);
  if (*tick <= call->arena.verified_tick()) {
    send_results(call, {*tick}, *is_csv);
    return {};
  }
  verification_waiter_.require_tick(
      call->arena_id, {*tick}, [=, this](const Result<pb::ArenaDescription>& arena) {
        arena ? send_results(call, {*tick}, *is_csv) : call->respond(tl::unexpected(arena.error()));
      });
  return {};
}

void MatchEndpoints::send_results(const CallPointer& call, Tick tick, bool is_csv) {
  const auto send = [=, this](const match::ParticipantNames& names,
                              const ProgramEndpoints::StorePointer& listing) {
    const auto format_results = [names, listing, is_csv](const world::World& world) {
      match::Results results = world.collect_results().value();
      if (listing != nullptr) {
        results.inputs = collect_round_inputs(*listing);
      }
      return is_csv ? match::format_results_csv(results, names)
                    : match::format_results_json(results, names);
    };
    read_match_world(replays_, *call, tick, format_results, [call, is_csv](Result<Bytes> body) {
      call->respond(body.map([&](Bytes& text) {
        return api::make_binary_response(is_csv ? "text/csv; charset=utf-8" : "application/json",
                                         std::move(text));
      }));
    });
  };
  load_participant_names(call, {}, [=, this](const match::ParticipantNames& names) {
    if (!api::parse_query_flag(call->request, "inputs").value_or(false)) {
      send(names, nullptr);
      return;
    }
    programs_.load_listing(call, std::bind_front(send, names));
  });
}

void MatchEndpoints::load_participant_names(
    const CallPointer& call, match::ParticipantNames names,
    std::function<void(const match::ParticipantNames&)> on_loaded) {
  pb::ArenaRequest request;
  request.mutable_participant_names()->set_arena_id(call->arena_id.value);
  request.mutable_participant_names()->set_after_participant_id(names.size());
  auto add_page = [this, call, names = std::move(names), on_loaded = std::move(on_loaded)](
                      const Result<pb::ArenaResponse>& response) mutable {
    if (!response) {
      call->respond(tl::unexpected(response.error()));
      return;
    }
    for (const std::string& name : response->participant_names().names()) {
      names.emplace(ParticipantId{static_cast<uint32_t>(names.size() + 1)}, name);
    }
    response->participant_names().has_more()
        ? load_participant_names(call, std::move(names), std::move(on_loaded))
        : on_loaded(names);
  };
  requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                          std::move(add_page));
}

Result<void> MatchEndpoints::list_approved_names(const CallPointer& call) {
  if (const auto entry =
          cached_name_lists_.find({call->arena_id, call->arena.approved_names_hash()});
      entry != cached_name_lists_.end()) {
    call->respond(api::make_binary_response("application/json", entry->second));
    return {};
  }
  pb::ArenaRequest request;
  request.mutable_participant_names()->set_arena_id(call->arena_id.value);
  request.mutable_participant_names()->set_lists_approved_names(true);
  const auto respond = [this, call](const Result<pb::ArenaResponse>& response) {
    call->respond(response.map([&](const pb::ArenaResponse& listed) {
      const pb::ApprovedNames& names = listed.participant_names().approved_names();
      if (cached_name_lists_.size() == kCachedNameListCountMax) {
        cached_name_lists_.clear();
      }
      Bytes& body = cached_name_lists_[{call->arena_id, names.hash()}];
      body = format_approved_names(names);
      return api::make_binary_response("application/json", body);
    }));
  };
  requester_.send_request(get_partition_id(call->arena_id), std::move(request), respond);
  return {};
}

Result<void> MatchEndpoints::approve_names(const CallPointer& call) {
  const Result<pb::AccessChange> change = api::parse_names_request(call->request.body);
  TICKARENA_RETURN_IF_ERROR(change);
  load_match_definition(replays_, call, [=, this](const match::Definition& /*definition*/) {
    requester_.send_request(
        get_partition_id(call->arena_id), make_access_request(environment_, *call, *change),
        [call](const Result<pb::ArenaResponse>& response) {
          call->respond(
              response.map([](const auto& /*result*/) { return HttpResponse{.status = 204}; }));
        });
    return Result<void>();
  });
  return {};
}

}  // namespace tickarena
