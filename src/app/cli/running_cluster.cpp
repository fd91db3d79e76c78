#include "app/cli/running_cluster.hpp"

#include <algorithm>
#include <future>

#include "app/cli/operator_link.hpp"
#include "base/config_file.hpp"
#include "cluster/auth/token_keys.hpp"

namespace tickarena::cli {
namespace {

constexpr size_t kConcurrentQueryCountMax = 32;

/// The result is empty if the node does not answer.
pb::ClusterSecrets query_node(const std::filesystem::path& config_file) {
  return load_node_config(config_file)
      .and_then([](NodeConfig config) {
        // The output directory of a replaced CA has another cluster id.
        config.cluster.id.clear();
        return OperatorLink::open(std::move(config));
      })
      .and_then([](const std::unique_ptr<OperatorLink>& link) {
        return link->send_request<pb::ClusterSecrets>({});
      })
      .value_or(pb::ClusterSecrets());
}

/// Nodes that differ only in the order of their keys accept each other's tokens.
bool have_equal_secrets(const pb::ClusterSecrets& left, const pb::ClusterSecrets& right) {
  const bool are_gateways = left.has_token_public_keys() && right.has_token_public_keys();
  const auto parse_keys = [&](const pb::ClusterSecrets& secrets) {
    return parse_token_keys(secrets.token_keys(), are_gateways ? secrets.token_public_keys() : "");
  };
  const auto left_keys = parse_keys(left);
  const auto right_keys = parse_keys(right);
  return left.cluster_id() == right.cluster_id() && left_keys && right_keys &&
         std::ranges::is_permutation(*left_keys, *right_keys, {}, &TokenKey::text, &TokenKey::text);
}

}  // namespace

Result<std::optional<pb::ClusterSecrets>> fetch_cluster_secrets(
    std::span<const std::filesystem::path> config_files) {
  std::optional<pb::ClusterSecrets> secrets;
  std::filesystem::path source_file;
  while (!config_files.empty()) {
    std::vector<std::pair<std::filesystem::path, std::future<pb::ClusterSecrets>>> queries;
    for (; !config_files.empty() && queries.size() < kConcurrentQueryCountMax;
         config_files = config_files.subspan(1)) {
      queries.emplace_back(config_files.front(),
                           std::async(std::launch::async, query_node, config_files.front()));
    }
    for (auto& [config_file, query] : queries) {
      pb::ClusterSecrets answer = query.get();
      if (answer.token_keys().empty()) {
        continue;
      }
      if (secrets && !have_equal_secrets(*secrets, answer)) {
        return make_error(
            ErrorCode::kConflict,
            "the running nodes of {} and {} have different token keys or cluster ids; "
            "install one token.key on every gateway and router, and one "
            "client.token_public_key_file on every gateway, and reload them",
            source_file.string(), config_file.string());
      }
      (secrets ? *secrets : secrets.emplace()).MergeFrom(answer);
      source_file = config_file;
    }
  }
  return secrets;
}

}  // namespace tickarena::cli
