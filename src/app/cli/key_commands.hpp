#pragma once

#include <string>

#include "app/cli/connection.hpp"
#include "proto/keys.pb.h"

namespace tickarena::cli {

struct KeyOptions {
  /// A running sequencer's configuration. If it is empty, `data_directory` selects the cluster.
  std::string config_file;
  std::string data_directory = kDefaultDataDirectory;
  std::string fingerprint;
  /// A deletion is refused without it.
  bool is_confirmed = false;
};

Result<void> list_keys(const KeyOptions& options, bool prints_json);
/// Prints the fingerprint of each key in a token key file or PEM file, in its order.
Result<void> print_fingerprints(const std::string& key_file, bool prints_json);
Result<void> change_key(const KeyOptions& options, pb::KeyAction action, bool prints_json);

/// For `up`, whose nodes share the token key file of `gateway`: enables that file's unregistered
/// keys, and disables the enabled token keys that it lacks. Fails with kUnauthenticated if its
/// first key, with which `up` signs, is disabled or deleted.
Result<void> register_local_keys(const NodeConfig& sequencer, const NodeConfig& gateway);

}  // namespace tickarena::cli
