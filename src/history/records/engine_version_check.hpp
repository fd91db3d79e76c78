#pragma once

#include <algorithm>
#include <cstdint>

#include "base/error.hpp"
#include "proto/partition.pb.h"

/// Until an upgrade is finalized, the earlier release must be able to run every arena. Gateways and
/// leaders both check a restore or an import, because either may still run that release.
namespace tickarena {

/// Fails with kUnsupportedVersion if `version`, or one of `upgrades`, exceeds `version_max`.
inline Result<void> check_engine_version(
    uint32_t version, const google::protobuf::RepeatedPtrField<pb::EngineUpgrade>& upgrades,
    uint32_t version_max) {
  for (const pb::EngineUpgrade& upgrade : upgrades) {
    version = std::max(version, upgrade.previous_version());
  }
  if (version > version_max) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the data has engine_version={}, and the cluster has {}; upgrade all nodes, "
                      "and run `tickarena finalize-upgrade`",
                      version, version_max);
  }
  return {};
}

inline Result<void> check_engine_version(const pb::ArenaRecord& arena, uint32_t version_max) {
  return check_engine_version(arena.properties().engine_version(), arena.engine_upgrades(),
                              version_max);
}

inline Result<void> check_engine_version(const pb::UploadBlobRequest& upload,
                                         uint32_t version_max) {
  return check_engine_version(upload.engine_version(), upload.engine_upgrades(), version_max);
}

}  // namespace tickarena
