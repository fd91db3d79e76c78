#include "roles/gateway/api/access_endpoints.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "history/records/access_records.hpp"
#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"
#include "roles/gateway/api/match_endpoints.hpp"
#include "roles/gateway/api/object_details.hpp"
#include "roles/gateway/api/scene_endpoint.hpp"
#include "simulation/scene/scene_export.hpp"
#include "simulation/world/world.hpp"

namespace tickarena {
namespace {

std::string_view explain_declined_action(const world::Command& command,
                                         world::CommandStatus status) {
  using enum world::CommandStatus;
  if (status == kWrongPhase) {
    return std::visit(
        world::Overloaded{
            [](const world::StartRoundCommand&) { return "a round is in progress"; },
            [](const world::EndRoundCommand&) { return "no round is running"; },
            [](const world::SetTeamCommand&) { return "teams change only in the lobby"; },
            [](const auto&) { return "the round has not started"; }},
        command);
  }
  switch (status) {
    case kNotPaused:
      return "the world is not paused";
    case kTooFrequent:
      return "the limits are one step per tick, and one reset or start_round per 60 ticks";
    case kNotInScene:
      return "the scene has no match";
    case kNotPermitted:
      return "a teacher is in no team while students play";
    case kNoRover:
      return "participant_id has no rover";
    default:
      return "the results have no such round, or no such participant_id in it";
  }
}

/// Returns a key that only a repetition of `call` by the same caller shares, if the call has the
/// query parameter idempotency_key. Version 5 ignores that, but would refuse a field of the body.
std::optional<std::string> find_client_key(const ApiCall& call, ClusterVersion version) {
  const std::string key = call.request.find_query_parameter("idempotency_key").value_or("");
  if (key.empty()) {
    return std::nullopt;
  }
  return fmt::format("{}{:016x}{:016x}", version >= kSecondClusterVersion ? kClientKeyPrefix : "",
                     hash_bytes(key, hash_bytes(call.claims.subject, call.claims.link_id)),
                     hash_bytes(call.request.body));
}

HttpResponse make_empty_response(const pb::AccessChangeResult& /*result*/) {
  return {.status = 204};
}

}  // namespace

void AccessEndpoints::submit_access_change(const CallPointer& call, pb::AccessChange change,
                                           AccessFormatter format_result) {
  commit_access_change(call, std::move(change),
                       [call, format_result = std::move(format_result)](const auto& result) {
                         call->respond(format_result(result));
                       });
}

void AccessEndpoints::commit_access_change(
    const CallPointer& call, pb::AccessChange change,
    std::function<void(const pb::AccessChangeResult&)> on_committed) {
  pb::ArenaRequest request = make_access_request(environment_, *call, std::move(change));
  if (const auto key = find_client_key(*call, cluster_.get_version())) {
    request.mutable_change_access()->mutable_change()->set_idempotency_key(*key);
  }
  requester_.send_request(
      get_partition_id(call->arena_id), std::move(request),
      [call, on_committed = std::move(on_committed)](const Result<pb::ArenaResponse>& response) {
        response ? on_committed(response->access())
                 : call->respond(tl::unexpected(response.error()));
      });
}

Result<void> AccessEndpoints::create_link(const CallPointer& call) {
  const std::chrono::sys_seconds wall_time = environment_.get_wall_time();
  Result<api::LinkRequest> request = api::parse_link_request(call->request.body, wall_time);
  TICKARENA_RETURN_IF_ERROR(request);
  const Result<uint64_t> link_id =
      api::parse_query_integer(call->request, "link_id", 0, UINT64_MAX);
  TICKARENA_RETURN_IF_ERROR(link_id);
  const TokenClaims& creator = call->claims;
  TokenClaims& claims = request->claims;
  claims.arena_id = call->arena_id;
  claims.grantor = creator.grantor.empty() ? creator.subject : creator.grantor;
  std::string notice;
  // Otherwise a guest teacher could extend their own access without end.
  if (claims.role == Role::kTeacher && creator.arena_id && creator.subject != call->arena.owner() &&
      claims.expires_at > creator.expires_at) {
    notice = fmt::format(
        "the teacher link lasts {} s instead of ttl_s={}, because only the arena's "
        "owner can create one that outlives their own token",
        (creator.expires_at - wall_time).count(), (claims.expires_at - wall_time).count());
    claims.expires_at = creator.expires_at;
  }
  // Another teacher's link could outlive the caller's token.
  if (*link_id != 0 && claims.role != Role::kTeacher) {
    reuse_link(call, std::move(*request), *link_id);
    return {};
  }
  return create_new_link(call, *request, notice);
}

void AccessEndpoints::reuse_link(const CallPointer& call, api::LinkRequest request,
                                 uint64_t link_id) {
  const auto respond = [this, call, request = std::move(request),
                        link_id](const pb::ArenaResponse& listed) -> Result<void> {
    const auto& links = listed.link_list().links();
    const auto link = std::ranges::find(links, link_id, &pb::ShareLink::link_id);
    if (link == links.end() || link->is_revoked() ||
        link->expires_at_unix_s() <= environment_.get_wall_time().time_since_epoch().count() ||
        link->parent_link_id() != call->claims.link_id ||
        link->role() != get_role_name(request.claims.role) ||
        link->team_name() != request.team_name.value_or("")) {
      return create_new_link(call, request, {});
    }
    TokenClaims claims = request.claims;
    claims.expires_at = std::chrono::sys_seconds(std::chrono::seconds(link->expires_at_unix_s()));
    TICKARENA_RETURN_IF_ERROR(add_origin(call->claims, claims));
    call->respond(make_link_response(call->claims, std::move(claims), *link, {}));
    return {};
  };
  pb::ArenaRequest query;
  query.set_links_arena_id(call->arena_id.value);
  requester_.send_request(get_partition_id(call->arena_id), std::move(query),
                          [call, respond](const Result<pb::ArenaResponse>& response) {
                            if (const Result<void> result = response.and_then(respond); !result) {
                              call->respond(tl::unexpected(result.error()));
                            }
                          });
}

Result<void> AccessEndpoints::create_new_link(const CallPointer& call,
                                              const api::LinkRequest& request,
                                              const std::string& notice) {
  if (!request.team_name) {
    return store_link(call, request.claims, request.participant_limit, notice);
  }
  if (request.claims.role != Role::kStudent) {
    return make_error(ErrorCode::kInvalidArgument, "team needs role=student");
  }
  load_match_definition(
      replays_, call, [this, call, link = request](const match::Definition& definition) {
        return api::find_team_number(definition, *link.team_name).and_then([&](uint8_t team) {
          pb::ShareLink team_fields;
          team_fields.set_team(team);
          team_fields.set_team_name(*link.team_name);
          return store_link(call, link.claims, link.participant_limit, {}, team_fields);
        });
      });
  return {};
}

Result<void> AccessEndpoints::add_origin(const TokenClaims& creator, TokenClaims& claims) const {
  claims.issued_at = creator.issued_at;
  claims.issuer_key_hash = creator.issuer_key_hash;
  claims.creator_token = creator.creator_token;
  claims.unknown_origin = creator.unknown_origin;
  if (creator.arena_id && claims.expires_at <= creator.expires_at) {
    claims.origin_key_hash = creator.origin_key_hash;
  }
  if (creator.arena_id && claims.creator_token.expires_at <= environment_.get_wall_time()) {
    // An old key is deleted once its tokens have expired, which must not end a longer link.
    // A shorter link passes creator_token on to the links that it creates.
    claims.creator_token = {creator.origin_key_hash, creator.expires_at};
  }
  claims.delegator_hashes = creator.delegator_hashes;
  if (!creator.subject.empty() && creator.subject != claims.grantor) {
    claims.delegator_hashes.push_back(hash_bytes(creator.subject));
  }
  if (claims.delegator_hashes.size() > kDelegatorCountMax) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the token was passed on by the maximum of {} guest teachers; use a link "
                      "from the arena's owner",
                      kDelegatorCountMax);
  }
  // Invalid claims must fail before the link is stored.
  TICKARENA_RETURN_IF_ERROR(authority_.sign_token(claims));
  return {};
}

Result<HttpResponse> AccessEndpoints::make_link_response(const TokenClaims& creator,
                                                         TokenClaims claims,
                                                         const pb::ShareLink& link,
                                                         const std::string& notice) const {
  claims.link_id = link.link_id();
  claims.link_nonce = link.nonce();
  // If the creator's key was deleted meanwhile, its successor must not sign the link.
  return authority_.check_credential(make_credential(creator))
      .and_then([&] { return authority_.sign_token(claims); })
      .map([&](const std::string& token) {
        return api::make_token_response(token, claims, cluster_.get_description(), notice);
      });
}

Result<void> AccessEndpoints::store_link(const CallPointer& call, TokenClaims claims,
                                         uint32_t participant_limit, const std::string& notice,
                                         const pb::ShareLink& team_fields) {
  const TokenClaims& creator = call->claims;
  TICKARENA_RETURN_IF_ERROR(add_origin(creator, claims));
  pb::AccessChange change;
  pb::ShareLink& link = *change.mutable_created_link();
  link = team_fields;
  link.set_role(std::string(get_role_name(claims.role)));
  link.set_created_at_unix_s(environment_.get_wall_time().time_since_epoch().count());
  link.set_expires_at_unix_s(claims.expires_at.time_since_epoch().count());
  link.set_participant_limit(participant_limit);
  link.set_parent_link_id(creator.link_id);
  link.set_nonce(environment_.generate_random());
  submit_access_change(call, std::move(change),
                       [this, call, claims = std::move(claims),
                        notice](const pb::AccessChangeResult& result) mutable {
                         if (find_client_key(*call, cluster_.get_version())) {
                           // A repeated request gets the link of the first one, which expires
                           // earlier.
                           claims.expires_at = std::chrono::sys_seconds(
                               std::chrono::seconds(result.link().expires_at_unix_s()));
                         }
                         return make_link_response(call->claims, claims, result.link(), notice);
                       });
  return {};
}

Result<void> AccessEndpoints::list_links(const CallPointer& call) {
  pb::ArenaRequest request;
  request.set_links_arena_id(call->arena_id.value);
  requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                          [this, call](const Result<pb::ArenaResponse>& response) {
                            call->respond(response.map([&](const pb::ArenaResponse& listed) {
                              return api::make_link_list_response(listed.link_list(),
                                                                  environment_.get_wall_time());
                            }));
                          });
  return {};
}

Result<void> AccessEndpoints::revoke_link(const CallPointer& call) {
  const Result<bool> removes_objects = api::parse_query_flag(call->request, "remove_objects");
  TICKARENA_RETURN_IF_ERROR(removes_objects);
  pb::AccessChange change;
  change.mutable_link_revocation()->set_link_id(call->item_id);
  change.mutable_link_revocation()->set_removes_objects(*removes_objects);
  submit_access_change(call, std::move(change), make_empty_response);
  return {};
}

Result<void> AccessEndpoints::list_participants(const CallPointer& call) {
  const Result<uint64_t> after = api::parse_query_integer(call->request, "after", 0, UINT32_MAX);
  TICKARENA_RETURN_IF_ERROR(after);
  pb::ArenaRequest request;
  request.mutable_participant_names()->set_arena_id(call->arena_id.value);
  request.mutable_participant_names()->set_after_participant_id(*after);
  requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                          [call, after_id = *after](const Result<pb::ArenaResponse>& response) {
                            call->respond(response.map([&](const pb::ArenaResponse& listed) {
                              return api::make_participants_response(listed.participant_names(),
                                                                     after_id);
                            }));
                          });
  return {};
}

Result<void> AccessEndpoints::inspect_roster(const CallPointer& call) {
  pb::ArenaRequest request;
  request.set_roster_arena_id(call->arena_id.value);
  requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                          [call](const Result<pb::ArenaResponse>& response) {
                            call->respond(response.map([](const pb::ArenaResponse& listed) {
                              return api::make_roster_response(listed.roster());
                            }));
                          });
  return {};
}

Result<void> AccessEndpoints::remove_student(const CallPointer& call) {
  if (call->item_id > UINT32_MAX) {
    return make_error(ErrorCode::kNotFound, "arena_id={} has no participant_id={}", call->arena_id,
                      call->item_id);
  }
  pb::AccessChange change;
  change.set_removed_participant_id(call->item_id);
  submit_access_change(call, std::move(change), make_empty_response);
  return {};
}

Result<void> AccessEndpoints::clear_offline_students(const CallPointer& call) {
  const auto selection = api::parse_clear_request(call->request.body);
  TICKARENA_RETURN_IF_ERROR(selection);
  pb::ArenaRequest request;
  pb::OfflineStudentsRequest& query = *request.mutable_offline_students();
  query.set_arena_id(call->arena_id.value);
  if (const auto& ids = *selection) {
    // No participant has an id beyond 32 bits.
    query.mutable_selection()->mutable_ids()->Add(ids->begin(), ids->upper_bound(UINT32_MAX));
  }
  requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                          [this, call](const Result<pb::ArenaResponse>& response) {
                            if (!response) {
                              call->respond(tl::unexpected(response.error()));
                              return;
                            }
                            pb::AccessChange change;
                            *change.mutable_cleared_students() = response->offline_students();
                            submit_access_change(call, std::move(change), make_empty_response);
                          });
  return {};
}

Result<void> AccessEndpoints::submit_action(const CallPointer& call) {
  const Result<Bytes> command = api::parse_action_request(call->request.body);
  const auto commit = [this, call](const Bytes& bytes) { commit_action(call, bytes); };
  if (command || command.error().code != ErrorCode::kNotFound) {
    return command.map(commit);
  }
  load_match_definition(replays_, call, [=](const match::Definition& definition) {
    return api::parse_action_request(call->request.body, &definition).map(commit);
  });
  return {};
}

void AccessEndpoints::commit_action(const CallPointer& call, const Bytes& command) {
  pb::AccessChange change;
  change.set_command(command);
  const world::Command decoded_command = world::decode_command(command).value();
  const bool can_be_declined = world::requires_match(decoded_command) ||
                               command == world::encode_command(world::SingleStepCommand{}) ||
                               command == world::encode_command(world::ResetCommand{});
  commit_access_change(call, std::move(change), [=, this](const pb::AccessChangeResult& result) {
    if (can_be_declined) {
      resolve_action(call, result.action(), decoded_command);
    } else {
      call->respond(api::make_action_response(result.action(), world::CommandStatus::kOk));
    }
  });
}

void AccessEndpoints::resolve_action(const CallPointer& call, const pb::SavedAction& action,
                                     const world::Command& command) {
  const auto read_status = [index = action.index()](const world::World& world) {
    const auto& results = world.get_events().results;
    const auto result = std::ranges::find(results, index, &world::CommandResult::index);
    return Bytes(
        1, static_cast<char>(result == results.end() ? world::CommandStatus::kOk : result->status));
  };
  const auto respond = [call, action, command](const Result<Bytes>& bytes) {
    const auto status =
        bytes ? std::optional(static_cast<world::CommandStatus>(bytes->front())) : std::nullopt;
    call->respond(api::make_action_response(action, status).map_error([&](Error error) {
      // Programs read the status from the end of the message.
      error.message =
          fmt::format("{}; {}", explain_declined_action(command, *status), error.message);
      return error;
    }));
  };
  const Tick tick{action.tick()};
  verification_waiter_.require_tick(
      call->arena_id, tick, [=, this](const Result<pb::ArenaDescription>& arena) {
        if (arena && arena->verified_tick() >= tick.value) {
          ReplayRequest request = make_replay_request(*call, tick);
          request.needs_events = true;
          replays_.read_world(call->claims, std::move(request), read_status, respond);
        } else {
          call->respond(api::make_action_response(action, std::nullopt));
        }
      });
}

Result<void> AccessEndpoints::inspect_controls(const CallPointer& call) {
  return inspect_world(call, api::format_controls);
}

Result<void> AccessEndpoints::inspect_objects(const CallPointer& call) {
  return inspect_world(call, api::format_object_details);
}

Result<void> AccessEndpoints::export_scene(const CallPointer& call) {
  return inspect_world(call, [](const world::World& world) {
    return find_current_scene(world).and_then([&](ByteView) { return scene::export_scene(world); });
  });
}

Result<void> AccessEndpoints::inspect_world(const CallPointer& call,
                                            const ReplayJobs::WorldReader& format) {
  const auto respond = [call](Result<Bytes> body) {
    call->respond(body.map([](Bytes& text) {
      return api::make_binary_response("application/json", std::move(text));
    }));
  };
  const Tick tick = get_current_tick(call->arena);
  verification_waiter_.require_tick(
      call->arena_id, tick, [=, this](const Result<pb::ArenaDescription>& arena) {
        if (arena) {
          replays_.read_world(call->claims, make_replay_request(*call, {arena->verified_tick()}),
                              format, respond);
        } else {
          respond(tl::unexpected(arena.error()));
        }
      });
  return {};
}

}  // namespace tickarena
