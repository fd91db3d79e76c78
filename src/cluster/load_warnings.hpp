#pragma once

#include <string>
#include <vector>

#include "proto/cluster.pb.h"

namespace tickarena {

/// Of a node with NodeLoad.lacks_certificate_issuer.
inline constexpr const char* kMissingIssuerWarning =
    "client.tls_certificate_file lacks the certificate of its issuer, so only clients that have "
    "that one can connect; append it";

/// Describes overload and slow disks. They cost latency or refuse newcomers, but not redundancy, so
/// unlike find_cluster_problems() they do not block a rolling restart.
[[nodiscard]] std::vector<std::string> find_load_warnings(const pb::ClusterMap& map);

}  // namespace tickarena
