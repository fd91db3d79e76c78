#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "history/records/owner_homes.hpp"

namespace tickarena {

/// An ordered set of pb::OwnerEntry, in about 35 bytes each. The entries are kept serialized in
/// immutable pages, so that a snapshot only shares the pages. A page has owners of one slot.
class OwnerIndex {
 public:
  struct Key {
    OwnerSlot slot = 0;
    std::string owner;
    uint64_t key_hash = 0;
    uint64_t arena_id = 0;

    auto operator<=>(const Key&) const = default;
  };

  [[nodiscard]] static Key get_key(const pb::OwnerEntry& entry);
  /// Takes the elements of SequencerSnapshot.owner_pages. Returns nothing if one is malformed.
  [[nodiscard]] static std::optional<OwnerIndex> load(
      const google::protobuf::RepeatedPtrField<std::string>& pages);

  /// Replaces any entry with the same key.
  void put_entry(const pb::OwnerEntry& entry);
  /// The index must have the entry.
  void erase_entry(const Key& key);
  void retain_slots(const pb::HomeRange& range);

  [[nodiscard]] std::optional<pb::OwnerEntry> find_entry(const Key& key) const;
  /// Its cost follows `entry_count_max`, not the number of the owner's entries.
  [[nodiscard]] pb::OwnerEntryList select_entries(const pb::OwnerQuery& query,
                                                  int entry_count_max) const;
  /// Returns the first page that starts after `key`, or else the first of all, if any.
  [[nodiscard]] pb::OwnerEntryList get_next_page(const Key& key) const;
  /// Appends the wire encoding of SequencerSnapshot.owner_pages to `pieces`.
  void share_pages(std::vector<std::shared_ptr<const Bytes>>& pieces) const;

 private:
  struct Page {
    std::shared_ptr<const Bytes> encoded;
    bool has_running_entry = false;
  };
  /// By the key of the first entry.
  using Pages = std::map<Key, Page>;

  /// Returns the page that has or would get `key`, or else the first page of a later slot.
  [[nodiscard]] Pages::const_iterator find_page(const Key& key) const;
  /// Removes the page for `key`, if its slot has one, and returns the entries with other keys.
  pb::OwnerEntryList extract_page(const Key& key);
  void insert_page(pb::OwnerEntryList page);

  Pages pages_;
};

}  // namespace tickarena
