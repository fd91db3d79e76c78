#pragma once

#include <string_view>

#include "client/binding/rover_motion.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena::binding {

/// Parses and validates a command such as "force x=1.5 y=-2 duration_ticks=6": a name, then fields
/// in SI units, separated by single spaces. An omitted field keeps its default. Booleans are 0 or
/// 1, and a polygon repeats `vertex_x` and `vertex_y`.
Result<world::Command> parse_command(std::string_view text);

/// Whether `text`, a valid drive, has the field `is_repeated=1`, which the world never sees.
bool is_repeated_drive(std::string_view text);

/// Parses "move" with one of `distance`, `degrees` and `heading`, and optionally `speed` in m/s or
/// degrees per second. Returns nothing for any other command.
std::optional<Result<MotionRequest>> parse_motion(std::string_view text);

}  // namespace tickarena::binding
