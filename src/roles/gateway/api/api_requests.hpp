#pragma once

#include <set>

#include "cluster/auth/token.hpp"
#include "net/http_message.hpp"
#include "proto/arena.pb.h"
#include "proto/history.pb.h"
#include "simulation/formats/engine_version.hpp"
#include "simulation/match/definition.hpp"

/// Parsers for the untrusted parts of API requests; see docs/http-api.md.
namespace tickarena::api {

/// Parses a decimal integer from 0 to `maximum`. `name` is for the error message.
[[nodiscard]] Result<uint64_t> parse_integer(std::string_view name, std::string_view text,
                                             uint64_t maximum);

/// Returns `default_value` if `request` lacks the parameter.
[[nodiscard]] Result<uint64_t> parse_query_integer(const HttpRequest& request,
                                                   std::string_view name, uint64_t default_value,
                                                   uint64_t maximum);

/// Returns the name, any idempotency key, and the compiled scene or validated checkpoint. Takes up
/// to tens of milliseconds.
[[nodiscard]] Result<pb::CreateArenaRequest> parse_create_request(
    ByteView body, physics::EngineVersion engine_version = physics::kEngineVersion);

/// The range is the arena's verified history by default, and at most.
Result<pb::Experiment> parse_experiment_request(ByteView body, const pb::ArenaDescription& arena);

struct ForkRequest {
  std::string name;
  Tick tick;
  /// Empty if the client has sent none.
  std::string idempotency_key;
};

/// The defaults are the name and the last verified tick of `source`.
/// Requests with different values of `source_hash` never share an idempotency key.
Result<ForkRequest> parse_fork_request(ByteView body, const pb::ExperimentHeader& source,
                                       uint64_t source_hash = 0);

/// Checks the stored name of an arena or experiment.
Result<void> validate_name(std::string name);

/// Turns kCorruptData, which is a server error, into kMalformed, for data that the client sent.
[[nodiscard]] Error blame_request(const Error& error);

/// Returns false if `request` lacks the parameter.
[[nodiscard]] Result<bool> parse_query_flag(const HttpRequest& request, std::string_view name);

/// Returns the display name, which is empty if the body is.
[[nodiscard]] Result<std::string> parse_join_request(ByteView body);
/// Returns `participant_ids`, or nothing if the body omits it.
[[nodiscard]] Result<std::optional<std::set<uint64_t>>> parse_clear_request(ByteView body);
/// Returns `keeps_running`.
[[nodiscard]] Result<bool> parse_settings_request(ByteView body);
/// Returns an encoded teacher command, or kNotFound if that needs the arena's `definition`.
[[nodiscard]] Result<Bytes> parse_action_request(ByteView body,
                                                 const match::Definition* definition = nullptr);
[[nodiscard]] Result<pb::AccessChange> parse_names_request(ByteView body);
inline constexpr size_t kProgramSourceBytesMax = 128 << 10;
/// The result has one version, with the compressed source and the number of the version to replace.
[[nodiscard]] Result<pb::Program> parse_program_request(ByteView body, bool is_creation);
[[nodiscard]] Result<pb::RoundInput> parse_input_request(ByteView body);
[[nodiscard]] Result<uint8_t> find_team_number(const match::Definition& definition,
                                               std::string_view name);
/// Returns the body's `replacement_node_id`.
[[nodiscard]] Result<NodeId> parse_replacement_request(ByteView body);
/// The body names a subject, or has a token that `authority` accepts. Its `revoked_at` is limited
/// to `wall_time`, unless `is_restored`.
[[nodiscard]] Result<pb::SubjectRevocation> parse_revocation_request(
    ByteView body, const TokenAuthority& authority, std::chrono::sys_seconds wall_time,
    bool is_restored = false);

struct LinkRequest {
  TokenClaims claims;
  uint32_t participant_limit = 0;
  std::optional<std::string> team_name;
};

/// These return the claims that the body asks for.
[[nodiscard]] Result<LinkRequest> parse_link_request(ByteView body,
                                                     std::chrono::sys_seconds wall_time);
[[nodiscard]] Result<TokenClaims> parse_token_request(ByteView body,
                                                      std::chrono::sys_seconds wall_time);

}  // namespace tickarena::api
