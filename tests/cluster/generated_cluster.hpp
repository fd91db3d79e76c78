#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/node_config.hpp"
#include "test_tools.hpp"

namespace tickarena {

/// The output of `tickarena init` for three hosts in 127.0.0.0/8, and the nodes started from it.
class GeneratedCluster {
 public:
  GeneratedCluster();

  [[nodiscard]] std::filesystem::path get_output_directory() const {
    return directory_.get_path() / "cluster";
  }
  [[nodiscard]] const std::vector<std::string>& get_init_arguments() const {
    return init_arguments_;
  }
  [[nodiscard]] const std::map<NodeId, std::string>& get_config_files() const {
    return config_files_;
  }
  [[nodiscard]] NodeConfig load_config(NodeId node_id) const;

  /// Returns once the node listens.
  CommandProcess& start_node(NodeId node_id);

 private:
  TemporaryDirectory directory_;
  std::vector<std::string> init_arguments_;
  std::map<NodeId, std::string> config_files_;
  std::map<NodeId, std::unique_ptr<CommandProcess>> processes_;
};

void wait_for_output(const CommandProcess& process, const std::string& expected_text);

}  // namespace tickarena
