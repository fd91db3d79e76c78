#include "roles/sequencer/leadership/round_absences.hpp"

#include <utility>

#include "simulation/formats/command.hpp"

namespace tickarena {

std::string add_round_absences(const LeaderContext& context, const pb::ArenaRecord& arena,
                               const ArenaSessions* sessions, std::string payload) {
  if (payload.size() != 1 || payload[0] != world::StartRoundCommand::kType ||
      arena.properties().engine_version() < 5) {
    return payload;
  }
  const bool may_reconnect = context.may_students_reconnect({arena.arena_id()});
  world::StartRoundCommand command;
  std::vector<world::ParticipantRange>& ranges = command.absent_participants;
  for (ParticipantId id{1}; std::cmp_less_equal(id.value, arena.participants_size()); ++id.value) {
    if (sessions != nullptr && sessions->is_responsive(id)) {
      if (arena.participants(static_cast<int>(id.value - 1)).is_teacher() &&
          command.teacher_ids.size() < world::StartRoundCommand::kTeacherCountMax) {
        command.teacher_ids.push_back(id);
      }
    } else if (!may_reconnect) {
      if (ranges.empty() || ranges.back().last_id.value + 1 != id.value) {
        ranges.push_back({id, id});
      }
      ranges.back().last_id = id;
    }
  }
  return world::encode_command(command);
}

}  // namespace tickarena
