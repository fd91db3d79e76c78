#pragma once

#include <optional>
#include <vector>

#include "base/error.hpp"
#include "proto/partition.pb.h"

/// Keeps a ProgramStore within its byte limits by dropping old versions: the oldest first, last
/// those that ran in a round, and never a program's newest.
namespace tickarena {

/// If dropping versions does not suffice, a change is refused with kLimitExceeded.
inline constexpr size_t kParticipantProgramBytesMax = 48 << 10;
inline constexpr size_t kArenaProgramBytesMax = 4 << 20;
/// The first kReservedEntryCount entries may have this much even beyond kArenaProgramBytesMax, so
/// that those who have saved cannot be locked out through further identities.
inline constexpr size_t kReservedProgramBytes = 4 << 10;
inline constexpr int kReservedEntryCount = 300;

/// The rules by which a log entry applies. Each value changes those of the previous one.
enum class ProgramRules : uint8_t {
  /// A version that ran is dropped only for its own participant's limit.
  kFormat3,
  kFormat4,
  /// Entries have kReservedProgramBytes, inputs have a size limit, and a full arena finally drops
  /// the inputs of removed students.
  kReserves,
};

[[nodiscard]] bool is_removed_participant(const pb::ArenaRecord& arena, uint64_t participant_id);
/// Returns how many of the serialized bytes of `owner` its round inputs take.
[[nodiscard]] size_t measure_inputs(const pb::ParticipantPrograms& owner);

/// Drops versions until `owner` is `byte_count` smaller or none is left to drop. A `program_id`
/// other than 0 selects that program. With `keeps_runs`, versions that ran stay.
void drop_old_versions(pb::ParticipantPrograms& owner, size_t byte_count, uint32_t program_id = 0,
                       bool keeps_runs = false);

/// Makes every change to the entries of one arena's store. It remembers what each entry can give
/// up, so that a change parses only those that it alters. It is not part of the replicated state.
class ProgramEvictor {
 public:
  /// Replaces the entry of `owner`, and drops versions to stay within the limits. An error changes
  /// nothing.
  Result<void> store_owner(pb::ArenaRecord& arena, pb::ParticipantPrograms owner,
                           ProgramRules rules);
  /// Replaces or appends the entry at `index`, whatever its size.
  void write_entry(pb::ProgramStore& store, int index, const pb::ParticipantPrograms& owner);

  /// Returns how many entries it has parsed.
  [[nodiscard]] uint64_t get_parse_count() const { return parse_count_; }

 private:
  /// The sizes of an entry's versions other than the newest ones, and of its inputs.
  struct OldVersions {
    size_t unused_bytes = 0;
    size_t run_bytes = 0;
    size_t input_bytes = 0;
  };

  [[nodiscard]] static OldVersions measure_old_versions(const pb::ParticipantPrograms& owner);
  [[nodiscard]] pb::ParticipantPrograms parse_entry(const pb::ProgramStore& store, int index);
  [[nodiscard]] OldVersions get_old_versions(const pb::ProgramStore& store, int index);
  /// True if `owner`, without its old versions, is within the reserve of the entry at `index`, or
  /// no larger than that entry.
  [[nodiscard]] bool fits_reserve(const pb::ProgramStore& store, int index,
                                  pb::ParticipantPrograms owner);
  /// Drops old versions. Returns how many bytes it has freed.
  size_t free_bytes(pb::ProgramStore& store, size_t byte_count, bool has_format_3_rules);
  void drop_removed_inputs(pb::ArenaRecord& arena, size_t byte_count);

  /// By the index of the entry. Filled once the arena is full.
  std::vector<std::optional<OldVersions>> old_versions_;
  uint64_t parse_count_ = 0;
};

}  // namespace tickarena
