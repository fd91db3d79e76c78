#include "history/backup/restore_attestation.hpp"

#include <algorithm>

#include "history/records/arena_blobs.hpp"
#include "history/records/blob_names.hpp"
#include "history/records/serial_numbers.hpp"

namespace tickarena {
namespace {

/// The restore itself reports a record that cannot be read.
bool lacks_blob_digest(const BackupDirectory& directory, const std::string& entry) {
  const Result<pb::ArenaRecord> record = directory.read_record(entry);
  return record && std::ranges::any_of(list_arena_blobs(*record), [&](const std::string& name) {
           return !record->blob_digests().contains(name);
         });
}

}  // namespace

Result<void> check_attestations(const BackupDirectory& directory, const RestoreTarget& target,
                                const std::vector<std::string>& entries,
                                const RestoreOptions& options) {
  std::string requests;
  if (!options.is_attested_complete &&
      (!directory.has_manifest() || std::ranges::any_of(entries, [&](const std::string& entry) {
        return lacks_blob_digest(directory, entry);
      }))) {
    requests += fmt::format(
        " Release 0.1.0 or 0.2.0 wrote files of this backup without a manifest or digests, so a "
        "missing arena, a changed revocation or "
        "a file of another backup would pass unnoticed. If this copy, from which {} arenas would "
        "be restored, is whole and unchanged, "
        "repeat with --attest-complete.",
        entries.size());
  }
  const Result<std::vector<std::string>> all_entries = directory.list_entries();
  TICKARENA_RETURN_IF_ERROR(all_entries);
  if (options.origin == BackupOrigin::kUnknown &&
      std::ranges::none_of(*all_entries,
                           [&](const std::string& entry) { return target.has_original(entry); }) &&
      std::ranges::any_of(entries, [&](const std::string& entry) {
        return is_sequential_id(get_blob_arena_id(entry)) && !target.has_copy_or_id(entry);
      })) {
    requests +=
        " Releases 0.1.0 and 0.2.0 gave every cluster the same arena ids, so this cluster's tokens "
        "would open another cluster's "
        "arenas that kept theirs. Repeat with --origin this-cluster to keep the ids and links, or "
        "with --origin other-cluster for new ones.";
  }
  if (requests.empty()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "nothing was restored.{}", requests);
}

}  // namespace tickarena
