#pragma once

#include <map>

#include "base/error.hpp"
#include "history/records/arena_blobs.hpp"
#include "roles/sequencer/state/arena_id_allocator.hpp"
#include "roles/sequencer/state/owner_index.hpp"

namespace tickarena {

/// A partition's share of the owner directory: the tickets for its own arenas, and the entries of
/// the owners whose home it is. Part of the replicated state.
class DirectoryState {
 public:
  /// By ticket id.
  using Tickets = std::map<uint64_t, pb::Ticket>;

  explicit DirectoryState(PartitionId partition_id) : partition_id_(partition_id) {}

  Result<pb::DirectoryChangeResult> apply_change(const pb::DirectoryChange& change,
                                                 ArenaIdAllocator& id_allocator,
                                                 uint32_t entry_version = kPartitionFormatVersion);
  /// Follows a forced recovery, which may have lost entries and fences.
  void begin_generation();

  /// Fails with kOverloaded if the ticket is fenced.
  [[nodiscard]] Result<pb::Ticket> find_ticket(uint64_t ticket_id) const;
  /// The ticket must not be fenced.
  void use_ticket(uint64_t ticket_id, uint64_t result_id) {
    tickets_.at(ticket_id).set_result_id(result_id);
  }
  /// Fences the unused ticket, if any, that would create `arena_id`.
  void fence_creation(ArenaId arena_id);
  [[nodiscard]] const Tickets& get_tickets() const { return tickets_; }

  /// Fails with kUnavailable unless the index has an entry for each arena of `owner`.
  [[nodiscard]] Result<void> check_is_home(std::string_view owner) const;
  [[nodiscard]] const pb::DirectoryHeader& get_header() const { return header_; }
  [[nodiscard]] const OwnerIndex& get_index() const { return index_; }

  /// Omits the pages of the index.
  void save_state(pb::SequencerSnapshot& snapshot) const;
  void load_state(const pb::SequencerSnapshot& snapshot, OwnerIndex index);

 private:
  Result<pb::DirectoryChangeResult> reserve_entry(const pb::OwnerReservation& reservation,
                                                  uint32_t version, uint32_t format_version);
  void merge_entry(pb::OwnerEntry entry, uint32_t version);
  void release_entries(const pb::OwnerRelease& release);
  void fence_home(const pb::HomeRange& range);
  [[nodiscard]] pb::HomeRange get_own_range() const;

  PartitionId partition_id_;
  pb::DirectoryHeader header_;
  Tickets tickets_;
  OwnerIndex index_;
};

[[nodiscard]] tl::unexpected<Error> make_incomplete_index_error(PartitionId partition_id);

}  // namespace tickarena
