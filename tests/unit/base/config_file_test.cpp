#include "base/config_file.hpp"

#include <gmock/gmock.h>

#include "base/address.hpp"

namespace tickarena {
namespace {

using ::testing::HasSubstr;

constexpr std::string_view kGatewayDocument = R"([node]
id = 7
role = "gateway"
peer_address = "127.0.0.1:7007"

[cluster]
id = "academy"
controllers = [
  { id = 1, peer_address = "127.0.0.1:7001" },
  { id = 2, peer_address = "127.0.0.1:7002" },
  { id = 3, peer_address = "127.0.0.1:7003" },
]

[client]
listen_address = "127.0.0.1:8080"
token_key_file = "token.key"
)";

std::string edit_document(std::string_view old_text, std::string_view new_text) {
  std::string document(kGatewayDocument);
  return document.replace(document.find(old_text), old_text.size(), new_text);
}

std::string get_error_message(const std::string& document) {
  const auto config = parse_node_config(document);
  return config ? "accepted" : config.error().message;
}

TEST(ConfigFile, ParsesMinimalGatewayWithSafeDefaults) {
  const NodeConfig config = parse_node_config(kGatewayDocument).value();
  EXPECT_EQ(config.node_id, NodeId{7});
  EXPECT_EQ(config.role, NodeRole::kGateway);
  EXPECT_EQ(config.cluster.controllers.at(2).peer_address, "127.0.0.1:7003");
  EXPECT_EQ(get_client_url(config), "http://127.0.0.1:8080");
  EXPECT_EQ(get_zone(config), "127.0.0.1");
  EXPECT_FALSE(config.enable_fault_injection);
}

TEST(ConfigFile, FormatRoundTrips) {
  NodeConfig config = parse_node_config(kGatewayDocument).value();
  config.zone = "教室 \"A\"";
  config.thread_count = 4;
  config.enable_fault_injection = true;
  config.client.is_behind_tls_proxy = true;
  config.client.public_url = "https://arena.example";
  EXPECT_EQ(parse_node_config(format_node_config(config)).value(), config);
}

/// Release 0.4.0 refuses an unknown key, and a node must be able to roll back to it.
TEST(ConfigFile, NewerKeyIsOmittedAtItsDefault) {
  EXPECT_THAT(format_node_config(parse_node_config(kGatewayDocument).value()),
              testing::Not(HasSubstr("partition_count_min")));
}

TEST(ConfigFile, AcceptsByteOrderMarkAndCrLf) {
  std::string document = "\xEF\xBB\xBF";
  for (const char character : kGatewayDocument) {
    document += character == '\n' ? std::string("\r\n") : std::string(1, character);
  }
  EXPECT_EQ(get_error_message(document), "accepted");
}

TEST(ConfigFile, ErrorNamesKeyAndValue) {
  const std::vector<std::array<std::string_view, 3>> cases = {
      {"id = 7", "identifier = 7", "line 2: unknown key node.identifier"},
      {"id = 7", "", "node.id is missing"},
      {"id = 7", "id = \"7\"", "line 2: node.id = \"7\" must be an unsigned"},
      {"id = 7", "id = -1", "node.id = -1 must be an unsigned"},
      {"id = 7", "id = 0", "node.id = 0 must be at least 1"},
      {"id = 7", "id = 2147483648", "node.id = 2147483648 exceeds the maximum"},
      {"id = 7", "id = 1", "node.id = 1 is in cluster.controllers"},
      {"id = 7", "id = ", "line 2: "},
      {"id = 7", "id = 7\nlog_level = \"loud\"", "node.log_level = \"loud\""},
      {"\"gateway\"", "\"proxy\"", "node.role = \"proxy\" must be one of"},
      {"\"gateway\"", "\"simulator\"", "unknown key client"},
      {"1:7007", "1:70000", "node.peer_address = \"127.0.0.1:70000\""},
      {"id = 2,", "id = 1,", "cluster.controllers[1].id = 1 must be unique"},
      {"id = 2,", "id = 2, port = 1,", "unknown key cluster.controllers[1].port"},
      {"[cluster]", "[cluster]\nreplication_factor = 4", "cluster.replication_factor = 4"},
      {"[cluster]", "[cluster]\npartition_count_min = 513", "partition_count_min = 513 must be"},
      {"[client]", "[client]\ntls_certificate_file = \"a\"", "client.tls_private_key_file"},
      {"[node]", "version = 2\nnew_key = 1\n[node]", "version = 2 is not supported"},
  };
  for (const auto& [old_text, new_text, expected] : cases) {
    EXPECT_THAT(get_error_message(edit_document(old_text, new_text)), HasSubstr(expected));
  }
}

TEST(ConfigFile, NonLoopbackPeerAddressNeedsMutualTls) {
  EXPECT_THAT(get_error_message(edit_document("127.0.0.1:7007", "192.0.2.7:7007")),
              HasSubstr("cluster.ca_file"));
}

TEST(ConfigFile, NonLoopbackPeerAddressIsAcceptedWithMutualTls) {
  std::string document = edit_document("127.0.0.1:7007", "192.0.2.7:7007");
  document.insert(document.find("controllers"), "ca_file = \"ca.crt\"\n");
  EXPECT_THAT(get_error_message(document), HasSubstr("must be set together"));
  document.insert(document.find("role"), "tls_certificate_file = \"node.crt\"\n");
  EXPECT_THAT(get_error_message(document), HasSubstr("must be set together"));
  document.insert(document.find("role"), "tls_private_key_file = \"node.key\"\n");
  EXPECT_EQ(get_error_message(document), "accepted");
}

TEST(ConfigFile, NonLoopbackClientAddressNeedsProtection) {
  const std::string document = edit_document("127.0.0.1:8080", "0.0.0.0:8080");
  EXPECT_THAT(get_error_message(document), HasSubstr("is not a loopback address"));
  const std::string proxied = document + "behind_tls_proxy = true\n";
  EXPECT_THAT(get_error_message(proxied), HasSubstr("client.public_url = \"\" must be set"));
  EXPECT_THAT(get_error_message(proxied + "public_url = \"http://arena.example\""),
              HasSubstr("must start with \"https://\""));
  EXPECT_EQ(get_error_message(proxied + "public_url = \"https://arena.example\""), "accepted");
}

TEST(ConfigFile, MetricsListenerNeedsLoopbackOrDeclaration) {
  const std::string document =
      std::string(kGatewayDocument) + "[metrics]\nlisten_address = \"0.0.0.0:9000\"\n";
  EXPECT_THAT(get_error_message(document),
              HasSubstr("metrics.listen_address = \"0.0.0.0:9000\" is not a loopback address"));
  EXPECT_EQ(get_error_message(document + "trusted_network = true"), "accepted");
}

TEST(ConfigFile, RejectsRepeatedAddressAndMalformedUrl) {
  const std::string document(kGatewayDocument);
  EXPECT_THAT(get_error_message(document + "[metrics]\nlisten_address = \"127.0.0.1:8080\""),
              HasSubstr("is also the address of another listener"));
  EXPECT_THAT(get_error_message(document + "public_url = \"http://arena.example \""),
              HasSubstr("must be printable ASCII"));
  NodeConfig config = parse_node_config(document).value();
  config.cluster.controllers[2].peer_address = config.cluster.controllers[0].peer_address;
  EXPECT_THAT(get_error_message(format_node_config(config)),
              HasSubstr("cluster.controllers[2].peer_address"));
}

TEST(ConfigFile, TeacherQuotaIsBounded) {
  const std::string document = std::string(kGatewayDocument) + "arenas_per_teacher = ";
  EXPECT_EQ(parse_node_config(document + "500").value().client.arenas_per_teacher, 500);
  EXPECT_THAT(get_error_message(document + "0"),
              HasSubstr("client.arenas_per_teacher = 0 must be 1 to 10000"));
}

TEST(ConfigFile, ObjectStoreNeedsAnExplicitProtectedEndpoint) {
  NodeConfig config = parse_node_config(kGatewayDocument).value();
  config.role = NodeRole::kSequencer;
  config.data_directory = "data";
  config.client = {};
  EXPECT_EQ(format_node_config(config).find("object_store"), std::string::npos);
  const auto check_endpoint = [&](const std::string& endpoint, const std::string& bucket = "b") {
    config.object_store = {.endpoint = endpoint, .bucket = bucket, .credentials_file = "file"};
    return get_error_message(format_node_config(config));
  };
  for (const char* endpoint : {"https://s3.example", "http://127.0.0.1:9000", "http://[::1]"}) {
    EXPECT_EQ(check_endpoint(endpoint), "accepted");
  }
  for (const char* endpoint : {"", "s3.example", "https://", "https://s3.example/path",
                               "https://user:secret@s3.example", "file:///"}) {
    EXPECT_THAT(check_endpoint(endpoint), HasSubstr("object_store.endpoint must have the form"));
  }
  EXPECT_THAT(check_endpoint("http://s3.example"), HasSubstr("is not encrypted"));
  EXPECT_THAT(check_endpoint("https://s3.example", "a/b"), HasSubstr("object_store.bucket"));
}

TEST(Address, RecognizesLoopback) {
  for (const char* address : {"127.0.0.1:1", "127.9.9.9:1", "localhost:1", "[::1]:1"}) {
    EXPECT_TRUE(parse_host_and_port(address).value().is_loopback()) << address;
  }
  for (const char* address : {"128.0.0.1:1", "127.0.0.1.example:1", "0.0.0.0:1", "[::]:1"}) {
    EXPECT_FALSE(parse_host_and_port(address).value().is_loopback()) << address;
  }
}

}  // namespace
}  // namespace tickarena
