#pragma once

#include <cstdint>
#include <memory>

#include "app/cli/operator_link.hpp"
#include "proto/cluster.pb.h"

namespace tickarena::cli {

/// Reads and changes the controller's key registry through one sequencer's operator channel. Each
/// request is repeated for 10 s while the controller has no leader.
class KeyClient {
 public:
  struct Outcome {
    pb::ClusterMap map;
    /// The registered gateways and routers that have not reported the change.
    std::vector<uint32_t> unconfirmed_node_ids;
  };

  static Result<KeyClient> open(NodeConfig sequencer_config);

  /// Returns a map with the keys that each live node has loaded as of this call.
  Result<pb::ClusterMap> fetch_map();
  /// Commits `action`, and waits up to 5 s for the live nodes to apply it.
  Result<Outcome> change_key(pb::KeyAction action, uint64_t fingerprint);

 private:
  explicit KeyClient(std::unique_ptr<OperatorLink> link) : link_(std::move(link)) {}

  Result<pb::ClusterMap> send_change(const pb::KeyChange& change);
  /// Waits up to 5 s until every live gateway and router has reported `first_map` or a later one.
  /// With `refuses_tokens`, fails as check_revocation_confirmed() does.
  Result<Outcome> wait_for_nodes(const pb::ClusterMap& first_map, bool refuses_tokens);

  std::unique_ptr<OperatorLink> link_;
};

}  // namespace tickarena::cli
