#pragma once

#include <csignal>

#include "base/error.hpp"

/// A queued SIGHUP asks a node to reload its files, and a queued SIGURG returns the result. Neither
/// needs a valid certificate, unlike a request over the network.
namespace tickarena::cli {

struct ReloadResult {
  bool has_certificates = true;
  bool has_token_keys = true;
};

/// Succeeds once the node with `process_id` has reloaded all of its files.
Result<void> reload_node(pid_t process_id);

/// Does nothing unless `request`, a SIGHUP, came from reload_node().
void answer_reload(const siginfo_t& request, ReloadResult result);

}  // namespace tickarena::cli
