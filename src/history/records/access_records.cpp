#include "history/records/access_records.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/hash.hpp"
#include "base/time.hpp"
#include "history/records/history_chunk.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena {
namespace {

/// The sender of the commands that come from the HTTP API. No participant has this id.
constexpr uint32_t kApiParticipantId = std::numeric_limits<uint32_t>::max();
/// Entries of version 1 keep this many actions, whatever their age. Later ones keep those among
/// them whose key has kClientKeyPrefix.
constexpr int kRecentActionCountMax = 256;
/// An action's key is kept for this many ticks, and an older request is refused with kOverloaded.
/// A gateway repeats a request for 5 s.
constexpr uint64_t kActionRetentionTickCount = 6 * kTicksPerSecond;
/// Further removals go to later ticks, so that a tick stays within the limit of an import.
constexpr int kTickRemovalCountMax = 4'096;
/// A further action for the same tick is refused with kOverloaded.
constexpr int kTickActionCountMax = 16;
/// With fewer unexpired actions than this, those of the uncommitted ticks cannot raise their number
/// to kRecentActionCountMax.
constexpr int kBurstActionCountMin = kRecentActionCountMax - 10 * kTickActionCountMax;
/// Beyond this, withdrawn names are forgotten, and then further names are refused.
constexpr size_t kApprovedNameCountMax = 2'000;

const pb::ShareLink* find_link(const pb::ArenaRecord& arena, uint64_t link_id) {
  const auto& links = arena.access().links();
  const auto link = std::partition_point(
      links.begin(), links.end(), [&](const auto& other) { return other.link_id() < link_id; });
  return link != links.end() && link->link_id() == link_id ? &*link : nullptr;
}

pb::ShareLink* find_link_to_change(pb::ArenaRecord& arena, uint64_t link_id) {
  return const_cast<pb::ShareLink*>(find_link(arena, link_id));
}

/// Releases without nonces gave the same arena and link ids to every cluster.
bool matches_nonce(const pb::ShareLink& link, uint64_t nonce) {
  return nonce == link.nonce() ||
         (link.nonce() == 0 && std::cmp_equal(nonce, link.expires_at_unix_s()));
}

tl::unexpected<Error> make_revoked_link_error(uint64_t link_id) {
  return make_error(ErrorCode::kTokenRevoked, "link_id={} was revoked", link_id);
}

pb::SavedAction schedule_command(pb::ArenaRecord& arena, Tick target_tick, const Bytes& payload) {
  pb::LoggedTick& tick = get_scheduled_tick(arena, target_tick.value);
  pb::SavedAction action;
  action.set_tick(tick.tick());
  action.set_index(tick.commands_size());
  pb::LoggedCommand& command = *tick.add_commands();
  command.set_participant_id(kApiParticipantId);
  command.set_is_teacher(true);
  command.set_data(payload);
  return action;
}

void schedule_object_removal(pb::ArenaRecord& arena, int participant_index, bool is_blocked,
                             uint32_t entry_version) {
  Tick tick = get_committed_tick(arena).next();
  while (entry_version >= 2 &&
         get_scheduled_tick(arena, tick.value).commands_size() >= kTickRemovalCountMax) {
    tick = tick.next();
  }
  const ParticipantId participant_id{static_cast<uint32_t>(participant_index + 1)};
  schedule_command(
      arena, tick,
      world::encode_command(world::RemoveParticipantCommand{participant_id, is_blocked}));
}

void uncount_link_participant(pb::ArenaRecord& arena, uint64_t link_id) {
  if (pb::ShareLink* link = find_link_to_change(arena, link_id)) {
    link->set_participant_count(link->participant_count() - 1);
  }
}

/// The rule of version 1. Erases the links that expired before `unix_s` and, from a full list, the
/// revoked ones. Returns the number of the others.
int prune_links(pb::ArenaAccess& access, int64_t unix_s) {
  auto& links = *access.mutable_links();
  const bool is_full = links.size() >= kLinkCountMax;
  links.erase(std::remove_if(links.begin(), links.end(),
                             [&](const pb::ShareLink& link) {
                               return link.expires_at_unix_s() < unix_s ||
                                      (is_full && link.is_revoked());
                             }),
              links.end());
  return links.size();
}

/// Erases one link from a full list: a revoked one, or else the one that expired first. So a
/// `unix_s` that is ahead erases no valid link while there is another choice. A parent stays,
/// because revocations reach its descendants through it. Returns the number of valid links.
int evict_link(pb::ArenaAccess& access, int64_t unix_s) {
  auto& links = *access.mutable_links();
  const auto get_end_time = [](const pb::ShareLink& link) {
    return link.is_revoked() ? std::numeric_limits<int64_t>::min() : link.expires_at_unix_s();
  };
  std::set<uint64_t> parent_ids;
  std::optional<int> evicted_index;
  int valid_count = 0;
  for (int index = links.size() - 1; index >= 0; --index) {
    const pb::ShareLink& link = links[index];
    if (get_end_time(link) >= unix_s) {
      ++valid_count;
    } else if (!parent_ids.contains(link.link_id()) &&
               (!evicted_index || get_end_time(link) <= get_end_time(links[*evicted_index]))) {
      evicted_index = index;
    }
    parent_ids.insert(link.parent_link_id());
  }
  if (evicted_index && links.size() >= kLinkCountMax) {
    links.DeleteSubrange(*evicted_index, 1);
  }
  return valid_count;
}

Result<pb::ShareLink> create_link(pb::ArenaRecord& arena, const pb::AccessChange& change,
                                  uint32_t entry_version) {
  pb::ArenaAccess& access = *arena.mutable_access();
  auto& links = *access.mutable_links();
  for (const pb::ShareLink& link : links) {
    if (link.idempotency_key() == change.idempotency_key()) {
      return link;
    }
  }
  pb::ShareLink link = change.created_link();
  const pb::ShareLink* parent = find_link(arena, link.parent_link_id());
  if (link.parent_link_id() != 0 && (parent == nullptr || parent->is_revoked())) {
    return make_revoked_link_error(link.parent_link_id());
  }
  const int64_t unix_s =
      change.has_eviction_unix_s() ? change.eviction_unix_s() : link.created_at_unix_s();
  const int link_count =
      entry_version >= 2 ? evict_link(access, unix_s) : prune_links(access, unix_s);
  if (link_count >= kLinkCountMax) {
    return make_error(ErrorCode::kLimitExceeded,
                      "arena_id={} has the maximum of {} valid links; revoke one", arena.arena_id(),
                      kLinkCountMax);
  }
  access.set_last_link_id(access.last_link_id() + 1);
  link.set_link_id(access.last_link_id());
  link.set_idempotency_key(change.idempotency_key());
  return *links.Add() = std::move(link);
}

Result<void> revoke_link(pb::ArenaRecord& arena, const pb::LinkRevocation& revocation,
                         uint32_t entry_version) {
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
      schedule_object_removal(arena, index, /*is_blocked=*/true, entry_version);
    }
  }
  return {};
}

Result<void> remove_student(pb::ArenaRecord& arena, uint32_t participant_id,
                            uint32_t entry_version) {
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
  schedule_object_removal(arena, index, /*is_blocked=*/true, entry_version);
  return {};
}

/// Returns true if the arena reached `revision` while the request for `change` was in progress.
bool is_concurrent(const pb::AccessChange& change, uint64_t revision) {
  return change.has_base_revision() && revision > change.base_revision();
}

void clear_students(pb::ArenaRecord& arena, const pb::AccessChange& change,
                    uint32_t entry_version) {
  for (const uint32_t participant_id : change.cleared_students().ids()) {
    if (participant_id == 0 || std::cmp_greater(participant_id, arena.participants_size())) {
      continue;
    }
    const auto index = static_cast<int>(participant_id - 1);
    pb::ParticipantRecord& participant = *arena.mutable_participants(index);
    if (!participant.is_removed() && !participant.is_cleared() &&
        !is_concurrent(change, participant.opened_revision())) {
      participant.set_is_cleared(true);
      uncount_link_participant(arena, participant.link_id());
      schedule_object_removal(arena, index, /*is_blocked=*/false, entry_version);
    }
  }
}

Result<pb::SavedAction> save_action(pb::ArenaRecord& arena, const pb::AccessChange& change,
                                    uint32_t entry_version) {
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
  const Tick committed_tick = get_committed_tick(arena);
  const auto is_expired = [&](uint64_t tick) {
    return tick + kActionRetentionTickCount < committed_tick.value;
  };
  if (change.has_base_tick() && is_expired(change.base_tick())) {
    return make_error(ErrorCode::kOverloaded,
                      "the action was sent at tick={} and reached the log only at tick={}",
                      change.base_tick(), committed_tick);
  }
  if (entry_version >= 2) {
    const auto expired_end = std::partition_point(
        actions.begin(), actions.end(),
        [&](const pb::SavedAction& saved) { return is_expired(saved.tick()); });
    const auto recent_begin =
        std::min(expired_end, actions.end() - std::min(actions.size(), kRecentActionCountMax));
    const auto excess_count = static_cast<int>(recent_begin - actions.begin());
    actions.erase(std::remove_if(recent_begin, expired_end,
                                 [](const pb::SavedAction& saved) {
                                   return !saved.idempotency_key().starts_with(kClientKeyPrefix);
                                 }),
                  expired_end);
    actions.DeleteSubrange(0, excess_count);
  } else if (actions.size() == kRecentActionCountMax) {
    actions.DeleteSubrange(0, 1);
  }
  pb::SavedAction action = schedule_command(arena, committed_tick.next(), change.command());
  action.set_idempotency_key(change.idempotency_key());
  return *actions.Add() = std::move(action);
}

Result<void> apply_settings(pb::ArenaRecord& arena, const pb::AccessChange& change,
                            uint32_t entry_version) {
  // The change is ordered before a concurrent one, so that a repeated copy cannot undo that one.
  if (is_concurrent(change, arena.access().settings_revision())) {
    return {};
  }
  if (change.keeps_running() && arena.is_suspended()) {
    return make_error(ErrorCode::kConflict, "arena_id={} is {} and cannot run", arena.arena_id(),
                      arena.properties().is_imported() ? "imported" : "suspended");
  }
  arena.set_keeps_running(change.keeps_running());
  if (entry_version >= 2) {
    arena.mutable_access()->set_settings_revision(get_revision(arena));
  }
  return {};
}

Result<void> approve_names(pb::ArenaRecord& arena, const pb::AccessChange& change) {
  std::map<uint32_t, pb::ApprovedName> entries;
  for (const pb::ApprovedName& entry : arena.access().approved_names().entries()) {
    entries[entry.participant_id()] = entry;
  }
  for (const pb::ApprovedName& requested : change.approved_names().entries()) {
    const uint32_t id = requested.participant_id();
    if (id == 0 || std::cmp_greater(id, arena.participants_size())) {
      return make_error(ErrorCode::kNotFound, "arena_id={} has no participant_id={}",
                        arena.arena_id(), id);
    }
    // As in apply_settings(), a repeated copy cannot undo a concurrent change.
    if (pb::ApprovedName& entry = entries[id]; !is_concurrent(change, entry.revision())) {
      entry = requested;
      entry.set_revision(get_revision(arena));
    }
  }
  if (entries.size() > kApprovedNameCountMax) {
    std::erase_if(entries, [](const auto& entry) { return entry.second.name().empty(); });
  }
  if (entries.size() > kApprovedNameCountMax) {
    return make_error(ErrorCode::kLimitExceeded,
                      "arena_id={} would have more than {} approved names", arena.arena_id(),
                      kApprovedNameCountMax);
  }
  pb::ApprovedNames& names = *arena.mutable_access()->mutable_approved_names();
  names.Clear();
  for (const auto& [id, entry] : entries) {
    names.set_hash(hash_bytes(entry.name(), names.hash() + id));
    *names.add_entries() = entry;
  }
  if (arena.is_suspended()) {
    return {};
  }
  const Tick tick = get_committed_tick(arena).next();
  const Bytes announcement = world::encode_command(world::AnnounceNamesCommand{});
  if (std::ranges::count(get_scheduled_tick(arena, tick.value).commands(), announcement,
                         &pb::LoggedCommand::data) == 0) {
    schedule_command(arena, tick, announcement);
  }
  return {};
}

}  // namespace

void adapt_to_unprefixed_keys(const pb::ArenaRecord& arena, pb::AccessChange& change) {
  const auto is_unprefixed = [](const auto& keyed) {
    return keyed.idempotency_key().size() == kClientKeyHashLength;
  };
  const auto& actions = arena.access().recent_actions();
  if (const std::string& key = change.idempotency_key();
      is_unprefixed(change) || key.starts_with(kClientKeyPrefix)) {
    // The first request may have been on the other side of the finalization.
    const std::string other_key = is_unprefixed(change) ? std::string(kClientKeyPrefix) + key
                                                        : key.substr(kClientKeyPrefix.size());
    const auto has_other_key = [&](const auto& keyed) {
      return keyed.idempotency_key() == other_key;
    };
    if ((change.has_command() && std::ranges::any_of(actions, has_other_key)) ||
        (change.has_created_link() && std::ranges::any_of(arena.access().links(), has_other_key))) {
      change.set_idempotency_key(other_key);
    }
  }
  // Selects the rule of version 1, which keeps the newest actions at any age. In a burst, that rule
  // would drop a key that a gateway still repeats.
  const auto is_unexpired = [&](const pb::SavedAction& action) {
    return action.tick() + kActionRetentionTickCount >= get_committed_tick(arena).value;
  };
  if (change.has_command() && actions.size() <= kRecentActionCountMax &&
      (is_unprefixed(change) || std::ranges::any_of(actions, is_unprefixed)) &&
      std::ranges::count_if(actions, is_unexpired) < kBurstActionCountMin) {
    change.clear_base_revision();
  }
}

Result<pb::AccessChangeResult> change_access(pb::ArenaRecord& arena,
                                             const pb::AccessChange& change) {
  // Changes have a base revision from format version 2 on.
  const uint32_t entry_version = change.has_base_revision() ? 2 : 1;
  pb::AccessChangeResult result;
  if (change.has_created_link()) {
    const Result<pb::ShareLink> link = create_link(arena, change, entry_version);
    TICKARENA_RETURN_IF_ERROR(link);
    *result.mutable_link() = *link;
  } else if (change.has_command()) {
    const Result<pb::SavedAction> action = save_action(arena, change, entry_version);
    TICKARENA_RETURN_IF_ERROR(action);
    *result.mutable_action() = *action;
  } else if (change.has_keeps_running()) {
    TICKARENA_RETURN_IF_ERROR(apply_settings(arena, change, entry_version));
  } else if (change.has_approved_names()) {
    TICKARENA_RETURN_IF_ERROR(approve_names(arena, change));
  } else if (change.has_cleared_students()) {
    clear_students(arena, change, entry_version);
  } else if (change.has_link_revocation()) {
    TICKARENA_RETURN_IF_ERROR(revoke_link(arena, change.link_revocation(), entry_version));
  } else {
    TICKARENA_RETURN_IF_ERROR(
        remove_student(arena, change.removed_participant_id(), entry_version));
  }
  return result;
}

Result<void> check_caller(const pb::ArenaRecord& arena, const pb::CallerIdentity& caller) {
  if (const pb::ShareLink* link = find_link(arena, caller.link_id());
      caller.link_id() != 0 &&
      (link == nullptr || link->is_revoked() || !matches_nonce(*link, caller.link_nonce()))) {
    return make_revoked_link_error(caller.link_id());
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

std::string apply_link_team(const pb::ArenaRecord& arena, uint64_t link_id,
                            const std::string& payload) {
  const bool is_claim = payload.size() == 1 && payload[0] == world::ClaimRoverCommand::kType;
  const pb::ShareLink* link = is_claim ? find_link(arena, link_id) : nullptr;
  if (link == nullptr || link->team() == 0) {
    return payload;
  }
  return world::encode_command(world::ClaimTeamRoverCommand{static_cast<uint8_t>(link->team())});
}

pb::ArenaRevocations describe_revocations(const pb::ArenaRecord& arena) {
  pb::ArenaRevocations revocations;
  revocations.set_arena_id(arena.arena_id());
  revocations.set_last_link_id(arena.access().last_link_id());
  for (const pb::ShareLink& link : arena.access().links()) {
    if (!link.is_revoked()) {
      revocations.add_valid_link_ids(link.link_id());
      revocations.add_valid_link_nonces(link.nonce());
      if (link.nonce() == 0) {
        (*revocations.mutable_expiry_times())[link.link_id()] = link.expires_at_unix_s();
      }
    }
  }
  *revocations.mutable_removed_subjects() = arena.access().removed_subjects();
  return revocations;
}

}  // namespace tickarena
