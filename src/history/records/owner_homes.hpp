#pragma once

#include <string_view>

#include "base/error.hpp"
#include "base/ids.hpp"
#include "base/random.hpp"
#include "history/records/creation_keys.hpp"
#include "proto/arena.pb.h"

/// Maps owners to home partitions. These functions decide the effect of log entries.
namespace tickarena {

/// The owners of one slot always have the same home.
using OwnerSlot = uint16_t;

[[nodiscard]] inline OwnerSlot get_owner_slot(std::string_view owner) {
  return static_cast<OwnerSlot>(hash_bytes(owner));
}

/// A jump consistent hash: a greater `partition_count` moves slots only to the added partitions.
[[nodiscard]] constexpr PartitionId get_home_partition(OwnerSlot slot, uint32_t partition_count) {
  uint64_t home_id = 1;
  for (uint64_t next_id = 1; next_id <= partition_count;) {
    home_id = next_id;
    const uint64_t divisor = (mix_bits(home_id << 16 | slot) >> 33) + 1;
    next_id = (home_id << 31) / divisor + 1;
  }
  return {static_cast<uint32_t>(home_id)};
}

[[nodiscard]] inline bool contains_slot(const pb::HomeRange& range, OwnerSlot slot) {
  return get_home_partition(slot, range.partition_count()).value == range.home_partition_id();
}

[[nodiscard]] inline pb::OwnerEntry make_owner_entry(const pb::ArenaDescription& arena) {
  pb::OwnerEntry entry;
  entry.set_owner(arena.owner());
  entry.set_key_hash(hash_creation_key(arena.idempotency_key()));
  entry.set_arena_id(arena.arena_id());
  entry.set_keeps_running(arena.keeps_running());
  return entry;
}

[[nodiscard]] inline tl::unexpected<Error> make_fenced_ticket_error(uint64_t ticket_id) {
  return make_error(ErrorCode::kOverloaded, "ticket_id={} is fenced; repeat the request",
                    ticket_id);
}

/// True if `response` shows that its request changed nothing, and would succeed with a new ticket.
[[nodiscard]] inline bool is_ticket_fenced(const pb::Ticket& ticket,
                                           const Result<pb::ArenaResponse>& response) {
  return !response &&
         response.error().message == make_fenced_ticket_error(ticket.ticket_id()).value().message;
}

}  // namespace tickarena
