// API request bodies, tokens, URLs and the command text of the SDKs.
#include <openssl/hmac.h>

#include <algorithm>
#include <array>

#include "client/binding/command_parser.hpp"
#include "fuzz/fuzz_target.hpp"
#include "net/base64.hpp"
#include "roles/gateway/api/api_requests.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/world/world.hpp"

namespace tickarena::fuzz {
namespace {

constexpr std::string_view kTokenKey = "0123456789abcdef0123456789abcdef";
constexpr std::chrono::sys_seconds kWallTime{std::chrono::seconds(2000)};

const TokenAuthority& get_authority() {
  static const TokenAuthority authority = TokenAuthority::create(kTokenKey, "fuzz").value();
  return authority;
}

/// An error quotes the client's bytes, and must still give a response that blames the client.
template <typename Value>
bool check_request_result(const Result<Value>& result) {
  if (!result) {
    const HttpResponse response = make_error_response(api::blame_request(result.error()));
    TICKARENA_ASSERT_EQ(response.status / 100, 4U);
  }
  return result.has_value();
}

std::vector<Bytes> make_api_request_seeds() {
  Bytes checkpoint;
  world::World::create(*scene::compile_scene(R"({"bodies": [{"radius": 1}]})"))->save(checkpoint);
  return {R"({"name": "a", "scene": {"bodies": [{"radius": 1}]}})",
          R"({"name": "\u00e9", "scene": "{\"bodies\": []}"})",
          fmt::format(R"({{"name": "a", "checkpoint": "{}"}})", encode_base64(checkpoint)),
          R"({"name": "a", "first_tick": 2, "last_tick": 50})",
          R"({"tick": 7})",
          R"({"action": "pause"})",
          R"({"action": "set_permissions", "can_move_unowned": true, "can_move_others": false,
              "can_remove_others": false, "body_quota": 1, "joint_quota": 2})",
          R"({"subject": "ada"})",
          R"({"role": "student", "ttl_s": 60, "participant_limit": 5})",
          R"({"role": "teacher", "subject": "ada", "arena_id": 10001})"};
}

bool run_api_request(ByteView input) {
  pb::ArenaDescription arena;
  arena.set_first_tick(1);
  arena.set_verified_tick(100);
  pb::ExperimentHeader source;
  source.set_first_tick(1);
  source.set_verified_tick(100);
  const auto creation = api::parse_create_request(input);
  if (creation) {
    FUZZ_ASSERT_SUCCESS(world::World::create(creation->scene()));
    TICKARENA_ASSERT(pb::CreateArenaRequest().ParseFromString(creation->SerializeAsString()));
  }
  const auto action = api::parse_action_request(input);
  if (action) {
    FUZZ_ASSERT_SUCCESS(world::decode_command(*action));
  }
  return std::max(
      {check_request_result(creation), check_request_result(action),
       check_request_result(api::parse_experiment_request(input, arena)),
       check_request_result(api::parse_fork_request(input, source)),
       check_request_result(api::parse_join_request(input)),
       check_request_result(api::parse_revocation_request(input, get_authority(), kWallTime)),
       check_request_result(api::parse_link_request(input, kWallTime)),
       check_request_result(api::parse_token_request(input, kWallTime))});
}

std::string encode_base64_url(ByteView bytes) {
  std::string text = encode_base64(bytes);
  std::erase(text, '=');
  std::replace(text.begin(), text.end(), '+', '-');
  std::replace(text.begin(), text.end(), '/', '_');
  return text;
}

std::vector<Bytes> make_token_seeds() {
  const Bytes header = R"({"alg":"HS256","typ":"JWT"})";
  return {join_parts({header, R"({"aud":"fuzz","role":"admin","sub":"ada","exp":3000})"}),
          join_parts({header, R"({"aud":"fuzz","role":"student","arena":10001,"exp":3000,)"
                              R"("iat":1000,"nbf":1000,"sub":"b","grantor":"a","link":4,)"
                              R"("name":"\u00e9"})"})};
}

/// The first part is the header and the last one the claims, which get a valid signature.
bool run_token(ByteView input) {
  check_request_result(get_authority().verify_token(input, kWallTime));
  const std::vector<ByteView> parts = split_parts(input);
  const std::string content =
      encode_base64_url(parts.front()) + "." + encode_base64_url(parts.back());
  std::array<unsigned char, 32> signature{};
  HMAC(EVP_sha256(), kTokenKey.data(), kTokenKey.size(),
       reinterpret_cast<const unsigned char*>(content.data()), content.size(), signature.data(),
       nullptr);
  const Result<TokenClaims> claims = get_authority().verify_token(
      content + "." + encode_base64_url(Bytes(signature.begin(), signature.end())), kWallTime);
  if (claims) {
    TICKARENA_ASSERT(claims->expires_at > kWallTime);
    FUZZ_ASSERT_SUCCESS(get_authority().sign_token(*claims));
  }
  return check_request_result(claims);
}

std::vector<Bytes> make_command_text_seeds() {
  return {"force x=1.5 y=-2 duration_ticks=6",
          "claim_rover",
          "drive left=1 right=2e0",
          "spawn shape=box kind=static width=1 height=2 x=1 angle=3",
          "spawn shape=polygon vertex_x=0 vertex_y=0 vertex_x=1 vertex_y=0 vertex_x=0 vertex_y=1",
          "joint kind=revolute body_a=1 body_b=2 lower_limit=-1 upper_limit=1",
          "set_permissions can_move_others=1 body_quota=5"};
}

bool run_command_text(ByteView input) {
  const Result<world::Command> command = binding::parse_command(input);
  if (command) {
    FUZZ_ASSERT_SUCCESS(world::decode_command(world::encode_command(*command)));
  }
  return command.has_value();
}

std::vector<Bytes> make_url_seeds() {
  return {"wss://host/v1/view?pinned=true", "http://[::1]:8080", encode_base64("bytes")};
}

bool run_url_or_base64(ByteView input) {
  const std::optional<Bytes> bytes = decode_base64(input);
  TICKARENA_ASSERT(!bytes || encode_base64(*bytes) == input);
  const Result<Url> url = parse_url(input);
  TICKARENA_ASSERT(!url || (url->target.starts_with('/') && url->address.find(':') != Bytes::npos));
  return bytes || url;
}

}  // namespace

std::vector<FuzzTarget> get_text_targets() {
  return {{"api_request", make_api_request_seeds, run_api_request},
          {"token", make_token_seeds, run_token},
          {"command_text", make_command_text_seeds, run_command_text},
          {"url_or_base64", make_url_seeds, run_url_or_base64}};
}

}  // namespace tickarena::fuzz
