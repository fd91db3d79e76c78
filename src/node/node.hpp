#pragma once

#include <memory>
#include <string>
#include <vector>

#include "config/node_config.hpp"
#include "io/environment.hpp"

namespace tickarena {

/// What a node needs besides its configuration. `tickarena node` loads it from the files that the
/// configuration names; simulation tests supply it directly.
struct NodeResources {
  /// The content of `client.token_key_file`.
  std::string token_key;
  /// Router: further event loops that serve viewers.
  std::vector<Environment*> extra_event_loops;
};

/// One cluster node: its peer links, its view of the cluster and its role.
class Node {
 public:
  /// Builds the node on `environment` and starts listening. The event loops must not run between
  /// a failure, or the destruction of the node, and their own destruction.
  static Result<std::unique_ptr<Node>> start(Environment& environment, const NodeConfig& config,
                                             const NodeResources& resources);
  ~Node();

 private:
  class Implementation;
  explicit Node(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickarena
