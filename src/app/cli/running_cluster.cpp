#include "app/cli/running_cluster.hpp"

#include <future>

#include "app/cli/operator_link.hpp"
#include "base/config_file.hpp"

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

}  // namespace

Result<std::optional<pb::ClusterSecrets>> fetch_cluster_secrets(
    std::span<const std::filesystem::path> config_files) {
  std::optional<pb::ClusterSecrets> secrets;
  while (!config_files.empty()) {
    std::vector<std::future<pb::ClusterSecrets>> queries;
    for (; !config_files.empty() && queries.size() < kConcurrentQueryCountMax;
         config_files = config_files.subspan(1)) {
      queries.push_back(std::async(std::launch::async, query_node, config_files.front()));
    }
    for (auto& query : queries) {
      if (const pb::ClusterSecrets answer = query.get(); !answer.token_keys().empty()) {
        (secrets ? *secrets : secrets.emplace()).MergeFrom(answer);
      }
    }
  }
  return secrets;
}

}  // namespace tickarena::cli
