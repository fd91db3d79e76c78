#include "app/cli/connection.hpp"

#include <boost/algorithm/string/trim.hpp>
#include <cstdlib>

#include "app/local_cluster/cluster_directory.hpp"

namespace tickarena::cli {
namespace {

/// This token does not leave the process except toward the gateway.
constexpr std::chrono::days kAdminTokenLifetime{366};

Result<ApiEndpoint> select_endpoint(const ConnectionOptions& options) {
  // A token from a file may have its line ending.
  const std::string token = boost::algorithm::trim_copy(options.token);
  if (!options.url.empty()) {
    if (token.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "--url={} needs --token or TICKARENA_TOKEN",
                        options.url);
    }
    return ApiEndpoint{options.url, token};
  }
  const auto config = load_selected_config(options);
  TICKARENA_RETURN_IF_ERROR(config);
  auto endpoint = make_admin_endpoint(*config, kAdminTokenLifetime, options.admin_subject);
  if (endpoint && !options.token.empty()) {
    endpoint->token = token;
  }
  return endpoint;
}

}  // namespace

void apply_environment(ConnectionOptions& options) {
  if (!options.data_directory.empty() || !options.config_file.empty()) {
    return;
  }
  for (const auto& [name, value] :
       {std::pair("TICKARENA_URL", &options.url), std::pair("TICKARENA_TOKEN", &options.token)}) {
    if (const char* text = std::getenv(name); text != nullptr && value->empty()) {
      *value = text;
    }
  }
}

Result<NodeConfig> load_selected_config(const ConnectionOptions& options) {
  if (!options.config_file.empty()) {
    return load_own_config(options.config_file);
  }
  const std::string directory =
      options.data_directory.empty() ? kDefaultDataDirectory : options.data_directory;
  auto config = load_gateway_config(directory);
  if (!config && config.error().code != ErrorCode::kConflict) {
    return make_error(config.error().code,
                      "no cluster in data directory {} ({}); run `tickarena up`, or pass "
                      "--data-directory, --config, or --url with --token",
                      directory, config.error().message);
  }
  return config;
}

Result<std::unique_ptr<ApiClient>> connect_to_cluster(const ConnectionOptions& options) {
  auto endpoint = select_endpoint(options);
  TICKARENA_RETURN_IF_ERROR(endpoint);
  if (!options.trusted_certificate_file.empty()) {
    endpoint->trusted_certificate_file = options.trusted_certificate_file;
  }
  return ApiClient::create(std::move(*endpoint));
}

}  // namespace tickarena::cli
