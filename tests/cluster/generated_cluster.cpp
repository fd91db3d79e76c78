#include "generated_cluster.hpp"

#include <unistd.h>

#include "base/config_file.hpp"
#include "runtime/runtime.hpp"

namespace tickarena {

GeneratedCluster::GeneratedCluster() {
  const std::vector<uint16_t> ports = get_value(find_free_ports(1));
  init_arguments_ = {"init",
                     "--output-directory",
                     get_output_directory(),
                     "--state-directory",
                     directory_.get_path() / "state",
                     "--peer-port",
                     std::to_string(ports[0]),
                     "--gateway-port",
                     std::to_string(ports[0] + 4),
                     "--router-port",
                     std::to_string(ports[0] + 5),
                     "--metrics-port",
                     std::to_string(ports[0] + 6)};
  // The addresses depend on the process id, so that concurrent test runs do not share them.
  for (int number = 1; number <= 3; ++number) {
    init_arguments_.push_back(
        fmt::format("127.{}.{}.{}", 1 + getpid() / 256 % 254, getpid() % 256, number));
  }
  for (const Json& node : run_json_command(init_arguments_)) {
    config_files_[{node.at("id").get<uint32_t>()}] = node.at("config_file");
  }
}

NodeConfig GeneratedCluster::load_config(NodeId node_id) const {
  return get_value(load_node_config(config_files_.at(node_id)));
}

CommandProcess& GeneratedCluster::start_node(NodeId node_id) {
  std::unique_ptr<CommandProcess>& process = processes_[node_id];
  process.reset();
  process = std::make_unique<CommandProcess>(
      std::vector<std::string>{"node", "--config", config_files_.at(node_id)});
  wait_for_output(*process, "started role=");
  return *process;
}

void wait_for_output(const CommandProcess& process, const std::string& expected_text) {
  try {
    wait_until(expected_text,
               [&] { return process.read_output().find(expected_text) != std::string::npos; });
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}; output:\n{}", error.what(), process.read_output()));
  }
}

}  // namespace tickarena
