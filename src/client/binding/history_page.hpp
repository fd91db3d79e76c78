#pragma once

#include <vector>

#include "simulation/world/world.hpp"

namespace tickarena::binding {

/// The fields of a HistoryPage (proto/history.proto) that a replay needs, as views of its encoding.
/// The Protobuf library cannot be used here: Debian has no WebAssembly build of it.
struct HistoryPage {
  struct LoggedTick {
    Tick tick;
    std::vector<world::TickCommand> commands;
  };

  ByteView scene;
  ByteView checkpoint;
  Tick first_tick;
  std::vector<LoggedTick> ticks;
  std::vector<uint64_t> state_hashes;
};

/// Safe on any bytes.
[[nodiscard]] Result<HistoryPage> parse_history_page(ByteView bytes);

}  // namespace tickarena::binding
