#pragma once

#include "base/ids.hpp"
#include "simulation/view/extensions.hpp"

/// The extension that gives a view its step count. It holds the count while the world is paused,
/// and otherwise the count minus the tick. So only a pause, a resume or a single step changes it.
namespace tickarena::view {

[[nodiscard]] inline Extension encode_step_clock(uint64_t step_count, Tick tick, bool is_paused) {
  Extension extension{ExtensionId::kStepClock, {}};
  if (const uint64_t offset = step_count - (is_paused ? 0 : tick.value); offset != 0) {
    ByteWriter(extension.data).write_signed_varint(static_cast<int64_t>(offset));
  }
  return extension;
}

[[nodiscard]] inline uint64_t decode_step_count(ByteView data, Tick tick, bool is_paused) {
  const int64_t offset = data.empty() ? 0 : ByteReader(data).read_signed_varint();
  return static_cast<uint64_t>(offset) + (is_paused ? 0 : tick.value);
}

}  // namespace tickarena::view
