#pragma once

#include <string>

#include "base/ids.hpp"

namespace tickarena {

/// The command line links to a node under a random id with this bit, which no node's id has.
inline constexpr uint32_t kOperatorNodeIdBit = uint32_t{1} << 31;

[[nodiscard]] constexpr bool is_operator_id(NodeId node_id) {
  return (node_id.value & kOperatorNodeIdBit) != 0;
}

/// Returns the common name of the certificate of `node_id`, for example "node-7".
[[nodiscard]] inline std::string get_certificate_name(NodeId node_id) {
  return "node-" + std::to_string(node_id.value);
}

/// The subject of the command line's tokens, in every cluster.
inline constexpr const char* kAdminSubject = "admin";

}  // namespace tickarena
