#pragma once

#include "client/native/api_client.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena::cli {

/// Joins the arena as a teacher, sends `command` and prints the tick that applied it. Fails if it
/// is refused or has no effect.
Result<void> send_teacher_command(ApiClient& client, uint64_t arena_id,
                                  const world::Command& command, bool prints_json);

}  // namespace tickarena::cli
