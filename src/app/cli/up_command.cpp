#include "app/cli/up_command.hpp"

#include <algorithm>
#include <csignal>

#include "app/cli/json_api.hpp"
#include "app/cli/key_commands.hpp"
#include "app/local_cluster/cluster_directory.hpp"
#include "base/text_file.hpp"
#include "history/records/owner_homes.hpp"
#include "net/api_message.hpp"

namespace tickarena::cli {
namespace {

using Clock = std::chrono::steady_clock;

/// The teacher account that owns the demo arena.
constexpr const char* kDemoSubject = "demo";
constexpr std::chrono::days kLinkLifetime{30};
/// A restart prints a link again if it is younger than this, so that links do not accumulate.
constexpr std::chrono::days kLinkReuseAge{1};
constexpr size_t kTokenBytesMax = 4096;
constexpr int kLinkParticipantLimit = 1'000;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kStartTimeout = 120s;
/// Shortest time between two starts of one node, so that a crash loop stays cheap.
constexpr Duration kRestartInterval = 1s;

/// Blocks the signals that end `up`, so that they are received only by wait_for_signal().
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&signals_);
    for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
      sigaddset(&signals_, signal_number);
    }
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  /// Returns true if a signal arrives within kPollInterval.
  [[nodiscard]] bool wait_for_signal() const {
    const timespec timeout{.tv_nsec = kPollInterval.count()};
    return sigtimedwait(&signals_, nullptr, &timeout) > 0;
  }

 private:
  sigset_t signals_{};
};

/// Returns the demo account's first arena, which is created if the account has none.
Result<Json> find_or_create_demo_arena(ApiClient& client) {
  const auto arenas = list_all_arenas(client);
  TICKARENA_RETURN_IF_ERROR(arenas);
  if (!arenas->empty()) {
    // Ids do not grow with time across partitions.
    return *std::ranges::min_element(*arenas, {},
                                     [](const Json& arena) { return arena.at("created_at"); });
  }
  return request_json(client, "POST", "/v1/arenas",
                      {{"name", "Demo arena"}, {"scene", {{"kind", "demo"}}}});
}

Result<TokenClaims> read_claims(const NodeConfig& gateway, const Result<std::string>& token) {
  TICKARENA_RETURN_IF_ERROR(token);
  const auto key = load_token_key(gateway);
  TICKARENA_RETURN_IF_ERROR(key);
  const auto authority = TokenAuthority::create(*key, gateway.cluster.id);
  TICKARENA_RETURN_IF_ERROR(authority);
  return authority->verify_token(
      *token, std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
}

/// Returns the token of a link that the arena lists, so that a teacher can revoke it.
Result<std::string> issue_link_token(ApiClient& client, const NodeConfig& gateway, ArenaId arena_id,
                                     Role role) {
  const std::string path = fmt::format("/v1/arenas/{}/links", arena_id);
  const auto list = request_json(client, "GET", path);
  TICKARENA_RETURN_IF_ERROR(list);
  const std::string role_name(get_role_name(role));
  const int64_t ttl_s = std::chrono::seconds(kLinkLifetime + kLinkReuseAge).count();
  const int64_t expiry_min =
      std::chrono::system_clock::to_time_t(std::chrono::system_clock::now() + kLinkLifetime);
  // Only a link's token has its nonce, so a link can be printed again only from this file.
  const std::filesystem::path token_file = std::filesystem::path(gateway.client.token_key_file)
                                               .replace_filename(role_name + "_link.token");
  Result<TokenClaims> link_claims =
      read_claims(gateway, read_text_file(token_file, kTokenBytesMax));
  const Json& links = list->at("links");
  const bool is_reusable = link_claims && link_claims->arena_id == arena_id &&
                           std::any_of(links.begin(), links.end(), [&](const Json& link) {
                             const int64_t expiry = link.at("expires_at");
                             return link.at("id") == link_claims->link_id &&
                                    link.at("role") == role_name &&
                                    !link.at("is_revoked").get<bool>() && expiry >= expiry_min &&
                                    link.at("created_at") == expiry - ttl_s;
                           });
  if (!is_reusable) {
    const Result<Json> link = request_json(
        client, "POST", path,
        {{"role", role_name}, {"ttl_s", ttl_s}, {"participant_limit", kLinkParticipantLimit}});
    TICKARENA_RETURN_IF_ERROR(link);
    const std::string token = link->at("token");
    TICKARENA_RETURN_IF_ERROR(write_private_file(token_file, token));
    link_claims = read_claims(gateway, token);
    TICKARENA_RETURN_IF_ERROR(link_claims);
  }
  TokenClaims claims{.role = role, .arena_id = arena_id};
  claims.link_id = link_claims->link_id;
  claims.link_nonce = link_claims->link_nonce;
  claims.grantor = kDemoSubject;
  return issue_token(gateway, claims, kLinkLifetime);
}

/// Fails while the cluster is starting.
Result<void> register_keys(LocalCluster& cluster) {
  // Gateways with a new key become ready only after this step.
  if (Result<void> readiness = cluster.wait_until_ready(kPollInterval);
      !readiness && readiness.error().message.find("client.token_key_file") == std::string::npos) {
    return readiness;
  }
  const auto get_first_config = [&](NodeRole role) -> const NodeConfig& {
    return cluster.get_node(cluster.get_node_ids(role).front()).config;
  };
  return register_local_keys(get_first_config(NodeRole::kSequencer),
                             get_first_config(NodeRole::kGateway));
}

/// Fails while a partition is indexing its owners' arenas, as after an upgrade.
Result<void> check_home_partitions(LocalCluster& cluster, const NodeConfig& gateway) {
  const auto client = ApiClient::create(cluster.get_admin_endpoint(gateway.node_id));
  TICKARENA_RETURN_IF_ERROR(client);
  const Result<Json> status = request_json(**client, "GET", "/v1/cluster");
  TICKARENA_RETURN_IF_ERROR(status);
  // The list includes the controller.
  const size_t partition_count = status->at("partitions").size() - 1;
  std::set<PartitionId> home_ids;
  for (int number = 0; home_ids.size() < partition_count; ++number) {
    const std::string subject = fmt::format("home-probe-{}", number);
    if (home_ids.insert(get_home_partition(get_owner_slot(subject), partition_count)).second) {
      const auto token =
          issue_token(gateway, {.role = Role::kTeacher, .subject = subject}, kLinkLifetime);
      TICKARENA_RETURN_IF_ERROR(token);
      TICKARENA_RETURN_IF_ERROR((*client)->send_request(
          make_api_request("GET", "/v1/arenas?limit=1", *token, {}), kRequestTimeout));
    }
  }
  return {};
}

Result<Json> describe_cluster(LocalCluster& cluster) {
  TICKARENA_RETURN_IF_ERROR(cluster.wait_until_ready(kPollInterval));
  const NodeConfig& gateway =
      cluster.get_node(cluster.get_node_ids(NodeRole::kGateway).front()).config;
  TICKARENA_RETURN_IF_ERROR(check_home_partitions(cluster, gateway));
  const std::string url = get_client_url(gateway);
  const auto account_token =
      issue_token(gateway, {.role = Role::kTeacher, .subject = kDemoSubject}, kLinkLifetime);
  TICKARENA_RETURN_IF_ERROR(account_token);
  const auto client = ApiClient::create({url, *account_token, gateway.client.tls_certificate_file});
  TICKARENA_RETURN_IF_ERROR(client);
  const auto arena = find_or_create_demo_arena(**client);
  TICKARENA_RETURN_IF_ERROR(arena);

  Json description = {{"url", url}, {"arena_id", arena->at("id")}, {"name", arena->at("name")}};
  const ArenaId arena_id{arena->at("id").get<uint64_t>()};
  for (const Role role : {Role::kTeacher, Role::kStudent, Role::kSpectator}) {
    const auto token = issue_link_token(**client, gateway, arena_id, role);
    TICKARENA_RETURN_IF_ERROR(token);
    description["links"][std::string(get_role_name(role))] = url + "/#token=" + *token;
  }
  description["links"]["dashboard"] = url + "/#token=" + *account_token;
  for (const LocalNode& node : cluster.get_nodes()) {
    description["nodes"].push_back(
        {{"id", node.config.node_id.value},
         {"name", node.name},
         {"process_id", cluster.get_process_id(node.config.node_id).value_or(0)}});
  }
  return description;
}

void print_description(const Json& description, const LocalClusterOptions& options) {
  fmt::print("tickarena is up at {} with {} nodes. Data and logs are in {}\n\n",
             description.at("url").get<std::string>(), description.at("nodes").size(),
             options.data_directory.string());
  fmt::print("Links to arena {}, valid for {} days. The dashboard creates more arenas.\n\n",
             description.at("arena_id").dump(), kLinkLifetime.count());
  for (const auto& [name, link] : description.at("links").items()) {
    fmt::print("  {:<10} {}\n\n", name, link.get<std::string>());
  }
  fmt::print("Press Ctrl-C to stop.\n");
}

void supervise_nodes(LocalCluster& cluster, const StopSignals& signals) {
  std::map<NodeId, Clock::time_point> next_start_times;
  while (!signals.wait_for_signal()) {
    for (const NodeExit& exit : cluster.collect_exits()) {
      const LocalNode& node = cluster.get_node(exit.node_id);
      fmt::print(stderr, "{} ended with {}; restarting it (log: {})\n", node.name, exit.cause,
                 node.log_file.string());
    }
    for (const LocalNode& node : cluster.get_nodes()) {
      const NodeId node_id = node.config.node_id;
      if (cluster.get_process_id(node_id) || Clock::now() < next_start_times[node_id]) {
        continue;
      }
      next_start_times[node_id] = Clock::now() + kRestartInterval;
      if (const auto result = cluster.restart_node(node_id); !result) {
        fmt::print(stderr, "cannot restart {}: {}\n", node.name, result.error().message);
      }
    }
  }
}

/// Returns the description of the cluster once it is ready, or null after a stop signal.
Result<Json> wait_for_start(LocalCluster& cluster, const StopSignals& signals) {
  const auto deadline = Clock::now() + kStartTimeout;
  const auto is_running = [&](const LocalNode& node) {
    return cluster.get_process_id(node.config.node_id).has_value();
  };
  bool has_printed_key_error = false;
  while (!signals.wait_for_signal()) {
    const Result<void> keys = register_keys(cluster);
    // The nodes keep running, because `tickarena key enable` needs them.
    if (!keys && keys.error().code == ErrorCode::kUnauthenticated &&
        !std::exchange(has_printed_key_error, true)) {
      fmt::print(stderr, "tickarena: {}\n", keys.error().message);
    }
    auto description = keys.and_then([&] { return describe_cluster(cluster); });
    if (description || Clock::now() >= deadline ||
        !std::ranges::all_of(cluster.get_nodes(), is_running)) {
      return description;
    }
  }
  return Json();
}

}  // namespace

Result<void> run_up(const LocalClusterOptions& options, bool prints_json) {
  const StopSignals signals;
  const auto cluster = LocalCluster::start(options);
  TICKARENA_RETURN_IF_ERROR(cluster);
  const auto description = wait_for_start(**cluster, signals);
  TICKARENA_RETURN_IF_ERROR(description);
  if (!description->is_null()) {
    if (prints_json) {
      fmt::print("{}\n", description->dump());
    } else {
      print_description(*description, options);
    }
    std::fflush(stdout);
    supervise_nodes(**cluster, signals);
  }
  (*cluster)->stop();
  return {};
}

}  // namespace tickarena::cli
