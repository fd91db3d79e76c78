#pragma once

#include <memory>
#include <string>

#include "base/node_config.hpp"
#include "base/node_identity.hpp"
#include "client/native/api_client.hpp"

namespace tickarena::cli {

inline constexpr const char* kDefaultDataDirectory = "tickarena-data";

/// How a command finds a cluster: `url` with `token`, else a gateway's `config_file`, else the
/// `data_directory` of `tickarena up`. The last two act as admin, with the token key.
struct ConnectionOptions {
  /// Empty for kDefaultDataDirectory.
  std::string data_directory;
  std::string config_file;
  std::string url;
  std::string token;
  std::string trusted_certificate_file;
  /// Of the token that is signed if `token` is empty.
  std::string admin_subject = kAdminSubject;
};

/// Takes a missing `url` and `token` from TICKARENA_URL and TICKARENA_TOKEN, unless `options`
/// select a cluster by its files.
void apply_environment(ConnectionOptions& options);

/// Loads the gateway configuration that `config_file` or `data_directory` selects.
Result<NodeConfig> load_selected_config(const ConnectionOptions& options);

Result<std::unique_ptr<ApiClient>> connect_to_cluster(const ConnectionOptions& options);

}  // namespace tickarena::cli
