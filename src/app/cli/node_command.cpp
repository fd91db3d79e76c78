#include "app/cli/node_command.hpp"

#include <arpa/inet.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "app/cli/reload_command.hpp"
#include "app/cli/signal_listener.hpp"
#include "app/local_cluster/cluster_directory.hpp"
#include "app/monitoring/event_counters.hpp"
#include "app/monitoring/node_log.hpp"
#include "app/monitoring/process_monitor.hpp"
#include "app/node/node.hpp"
#include "base/address.hpp"
#include "base/config_file.hpp"
#include "base/text_file.hpp"
#include "cluster/cluster_health.hpp"
#include "cluster/load_warnings.hpp"
#include "runtime/heap/heap.hpp"
#include "runtime/process_usage.hpp"
#include "runtime/runtime.hpp"
#include "runtime/runtime_memory.hpp"
#include "runtime/s3/s3_store.hpp"

namespace tickarena::cli {
namespace {

/// Makes the node unready while a certificate has expired. Open links outlast the expiry, so no
/// other check notices that a restarted node cannot rejoin.
class CertificateObserver final : private ClusterObserver {
 public:
  CertificateObserver(ClusterClient& cluster, const Runtime& runtime) : runtime_(runtime) {
    cluster.add_observer(*this);
  }

 private:
  void add_load(pb::NodeReport& report) override {
    report.mutable_load()->set_lacks_certificate_issuer(runtime_.lacks_certificate_issuer());
    const CertificateExpiry expiry = runtime_.get_node_certificate_expiry();
    if (report.load().problem().empty() &&
        expiry.time <= std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now())) {
      const char* subject = expiry.is_in_ca_file ? "the node's issuer in cluster.ca_file"
                                                 : "node.tls_certificate_file";
      report.mutable_load()->set_problem(fmt::format("{} {}", subject, kExpiredCertificateSuffix));
    }
  }

  const Runtime& runtime_;
};

/// Reports the disk's use, by which gateways place new arenas.
class DiskObserver final : private ClusterObserver {
 public:
  DiskObserver(ClusterClient& cluster, const ProcessMonitor& monitor) : monitor_(monitor) {
    cluster.add_observer(*this);
  }

 private:
  void add_load(pb::NodeReport& report) override {
    report.mutable_load()->set_disk_used_percent(monitor_.get_disk_used_percent());
    report.mutable_load()->set_disk_available_bytes(monitor_.get_disk_available_bytes());
  }

  const ProcessMonitor& monitor_;
};

void log_missing_issuer(const Runtime& runtime) {
  if (runtime.lacks_certificate_issuer()) {
    spdlog::warn("{}", kMissingIssuerWarning);
  }
}

/// Logs the result, and returns whether it is a success.
bool reload_certificates(Runtime& runtime, ProcessMonitor& monitor) {
  if (const Result<void> result = runtime.reload_certificates(); !result) {
    spdlog::error("keeping the previous certificates: {}", result.error().message);
    return false;
  }
  monitor.read_certificates();
  log_missing_issuer(runtime);
  spdlog::info("reloaded the certificates");
  return true;
}

/// Returns a function for map_error() that names the configuration `key` in the message.
auto make_key_annotator(std::string_view key) {
  return [key](const Error& error) {
    return Error{error.code, fmt::format("{}: {}", key, error.message)};
  };
}

Result<StaticFiles> load_web_app(const NodeConfig& config) {
  if (!config.client.web_directory.empty()) {
    return load_static_files(config.client.web_directory)
        .map_error(make_key_annotator("client.web_directory"));
  }
  auto files = load_static_files(get_executable_directory() / "../share/tickarena/web/");
  if (!files) {
    spdlog::warn("serving no web app, which `npm run build` creates: {}", files.error().message);
    return StaticFiles{};
  }
  return files;
}

Result<void> load_token_keys(const NodeConfig& config, NodeResources& resources) {
  constexpr size_t kPublicKeyBytesMax = 64 << 10;
  auto secret_keys = load_token_key(config).map_error(make_key_annotator("client.token_key_file"));
  TICKARENA_RETURN_IF_ERROR(secret_keys);
  resources.token_key = std::move(*secret_keys);
  if (!config.client.token_public_key_file.empty()) {
    auto public_keys = read_text_file(config.client.token_public_key_file, kPublicKeyBytesMax)
                           .map_error(make_key_annotator("client.token_public_key_file"));
    TICKARENA_RETURN_IF_ERROR(public_keys);
    resources.token_public_keys = std::move(*public_keys);
  }
  return {};
}

/// As reload_certificates().
bool reload_token_keys(const NodeConfig& config, TokenAuthority& authority) {
  NodeResources resources;
  if (const Result<void> result = load_token_keys(config, resources).and_then([&] {
        return authority.set_keys(resources.token_key, resources.token_public_keys);
      });
      !result) {
    spdlog::error("keeping the previous token keys: {}", result.error().message);
    return false;
  }
  if (const Result<void> complete = authority.get_revocations()->get_keys().check_completeness();
      !complete) {
    spdlog::error("reloaded the token keys, but {}", complete.error().message);
    return false;
  }
  spdlog::info("reloaded the token keys");
  return true;
}

Result<NodeResources> load_resources(const NodeConfig& config) {
  NodeResources resources;
  if (serves_clients(config.role)) {
    TICKARENA_RETURN_IF_ERROR(load_token_keys(config, resources));
    TICKARENA_RETURN_IF_ERROR(TokenAuthority::create(resources.token_key, config.cluster.id,
                                                     resources.token_public_keys));
  }
  if (config.role == NodeRole::kGateway) {
    auto files = load_web_app(config);
    TICKARENA_RETURN_IF_ERROR(files);
    resources.static_files = std::move(*files);
  }
  return resources;
}

RuntimeOptions make_runtime_options(const NodeConfig& config) {
  RuntimeOptions options{.data_directory = config.data_directory,
                         .live_thread_count = config.thread_count,
                         .reserves_descriptor_table = true,
                         .tls = {.certificate_file = config.client.tls_certificate_file,
                                 .private_key_file = config.client.tls_private_key_file,
                                 .mutual = get_mutual_tls_options(config)}};
  // Links leave from the node's own address, so that packet filters can tell nodes apart.
  const std::string host = parse_host_and_port(config.peer_address)->host;
  if (in_addr ignored{};
      config.peer_listen_address.empty() && inet_pton(AF_INET, host.c_str(), &ignored) == 1) {
    options.source_ip_address = host;
  }
  options.shared_port = {.address = config.client.shared_address,
                         .server_names = get_server_names(config),
                         .fallback_address = config.client.fallback_address};
  // Elsewhere a proxy may answer for the names of the node's URLs.
  if (!config.client.shared_address.empty()) {
    options.tls.required_names = options.shared_port.server_names;
  }
  if (config.role == NodeRole::kSimulator) {
    options.starts_compute_threads = true;
    options.initialize_background_thread = use_private_heap_arena;
  }
  if (config.role == NodeRole::kRouter) {
    // With several viewer loops, one more loop verifies frames.
    const size_t viewer_loop_count =
        config.thread_count > 0 ? config.thread_count : measure_process_usage().core_count;
    options.event_loop_count = viewer_loop_count > 1 ? viewer_loop_count + 1 : 1;
  }
  return options;
}

/// Returns null for a node without restart markers.
std::unique_ptr<RuntimeMemory> open_marker_file(const NodeConfig& config) {
  if (config.role != NodeRole::kSequencer) {
    return nullptr;
  }
  auto memory = RuntimeMemory::open(get_marker_file(config));
  if (!memory) {
    spdlog::warn("every restart of this process counts as a reboot; set RUNTIME_DIRECTORY: {}",
                 memory.error().message);
    return nullptr;
  }
  return std::move(*memory);
}

}  // namespace

Result<void> run_node(const std::string& config_file, const Release& release) {
  const auto config = load_own_config(config_file);
  TICKARENA_RETURN_IF_ERROR(config);
  block_signal(SIGHUP);
  block_signal(SIGTERM);
  if (config->enable_fault_injection) {
    block_signal(SIGUSR1);
  }
  const NodeLog log(*config, STDERR_FILENO);
  start_event_counting();
  configure_heap();
  auto resources = load_resources(*config);
  TICKARENA_RETURN_IF_ERROR(resources);
  resources->release = release;
  const std::unique_ptr<RuntimeMemory> marker_file = open_marker_file(*config);
  RuntimeOptions runtime_options = make_runtime_options(*config);
  if (marker_file) {
    runtime_options.runtime_memory = marker_file->get_bytes();
  }
  const auto created_runtime = Runtime::create(runtime_options);
  TICKARENA_RETURN_IF_ERROR(created_runtime);
  Runtime& runtime = **created_runtime;
  for (size_t index = 1; index < runtime.get_event_loop_count(); ++index) {
    resources->extra_event_loops.push_back(&runtime.get_environment(index));
  }
  runtime.stop_on_signals();

  ProcessMonitor monitor(*config);
  monitor.report_limits();
  log_missing_issuer(runtime);
  resources->write_process_metrics = [&](MetricWriter& writer) {
    monitor.write_metrics(writer);
    write_event_counts(writer);
    writer.add_counter({"log_lines_dropped_total", "Log lines that were never written."},
                       log.get_dropped_line_count());
  };
  std::optional<S3Store> object_store;
  if (!config->object_store.endpoint.empty()) {
    auto client = S3Client::create(config->object_store);
    TICKARENA_RETURN_IF_ERROR(client);
    resources->sequencer_options.offload.store =
        &object_store.emplace(runtime.get_environment(), std::move(*client));
  }
  const auto node = Node::start(runtime.get_environment(), *config, std::move(*resources));
  TICKARENA_RETURN_IF_ERROR(node);
  const auto certificate_observer =
      std::make_unique<CertificateObserver>((*node)->get_cluster(), runtime);
  const auto disk_observer = std::make_unique<DiskObserver>((*node)->get_cluster(), monitor);
  const SignalListener reload_listener(SIGHUP, [&](const siginfo_t& request) {
    TokenAuthority* authority = (*node)->find_token_authority();
    answer_reload(request, {.has_certificates = reload_certificates(runtime, monitor),
                            .has_token_keys =
                                authority == nullptr || reload_token_keys(*config, *authority)});
  });
  const SignalListener stop_listener(SIGTERM, [&runtime, &node](const siginfo_t& /*info*/) {
    runtime.get_environment().post([&runtime, &node] {
      if ((*node)->get_cluster().is_stopping()) {
        runtime.stop();
      } else {
        (*node)->begin_stop([&runtime] { runtime.stop(); });
      }
    });
  });
  std::optional<SignalListener> fault_listener;
  if (Simulator* simulator = (*node)->find_simulator();
      simulator != nullptr && config->enable_fault_injection) {
    fault_listener.emplace(SIGUSR1, [&runtime, simulator](const siginfo_t& /*info*/) {
      runtime.get_environment().post(
          [simulator] { simulator->inject_fault(ReplicaFault::kAwakeBody); });
    });
  }
  spdlog::info("started role={} node_id={} peer_address={}", get_role_name(config->role),
               config->node_id, config->peer_address);
  runtime.run();
  spdlog::info("stopped");
  return {};
}

Result<void> check_node_config(const std::string& config_file) {
  const auto config = load_own_config(config_file);
  TICKARENA_RETURN_IF_ERROR(config);
  TICKARENA_RETURN_IF_ERROR(load_resources(*config));
  TlsOptions tls_options = make_runtime_options(*config).tls;
  // A start only warns, because some browsers download the intermediate.
  tls_options.requires_intermediate = true;
  const auto runtime = Runtime::create({.tls = tls_options});
  TICKARENA_RETURN_IF_ERROR(runtime);
  if ((*runtime)->lacks_certificate_issuer()) {
    fmt::print(stderr, "Warning: {}\n", kMissingIssuerWarning);
  }
  if (!config->object_store.endpoint.empty()) {
    TICKARENA_RETURN_IF_ERROR(S3Client::create(config->object_store));
  }
  fmt::print("{} is valid\n", config_file);
  return {};
}

}  // namespace tickarena::cli
