#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <functional>

namespace tickarena {

/// An integer identifier or counter that does not convert to those with another `Tag`.
template <typename Tag, typename Integer>
struct StrongId {
  Integer value = 0;

  [[nodiscard]] constexpr StrongId next() const { return {static_cast<Integer>(value + 1)}; }
  constexpr auto operator<=>(const StrongId&) const = default;
};

/// Configured per node; 0 is invalid.
using NodeId = StrongId<struct NodeIdTag, uint32_t>;
/// Random per process start.
using Incarnation = StrongId<struct IncarnationTag, uint64_t>;
/// One replicated log.
using PartitionId = StrongId<struct PartitionIdTag, uint32_t>;
using Term = StrongId<struct TermTag, uint64_t>;
using LogIndex = StrongId<struct LogIndexTag, uint64_t>;
/// Encodes the arena's partition; see make_arena_id().
using ArenaId = StrongId<struct ArenaIdTag, uint64_t>;
/// Tick 0 is the state that the scene describes; tick 1 is the first step.
using Tick = StrongId<struct TickTag, uint64_t>;
/// One simulation replica of an arena. Assigned through the log and never reused.
using ReplicaId = StrongId<struct ReplicaIdTag, uint32_t>;
/// One identity within an arena, assigned by the sequencer from 1; 0 means nobody.
using ParticipantId = StrongId<struct ParticipantIdTag, uint32_t>;
/// Chosen at random by a client.
using SessionId = StrongId<struct SessionIdTag, uint64_t>;
/// Identifies a body within an arena. A removed body's id never names a later body.
using BodyId = StrongId<struct BodyIdTag, uint32_t>;
/// Identifies a joint within an arena. A removed joint's id never names a later joint.
using JointId = StrongId<struct JointIdTag, uint32_t>;

inline constexpr PartitionId kControllerPartitionId{0};

/// Partition ids are below this value. It is decimal so that an arena id shows its partition.
inline constexpr uint32_t kPartitionIdLimit = 10'000;

/// Returns the id of the `serial_number`th arena (from 1) created in `partition_id`.
constexpr ArenaId make_arena_id(PartitionId partition_id, uint64_t serial_number) {
  return {serial_number * kPartitionIdLimit + partition_id.value};
}

constexpr PartitionId get_partition_id(ArenaId arena_id) {
  return {static_cast<uint32_t>(arena_id.value % kPartitionIdLimit)};
}

}  // namespace tickarena

template <typename Tag, typename Integer>
struct std::hash<tickarena::StrongId<Tag, Integer>> {
  size_t operator()(tickarena::StrongId<Tag, Integer> id) const {
    return std::hash<Integer>{}(id.value);
  }
};

template <typename Tag, typename Integer>
struct fmt::formatter<tickarena::StrongId<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(tickarena::StrongId<Tag, Integer> id, fmt::format_context& context) const {
    return fmt::formatter<Integer>::format(id.value, context);
  }
};
