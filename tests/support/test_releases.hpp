#pragma once

#include "base/release.hpp"

namespace tickarena {

/// Returns this release, or one that supports only the cluster version of the previous release.
inline Release make_test_release(bool is_newer) {
  return is_newer ? Release{} : Release{{kFirstFormats}};
}

}  // namespace tickarena
