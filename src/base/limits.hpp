#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.hpp"

/// Limits that more than one role relies on. Physical limits are in physics/limits.hpp.
namespace tickarena::limits {

/// Encoded size of one command; a larger one is refused with kTooLarge.
inline constexpr size_t kCommandBytesMax = 256;
/// Sustained command rate of one identity in one arena; the excess is refused with kRateLimited.
inline constexpr uint32_t kCommandsPerSecondMax = 30;
/// Token bucket capacity of the rate limit, which absorbs network bunching and resent commands.
inline constexpr uint32_t kCommandBurstMax = 90;
/// Commands of one session that may lack an outcome.
inline constexpr uint32_t kUnresolvedCommandCountMax = 512;
/// Distance by which a command's target tick may exceed the newest closed tick.
inline constexpr uint32_t kScheduleAheadTicksMax = 2 * kTicksPerSecond;
/// A viewer whose newest tick may be older than this is stale.
inline constexpr Duration kStaleAge = 250ms;
/// The replicas of an awake arena that count toward its majority.
inline constexpr size_t kReplicaCount = 3;
/// A restore refuses a greater id, so that ids stay exact as JSON numbers.
inline constexpr uint64_t kArenaIdMax = uint64_t{1} << 52;
/// Size of a scene document.
inline constexpr size_t kSceneBytesMax = size_t{2} << 20;

}  // namespace tickarena::limits
