#pragma once

#include <cstdint>

#include "client/native/api_client.hpp"

/// The commands that take nodes out of service. Progress goes to standard error.
namespace tickarena::cli {

struct DrainOptions {
  uint32_t node_id = 0;
  uint32_t replacement_node_id = 0;
  bool cancels = false;
  bool returns_at_once = false;
  uint32_t timeout_s = 600;
};

/// Starts or cancels a drain, and waits until the node is empty.
Result<void> drain_node(ApiClient& client, const DrainOptions& options, bool prints_json);
Result<void> remove_node(ApiClient& client, uint32_t node_id, bool prints_json);
/// Moves the node's member of the controller, and waits until the replacement votes in its place.
Result<void> replace_controller(ApiClient& client, const DrainOptions& options, bool prints_json);
/// Waits until any one node can stop without pausing an arena.
Result<void> wait_for_redundancy(ApiClient& client, uint32_t timeout_s, bool prints_json);

}  // namespace tickarena::cli
