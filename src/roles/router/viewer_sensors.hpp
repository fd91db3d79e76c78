#pragma once

#include <functional>
#include <unordered_map>

#include "net/websocket_transport.hpp"
#include "roles/router/audience.hpp"

namespace tickarena {

/// The sensors of one loop's viewers: registers them with the main loop, and delivers their
/// readings.
class ViewerSensors {
 public:
  ViewerSensors(WebSocketTransport& transport, std::function<void(const FeedRequest&)> send_request)
      : transport_(transport), send_request_(std::move(send_request)) {}

  /// `viewer` must be subscribed.
  Result<void> set_sensor(Viewer& viewer, const protocol::SetSensor& message);
  /// Must precede the destruction of `viewer`.
  void remove_sensor(Viewer& viewer);
  /// Drops the reading of a blocked viewer, because the next one supersedes it.
  void send_reading(const VerifiedReading& reading);
  /// Returns null if the sensor was removed.
  [[nodiscard]] Viewer* find_viewer(uint64_t serial_number) const;

 private:
  WebSocketTransport& transport_;
  std::function<void(const FeedRequest&)> send_request_;
  /// By sensor serial number.
  std::unordered_map<uint64_t, Viewer*> viewers_;
  uint64_t last_serial_number_ = 0;
};

}  // namespace tickarena
