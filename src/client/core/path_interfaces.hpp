#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "base/log_generation.hpp"
#include "base/time.hpp"

namespace tickarena::client {

/// A path is one of a client's interchangeable connections to routers.
using PathIndex = size_t;
inline constexpr size_t kPathCount = 2;

/// Returns true for the errors that one misconfigured server gives to a valid token.
[[nodiscard]] inline bool depends_on_key_or_clock(ErrorCode code) {
  return code == ErrorCode::kUnauthenticated || code == ErrorCode::kTokenExpired;
}

/// At the local `time`, the arena had committed no tick after `tick`.
struct TickBound {
  Tick tick;
  Instant time;
};

/// The paths of a view, as its command session uses them.
class CommandTransport {
 public:
  virtual ~CommandTransport() = default;

  /// `path` must be active.
  virtual void send_on_path(PathIndex path, ByteView message) = 0;
  /// Reports that `path` delivers no outcomes. It moves to another router, unless the view has the
  /// same problem and therefore its own timeout.
  virtual void report_stalled_path(Instant now, PathIndex path) = 0;
  /// Reports an outcome that is late enough for a second path to help.
  virtual void report_late_outcome(Instant now) = 0;
  [[nodiscard]] virtual Duration get_round_trip_time() const = 0;
  [[nodiscard]] virtual const std::string& get_identity_token() const = 0;
  /// Returns the bound that the view's newest tick gives, if it is of `generation` and its age is
  /// known.
  [[nodiscard]] virtual std::optional<TickBound> find_tick_bound(
      LogGeneration generation) const = 0;
};

/// A command session, as the view whose paths it shares sees it.
class PathObserver {
 public:
  virtual ~PathObserver() = default;

  /// `path` can carry commands from now on.
  virtual void on_path_activated(Instant now, PathIndex path) = 0;
  virtual void on_path_deactivated(Instant now, PathIndex path) = 0;
  /// Returns an error if `message` is malformed.
  virtual Result<void> on_session_message(Instant now, PathIndex path, ByteView message) = 0;
  /// The monotonic clock may have stopped at some time before `now`.
  virtual void on_clock_suspended(Instant now, Duration duration) = 0;
  /// No path will be activated until the credentials change.
  virtual void on_paths_failed(Instant now, const Error& error) = 0;
};

}  // namespace tickarena::client
