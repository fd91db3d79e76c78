#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace tickarena {

/// Names what nodes may send and store. Each link negotiates one. The cluster has the one that all
/// its nodes must support, which only `tickarena finalize-upgrade` raises (docs/upgrading.md).
using ClusterVersion = uint16_t;

/// That of release 0.4.0, and of all data that names none. Earlier versions cannot negotiate.
inline constexpr ClusterVersion kFirstClusterVersion = 5;

/// That of release 0.5.0.
inline constexpr ClusterVersion kSecondClusterVersion = 6;

struct VersionRange {
  ClusterVersion min = kFirstClusterVersion;
  ClusterVersion max = kFirstClusterVersion;
};

/// What writers use in one cluster version.
struct VersionFormats {
  uint32_t partition_format = 0;
  uint32_t controller_format = 0;
  uint32_t engine_version = 0;
};

inline constexpr VersionFormats kFirstFormats{
    .partition_format = 3, .controller_format = 3, .engine_version = 4};
inline constexpr VersionFormats kSecondFormats{
    .partition_format = 4, .controller_format = 4, .engine_version = 5};

/// The cluster versions that a binary supports. A release that changes a message's meaning, a
/// stored format or the engine appends one. Tests run other tables as other releases.
struct Release {
  /// From kFirstClusterVersion on.
  std::vector<VersionFormats> formats{kFirstFormats, kSecondFormats};

  [[nodiscard]] ClusterVersion get_newest_version() const {
    return static_cast<ClusterVersion>(kFirstClusterVersion + formats.size() - 1);
  }
  [[nodiscard]] const VersionFormats& get_formats(ClusterVersion version) const {
    return formats.at(std::min(version, get_newest_version()) - kFirstClusterVersion);
  }
};

}  // namespace tickarena
