#pragma once

#include <cstdint>

#include "base/error.hpp"

namespace tickarena::frozen::physics {

/// Selects the rules of the stepper. Any change to a result, hash or checkpoint byte of a released
/// version is a new version, and every released version stays supported.
using EngineVersion = uint32_t;

inline constexpr EngineVersion kOldestEngineVersion = 1;
inline constexpr EngineVersion kNewestEngineVersion = 3;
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

}  // namespace tickarena::frozen::physics
