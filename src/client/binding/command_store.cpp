#include "client/binding/command_store.hpp"

namespace tickarena::binding {
namespace {

constexpr size_t kGroupSize = 8;
/// A map node and the headers of two allocations.
constexpr size_t kTickOverheadBytes = 64;

/// Writes each group of bytes as a bit mask of the nonzero ones, followed by those.
Bytes pack_bytes(ByteView bytes) {
  Bytes packed;
  for (size_t offset = 0; offset < bytes.size(); offset += kGroupSize) {
    const size_t mask_offset = packed.size();
    const ByteView group = bytes.substr(offset, kGroupSize);
    packed.push_back(0);
    unsigned mask = 0;
    for (size_t index = 0; index < group.size(); ++index) {
      if (group[index] != 0) {
        mask |= 1U << index;
        packed.push_back(group[index]);
      }
    }
    packed[mask_offset] = static_cast<char>(mask);
  }
  packed.shrink_to_fit();
  return packed;
}

/// Pads the last group with zeros.
void unpack_bytes(ByteView packed, Bytes& output) {
  for (ByteReader reader(packed); !reader.get_remaining().empty();) {
    const unsigned mask = reader.read<uint8_t>();
    for (size_t index = 0; index < kGroupSize; ++index) {
      output.push_back(static_cast<char>((mask >> index & 1U) != 0 ? reader.read<uint8_t>() : 0));
    }
  }
}

}  // namespace

void CommandStore::add_tick(Tick tick, std::span<const world::TickCommand> commands) {
  buffer_.clear();
  ByteWriter writer(buffer_);
  writer.write_varint(commands.size());
  for (const world::TickCommand& command : commands) {
    writer.write_varint(command.sender.value);
    writer.write(command.is_teacher);
    writer.write_sized_bytes(command.data);
  }
  byte_count_ += kTickOverheadBytes + (packed_ticks_[tick] = pack_bytes(buffer_)).size();
}

std::vector<world::TickCommand> CommandStore::read_tick(Tick tick) {
  const auto entry = packed_ticks_.find(tick);
  if (entry == packed_ticks_.end()) {
    return {};
  }
  buffer_.clear();
  unpack_bytes(entry->second, buffer_);
  ByteReader reader(buffer_);
  std::vector<world::TickCommand> commands(reader.read_varint());
  for (world::TickCommand& command : commands) {
    command.sender = {static_cast<uint32_t>(reader.read_varint())};
    command.is_teacher = reader.read<uint8_t>() != 0;
    command.data = reader.read_sized_bytes();
  }
  return commands;
}

}  // namespace tickarena::binding
