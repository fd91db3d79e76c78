#pragma once

#include "base/error.hpp"
#include "proto/controller.pb.h"

namespace tickarena {

/// Fails unless `request` is safe for the cluster in `map`: a drain must leave enough nodes of the
/// role, and only a drained, empty and stopped node can be removed.
[[nodiscard]] Result<void> validate_node_request(const pb::ClusterMap& map,
                                                 const pb::NodeRequest& request,
                                                 size_t replication_factor);
/// Adds `request` to `update` if it is valid.
[[nodiscard]] Result<void> add_node_request(const pb::ClusterMap& map,
                                            const pb::NodeRequest& request,
                                            size_t replication_factor,
                                            pb::ControllerUpdate& update);

}  // namespace tickarena
