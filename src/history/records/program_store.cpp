#include "history/records/program_store.hpp"

#include <algorithm>

#include "base/wire_fields.hpp"

namespace tickarena {
namespace {

/// Returns field 1 of a serialized ParticipantPrograms or Program, which comes first unless it is
/// 0.
uint64_t read_id(ByteView message) {
  static_assert(pb::ParticipantPrograms::kParticipantIdFieldNumber == 1);
  static_assert(pb::Program::kProgramIdFieldNumber == 1);
  uint64_t id = 0;
  visit_wire_fields(message, [&](const WireField& field) {
    id = field.number == 1 ? field.integer : 0;
    return false;
  });
  return id;
}

template <typename Predicate>
std::optional<int> find_entry(const pb::ProgramStore& store, Predicate is_match) {
  const auto& entries = store.participants();
  const auto entry = std::find_if(entries.begin(), entries.end(), is_match);
  return entry == entries.end() ? std::nullopt : std::optional<int>(entry - entries.begin());
}

}  // namespace

pb::ParticipantPrograms parse_participant_programs(ByteView entry) {
  pb::ParticipantPrograms owner;
  if (!owner.ParseFromArray(entry.data(), static_cast<int>(entry.size()))) {
    owner.Clear();
  }
  return owner;
}

uint64_t read_participant_id(ByteView entry) {
  return read_id(entry);
}

std::optional<int> find_participant_entry(const pb::ProgramStore& store, uint32_t participant_id) {
  return find_entry(store, [&](ByteView entry) { return read_id(entry) == participant_id; });
}

std::optional<int> find_program_entry(const pb::ProgramStore& store, uint32_t program_id) {
  return find_entry(store, [&](ByteView entry) {
    bool is_found = false;
    visit_wire_fields(entry, [&](const WireField& field) {
      is_found = field.number == pb::ParticipantPrograms::kProgramsFieldNumber &&
                 read_id(field.bytes) == program_id;
      return !is_found && field.number <= pb::ParticipantPrograms::kProgramsFieldNumber;
    });
    return is_found;
  });
}

}  // namespace tickarena
