#include "roles/sequencer/administration/roster_service.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "history/records/history_chunk.hpp"

namespace tickarena {

RosterService::RosterService(LeaderContext& context, const LiveArenas& live_arenas)
    : context_(context),
      live_arenas_(live_arenas),
      // An answer to a query of an earlier term matches no query of this one.
      last_query_id_(context.term.value << 32) {
  expect_reconnections();
}

void RosterService::expect_reconnections() {
  const Instant now = context_.node.environment.get_time();
  std::erase_if(context_.reconnect_deadlines,
                [&](const auto& entry) { return entry.second <= now; });
  for (const auto& [arena_id, arena] : context_.state.get_arenas()) {
    // Hibernation discards the sessions.
    if (arena.is_awake() || live_arenas_.contains(arena_id) ||
        std::ranges::any_of(arena.participants(), &pb::ParticipantRecord::sessions_size)) {
      context_.reconnect_deadlines[arena_id] = now + RouterOutageTracker::kReconnectTimeout;
    }
  }
}

void RosterService::request_roster(ArenaId arena_id, const ArenaResponder& responder) {
  start_query(arena_id, {.responder = responder});
}

void RosterService::request_offline_students(const pb::OfflineStudentsRequest& request,
                                             const ArenaResponder& responder) {
  start_query({request.arena_id()}, {.responder = responder, .offline_request = request});
}

void RosterService::handle_disconnection(NodeId node_id) {
  if (client_node_ids_.erase(node_id) != 0) {
    expect_reconnections();
  }
}

void RosterService::start_query(ArenaId arena_id, Query query) {
  const Instant now = context_.node.environment.get_time();
  query.deadline = now + kTimeout;
  query.presence.set_arena_id(arena_id.value);
  if (const auto live = live_arenas_.find(arena_id); live != live_arenas_.end()) {
    const std::vector<NodeId>& router_ids = live->second.get_watcher_ids();
    query.awaited_router_ids.insert(router_ids.begin(), router_ids.end());
  }
  if (answer_query(query, now)) {
    return;
  }
  if (queries_.size() >= kQueryCountMax) {
    query.responder.send(make_error(ErrorCode::kOverloaded,
                                    "partition_id={} has {} roster requests", context_.partition_id,
                                    kQueryCountMax));
    return;
  }
  query.presence.set_query_id(++last_query_id_);
  for (const NodeId router_id : query.awaited_router_ids) {
    *context_.node.watch_updates.get_message(router_id).add_presence_queries() = query.presence;
  }
  queries_.emplace(last_query_id_, std::move(query));
}

bool RosterService::answer_query(const Query& query, Instant now) const {
  const bool can_wait = now < query.deadline;
  if (can_wait && !query.awaited_router_ids.empty()) {
    return false;
  }
  Result<pb::ArenaResponse> response =
      query.offline_request ? list_offline_students(query) : build_roster(query.presence);
  // A student who moves to another router has no connection for a moment.
  if (can_wait && response && !response->offline_students().ids().empty()) {
    return false;
  }
  query.responder.send(std::move(response));
  return true;
}

void RosterService::add_presence(NodeId router_id, const pb::Presence& presence) {
  const auto entry = queries_.find(presence.query_id());
  if (entry == queries_.end() || entry->second.awaited_router_ids.erase(router_id) == 0) {
    return;
  }
  Query& query = entry->second;
  const uint32_t spectator_count = query.presence.spectator_count() + presence.spectator_count();
  query.presence.MergeFrom(presence);
  query.presence.set_spectator_count(spectator_count);
  if (answer_query(query, context_.node.environment.get_time())) {
    queries_.erase(entry);
  }
}

void RosterService::expire_queries(Instant now) {
  while (!queries_.empty() && queries_.begin()->second.deadline <= now &&
         answer_query(queries_.begin()->second, now)) {
    queries_.erase(queries_.begin());
  }
}

Result<pb::ArenaResponse> RosterService::list_offline_students(const Query& query) const {
  const pb::Presence& presence = query.presence;
  const ArenaId arena_id{presence.arena_id()};
  const pb::ArenaRecord* arena = context_.state.find_arena(arena_id);
  if (arena == nullptr) {
    return context_.state.make_lookup_error(arena_id);
  }
  const auto live = live_arenas_.find(arena_id);
  std::set<uint64_t> viewer_hashes(presence.live_subject_hashes().begin(),
                                   presence.live_subject_hashes().end());
  viewer_hashes.insert(presence.stale_subject_hashes().begin(),
                       presence.stale_subject_hashes().end());
  const pb::OfflineStudentsRequest& request = query.offline_request.value();
  pb::ArenaResponse response;
  pb::ParticipantIdList& students = *response.mutable_offline_students();
  for (int index = 0; index < arena->participants_size(); ++index) {
    const pb::ParticipantRecord& participant = arena->participants(index);
    const auto id = static_cast<uint32_t>(index + 1);
    const auto& selected_ids = request.selection().ids();
    const bool is_selected = !request.has_selection() ||
                             std::binary_search(selected_ids.begin(), selected_ids.end(), id);
    if (is_selected && !participant.is_teacher() && !participant.is_removed() &&
        !participant.is_cleared() && !viewer_hashes.contains(hash_bytes(participant.subject())) &&
        (live == live_arenas_.end() || !live->second.get_sessions().is_connected({id}))) {
      students.add_ids(id);
    }
  }
  const Instant now = context_.node.environment.get_time();
  const RouterOutageTracker& outages = context_.node.router_outages;
  // This applies to all arenas, since they may hibernate while their students wait for a router.
  if (!students.ids().empty() && now < outages.get_return_deadline() &&
      outages.get_awaited_router_id()) {
    return make_error(ErrorCode::kUnavailable,
                      "{} students of arena_id={} may be connected to the unreachable router "
                      "node_id={}; try again {} s after it has returned or was drained",
                      students.ids_size(), arena_id, *outages.get_awaited_router_id(),
                      RouterOutageTracker::kRouterReturnTimeout / 1s);
  }
  if (!students.ids().empty() &&
      (context_.may_students_reconnect(arena_id) || !query.awaited_router_ids.empty())) {
    return make_error(ErrorCode::kUnavailable,
                      "{} students of arena_id={} may be reconnecting after the failure of a node",
                      students.ids_size(), arena_id);
  }
  return response;
}

Result<pb::ArenaResponse> RosterService::build_roster(const pb::Presence& presence) const {
  const ArenaId arena_id{presence.arena_id()};
  const pb::ArenaRecord* arena = context_.state.find_arena(arena_id);
  if (arena == nullptr) {
    return make_arena_not_found_error(arena_id);
  }
  const auto live = live_arenas_.find(arena_id);
  const std::set<uint64_t> live_hashes(presence.live_subject_hashes().begin(),
                                       presence.live_subject_hashes().end());
  const std::set<uint64_t> stale_hashes(presence.stale_subject_hashes().begin(),
                                        presence.stale_subject_hashes().end());
  pb::ArenaResponse response;
  pb::Roster& roster = *response.mutable_roster();
  roster.set_spectator_count(presence.spectator_count());
  const Tick session_tick = live == live_arenas_.end()
                                ? get_committed_tick(*arena)
                                : live->second.get_sessions().get_controls_tick();
  const auto& actions = arena->access().recent_actions();
  roster.set_controls_tick(
      std::max(session_tick.value, actions.empty() ? 0 : actions.rbegin()->tick()));
  for (int index = arena->participants_size() - 1; index >= 0; --index) {
    const pb::ParticipantRecord& participant = arena->participants(index);
    const ParticipantId participant_id{static_cast<uint32_t>(index + 1)};
    const uint64_t hash = hash_bytes(participant.subject());
    pb::ParticipantStatus status = pb::PARTICIPANT_STATUS_OFFLINE;
    if (live_hashes.contains(hash)) {
      status = pb::PARTICIPANT_STATUS_LIVE;
    } else if (stale_hashes.contains(hash) ||
               (live != live_arenas_.end() &&
                live->second.get_sessions().is_connected(participant_id))) {
      status = pb::PARTICIPANT_STATUS_STALE;
    } else if (participant.is_cleared() ||
               roster.participants_size() >= kListedParticipantCountMax) {
      continue;
    }
    pb::RosterEntry& entry = *roster.add_participants();
    entry.set_participant_id(participant_id.value);
    entry.set_name(participant.name());
    entry.set_subject(participant.subject());
    entry.set_is_teacher(participant.is_teacher());
    entry.set_link_id(participant.link_id());
    entry.set_status(participant.is_removed() ? pb::PARTICIPANT_STATUS_REMOVED : status);
  }
  std::reverse(roster.mutable_participants()->pointer_begin(),
               roster.mutable_participants()->pointer_end());
  return response;
}

pb::ArenaResponse list_participant_names(const pb::ArenaRecord& arena,
                                         const pb::ParticipantNamesRequest& request) {
  constexpr int kPageSize = 2000;
  pb::ArenaResponse response;
  pb::ParticipantNames& page = *response.mutable_participant_names();
  if (request.lists_approved_names()) {
    *page.mutable_approved_names() = arena.access().approved_names();
    return response;
  }
  int64_t index = request.after_participant_id();
  for (; index < arena.participants_size() && page.names_size() < kPageSize; ++index) {
    page.add_names(arena.participants(static_cast<int>(index)).name());
  }
  page.set_has_more(index < arena.participants_size());
  return response;
}

}  // namespace tickarena
