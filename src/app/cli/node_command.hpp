#pragma once

#include <string>

#include "base/error.hpp"
#include "base/release.hpp"

namespace tickarena::cli {

/// Runs one node until SIGINT, or until it has handed over its work after SIGTERM. A second
/// SIGTERM ends it at once.
Result<void> run_node(const std::string& config_file, const Release& release = {});

/// Validates `config_file` and the files that it names, without starting the node.
Result<void> check_node_config(const std::string& config_file);

}  // namespace tickarena::cli
