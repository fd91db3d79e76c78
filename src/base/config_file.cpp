#include "base/config_file.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <limits>
#include <set>
#include <sstream>

#include "base/text_file.hpp"

namespace tickarena {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kFileBytesMax = size_t{1} << 20;

enum class Presence { kOptional, kRequired, kOmittedIfEmpty };

// The visit_keys() overloads are the schema: reading and writing both follow them.

template <typename Visitor>
void visit_keys(Visitor& visitor, ControllerConfig& controller) {
  visitor.visit_key("id", controller.node_id.value, Presence::kRequired);
  visitor.visit_key("peer_address", controller.peer_address, Presence::kRequired);
}

template <typename Visitor>
void visit_keys(Visitor& visitor, ClusterConfig& cluster) {
  visitor.visit_key("id", cluster.id, Presence::kRequired);
  visitor.visit_key("controllers", cluster.controllers, Presence::kRequired);
  visitor.visit_key("replication_factor", cluster.replication_factor);
  visitor.visit_key("partition_count_min", cluster.partition_count_min, Presence::kOmittedIfEmpty);
  visitor.visit_key("ca_file", cluster.ca_file);
  visitor.visit_key("instance_id", cluster.instance_id, Presence::kOmittedIfEmpty);
}

template <typename Visitor>
void visit_keys(Visitor& visitor, ClientEndpointConfig& client) {
  visitor.visit_key("listen_address", client.listen_address, Presence::kRequired);
  visitor.visit_key("public_url", client.public_url);
  visitor.visit_key("link_url", client.link_url, Presence::kOmittedIfEmpty);
  visitor.visit_key("shared_address", client.shared_address, Presence::kOmittedIfEmpty);
  visitor.visit_key("fallback_address", client.fallback_address, Presence::kOmittedIfEmpty);
  visitor.visit_key("token_key_file", client.token_key_file, Presence::kRequired);
  visitor.visit_key("token_public_key_file", client.token_public_key_file);
  visitor.visit_key("tls_certificate_file", client.tls_certificate_file);
  visitor.visit_key("tls_private_key_file", client.tls_private_key_file);
  visitor.visit_key("behind_tls_proxy", client.is_behind_tls_proxy);
  visitor.visit_key("web_directory", client.web_directory);
  visitor.visit_key("arenas_per_teacher", client.arenas_per_teacher, Presence::kOmittedIfEmpty);
}

template <typename Visitor>
void visit_keys(Visitor& visitor, NodeConfig& node) {
  visitor.visit_key("id", node.node_id.value, Presence::kRequired);
  visitor.visit_key("role", node.role, Presence::kRequired);
  visitor.visit_key("zone", node.zone);
  visitor.visit_key("data_directory", node.data_directory);
  visitor.visit_key("peer_address", node.peer_address, Presence::kRequired);
  visitor.visit_key("peer_listen_address", node.peer_listen_address);
  visitor.visit_key("tls_certificate_file", node.tls_certificate_file);
  visitor.visit_key("tls_private_key_file", node.tls_private_key_file);
  visitor.visit_key("thread_count", node.thread_count);
  visitor.visit_key("log_level", node.log_level);
  visitor.visit_key("enable_fault_injection", node.enable_fault_injection);
}

template <typename Visitor>
void visit_keys(Visitor& visitor, MetricsConfig& metrics) {
  visitor.visit_key("listen_address", metrics.listen_address, Presence::kRequired);
  visitor.visit_key("trusted_network", metrics.is_network_trusted);
}

template <typename Visitor>
void visit_keys(Visitor& visitor, RetentionConfig& retention) {
  visitor.visit_key("arena_days", retention.arena_days);
  visitor.visit_key("history_hours", retention.history_hours);
}

template <typename Visitor>
void visit_keys(Visitor& visitor, ObjectStoreConfig& store) {
  visitor.visit_key("endpoint", store.endpoint, Presence::kRequired);
  visitor.visit_key("bucket", store.bucket, Presence::kRequired);
  visitor.visit_key("credentials_file", store.credentials_file, Presence::kRequired);
  visitor.visit_key("region", store.region);
  visitor.visit_key("ca_file", store.ca_file);
  visitor.visit_key("trusted_network", store.is_network_trusted);
  visitor.visit_key("local_period_s", store.local_period_s);
  visitor.visit_key("deletion_delay_s", store.deletion_delay_s);
  visitor.visit_key("abandoned_logs_discarded_at", store.abandoned_logs_discarded_at);
}

struct Document {
  uint32_t version = kFormatVersion;
  NodeConfig config;
};

template <typename Visitor>
void visit_keys(Visitor& visitor, Document& document) {
  visitor.visit_key("version", document.version);
  visitor.visit_key("node", document.config, Presence::kRequired);
  visitor.visit_key("cluster", document.config.cluster, Presence::kRequired);
  visitor.visit_key("metrics", document.config.metrics);
  if (document.config.role == NodeRole::kSequencer) {
    visitor.visit_key("retention", document.config.retention);
    visitor.visit_key("object_store", document.config.object_store, Presence::kOmittedIfEmpty);
  }
  if (serves_clients(document.config.role)) {
    visitor.visit_key("client", document.config.client, Presence::kRequired);
  }
}

Result<void> reject_node(const toml::node& node, const std::string& path,
                         std::string_view expectation) {
  std::ostringstream value;
  value << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return make_error(ErrorCode::kInvalidArgument, "line {}: {} = {} must be {}",
                    node.source().begin.line, path, value.str(), expectation);
}

Result<void> read_value(const toml::node& node, const std::string& path, std::string& value) {
  if (!node.is_string()) {
    return reject_node(node, path, "a string");
  }
  value = node.as_string()->get();
  return {};
}

Result<void> read_value(const toml::node& node, const std::string& path, bool& value) {
  if (!node.is_boolean()) {
    return reject_node(node, path, "true or false");
  }
  value = node.as_boolean()->get();
  return {};
}

Result<void> read_value(const toml::node& node, const std::string& path, uint32_t& value) {
  const int64_t integer = node.value_exact<int64_t>().value_or(-1);
  if (integer < 0 || integer > std::numeric_limits<uint32_t>::max()) {
    return reject_node(node, path, "an unsigned 32-bit integer");
  }
  value = static_cast<uint32_t>(integer);
  return {};
}

Result<void> read_value(const toml::node& node, const std::string& path,
                        std::optional<uint32_t>& value) {
  return read_value(node, path, value.emplace());
}

Result<void> read_value(const toml::node& node, const std::string& path, NodeRole& value) {
  for (const NodeRole role : kNodeRoles) {
    if (node.value_exact<std::string_view>() == get_role_name(role)) {
      value = role;
      return {};
    }
  }
  return reject_node(node, path, "one of sequencer, simulator, router, gateway");
}

template <typename Table>
Result<void> read_value(const toml::node& node, const std::string& path, Table& value);

Result<void> read_value(const toml::node& node, const std::string& path,
                        std::vector<ControllerConfig>& values) {
  if (!node.is_array()) {
    return reject_node(node, path, "an array of tables");
  }
  for (const toml::node& element : *node.as_array()) {
    const std::string element_path = fmt::format("{}[{}]", path, values.size());
    TICKARENA_RETURN_IF_ERROR(read_value(element, element_path, values.emplace_back()));
  }
  return {};
}

class TableReader {
 public:
  TableReader(const toml::table& table, const std::string& path)
      : table_(table), prefix_(path.empty() ? "" : path + ".") {}

  template <typename Value>
  void visit_key(std::string_view key, Value& value, Presence presence = Presence::kOptional) {
    known_keys_.insert(key);
    if (const toml::node* node = table_.get(key); node != nullptr && value_result_) {
      value_result_ = read_value(*node, prefix_ + std::string(key), value);
    } else if (node == nullptr && presence == Presence::kRequired && missing_key_.empty()) {
      missing_key_ = key;
    }
  }

  /// Reports an unknown key before a missing one, which it probably misspells.
  [[nodiscard]] Result<void> get_result() const {
    TICKARENA_RETURN_IF_ERROR(value_result_);
    for (const auto& [key, node] : table_) {
      if (!known_keys_.contains(key.str())) {
        return make_error(ErrorCode::kInvalidArgument, "line {}: unknown key {}{}; expected {}",
                          key.source().begin.line, prefix_, key.str(),
                          fmt::join(known_keys_, ", "));
      }
    }
    if (!missing_key_.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{}{} is missing", prefix_, missing_key_);
    }
    return {};
  }

 private:
  const toml::table& table_;
  std::string prefix_;
  std::set<std::string_view> known_keys_;
  std::string_view missing_key_;
  Result<void> value_result_;
};

template <typename Table>
Result<void> read_value(const toml::node& node, const std::string& path, Table& value) {
  if (!node.is_table()) {
    return reject_node(node, path, "a table");
  }
  TableReader reader(*node.as_table(), path);
  visit_keys(reader, value);
  return reader.get_result();
}

struct TableWriter {
  toml::table table;

  template <typename Value>
  void visit_key(std::string_view key, Value& value, Presence presence = Presence::kOptional) {
    if (presence != Presence::kOmittedIfEmpty || value != Value{}) {
      table.insert(key, convert_value(value));
    }
  }

  template <typename Value>
  static auto convert_value(Value& value) {
    if constexpr (std::is_same_v<Value, NodeRole>) {
      return get_role_name(value);
    } else if constexpr (std::is_same_v<Value, std::vector<ControllerConfig>>) {
      toml::array array;
      for (ControllerConfig& element : value) {
        array.push_back(convert_value(element));
      }
      return array;
    } else if constexpr (std::is_same_v<Value, std::optional<uint32_t>>) {
      return value.value_or(0);
    } else if constexpr (std::is_aggregate_v<Value>) {
      TableWriter writer;
      visit_keys(writer, value);
      return std::move(writer.table);
    } else {
      return value;
    }
  }
};

}  // namespace

Result<NodeConfig> parse_node_config(std::string_view document) {
  toml::table table;
  try {
    table = toml::parse(document);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kMalformed, "line {}: {}", error.source().begin.line,
                      error.description());
  }
  // Another version may have other keys, so it is reported before any of them.
  if (const int64_t version = table["version"].value_or(int64_t{kFormatVersion});
      version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "version = {} is not supported; expected {}",
                      version, kFormatVersion);
  }
  Document parsed;
  TICKARENA_RETURN_IF_ERROR(read_value(table, "", parsed));
  TICKARENA_RETURN_IF_ERROR(validate_node_config(parsed.config));
  return std::move(parsed.config);
}

Result<NodeConfig> load_node_config(const std::filesystem::path& path) {
  const auto document = read_text_file(path, kFileBytesMax);
  TICKARENA_RETURN_IF_ERROR(document);
  auto config = parse_node_config(*document);
  if (!config) {
    return make_error(config.error().code, "{}: {}", path.string(), config.error().message);
  }
  ClientEndpointConfig& client = config->client;
  for (std::string* value :
       {&config->data_directory, &config->tls_certificate_file, &config->tls_private_key_file,
        &config->cluster.ca_file, &client.token_key_file, &client.token_public_key_file,
        &client.tls_certificate_file, &client.tls_private_key_file, &client.web_directory,
        &config->object_store.credentials_file, &config->object_store.ca_file}) {
    if (!value->empty()) {
      *value = path.parent_path() / *value;
    }
  }
  return config;
}

std::string format_node_config(const NodeConfig& config) {
  Document document{.config = config};
  std::ostringstream output;
  output << toml::toml_formatter(TableWriter::convert_value(document),
                                 toml::format_flags::allow_unicode_strings)
         << '\n';
  return output.str();
}

}  // namespace tickarena
