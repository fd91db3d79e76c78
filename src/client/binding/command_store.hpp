#pragma once

#include <map>
#include <span>
#include <vector>

#include "simulation/world/world.hpp"

namespace tickarena::binding {

/// The commands of a replay. A busy arena logs 32 million in an hour, so each tick is one string
/// without its zero bytes. Debian has no WebAssembly build of a compression library.
class CommandStore {
 public:
  void add_tick(Tick tick, std::span<const world::TickCommand> commands);
  /// The payloads of the result are valid until the next call of a non-const method.
  [[nodiscard]] std::vector<world::TickCommand> read_tick(Tick tick);
  /// Returns an estimate of the memory that the commands hold.
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  std::map<Tick, Bytes> packed_ticks_;
  size_t byte_count_ = 0;
  Bytes buffer_;
};

}  // namespace tickarena::binding
