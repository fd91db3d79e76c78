#include "roles/sequencer/state/arena_id_allocator.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/random.hpp"
#include "history/records/serial_numbers.hpp"

namespace tickarena {
namespace {

constexpr uint64_t kSerialNumberMax = limits::kArenaIdMax / kPartitionIdLimit;
/// A gap is at most the remaining serial numbers divided by one of these, so gaps never exhaust
/// them. A leader cannot tell an election from a rollback of all disks, and elections are frequent.
constexpr uint64_t kHistoryGapDivisor = 256;
constexpr uint64_t kLeadershipGapDivisor = 32'768;
constexpr uint64_t kLostArenaCountMax = 100'000;

}  // namespace

uint64_t ArenaIdAllocator::get_highest_number() const {
  return std::max(last_sequential_number_, reserved_number_);
}

ArenaId ArenaIdAllocator::allocate_sequential_id(ArenaId preferred_id) {
  const uint64_t serial_number = get_serial_number(preferred_id);
  const bool is_available =
      get_partition_id(preferred_id) == partition_id_ && serial_number > last_sequential_number_;
  last_sequential_number_ = is_available ? serial_number : get_highest_number() + 1;
  return make_arena_id(partition_id_, last_sequential_number_);
}

ArenaId ArenaIdAllocator::allocate_id() {
  const ArenaId arena_id = reserve_id();
  mark_used(arena_id);
  return arena_id;
}

ArenaId ArenaIdAllocator::reserve_id() {
  uint64_t previous_number = get_highest_number();
  if (next_gap_ != pb::SERIAL_NUMBER_GAP_NONE && gap_seed_ != 0) {
    previous_number = std::max(previous_number, kSequentialSerialNumberMax);
    const uint64_t gap_max =
        (kSerialNumberMax - std::min(previous_number, kSerialNumberMax)) /
        (next_gap_ == pb::SERIAL_NUMBER_GAP_HISTORY ? kHistoryGapDivisor : kLeadershipGapDivisor);
    previous_number += mix_bits(gap_seed_ + previous_number) % (gap_max + 1);
  }
  next_gap_ = pb::SERIAL_NUMBER_GAP_NONE;
  reserved_number_ = previous_number + 1;
  return make_arena_id(partition_id_, reserved_number_);
}

bool ArenaIdAllocator::is_used(ArenaId arena_id) const {
  const uint64_t serial_number = get_serial_number(arena_id);
  return serial_number <= last_sequential_number_ ||
         boost::icl::contains(used_numbers_, serial_number);
}

void ArenaIdAllocator::mark_used(ArenaId arena_id) {
  if (!is_used(arena_id)) {
    used_numbers_.add(get_serial_number(arena_id));
  }
}

void ArenaIdAllocator::reserve_serial_numbers(uint64_t last_number) {
  if (last_number > reserved_number_) {
    reserved_number_ = last_number;
    next_gap_ = pb::SERIAL_NUMBER_GAP_HISTORY;
  }
}

void ArenaIdAllocator::reserve_lost_serial_numbers() {
  reserve_serial_numbers(get_highest_number() + kLostArenaCountMax);
}

void ArenaIdAllocator::begin_leadership(uint64_t gap_seed) {
  gap_seed_ = gap_seed;
  if (next_gap_ == pb::SERIAL_NUMBER_GAP_NONE) {
    next_gap_ = pb::SERIAL_NUMBER_GAP_LEADERSHIP;
  }
}

void ArenaIdAllocator::save_state(pb::SequencerSnapshot& snapshot) const {
  snapshot.set_last_serial_number(last_sequential_number_);
  snapshot.set_reserved_serial_number(reserved_number_);
  snapshot.set_gap_seed(gap_seed_);
  snapshot.set_next_gap(next_gap_);
  for (const auto& interval : used_numbers_) {
    pb::SerialNumberRange& range = *snapshot.add_used_serial_numbers();
    range.set_first_number(boost::icl::first(interval));
    range.set_last_number(boost::icl::last(interval));
  }
}

void ArenaIdAllocator::load_state(const pb::SequencerSnapshot& snapshot) {
  last_sequential_number_ = snapshot.last_serial_number();
  reserved_number_ = snapshot.reserved_serial_number();
  gap_seed_ = snapshot.gap_seed();
  next_gap_ = snapshot.next_gap();
  used_numbers_.clear();
  for (const pb::SerialNumberRange& range : snapshot.used_serial_numbers()) {
    used_numbers_.add(
        boost::icl::interval<uint64_t>::closed(range.first_number(), range.last_number()));
  }
}

}  // namespace tickarena
