#include "world_support/random_commands.hpp"

#include "determinism/world_commands.hpp"

namespace tickarena {

pb::LoggedCommand draw_command(const world::World& world, Random& random) {
  OwnedCommand drawn = draw_owned_command(world, random);
  pb::LoggedCommand command;
  command.set_participant_id(drawn.sender.value);
  command.set_is_teacher(drawn.is_teacher);
  command.set_data(std::move(drawn.data));
  return command;
}

}  // namespace tickarena
