#include "history/records/access_records.hpp"

#include <algorithm>
#include <limits>
#include <set>
#include <utility>

#include "history/records/history_chunk.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena {
namespace {

/// The sender of the commands that come from the HTTP API. No participant has this id.
constexpr uint32_t kApiParticipantId = std::numeric_limits<uint32_t>::max();
/// A gateway repeats a request for 5 s, so this many actions in that time are told apart.
constexpr int kRecentActionCountMax = 256;
/// A further action for the same tick is refused with kOverloaded.
constexpr int kTickActionCountMax = 16;

const pb::ShareLink* find_link(const pb::ArenaRecord& arena, uint64_t link_id) {
  const auto& links = arena.access().links();
  const auto link = std::partition_point(
      links.begin(), links.end(), [&](const auto& other) { return other.link_id() < link_id; });
  return link != links.end() && link->link_id() == link_id ? &*link : nullptr;
}

pb::ShareLink* find_link_to_change(pb::ArenaRecord& arena, uint64_t link_id) {
  return const_cast<pb::ShareLink*>(find_link(arena, link_id));
}

pb::SavedAction schedule_command(pb::ArenaRecord& arena, const Bytes& payload) {
  pb::LoggedTick& tick = get_scheduled_tick(arena, get_committed_tick(arena).next().value);
  pb::SavedAction action;
  action.set_tick(tick.tick());
  action.set_index(tick.commands_size());
  pb::LoggedCommand& command = *tick.add_commands();
  command.set_participant_id(kApiParticipantId);
  command.set_is_teacher(true);
  command.set_data(payload);
  return action;
}

void schedule_object_removal(pb::ArenaRecord& arena, int participant_index, bool is_blocked) {
  const ParticipantId participant_id{static_cast<uint32_t>(participant_index + 1)};
  schedule_command(
      arena, world::encode_command(world::RemoveParticipantCommand{participant_id, is_blocked}));
}

void uncount_link_participant(pb::ArenaRecord& arena, uint64_t link_id) {
  if (pb::ShareLink* link = find_link_to_change(arena, link_id)) {
    link->set_participant_count(link->participant_count() - 1);
  }
}

Result<pb::ShareLink> create_link(pb::ArenaRecord& arena, const pb::AccessChange& change) {
  pb::ArenaAccess& access = *arena.mutable_access();
  auto& links = *access.mutable_links();
  for (const pb::ShareLink& link : links) {
    if (link.idempotency_key() == change.idempotency_key()) {
      return link;
    }
  }
  pb::ShareLink link = change.created_link();
  pb::CallerIdentity creator;
  creator.set_link_id(link.parent_link_id());
  TICKARENA_RETURN_IF_ERROR(check_caller(arena, creator));
  const bool is_full = links.size() >= kLinkCountMax;
  links.erase(std::remove_if(links.begin(), links.end(),
                             [&](const pb::ShareLink& other) {
                               return other.expires_at_unix_s() < link.created_at_unix_s() ||
                                      (is_full && other.is_revoked());
                             }),
              links.end());
  if (links.size() >= kLinkCountMax) {
    return make_error(ErrorCode::kLimitExceeded,
                      "arena_id={} has the maximum of {} valid links; revoke one", arena.arena_id(),
                      kLinkCountMax);
  }
  access.set_last_link_id(access.last_link_id() + 1);
  link.set_link_id(access.last_link_id());
  link.set_idempotency_key(change.idempotency_key());
  return *links.Add() = std::move(link);
}

Result<void> revoke_link(pb::ArenaRecord& arena, const pb::LinkRevocation& revocation) {
  if (find_link(arena, revocation.link_id()) == nullptr) {
    return make_error(ErrorCode::kNotFound, "arena_id={} has no link_id={}", arena.arena_id(),
                      revocation.link_id());
  }
  arena.mutable_access()->set_has_revocations(true);
  // A link follows its parent, so one pass finds all descendants.
  std::set<uint64_t> revoked_ids = {revocation.link_id()};
  for (pb::ShareLink& link : *arena.mutable_access()->mutable_links()) {
    if (link.link_id() == revocation.link_id() || revoked_ids.contains(link.parent_link_id())) {
      link.set_is_revoked(true);
      revoked_ids.insert(link.link_id());
    }
  }
  for (int index = 0; revocation.removes_objects() && index < arena.participants_size(); ++index) {
    pb::ParticipantRecord& participant = *arena.mutable_participants(index);
    if (revoked_ids.contains(participant.link_id()) && !participant.is_teacher() &&
        !participant.is_removed()) {
      participant.set_is_removed(true);
      schedule_object_removal(arena, index, /*is_blocked=*/true);
    }
  }
  return {};
}

Result<void> remove_student(pb::ArenaRecord& arena, uint32_t participant_id) {
  if (participant_id == 0 || std::cmp_greater(participant_id, arena.participants_size())) {
    return make_error(ErrorCode::kNotFound, "arena_id={} has no participant_id={}",
                      arena.arena_id(), participant_id);
  }
  const auto index = static_cast<int>(participant_id - 1);
  pb::ParticipantRecord& participant = *arena.mutable_participants(index);
  if (participant.is_teacher() || participant.subject() == arena.properties().owner()) {
    return make_error(ErrorCode::kConflict,
                      "participant_id={} is a teacher; revoke their link or account instead",
                      participant_id);
  }
  if (participant.is_removed()) {
    return {};
  }
  if (arena.access().removed_subjects_size() >= kRemovedSubjectCountMax) {
    return make_error(ErrorCode::kLimitExceeded,
                      "arena_id={} has the maximum of {} removed students; revoke the link instead",
                      arena.arena_id(), kRemovedSubjectCountMax);
  }
  participant.set_is_removed(true);
  arena.mutable_access()->add_removed_subjects(participant.subject());
  arena.mutable_access()->set_has_revocations(true);
  if (!participant.is_cleared()) {
    uncount_link_participant(arena, participant.link_id());
  }
  schedule_object_removal(arena, index, /*is_blocked=*/true);
  return {};
}

void clear_students(pb::ArenaRecord& arena, const pb::ParticipantIdList& students) {
  for (const uint32_t participant_id : students.ids()) {
    if (participant_id == 0 || std::cmp_greater(participant_id, arena.participants_size())) {
      continue;
    }
    const auto index = static_cast<int>(participant_id - 1);
    pb::ParticipantRecord& participant = *arena.mutable_participants(index);
    if (!participant.is_removed() && !participant.is_cleared()) {
      participant.set_is_cleared(true);
      uncount_link_participant(arena, participant.link_id());
      schedule_object_removal(arena, index, /*is_blocked=*/false);
    }
  }
}

Result<pb::SavedAction> save_action(pb::ArenaRecord& arena, const pb::AccessChange& change) {
  auto& actions = *arena.mutable_access()->mutable_recent_actions();
  int tick_action_count = 0;
  for (const pb::SavedAction& action : actions) {
    if (action.idempotency_key() == change.idempotency_key()) {
      return action;
    }
    tick_action_count += action.tick() > get_committed_tick(arena).value ? 1 : 0;
  }
  if (arena.is_suspended()) {
    return make_error(ErrorCode::kSuspended, "arena_id={} is suspended", arena.arena_id());
  }
  if (tick_action_count >= kTickActionCountMax) {
    return make_error(ErrorCode::kOverloaded, "arena_id={} has {} actions waiting for a tick",
                      arena.arena_id(), tick_action_count);
  }
  if (actions.size() == kRecentActionCountMax) {
    actions.DeleteSubrange(0, 1);
  }
  pb::SavedAction action = schedule_command(arena, change.command());
  action.set_idempotency_key(change.idempotency_key());
  return *actions.Add() = std::move(action);
}

}  // namespace

Result<pb::AccessChangeResult> change_access(pb::ArenaRecord& arena,
                                             const pb::AccessChange& change) {
  pb::AccessChangeResult result;
  if (change.has_created_link()) {
    const Result<pb::ShareLink> link = create_link(arena, change);
    TICKARENA_RETURN_IF_ERROR(link);
    *result.mutable_link() = *link;
  } else if (change.has_command()) {
    const Result<pb::SavedAction> action = save_action(arena, change);
    TICKARENA_RETURN_IF_ERROR(action);
    *result.mutable_action() = *action;
  } else if (change.has_keeps_running()) {
    if (change.keeps_running() && arena.is_suspended()) {
      return make_error(ErrorCode::kConflict, "arena_id={} is {} and cannot run", arena.arena_id(),
                        arena.properties().is_imported() ? "imported" : "suspended");
    }
    arena.set_keeps_running(change.keeps_running());
  } else if (change.has_cleared_students()) {
    clear_students(arena, change.cleared_students());
  } else if (change.has_link_revocation()) {
    TICKARENA_RETURN_IF_ERROR(revoke_link(arena, change.link_revocation()));
  } else {
    TICKARENA_RETURN_IF_ERROR(remove_student(arena, change.removed_participant_id()));
  }
  return result;
}

Result<void> check_caller(const pb::ArenaRecord& arena, const pb::CallerIdentity& caller) {
  if (const pb::ShareLink* link = find_link(arena, caller.link_id());
      caller.link_id() != 0 && (link == nullptr || link->is_revoked())) {
    return make_error(ErrorCode::kTokenRevoked, "link_id={} was revoked", caller.link_id());
  }
  if (std::ranges::count(arena.access().removed_subjects(), caller.subject()) != 0) {
    return make_error(ErrorCode::kTokenRevoked, "a teacher removed this student from arena_id={}",
                      arena.arena_id());
  }
  return {};
}

Result<void> check_link_limit(const pb::ArenaRecord& arena, uint64_t link_id,
                              size_t participant_count) {
  if (const pb::ShareLink* link = find_link(arena, link_id);
      link != nullptr && participant_count >= link->participant_limit()) {
    return make_error(ErrorCode::kLimitExceeded, "link_id={} has reached participant_limit={}",
                      link_id, link->participant_limit());
  }
  return {};
}

Result<void> count_link_participant(pb::ArenaRecord& arena, uint64_t link_id,
                                    const pb::SessionOpening& opening) {
  pb::ShareLink* link = find_link_to_change(arena, link_id);
  if (link == nullptr) {
    return {};
  }
  if (!opening.limits_connected_participants()) {
    TICKARENA_RETURN_IF_ERROR(check_link_limit(arena, link_id, link->participant_count()));
  }
  if (link->participant_count() >= kLinkParticipantCountMax) {
    return make_error(ErrorCode::kLimitExceeded,
                      "link_id={} has the maximum of {} participants; clear the offline students",
                      link_id, kLinkParticipantCountMax);
  }
  link->set_participant_count(link->participant_count() + 1);
  return {};
}

pb::ArenaRevocations describe_revocations(const pb::ArenaRecord& arena) {
  pb::ArenaRevocations revocations;
  revocations.set_arena_id(arena.arena_id());
  revocations.set_last_link_id(arena.access().last_link_id());
  for (const pb::ShareLink& link : arena.access().links()) {
    if (!link.is_revoked()) {
      revocations.add_valid_link_ids(link.link_id());
    }
  }
  *revocations.mutable_removed_subjects() = arena.access().removed_subjects();
  return revocations;
}

}  // namespace tickarena
