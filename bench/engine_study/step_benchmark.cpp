// Times Engine::step() on one scene. Usage: step_benchmark SCENE ENGINE_VERSION [TIMED_STEP_COUNT]
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <ctime>
#include <numeric>
#include <string>

#include "physics_bench/benchmark_scene.hpp"
#include "physics_bench/penetration.hpp"

namespace {

using namespace tickarena;
using namespace tickarena::physics;

constexpr int kWarmupStepCount = 600;
constexpr int kSamplePeriod = 120;

using Hinges = std::vector<std::pair<BodyIndex, BodyIndex>>;

double get_cpu_milliseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1e3 * time.tv_sec + 1e-6 * time.tv_nsec;
}

/// Adds separate chains of 0.5 m links that hang from static links, released at 45 degrees.
Hinges add_chains(Engine& engine, int chain_count, int link_count) {
  Hinges hinges;
  for (int chain = 0; chain < chain_count; ++chain) {
    BodyId previous_id;
    for (int link = 0; link <= link_count; ++link) {
      const double offset = 0.5 * link * std::sqrt(0.5);
      const BodyId id = *engine.create_body(
          {.type = link == 0 ? BodyType::kStatic : BodyType::kDynamic,
           .shape = make_box(to_fixed(0.25), to_fixed(0.05)),
           .position = to_fixed(25 * (chain % 16) + offset, 25 * (chain / 16) - offset),
           .angle = to_angle(-M_PI / 4)});
      if (link != 0) {
        engine
            .create_joint({.type = JointType::kRevolute,
                           .body_a = previous_id,
                           .body_b = id,
                           .anchor_a = to_fixed(0.25, 0),
                           .anchor_b = to_fixed(-0.25, 0)})
            .value();
        hinges.emplace_back(*engine.find_body(previous_id), *engine.find_body(id));
      }
      previous_id = id;
    }
  }
  return hinges;
}

void collect_hinge_gaps(const Engine& engine, const Hinges& hinges, std::vector<double>& gaps_mm) {
  for (const auto& [index_a, index_b] : hinges) {
    const Pose a = engine.get_pose(index_a);
    const Pose b = engine.get_pose(index_b);
    const double angle_a = to_radians(a.angle);
    const double angle_b = to_radians(b.angle);
    gaps_mm.push_back(1000 * std::hypot(to_double(a.position.x - b.position.x) +
                                            (std::cos(angle_a) + std::cos(angle_b)) / 4,
                                        to_double(a.position.y - b.position.y) +
                                            (std::sin(angle_a) + std::sin(angle_b)) / 4));
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::string name = arguments[1];
  const int timed_step_count = argument_count > 3 ? std::stoi(arguments[3]) : 1200;
  int chain_count = 0;
  int link_count = 0;
  const bool has_chains = std::sscanf(name.c_str(), "chains_%dx%d", &chain_count, &link_count) == 2;
  bench::BenchmarkScene scene(has_chains ? "pile" : name);
  Engine engine(scene.get_settings());
  const Hinges hinges = add_chains(engine, chain_count, link_count);
  for (size_t index = 0; !has_chains && index < scene.get_bodies().size(); ++index) {
    engine.create_body(scene.get_bodies()[index]).value();
  }
  std::vector<world::ForceCommand> commands(scene.get_rovers().size());
  std::vector<double> durations_ms;
  std::vector<double> errors_mm{0};
  double awake_count = 0;
  for (int step = has_chains ? 0 : -kWarmupStepCount; step < timed_step_count; ++step) {
    for (size_t index = 0; index < commands.size(); ++index) {
      const BodyIndex body_index = scene.get_rovers()[index].body_index;
      if ((step + index) % 2 == 0) {
        commands[index] = scene.steer_rover(index, engine.get_body_state(body_index));
      }
      engine.apply_force(body_index, commands[index].force, commands[index].torque);
    }
    const double start_ms = get_cpu_milliseconds();
    engine.step();
    if (step < 0) {
      continue;
    }
    durations_ms.push_back(get_cpu_milliseconds() - start_ms);
    if ((step + 1) % kSamplePeriod == 0) {
      awake_count += engine.get_statistics().awake_body_count;
      has_chains ? collect_hinge_gaps(engine, hinges, errors_mm)
                 : bench::collect_penetrations(engine, errors_mm);
    }
  }
  std::ranges::sort(durations_ms);
  std::printf(
      "mean_ms=%.4f p99_ms=%.4f awake=%.0f error_mean_mm=%.2f error_max_mm=%.1f hash=%016lx\n",
      std::reduce(durations_ms.begin(), durations_ms.end()) / timed_step_count,
      durations_ms[timed_step_count * 99 / 100], awake_count * kSamplePeriod / timed_step_count,
      std::reduce(errors_mm.begin(), errors_mm.end()) / errors_mm.size(),
      std::ranges::max(errors_mm), engine.compute_hash());
}
