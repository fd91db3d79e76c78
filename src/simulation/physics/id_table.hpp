#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "simulation/physics/bit_set.hpp"
#include "simulation/physics/memory.hpp"

namespace tickarena::physics {

/// Assigns ids in sequence and maps each to the lowest index that was free. Both depend only on the
/// present entries, the last id and the index limit, which is all that a checkpoint has to hold.
template <typename Id, uint32_t kCapacity>
class IdTable {
 public:
  struct Entry {
    Id id;
    uint32_t index;
  };

  IdTable() = default;

  /// Restores a table whose indices below `index_limit` are all free; see restore_entry().
  IdTable(Id last_id, uint32_t index_limit) : last_id_(last_id), index_limit_(index_limit) {
    for (uint32_t index = 0; index < index_limit; ++index) {
      free_indices_.insert(index);
    }
  }

  /// Returns false unless `entry` has a free index and an id between the greatest present id and
  /// the last id.
  [[nodiscard]] bool restore_entry(Entry entry) {
    if (entry.index >= index_limit_ || !free_indices_.contains(entry.index) ||
        entry.id > last_id_ || entry.id <= (entries_.empty() ? Id{} : entries_.back().id)) {
      return false;
    }
    free_indices_.erase(entry.index);
    entries_.push_back(entry);
    return true;
  }

  [[nodiscard]] bool is_full() const {
    return entries_.size() == kCapacity || last_id_.value == UINT32_MAX;
  }

  /// The table must not be full.
  Entry allocate() {
    last_id_ = last_id_.next();
    const uint32_t index = free_indices_.is_empty() ? index_limit_++ : free_indices_.get_first();
    free_indices_.erase(index);
    return entries_.emplace_back(Entry{last_id_, index});
  }

  /// `id` must be present.
  void release(Id id) {
    const auto entry = find_lower_bound(id);
    free_indices_.insert(entry->index);
    entries_.erase(entry);
  }

  [[nodiscard]] std::optional<uint32_t> find_index(Id id) const {
    // This holds up to the lowest id that has been released, and so for most bodies.
    if (const size_t position = id.value - size_t{1};
        position < entries_.size() && entries_[position].id == id) [[likely]] {
      return entries_[position].index;
    }
    const auto entry = find_lower_bound(id);
    if (entry == entries_.end() || entry->id != id) {
      return std::nullopt;
    }
    return entry->index;
  }

  /// Returns the entries in ascending order of id.
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  [[nodiscard]] Id get_last_id() const { return last_id_; }
  [[nodiscard]] uint32_t get_index_limit() const { return index_limit_; }
  [[nodiscard]] size_t get_memory_bytes() const { return sum_capacity_bytes(entries_); }

  void reserve(size_t count) { entries_.reserve(count); }
  void prefetch_header() const { prefetch_bytes(this, offsetof(IdTable, free_indices_)); }
  /// Prefetches what find_index() reads first.
  void prefetch_entry(Id id) const {
    prefetch_line(entries_.data() + std::min<size_t>(id.value - size_t{1}, entries_.size()));
  }

 private:
  /// Ids are distinct and ascend from 1 to the last id, which confines a search to as many entries
  /// as ids have been released: usually few.
  [[nodiscard]] std::span<const Entry> get_candidates(Id id) const {
    const size_t released_count = last_id_.value - entries_.size();
    const size_t end_index = std::min<size_t>(id.value, entries_.size());
    const size_t begin_index =
        std::min<size_t>(end_index, id.value - std::min<size_t>(id.value, released_count + 1));
    return get_entries().subspan(begin_index, end_index - begin_index);
  }

  [[nodiscard]] auto find_lower_bound(Id id) const {
    const std::span<const Entry> candidates = get_candidates(id);
    const auto begin = entries_.begin() + (candidates.data() - entries_.data());
    return std::partition_point(begin, begin + candidates.size(),
                                [id](const Entry& entry) { return entry.id.value < id.value; });
  }

  std::vector<Entry> entries_;
  Id last_id_;
  uint32_t index_limit_ = 0;
  BitSet<kCapacity> free_indices_;
};

}  // namespace tickarena::physics
