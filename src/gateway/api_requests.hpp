#pragma once

#include "auth/token.hpp"
#include "net/http_message.hpp"
#include "proto/arena.pb.h"
#include "proto/history.pb.h"

/// Parsers for the untrusted parts of API requests; see docs/http-api.md.
namespace tickarena::api {

/// Parses a decimal integer from 0 to `maximum`. `name` is for the error message.
[[nodiscard]] Result<uint64_t> parse_integer(std::string_view name, std::string_view text,
                                             uint64_t maximum);

/// Returns `default_value` if `request` lacks the parameter.
[[nodiscard]] Result<uint64_t> parse_query_integer(const HttpRequest& request,
                                                   std::string_view name, uint64_t default_value,
                                                   uint64_t maximum);

/// Returns the name, and the compiled scene or validated checkpoint. Takes up to tens of
/// milliseconds.
[[nodiscard]] Result<pb::CreateArenaRequest> parse_create_request(ByteView body);

/// The range is the arena's verified history by default, and at most.
Result<pb::Experiment> parse_experiment_request(ByteView body, const pb::ArenaDescription& arena);

struct ForkRequest {
  std::string name;
  Tick tick;
};

/// The defaults are the name and the last verified tick of `source`.
Result<ForkRequest> parse_fork_request(ByteView body, const pb::ExperimentHeader& source);

/// Checks the name of an arena or experiment.
Result<void> validate_name(std::string name);

/// Turns kCorruptData, which is a server error, into kMalformed, for data that the client sent.
[[nodiscard]] Error blame_request(const Error& error);

/// These return the claims that the body asks for.
[[nodiscard]] Result<TokenClaims> parse_link_request(ByteView body,
                                                     std::chrono::sys_seconds wall_time);
[[nodiscard]] Result<TokenClaims> parse_token_request(ByteView body,
                                                      std::chrono::sys_seconds wall_time);

}  // namespace tickarena::api
