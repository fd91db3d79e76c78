#pragma once

#include "base/error.hpp"
#include "proto/partition.pb.h"

/// The replicated share links, removals and teacher actions of an arena.
namespace tickarena {

/// A further link replaces an expired or revoked one, or is refused with kLimitExceeded.
inline constexpr int kLinkCountMax = 1'000;
/// The participants of one link, offline ones included, so that its holder cannot use up the
/// arena's ids. A further one is refused with kLimitExceeded.
inline constexpr uint32_t kLinkParticipantCountMax = 4'096;
/// As many as the world can block. A further removal is refused with kLimitExceeded.
inline constexpr int kRemovedSubjectCountMax = 4'096;

/// Begins the idempotency key of a change that its client may repeat at any later time. Gateways
/// use it from cluster version 6 on, because the nodes of version 5 forget an action after 6 s.
inline constexpr std::string_view kClientKeyPrefix = "client-";

/// The length of such a key without kClientKeyPrefix. No other key has it.
inline constexpr size_t kClientKeyHashLength = 32;

/// Rewrites `change` before its proposal, so that the client keys without kClientKeyPrefix are
/// recognized like those with it, also after the finalization. Every release applies the result
/// alike.
void adapt_to_unprefixed_keys(const pb::ArenaRecord& arena, pb::AccessChange& change);

/// Applies a committed change other than one of programs. Its world commands are scheduled for the
/// arena's next ticks, so they are as durable as the change itself.
Result<pb::AccessChangeResult> change_access(pb::ArenaRecord& arena,
                                             const pb::AccessChange& change);

/// Fails with kTokenRevoked if the caller was removed or its link was revoked.
[[nodiscard]] Result<void> check_caller(const pb::ArenaRecord& arena,
                                        const pb::CallerIdentity& caller);
/// Fails with kLimitExceeded if `participant_count` has reached the link's participant_limit.
/// Accepts `link_id` 0.
[[nodiscard]] Result<void> check_link_limit(const pb::ArenaRecord& arena, uint64_t link_id,
                                            size_t participant_count);
/// Counts a new or returning participant of a link, or fails with kLimitExceeded. Accepts
/// `link_id` 0.
[[nodiscard]] Result<void> count_link_participant(pb::ArenaRecord& arena, uint64_t link_id,
                                                  const pb::SessionOpening& opening);

[[nodiscard]] pb::ArenaRevocations describe_revocations(const pb::ArenaRecord& arena);

/// Returns the command to log for `payload`: a claim of a rover gains the team of the sender's
/// link.
[[nodiscard]] std::string apply_link_team(const pb::ArenaRecord& arena, uint64_t link_id,
                                          const std::string& payload);

}  // namespace tickarena
