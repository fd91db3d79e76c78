#pragma once

#include <cstdint>

#include "simulation/formats/physics_limits.hpp"

/// The limits of an arena. They decide command results, so they are part of the engine version.
namespace tickarena::world {

/// A spawn fails once the arena has this many dynamic bodies, rovers included.
inline constexpr uint32_t kDynamicBodyCountMax = 5000;
/// Static and kinematic bodies together.
inline constexpr uint32_t kNonDynamicBodyCountMax = 2000;
/// Rovers are admitted to a full arena too, so that spawning cannot lock a student out.
inline constexpr uint32_t kRoverCountMax = 1000;
static_assert(kDynamicBodyCountMax + kNonDynamicBodyCountMax + kRoverCountMax <=
              physics::kBodyCountMax);

/// Duration of a force, drive or drag command.
inline constexpr uint8_t kHoldTicksMax = 120;
/// Forces, drives and drags held at once in one arena; a further one fails with kArenaFull.
inline constexpr uint32_t kHoldCountMax = 8192;
/// Bodies on which one participant holds a force, drive or drag at once; a further one fails with
/// kQuotaExceeded.
inline constexpr uint32_t kHoldsPerParticipantMax = 16;
/// What a drag gives its body, besides carrying its weight.
inline constexpr physics::Fixed kDragSpeedMax = physics::to_fixed(20);
inline constexpr physics::Fixed kDragAccelerationMax = physics::to_fixed(50);
/// Radius, half extent or vertex coordinate of a body that a student spawns.
inline constexpr physics::Fixed kStudentHalfExtentMax = physics::to_fixed(2);
/// Every participant of an arena has an id up to this one, and can be blocked.
inline constexpr uint32_t kParticipantIdMax = 65'536;
/// A reset recreates every body, which takes longer than a tick in a full arena.
inline constexpr uint32_t kResetIntervalTicks = 60;

}  // namespace tickarena::world
