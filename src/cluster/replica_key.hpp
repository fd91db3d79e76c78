#pragma once

#include "base/log_generation.hpp"

namespace tickarena {

/// Names one replica in the whole cluster, and so the history to which its ticks belong.
struct ReplicaKey {
  ArenaId arena_id;
  LogGeneration generation;
  ReplicaId replica_id;

  bool operator==(const ReplicaKey&) const = default;
};

template <typename Message>
[[nodiscard]] ReplicaKey read_replica_key(const Message& message) {
  return {{message.arena_id()}, {message.log_generation()}, {message.replica_id()}};
}

template <typename Message>
void write_replica_key(const ReplicaKey& key, Message& message) {
  message.set_arena_id(key.arena_id.value);
  message.set_log_generation(key.generation.value);
  message.set_replica_id(key.replica_id.value);
}

}  // namespace tickarena
