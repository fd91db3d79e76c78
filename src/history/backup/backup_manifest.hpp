#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/bytes.hpp"
#include "base/error.hpp"

/// The JSON files of a backup. Their decoders fail with kCorruptData.
namespace tickarena {

/// The Unix time of each revoked subject's revocation.
using RevocationTimes = std::map<std::string, int64_t>;

void merge_revocations(const RevocationTimes& source, RevocationTimes& destination);

/// What a whole copy of the backup contains.
struct BackupManifest {
  /// By entry. An interrupted backup leaves records with greater revisions.
  std::map<std::string, uint64_t> revisions;
  /// A second copy, so that one damaged file takes no revocation back.
  RevocationTimes revocations;
  /// The highest log generation that the cluster's clients have seen, which a restore exceeds.
  uint64_t served_generation = 0;
  /// True if `log export` wrote the backup. Its arenas are restored beside all others, with new
  /// ids.
  bool is_export = false;
};

[[nodiscard]] Bytes encode_manifest(const BackupManifest& manifest);
Result<BackupManifest> decode_manifest(ByteView text);

/// Returns the response of GET /v1/revocations, with a checksum.
[[nodiscard]] Bytes encode_revocations(const RevocationTimes& revocations);
Result<RevocationTimes> decode_revocations(ByteView text, bool has_checksum);

}  // namespace tickarena
