#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace tickarena::bench {

/// Moves this process, and so its later children, into a new network namespace that has only
/// loopback. The machine's other traffic and rules are then out of reach, and the namespace's rules
/// end with its last process. Must precede the creation of any thread or socket.
[[nodiscard]] Result<void> enter_network_namespace();

/// Writes `script` to `script_file`, and runs `arguments` with that file's path appended.
[[nodiscard]] Result<void> run_network_script(std::vector<std::string> arguments,
                                              const std::string& script,
                                              const std::filesystem::path& script_file);

[[nodiscard]] Result<void> write_file(const std::filesystem::path& path,
                                      const std::string& content);

}  // namespace tickarena::bench
