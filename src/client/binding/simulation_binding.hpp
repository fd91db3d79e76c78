#pragma once

#include "client/binding/binding.hpp"

/// The C interface of an offline simulation. Its handle also takes the commands, sensors, events
/// and queries of binding.hpp, which ignore `now`.

TICKARENA_EXPORT TickarenaHandle* tickarena_create_simulation();
/// Must succeed before any other call. `data` is a JSON scene document or, if `is_binary`, a
/// compiled scene. Outputs nothing, or an error code, a line feed and a message.
TICKARENA_EXPORT size_t tickarena_load_scene(TickarenaHandle* simulation, int is_binary,
                                             double input_delay_ticks, int claims_rover,
                                             const char* data, size_t size);
TICKARENA_EXPORT void tickarena_reset_simulation(TickarenaHandle* simulation);
/// Runs `tick_count` ticks.
TICKARENA_EXPORT void tickarena_step_simulation(TickarenaHandle* simulation, uint32_t tick_count);
/// The JSON object of the event `tick` for the newest tick. A simulation queues no such event.
TICKARENA_EXPORT size_t tickarena_get_tick_event(TickarenaHandle* simulation);
/// The scene document of the newest tick (scene_export.hpp); empty for an older engine version.
TICKARENA_EXPORT size_t tickarena_export_scene(TickarenaHandle* simulation);
