#include "app/local_cluster/local_cluster.hpp"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "app/local_cluster/cluster_directory.hpp"
#include "app/migration/host_migration.hpp"
#include "base/assert.hpp"

namespace tickarena {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kStopTimeout = 5s;
constexpr Duration kFirstLogLineTimeout = 10s;
constexpr size_t kSmallNodeCountMax = 64;
/// A host of the controller works for every node, but a saturated machine gives it the share of
/// one. In a larger cluster, the other nodes therefore run at a lower priority.
constexpr int kLowPriorityNiceIncrement = 15;

bool hosts_controller(const NodeConfig& config) {
  return std::ranges::count(config.cluster.controllers, config.node_id,
                            &ControllerConfig::node_id) > 0;
}

/// Starts enough nodes for the controller to see a large cluster, whose partitions it then creates
/// together. Returns once each has logged its start or its failure.
Result<void> start_nodes_before_controller(LocalCluster& cluster) {
  const auto get_size = [](const std::filesystem::path& path) {
    std::error_code error;
    const uintmax_t size = std::filesystem::file_size(path, error);
    return error ? 0 : size;
  };
  std::map<std::filesystem::path, uintmax_t> log_sizes;
  for (const LocalNode& node : cluster.get_nodes()) {
    if (!hosts_controller(node.config) && log_sizes.size() < kSmallNodeCountMax) {
      log_sizes[node.log_file] = get_size(node.log_file);
      TICKARENA_RETURN_IF_ERROR(cluster.restart_node(node.config.node_id));
    }
  }
  const auto deadline = Clock::now() + kFirstLogLineTimeout;
  for (const auto& [path, size] : log_sizes) {
    while (get_size(path) == size && Clock::now() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }
  return {};
}

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    last_line = line;
  }
  return last_line;
}

}  // namespace

Result<std::unique_ptr<LocalCluster>> LocalCluster::start(const LocalClusterOptions& options) {
  auto directory = prepare_cluster_directory(options);
  TICKARENA_RETURN_IF_ERROR(directory);
  std::vector<NodeConfig> sequencers;
  for (const LocalNode& node : directory->nodes) {
    if (node.config.role == NodeRole::kSequencer) {
      sequencers.push_back(node.config);
    }
  }
  if (const Result<void> result = migrate_own_directories(sequencers); !result) {
    return make_error(result.error().code,
                      "the data of an earlier release needs `tickarena migrate`: {}",
                      result.error().message);
  }
  std::unique_ptr<LocalCluster> cluster(new LocalCluster(options, std::move(*directory)));
  if (cluster->get_nodes().size() > kSmallNodeCountMax) {
    TICKARENA_RETURN_IF_ERROR(start_nodes_before_controller(*cluster));
  }
  for (const LocalNode& node : cluster->get_nodes()) {
    if (!cluster->get_process_id(node.config.node_id)) {
      TICKARENA_RETURN_IF_ERROR(cluster->restart_node(node.config.node_id));
    }
  }
  return cluster;
}

LocalCluster::LocalCluster(LocalClusterOptions options, ClusterDirectory directory)
    : options_(std::move(options)),
      directory_(std::make_unique<ClusterDirectory>(std::move(directory))) {
  if (options_.executable.empty()) {
    options_.executable = get_executable_directory() / "tickarena";
  }
}

LocalCluster::~LocalCluster() {
  processes_.clear();
  // The next start brings all members back, so it needs no restart marker.
  for (const LocalNode& node : get_nodes()) {
    std::error_code ignored;
    std::filesystem::remove(get_marker_file(node.config), ignored);
  }
}

Result<void> LocalCluster::wait_until_ready(Duration timeout) {
  const auto deadline = Clock::now() + timeout;
  for (const NodeId gateway_id : get_node_ids(NodeRole::kGateway)) {
    const auto client = ApiClient::create(get_admin_endpoint(gateway_id));
    TICKARENA_RETURN_IF_ERROR(client);
    while (get_process_id(gateway_id)) {
      const auto response = (*client)->send_request("GET", "/readyz", {}, 2s);
      if (const std::vector<NodeExit> exits = collect_exits(); !exits.empty()) {
        const LocalNode& node = get_node(exits.front().node_id);
        return make_error(ErrorCode::kUnavailable, "{} ended with {}; {} ends with: {}", node.name,
                          exits.front().cause, node.log_file.string(),
                          read_last_line(node.log_file));
      }
      if (response) {
        break;
      }
      if (Clock::now() >= deadline) {
        return make_error(ErrorCode::kTimeout, "{} is not ready after {:.0f} ms: {}",
                          get_node(gateway_id).name, to_milliseconds(timeout),
                          response.error().message);
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }
  return {};
}

const std::vector<LocalNode>& LocalCluster::get_nodes() const {
  return directory_->nodes;
}

const LocalNode& LocalCluster::get_node(NodeId node_id) const {
  const auto node = std::ranges::find(get_nodes(), node_id,
                                      [](const LocalNode& other) { return other.config.node_id; });
  TICKARENA_ASSERT(node != get_nodes().end());
  return *node;
}

std::vector<NodeId> LocalCluster::get_node_ids(NodeRole role) const {
  std::vector<NodeId> node_ids;
  for (const LocalNode& node : get_nodes()) {
    if (node.config.role == role) {
      node_ids.push_back(node.config.node_id);
    }
  }
  return node_ids;
}

std::vector<std::string> LocalCluster::get_gateway_urls() const {
  std::vector<std::string> urls;
  for (const NodeId node_id : get_node_ids(NodeRole::kGateway)) {
    urls.push_back(get_client_url(get_node(node_id).config));
  }
  return urls;
}

ApiEndpoint LocalCluster::get_admin_endpoint(NodeId node_id) const {
  // Signing fails only if the key file was removed; requests then fail with kUnauthenticated.
  const NodeConfig& config = get_node(node_id).config;
  return make_admin_endpoint(config, 24h).value_or(ApiEndpoint{get_client_url(config)});
}

std::string LocalCluster::issue_admin_token() const {
  return get_admin_endpoint(get_node_ids(NodeRole::kGateway).front()).token;
}

std::filesystem::path LocalCluster::get_certificate_file() const {
  return get_nodes().back().config.client.tls_certificate_file;
}

std::optional<pid_t> LocalCluster::get_process_id(NodeId node_id) const {
  const std::lock_guard lock(mutex_);
  const auto process = processes_.find(node_id);
  if (process == processes_.end()) {
    return std::nullopt;
  }
  return process->second->get_process_id();
}

void LocalCluster::kill_node(NodeId node_id) {
  const std::lock_guard lock(mutex_);
  processes_.erase(node_id);
}

void LocalCluster::terminate_node(NodeId node_id) {
  {
    const std::lock_guard lock(mutex_);
    terminated_ids_.insert(node_id);
  }
  send_signal(node_id, SIGTERM);
}

bool LocalCluster::has_exited(NodeId node_id) {
  const std::lock_guard lock(mutex_);
  const auto process = processes_.find(node_id);
  return process == processes_.end() || process->second->poll_exit();
}

void LocalCluster::pause_node(NodeId node_id) {
  send_signal(node_id, SIGSTOP);
}

void LocalCluster::resume_node(NodeId node_id) {
  send_signal(node_id, SIGCONT);
}

void LocalCluster::send_signal(NodeId node_id, int signal_number) {
  const std::lock_guard lock(mutex_);
  if (const auto process = processes_.find(node_id); process != processes_.end()) {
    process->second->send_signal(signal_number);
  }
}

Result<void> LocalCluster::restart_node(NodeId node_id) {
  const LocalNode& node = get_node(node_id);
  const std::lock_guard lock(mutex_);
  processes_.erase(node_id);
  terminated_ids_.erase(node_id);
  const bool has_low_priority =
      get_nodes().size() > kSmallNodeCountMax && !hosts_controller(node.config);
  auto process =
      ChildProcess::spawn({.arguments = {options_.executable, "node", "--config", node.config_file},
                           .output_file = node.log_file,
                           .cpu_affinity = options_.cpu_affinity[node.config.role],
                           .nice_increment = has_low_priority ? kLowPriorityNiceIncrement : 0});
  TICKARENA_RETURN_IF_ERROR(process);
  processes_.emplace(node_id, std::move(*process));
  return {};
}

std::vector<NodeExit> LocalCluster::collect_exits() {
  const std::lock_guard lock(mutex_);
  std::vector<NodeExit> exits;
  for (const auto& [node_id, process] : processes_) {
    if (auto cause = process->poll_exit();
        cause && !(terminated_ids_.contains(node_id) && *cause == "exit code 0")) {
      exits.push_back({node_id, std::move(*cause)});
    }
  }
  for (const NodeExit& exit : exits) {
    processes_.erase(exit.node_id);
  }
  return exits;
}

void LocalCluster::stop() {
  const std::lock_guard lock(mutex_);
  for (const auto& [node_id, process] : processes_) {
    process->send_signal(SIGINT);
    process->send_signal(SIGCONT);
  }
  const auto deadline = Clock::now() + kStopTimeout;
  for (const auto& [node_id, process] : processes_) {
    while (!process->poll_exit() && Clock::now() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
    }
    // The destructors wait for one process at a time, which the others would slow down.
    process->send_signal(SIGKILL);
  }
  processes_.clear();
}

}  // namespace tickarena
