#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/log_generation.hpp"
#include "base/time.hpp"

/// The messages of the two client WebSockets; docs/protocol.md gives their byte layout. Each is one
/// binary WebSocket message. encode() appends a message to `output`. The views in a decoded message
/// point into the decoder's input.
namespace tickarena::protocol {

/// Sent in the first message of a connection. Servers accept no other.
inline constexpr uint8_t kVersion = 2;
/// Size of any message from a client.
inline constexpr size_t kClientMessageBytesMax = 4096;

/// Client to server, at any time after the first message. It is both the keepalive and the clock
/// probe: the server answers at once, without consulting another node.
struct Probe {
  /// Opaque to the server.
  uint64_t probe_id = 0;
};

struct ProbeAnswer {
  uint64_t probe_id = 0;
  /// The server's monotonic clock, read after the probe arrived.
  Instant server_time;
};

/// Server to client; the server then closes the connection. See is_retryable().
struct ConnectionError {
  ErrorCode code = ErrorCode::kUnavailable;
  std::string_view message;
};

/// Server to client: the ticks in all later messages of the connection are of `generation`. Until
/// then they are of Subscribe::resume_generation, or of generation 0.
struct GenerationNotice {
  LogGeneration generation;
};

/// Returns true if a new connection can succeed after a ConnectionError with `code`: kRateLimited,
/// kNoQuorum, kOverloaded, kUnavailable, kIoError and kTimeout.
[[nodiscard]] bool is_retryable(ErrorCode code);

void encode(const Probe& message, Bytes& output);
void encode(const ProbeAnswer& message, Bytes& output);
void encode(const ConnectionError& message, Bytes& output);
void encode(const GenerationNotice& message, Bytes& output);

/// Returns the bytes of any message of this protocol.
template <typename Message>
[[nodiscard]] Bytes encode(const Message& message) {
  Bytes output;
  encode(message, output);
  return output;
}

}  // namespace tickarena::protocol
