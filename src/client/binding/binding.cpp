#include "client/binding/binding.hpp"

#include <algorithm>

#include "client/binding/bound_client.hpp"
#include "client/binding/sensor_queries.hpp"
#include "client/binding/text.hpp"

using namespace tickarena;
using namespace tickarena::binding;

namespace {

constexpr double kNanosecondsPerMillisecond = 1e6;

BoundClient& get_client(TickarenaHandle* handle) {
  return static_cast<BoundClient&>(*handle);
}

BoundParticipant& get_participant(TickarenaHandle* handle) {
  return static_cast<BoundParticipant&>(*handle);
}

Instant to_instant(double milliseconds) {
  return make_instant(static_cast<int64_t>(milliseconds * kNanosecondsPerMillisecond));
}

double to_milliseconds(Instant time) {
  return static_cast<double>(to_nanoseconds(time)) / kNanosecondsPerMillisecond;
}

}  // namespace

TickarenaHandle* tickarena_create_client(const char* token, int sends_commands,
                                         const char* router_urls, uint64_t seed) {
  return new BoundClient(
      client::make_client_options(token, sends_commands != 0, split_words(router_urls), seed));
}

void tickarena_destroy(TickarenaHandle* handle) {
  delete handle;
}

void tickarena_set_credentials(TickarenaHandle* client, const char* token,
                               const char* router_urls) {
  get_client(client).get_core().set_credentials(token, split_words(router_urls));
}

const void* tickarena_get_output(TickarenaHandle* handle) {
  return handle->get_output();
}

void tickarena_on_socket_opened(TickarenaHandle* client, int socket, double now) {
  get_client(client).get_path(socket).on_socket_opened(to_instant(now));
}

void tickarena_on_socket_message(TickarenaHandle* client, int socket, double now, const char* data,
                                 size_t size) {
  get_client(client).get_path(socket).on_socket_message(to_instant(now), {data, size});
}

void tickarena_on_socket_closed(TickarenaHandle* client, int socket, double now) {
  get_client(client).get_path(socket).on_socket_closed(to_instant(now));
}

void tickarena_on_clock_suspended(TickarenaHandle* client, double now, double duration_ms) {
  get_client(client).get_view_session().on_clock_suspended(to_instant(now),
                                                           to_instant(duration_ms) - to_instant(0));
}

void tickarena_request_input_deadline(TickarenaHandle* client, double now) {
  get_client(client).request_input_deadline(to_instant(now));
}

void tickarena_request_snapshot(TickarenaHandle* client, double now) {
  get_client(client).get_view_session().request_snapshot(to_instant(now));
}

double tickarena_poll(TickarenaHandle* client, double now) {
  return to_milliseconds(get_client(client).poll(to_instant(now)));
}

double tickarena_submit_command(TickarenaHandle* client, double now, const char* command,
                                double target_tick) {
  return static_cast<double>(
      get_participant(client).submit_command(to_instant(now), command, target_tick));
}

size_t tickarena_take_event(TickarenaHandle* client) {
  return get_participant(client).take_event();
}

size_t tickarena_peek_event(TickarenaHandle* client) {
  return get_participant(client).peek_event();
}

size_t tickarena_get_status(TickarenaHandle* client, double now) {
  return get_client(client).output_text(
      Bytes(get_status_name(get_client(client).get_view_session().get_status(to_instant(now)))));
}

double tickarena_get_live_until(TickarenaHandle* client) {
  return to_milliseconds(get_client(client).get_view_session().get_live_until());
}

size_t tickarena_enable_sensors(TickarenaHandle* client, double range_max, const char* angles,
                                size_t size) {
  Numbers numbers(size / sizeof(double));
  std::copy_n(angles, numbers.size() * sizeof(double), reinterpret_cast<char*>(numbers.data()));
  Result<protocol::SensorSettings> settings = make_sensor_settings(range_max, numbers);
  if (!get_participant(client).can_send_commands()) {
    settings = make_error(ErrorCode::kPermissionDenied, "role=spectator has no rover sensors");
  }
  if (!settings) {
    return client->output_error(settings.error());
  }
  get_participant(client).set_sensor(std::move(*settings));
  return 0;
}

void tickarena_disable_sensors(TickarenaHandle* client) {
  get_participant(client).set_sensor(std::nullopt);
}

size_t tickarena_get_reading(TickarenaHandle* client) {
  const protocol::RoverState* state = get_participant(client).find_reading();
  return state == nullptr
             ? 0
             : client->output_numbers([&](Numbers& output) { append_rover_state(*state, output); });
}

size_t tickarena_get_properties(TickarenaHandle* handle) {
  return handle->output_query(
      [](const view::View& view, Numbers& output) { append_properties(view, output); });
}

size_t tickarena_get_bodies(TickarenaHandle* handle) {
  return handle->output_query([](const view::View& view, Numbers& output) {
    view.visit_bodies(
        [&](const view::Body& body, const view::Pose& pose) { append_body(body, pose, output); });
  });
}

size_t tickarena_get_body(TickarenaHandle* handle, double body_id) {
  return handle->output_query([&](const view::View& view, Numbers& output) {
    const auto id = body_id == 0 ? handle->find_rover(view) : to_body_id(body_id);
    if (const view::Body* body = id ? view.find_body(*id) : nullptr) {
      append_body(*body, *view.find_pose(*id), output);
      append_vertices(*body, output);
    }
  });
}

size_t tickarena_get_joints(TickarenaHandle* handle) {
  return handle->output_query(append_joints);
}

size_t tickarena_cast_ray(TickarenaHandle* handle, double x, double y, double angle, double length,
                          double ignored_body_id) {
  return handle->output_query([&](const view::View& view, Numbers& output) {
    append_ray_hit(view, {x, y, angle, length, to_body_id(ignored_body_id).value_or(BodyId{})},
                   output);
  });
}

size_t tickarena_get_match_revision(TickarenaHandle* handle) {
  const auto revision = static_cast<double>(handle->get_match_queries().get_revision());
  return handle->output_numbers([&](Numbers& output) { output = {revision}; });
}

size_t tickarena_get_match(TickarenaHandle* handle) {
  return handle->output_json(handle->get_match_queries().get_definition());
}

size_t tickarena_get_scoreboard(TickarenaHandle* handle) {
  return handle->output_json(handle->get_match_queries().get_scoreboard());
}

size_t tickarena_get_clock(TickarenaHandle* handle) {
  return handle->output_json(handle->get_match_queries().format_clock());
}

size_t tickarena_get_floor_colors(TickarenaHandle* handle) {
  std::optional<view::Pose> pose = handle->find_sensed_pose();
  if (const view::View* view = handle->find_view(); !pose && view != nullptr) {
    const BodyId rover_id = handle->find_rover(*view);
    pose = rover_id != BodyId{} ? view->find_pose(rover_id) : std::nullopt;
  }
  return pose ? handle->output_json(handle->get_match_queries().format_floor_colors(*pose)) : 0;
}
