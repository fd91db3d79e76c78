#pragma once

#include <string>

#include "proto/migration.pb.h"

namespace tickarena {

/// What two members' logs of one partition show about their origin. They may show nothing.
struct LogComparison {
  /// Describes the proof that the logs are not of one history. Empty without one.
  std::string conflict;
  /// True if they share an arena's random history id.
  bool has_common_arena = false;
};

[[nodiscard]] LogComparison compare_logs(const pb::LogInventory& first,
                                         const pb::LogInventory& second);

/// Returns false also if `position` precedes the snapshot of `log`.
[[nodiscard]] bool contains_position(const pb::LogInventory& log, const pb::LogPosition& position);
/// Returns false if `log` holds only configurations.
[[nodiscard]] bool has_payloads(const pb::LogInventory& log);

}  // namespace tickarena
