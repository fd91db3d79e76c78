#pragma once

#include "app/local_cluster/local_cluster.hpp"

namespace tickarena::cli {

/// Runs a local cluster with a demo arena until SIGINT, SIGTERM or SIGHUP, and restarts nodes that
/// die. Prints the links once the cluster is ready.
Result<void> run_up(const LocalClusterOptions& options, bool prints_json);

}  // namespace tickarena::cli
