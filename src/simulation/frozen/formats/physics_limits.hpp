#pragma once

#include <cstdint>

#include "simulation/frozen/formats/units.hpp"

/// What the stepper accepts. Within these limits no arithmetic overflows and the work of one step
/// is bounded. They are part of the engine version.
namespace tickarena::frozen::physics {

/// Bodies of all types in one engine.
inline constexpr uint32_t kBodyCountMax = 8192;
inline constexpr uint32_t kJointCountMax = 5120;
/// Joints of one dynamic or kinematic body.
inline constexpr uint32_t kJointsPerBodyMax = 16;
/// A body is refused if this many bodies already contain its position.
inline constexpr uint32_t kStackedBodyCountMax = 32;
inline constexpr uint32_t kPolygonVertexCountMax = 8;

/// Magnitude of each coordinate of a body's position. A body that reaches it stops there.
inline constexpr Fixed kCoordinateMax = to_fixed(500);
/// Radius of a circle, half extent of a box, or distance from a polygon's centroid to an edge.
inline constexpr Fixed kHalfExtentMin = to_fixed(0.05);
/// Radius, half extent, or vertex coordinate magnitude of a dynamic or kinematic body.
inline constexpr Fixed kMovingHalfExtentMax = to_fixed(10);
/// The same for a static body.
inline constexpr Fixed kStaticHalfExtentMax = to_fixed(250);
inline constexpr Fixed kPolygonEdgeLengthMin = to_fixed(0.02);

inline constexpr Fixed kDensityMin = to_fixed(0.1);
inline constexpr Fixed kDensityMax = to_fixed(1000);
inline constexpr Fixed kFrictionMax = to_fixed(2);
inline constexpr Fixed kRestitutionMax = kFixedOne;

/// Magnitude of each component of a velocity. The stepper caps them at this value.
inline constexpr Fixed kSpeedMax = to_fixed(60);
/// The stepper also caps the angular speed so that no point of a body turns faster than kSpeedMax.
/// From version 3 on, that is the only cap of a circle.
inline constexpr Fixed kAngularSpeedMax = to_fixed(100);
/// Magnitude of each component of gravity.
inline constexpr Fixed kGravityMax = to_fixed(100);
inline constexpr Fixed kDampingMax = to_fixed(30);

/// Magnitude of each force component and of a torque.
inline constexpr Force kForceMax = to_force(30'000);
/// Magnitude of each wheel speed of Engine::apply_drive().
inline constexpr Fixed kWheelSpeedMax = to_fixed(10);
/// Acceleration that a rover's wheels can transmit.
inline constexpr Fixed kTractionAcceleration = to_fixed(25);

/// Magnitude of each coordinate of a joint's anchor on a dynamic or kinematic body.
inline constexpr Fixed kAnchorOffsetMax = to_fixed(15);
/// Length of a distance joint or spring, and magnitude of a prismatic joint's limits.
inline constexpr Fixed kJointLengthMax = to_fixed(50);
/// Magnitude of a revolute joint's limits, in radians.
inline constexpr Fixed kJointAngleLimitMax = to_fixed(3);
inline constexpr Fixed kSpringFrequencyMin = to_fixed(0.1);
inline constexpr Fixed kSpringFrequencyMax = to_fixed(30);
inline constexpr Fixed kSpringDampingRatioMax = to_fixed(10);

inline constexpr Fixed kRayLengthMax = to_fixed(100);

}  // namespace tickarena::frozen::physics
