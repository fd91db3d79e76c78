#include "log/consensus/restart_marker.hpp"

#include <array>
#include <atomic>
#include <bit>
#include <cstring>

#include "base/hash.hpp"

namespace tickarena::raft {
namespace {

/// Seeds the checksum, so that a marker of another layout counts as absent.
constexpr uint64_t kLayoutVersion = 1;

struct Record {
  uint64_t checksum = 0;
  uint64_t partition_id = 0;
  RestartMarker marker;
};
static_assert(std::has_unique_object_representations_v<Record>);

/// A slot has two copies of its record, written in turn, so that one of them is always whole.
constexpr std::array kCopyOffsets = {size_t{0}, sizeof(Record)};
constexpr size_t kSlotBytes = 2 * sizeof(Record);

uint64_t compute_checksum(const Record& record) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(Record)>>(record);
  return hash_bytes(ByteView(bytes.data(), bytes.size()).substr(sizeof(record.checksum)),
                    kLayoutVersion);
}

std::optional<Record> read_slot(const char* slot) {
  for (const size_t offset : kCopyOffsets) {
    Record record;
    std::memcpy(&record, slot + offset, sizeof(record));
    if (record.checksum != 0 && record.checksum == compute_checksum(record)) {
      return record;
    }
  }
  return std::nullopt;
}

void write_slot(char* slot, const Record& record) {
  for (const size_t offset : kCopyOffsets) {
    std::memcpy(slot + offset, &record, sizeof(record));
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
}

}  // namespace

RestartMarkerTable::RestartMarkerTable(std::span<char> memory) {
  if (memory.size() >= sizeof(ClusterHistoryId)) {
    history_bytes_ = memory.last(sizeof(ClusterHistoryId));
    memory = memory.first(memory.size() - history_bytes_.size());
  }
  for (; memory.size() >= kSlotBytes; memory = memory.subspan(kSlotBytes)) {
    if (const std::optional<Record> record = read_slot(memory.data())) {
      slots_[PartitionId{static_cast<uint32_t>(record->partition_id)}] = memory.data();
    } else {
      free_slots_.push_back(memory.data());
    }
  }
}

std::map<PartitionId, RestartMarker> RestartMarkerTable::read_markers() const {
  std::map<PartitionId, RestartMarker> markers;
  for (const auto& [partition_id, slot] : slots_) {
    markers[partition_id] = read_slot(slot)->marker;
  }
  return markers;
}

void RestartMarkerTable::set_history_id(ClusterHistoryId history_id) {
  if (history_bytes_.empty()) {
    return;
  }
  ClusterHistoryId previous_id;
  std::memcpy(&previous_id.value, history_bytes_.data(), sizeof(previous_id.value));
  while (!are_histories_compatible(previous_id, history_id) && !slots_.empty()) {
    write_marker(slots_.begin()->first, std::nullopt);
  }
  std::memcpy(history_bytes_.data(), &history_id.value, sizeof(history_id.value));
}

void RestartMarkerTable::write_marker(PartitionId partition_id,
                                      const std::optional<RestartMarker>& marker) {
  auto slot = slots_.find(partition_id);
  if (slot == slots_.end()) {
    if (!marker || free_slots_.empty()) {
      return;
    }
    slot = slots_.emplace(partition_id, free_slots_.back()).first;
    free_slots_.pop_back();
  }
  if (marker) {
    Record record{.partition_id = partition_id.value, .marker = *marker};
    record.checksum = compute_checksum(record);
    write_slot(slot->second, record);
  } else {
    write_slot(slot->second, {});
    free_slots_.push_back(slot->second);
    slots_.erase(slot);
  }
}

}  // namespace tickarena::raft
