#include "client/binding/simulation_binding.hpp"

#include "client/binding/bound_simulation.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/scene/scene_export.hpp"

using namespace tickarena;
using namespace tickarena::binding;

namespace {

BoundSimulation& get_simulation(TickarenaHandle* handle) {
  return static_cast<BoundSimulation&>(*handle);
}

}  // namespace

TickarenaHandle* tickarena_create_simulation() {
  return new BoundSimulation();
}

size_t tickarena_load_scene(TickarenaHandle* simulation, int is_binary, double input_delay_ticks,
                            int claims_rover, const char* data, size_t size) {
  const Result<Bytes> scene =
      is_binary != 0 ? Bytes(data, size) : scene::compile_scene({data, size});
  const Result<void> result = scene.and_then([&](const Bytes& bytes) {
    return get_simulation(simulation).load_scene(bytes, input_delay_ticks, claims_rover != 0);
  });
  return result ? 0 : simulation->output_error(result.error());
}

void tickarena_reset_simulation(TickarenaHandle* simulation) {
  get_simulation(simulation).reset_world();
}

void tickarena_step_simulation(TickarenaHandle* simulation, uint32_t tick_count) {
  for (uint32_t index = 0; index < tick_count; ++index) {
    get_simulation(simulation).run_tick();
  }
}

size_t tickarena_get_tick_event(TickarenaHandle* simulation) {
  return simulation->output_text(get_simulation(simulation).format_tick_event());
}

size_t tickarena_export_scene(TickarenaHandle* simulation) {
  return simulation->output_text(
      scene::export_scene(get_simulation(simulation).get_world()).value_or(""));
}
