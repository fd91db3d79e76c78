#pragma once

#include <cstdint>

#include "base/error.hpp"

namespace tickarena::physics {

/// Selects the rules of the stepper. Any change to a result, hash or checkpoint byte of a released
/// version is a new version, and every released version stays supported.
using EngineVersion = uint32_t;

inline constexpr EngineVersion kOldestEngineVersion = 1;
/// The versions before this one run in simulation/frozen, and the others in one stepper.
inline constexpr EngineVersion kOldestCurrentVersion = 4;
inline constexpr EngineVersion kNewestEngineVersion = 5;
/// The version of new arenas.
inline constexpr EngineVersion kEngineVersion = kNewestEngineVersion;

[[nodiscard]] inline Result<void> validate_engine_version(EngineVersion version) {
  if (version < kOldestEngineVersion || version > kNewestEngineVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "engine_version={} is outside the supported range [{}, {}]", version,
                      kOldestEngineVersion, kNewestEngineVersion);
  }
  return {};
}

}  // namespace tickarena::physics
