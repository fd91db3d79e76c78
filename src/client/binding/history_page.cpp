#include "client/binding/history_page.hpp"

#include "base/wire_fields.hpp"

namespace tickarena::binding {
namespace {

bool parse_command(ByteView message, world::TickCommand& command) {
  return visit_wire_fields(message, [&](const WireField& field) {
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
  return visit_wire_fields(message, [&](const WireField& field) {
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
  const bool is_valid = visit_wire_fields(bytes, [&](const WireField& field) {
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
