#include "roles/router/viewer_sensors.hpp"

namespace tickarena {

Result<void> ViewerSensors::set_sensor(Viewer& viewer, const protocol::SetSensor& message) {
  if (viewer.subject.empty()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "SetSensor needs the identity token of a student or teacher");
  }
  TICKARENA_RETURN_IF_ERROR(protocol::validate_sensor_settings(message.settings));
  remove_sensor(viewer);
  if (message.sensor_id != 0) {
    viewer.sensor_serial_number = ++last_serial_number_;
    viewers_[viewer.sensor_serial_number] = &viewer;
    send_request_(
        {.kind = FeedRequest::Kind::kAddSensor,
         .arena_id = viewer.audience->arena_id,
         .sensor_serial_number = viewer.sensor_serial_number,
         .sensor = std::make_shared<const SensorRequest>(SensorRequest{viewer.subject, message})});
  }
  return {};
}

void ViewerSensors::remove_sensor(Viewer& viewer) {
  if (const uint64_t serial_number = std::exchange(viewer.sensor_serial_number, 0)) {
    viewers_.erase(serial_number);
    send_request_({.kind = FeedRequest::Kind::kRemoveSensor,
                   .arena_id = viewer.audience->arena_id,
                   .sensor_serial_number = serial_number});
  }
}

Viewer* ViewerSensors::find_viewer(uint64_t serial_number) const {
  const auto found = viewers_.find(serial_number);
  return found == viewers_.end() ? nullptr : found->second;
}

void ViewerSensors::send_reading(const VerifiedReading& reading) {
  if (Viewer* viewer = find_viewer(reading.sensor_serial_number);
      viewer != nullptr && !transport_.is_blocked(viewer->stream_id) &&
      !viewer->awaits_link_check && viewer->generation == viewer->audience->generation &&
      std::pair(viewer->generation, reading.tick) >= viewer->next_reading_position) {
    viewer->next_reading_position = {viewer->generation, reading.tick.next()};
    transport_.send(viewer->stream_id, reading.message);
  }
}

}  // namespace tickarena
