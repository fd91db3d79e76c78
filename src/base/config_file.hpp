#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/node_config.hpp"

namespace tickarena {

/// Parses and validates a TOML document. An unknown key is an error.
Result<NodeConfig> parse_node_config(std::string_view document);

/// As parse_node_config(). Relative paths in the file are resolved against its directory.
Result<NodeConfig> load_node_config(const std::filesystem::path& path);

/// Returns a TOML document from which parse_node_config() reproduces `config`.
[[nodiscard]] std::string format_node_config(const NodeConfig& config);

}  // namespace tickarena
