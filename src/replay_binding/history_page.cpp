#include "replay_binding/history_page.hpp"

namespace tickarena::binding {
namespace {

enum class WireType : uint8_t { kVarint = 0, kFixed64 = 1, kSized = 2, kFixed32 = 5 };

/// A varint is in `integer`, and a value of any other wire type in `bytes`.
struct Field {
  uint64_t number = 0;
  uint64_t integer = 0;
  ByteView bytes;
};

/// Returns false if `message` is malformed, or as soon as `visit` does.
template <typename Visitor>
bool visit_fields(ByteView message, Visitor visit) {
  ByteReader reader(message);
  while (!reader.get_remaining().empty()) {
    const uint64_t tag = reader.read_varint();
    Field field{.number = tag >> 3};
    switch (static_cast<WireType>(tag & 7)) {
      case WireType::kVarint:
        field.integer = reader.read_varint();
        break;
      case WireType::kFixed64:
        field.bytes = reader.read_bytes(sizeof(uint64_t));
        break;
      case WireType::kSized:
        field.bytes = reader.read_sized_bytes();
        break;
      case WireType::kFixed32:
        field.bytes = reader.read_bytes(sizeof(uint32_t));
        break;
      default:
        reader.fail();
    }
    if (reader.has_failed() || !visit(field)) {
      return false;
    }
  }
  return true;
}

bool parse_command(ByteView message, world::TickCommand& command) {
  return visit_fields(message, [&](const Field& field) {
    if (field.number == 1) {
      command.sender = {static_cast<uint32_t>(field.integer)};
    } else if (field.number == 2) {
      command.is_teacher = field.integer != 0;
    } else if (field.number == 5) {
      command.data = field.bytes;
    }
    return true;
  });
}

bool parse_tick(ByteView message, HistoryPage::LoggedTick& tick) {
  return visit_fields(message, [&](const Field& field) {
    if (field.number == 1) {
      tick.tick = {field.integer};
    }
    return field.number != 2 || parse_command(field.bytes, tick.commands.emplace_back());
  });
}

bool parse_hashes(ByteView packed_hashes, std::vector<uint64_t>& state_hashes) {
  ByteReader reader(packed_hashes);
  while (!reader.get_remaining().empty()) {
    state_hashes.push_back(reader.read<uint64_t>());
  }
  return reader.is_complete();
}

}  // namespace

Result<HistoryPage> parse_history_page(ByteView bytes) {
  HistoryPage page;
  const bool is_valid = visit_fields(bytes, [&](const Field& field) {
    switch (field.number) {
      case 2:
        page.scene = field.bytes;
        return true;
      case 3:
        page.first_tick = {field.integer};
        return true;
      case 5:
        return parse_tick(field.bytes, page.ticks.emplace_back());
      case 6:
        return parse_hashes(field.bytes, page.state_hashes);
      case 8:
        page.checkpoint = field.bytes;
        return true;
      default:
        return true;
    }
  });
  if (!is_valid) {
    return make_error(ErrorCode::kMalformed, "the history page of size={} is not a HistoryPage",
                      bytes.size());
  }
  return page;
}

}  // namespace tickarena::binding
