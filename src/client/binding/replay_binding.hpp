#pragma once

#include "client/binding/binding.hpp"

/// The C interface of the stepper, for replaying a history with random access. It follows the
/// conventions of binding/binding.hpp, whose queries show the tick of cursor 0. `cursor` is below
/// BoundReplay::kCursorCount.

TICKARENA_EXPORT TickarenaHandle* tickarena_create_replay();
/// Returns the newest engine version that the replay can run.
TICKARENA_EXPORT uint32_t tickarena_get_engine_version_max(TickarenaHandle* replay);
/// Appends an encoded HistoryPage; see BoundReplay::add_page(). Outputs nothing, or an error code,
/// a line feed and a message. The functions below need a first page.
TICKARENA_EXPORT size_t tickarena_add_page(TickarenaHandle* replay, const char* data, size_t size);
/// Outputs the tick of the starting state, and the last tick.
TICKARENA_EXPORT size_t tickarena_get_tick_range(TickarenaHandle* replay);

/// Moves `cursor` toward `tick` with at most one step of the world, and returns its new tick.
TICKARENA_EXPORT double tickarena_advance_cursor(TickarenaHandle* replay, uint32_t cursor,
                                                 double tick);
/// Returns the first tick so far whose hash differed from the logged one, or 0.
TICKARENA_EXPORT double tickarena_get_differing_tick(TickarenaHandle* replay);
/// Outputs the state hash at `cursor` as 16 hexadecimal digits.
TICKARENA_EXPORT size_t tickarena_get_state_hash(TickarenaHandle* replay, uint32_t cursor);
/// Returns the simulated time at `cursor` in seconds.
TICKARENA_EXPORT double tickarena_get_simulated_time(TickarenaHandle* replay, uint32_t cursor);
/// Outputs the world::Measurement of a body at `cursor`; nothing if there is no such body.
TICKARENA_EXPORT size_t tickarena_measure_body(TickarenaHandle* replay, uint32_t cursor,
                                               double body_id);
/// Outputs the name that the scene gives a body at `cursor`.
TICKARENA_EXPORT size_t tickarena_get_body_name(TickarenaHandle* replay, uint32_t cursor,
                                                double body_id);
/// Outputs the first id and the count of World::find_scene_bodies() at `cursor`, or nothing.
TICKARENA_EXPORT size_t tickarena_get_scene_bodies(TickarenaHandle* replay, uint32_t cursor);

/// Outputs BoundReplay::format_match_events().
TICKARENA_EXPORT size_t tickarena_get_match_events(TickarenaHandle* replay);

/// Each outputs one line, and needs no page. `values` holds the `size` bytes of a measurement.
TICKARENA_EXPORT size_t tickarena_format_csv_header(TickarenaHandle* handle);
TICKARENA_EXPORT size_t tickarena_format_csv_row(TickarenaHandle* handle, const char* values,
                                                 size_t size, const char* body_name,
                                                 size_t body_name_size, const char* experiment_name,
                                                 size_t experiment_name_size,
                                                 const char* owner_name, size_t owner_name_size);
