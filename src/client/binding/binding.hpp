#pragma once

#include <cstddef>
#include <cstdint>

/// The C interface through which the SDKs use the client core, as WebAssembly or as a native
/// library. It has no callbacks: the host reports input, calls tickarena_poll(), and then takes
/// events until there are none.
///
/// Quantities are doubles in SI units, and times are milliseconds of the host's monotonic clock.
/// Strings are UTF-8 and end with NUL. `socket` is the index of a path, 0 or 1. A
/// function that returns a size in bytes has put its result in tickarena_get_output().
#define TICKARENA_EXPORT extern "C" __attribute__((visibility("default")))

namespace tickarena::binding {
class Handle;
}

/// A client, a replay (replay_binding.hpp) or a simulation (simulation_binding.hpp). A parameter
/// named `handle` takes any of them.
using TickarenaHandle = tickarena::binding::Handle;

/// `router_urls` is separated by spaces; `sends_commands` is 0 for a spectator.
TICKARENA_EXPORT TickarenaHandle* tickarena_create_client(const char* token, int sends_commands,
                                                          const char* router_urls, uint64_t seed);
TICKARENA_EXPORT void tickarena_destroy(TickarenaHandle* handle);
TICKARENA_EXPORT void tickarena_set_credentials(TickarenaHandle* client, const char* token,
                                                const char* router_urls);
/// Valid until the next call on `handle`.
TICKARENA_EXPORT const void* tickarena_get_output(TickarenaHandle* handle);

TICKARENA_EXPORT void tickarena_on_socket_opened(TickarenaHandle* client, int socket, double now);
TICKARENA_EXPORT void tickarena_on_socket_message(TickarenaHandle* client, int socket, double now,
                                                  const char* data, size_t size);
TICKARENA_EXPORT void tickarena_on_socket_closed(TickarenaHandle* client, int socket, double now);
TICKARENA_EXPORT void tickarena_on_clock_suspended(TickarenaHandle* client, double now,
                                                   double duration_ms);
TICKARENA_EXPORT void tickarena_request_snapshot(TickarenaHandle* client, double now);
/// Causes one `deadline` event, at the last moment at which a command reaches a tick.
TICKARENA_EXPORT void tickarena_request_input_deadline(TickarenaHandle* client, double now);
/// Runs due timers and returns the time of the next call.
TICKARENA_EXPORT double tickarena_poll(TickarenaHandle* client, double now);

/// Submits `command` (see command_parser.hpp) and returns its id. Its outcome, a refusal included,
/// arrives as an event. That of a motion follows its end, and may have the status `blocked` or
/// `interrupted`.
TICKARENA_EXPORT double tickarena_submit_command(TickarenaHandle* client, double now,
                                                 const char* command, double target_tick);

/// Takes the oldest event; 0 if there is none. An event is a JSON object, a line feed and a
/// payload. Its `type` determines the other fields:
///
///     connect       socket; payload: URL
///     send          socket; payload: message
///     close         socket
///     tick          tick, stateHash, viewHash, isSnapshot
///     status        (tickarena_get_status() changed)
///     rejoin        (no router serves the client: join again and call tickarena_set_credentials())
///     deadline      (see tickarena_request_input_deadline())
///     participant   participantId
///     pending       id
///     acknowledged  id, tick; which is 0 for a move, since only a part of that is saved
///     applied       id, tick, and status and value if the frame of the tick arrived
///     unresolved    id (the command's log generation has ended)
///     refused       id, code; payload: message
///     failed        code; payload: message (a session stopped)
TICKARENA_EXPORT size_t tickarena_take_event(TickarenaHandle* client);
/// As tickarena_take_event(), but keeps the event, for a host that an exception can interrupt.
TICKARENA_EXPORT size_t tickarena_peek_event(TickarenaHandle* client);

/// The name of the view's status at `now`.
TICKARENA_EXPORT size_t tickarena_get_status(TickarenaHandle* client, double now);
/// The time at which a live view becomes stale, unless another tick arrives.
TICKARENA_EXPORT double tickarena_get_live_until(TickarenaHandle* client);

/// Starts readings of the participant's rover. `angles` holds `size` bytes of doubles. Outputs
/// nothing, or an error code, a line feed and a message.
TICKARENA_EXPORT size_t tickarena_enable_sensors(TickarenaHandle* client, double range_max,
                                                 const char* angles, size_t size);
TICKARENA_EXPORT void tickarena_disable_sensors(TickarenaHandle* client);
/// The current reading in the layout of sensor_queries.hpp; empty if there is none.
TICKARENA_EXPORT size_t tickarena_get_reading(TickarenaHandle* client);

// Queries of the newest view; view_queries.hpp gives the layouts. Each is empty without a view.
TICKARENA_EXPORT size_t tickarena_get_properties(TickarenaHandle* handle);
TICKARENA_EXPORT size_t tickarena_get_bodies(TickarenaHandle* handle);
/// `body_id` 0 is the participant's rover. Empty if there is no such body.
TICKARENA_EXPORT size_t tickarena_get_body(TickarenaHandle* handle, double body_id);
TICKARENA_EXPORT size_t tickarena_get_joints(TickarenaHandle* handle);
TICKARENA_EXPORT size_t tickarena_cast_ray(TickarenaHandle* handle, double x, double y,
                                           double angle, double length, double ignored_body_id);

/// One number, which changes whenever the result of one of the next two functions does.
TICKARENA_EXPORT size_t tickarena_get_match_revision(TickarenaHandle* handle);
// Each outputs the JSON of match_queries.hpp, or nothing if the arena has no match.
TICKARENA_EXPORT size_t tickarena_get_match(TickarenaHandle* handle);
TICKARENA_EXPORT size_t tickarena_get_scoreboard(TickarenaHandle* handle);
TICKARENA_EXPORT size_t tickarena_get_clock(TickarenaHandle* handle);
TICKARENA_EXPORT size_t tickarena_get_floor_colors(TickarenaHandle* handle);
