#pragma once

#include "base/release.hpp"

namespace tickarena {

/// Two consecutive releases. The newer one adds a cluster version with newer stored formats and a
/// newer engine. Its formats have this build's rules, but the older one refuses their numbers.
inline Release make_test_release(bool is_newer) {
  VersionFormats older = kFirstFormats;
  --older.engine_version;
  VersionFormats newer = kFirstFormats;
  ++newer.partition_format;
  ++newer.controller_format;
  return {is_newer ? std::vector{older, newer} : std::vector{older}};
}

}  // namespace tickarena
