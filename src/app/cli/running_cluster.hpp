#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "base/error.hpp"
#include "proto/operator.pb.h"

namespace tickarena::cli {

/// Asks the gateways and routers of `config_files` for the cluster id and token keys that they use.
/// Returns nothing if none answers. A node that lacks an enabled key of its peers does not count.
Result<std::optional<pb::ClusterSecrets>> fetch_cluster_secrets(
    std::span<const std::filesystem::path> config_files);

}  // namespace tickarena::cli
