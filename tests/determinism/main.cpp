// Usage: physics_determinism verify|verify-short [INSTRUCTION_SET]
//        physics_determinism list
//        physics_determinism fuzz FIRST_SEED SEED_COUNT

#include <fmt/core.h>

#include <cstdlib>
#include <string_view>
#include <vector>

#include "base/assert.hpp"
#include "base/hash.hpp"
#include "determinism/pinned_runs.hpp"
#include "simulation/physics/instruction_set.hpp"

namespace tickarena::physics {
namespace {

Bytes save_engine(const Engine& engine) {
  Bytes checkpoint;
  engine.save(checkpoint);
  return checkpoint;
}

Engine reload_engine(const Engine& engine) {
  Result<Engine> loaded = Engine::load(save_engine(engine));
  if (!loaded) {
    fail_assertion(__FILE__, __LINE__, loaded.error().message);
  }
  TICKARENA_ASSERT_EQ(loaded->compute_hash(), engine.compute_hash());
  return std::move(*loaded);
}

uint64_t compute_run_hash(const PinnedRun& run) {
  CommandStream stream(run.profile, run.seed);
  Engine engine = stream.create_engine(run.body_count, run.versions[0]);
  uint64_t hash = 0;
  for (uint32_t tick = 0; tick < run.tick_count; ++tick) {
    stream.issue_commands(engine);
    if (tick == run.tick_count / 2) {
      engine = reload_engine(engine);
      engine.upgrade_to(run.versions[1]);
    }
    engine.step();
    hash = mix_bits(hash + engine.compute_hash());
  }
  return hash_bytes(save_engine(engine), hash + stream.get_result_hash());
}

bool verify_pinned_runs(const std::string& instruction_set, uint32_t tick_count_max) {
  if (const Result<void> result = select_instruction_set(instruction_set); !result) {
    fmt::print(stderr, "{}\n", result.error().message);
    return false;
  }
  TICKARENA_ASSERT_EQ(get_instruction_set(), instruction_set);
  bool is_equal = true;
  for (const PinnedRun& run : kPinnedRuns) {
    if (run.tick_count > tick_count_max) {
      continue;
    }
    if (const uint64_t hash = compute_run_hash(run); hash != run.expected_hash) {
      fmt::print("{}: seed={} has hash={:#018x}, expected {:#018x}\n", instruction_set, run.seed,
                 hash, run.expected_hash);
      is_equal = false;
    }
  }
  return is_equal;
}

/// Loads damaged copies of a checkpoint, and keeps using those that the loader accepts.
void fuzz_checkpoint(const Engine& engine, const CommandStream& stream, Random& random) {
  const Bytes checkpoint = save_engine(engine);
  for (int attempt = 0; attempt < 30; ++attempt) {
    Bytes damaged = checkpoint;
    for (uint64_t count = 1 + random.draw_below(3); count > 0; --count) {
      char& byte = damaged[random.draw_below(damaged.size())];
      byte =
          static_cast<char>(attempt % 2 == 0 ? random.draw() : byte ^ (1 << random.draw_below(8)));
    }
    if (Result<Engine> loaded = Engine::load(damaged)) {
      CommandStream continuation = stream;
      for (int tick = 0; tick < 4; ++tick) {
        loaded->step();
        continuation.issue_commands(*loaded);
      }
    }
  }
}

/// Meant for a build with TICKARENA_PHYSICS_CHECKED and sanitizers, where any overflow aborts.
void fuzz_commands(uint64_t seed) {
  Random random(seed);
  CommandStream stream(
      seed % 8 == 0 ? CommandStream::Profile::kHeap : CommandStream::Profile::kExtreme, seed);
  Engine engine = stream.create_engine(
      static_cast<uint32_t>(random.draw_below(80)),
      std::min(kOldestEngineVersion + static_cast<uint32_t>(seed % 5), kNewestEngineVersion));
  for (int tick = 0; tick < 200; ++tick) {
    stream.issue_commands(engine);
    if (random.draw_below(40) == 0) {
      engine = reload_engine(engine);
    }
    if (tick == 150) {
      engine.upgrade_to(kNewestEngineVersion);
    }
    if (tick == 100) {
      fuzz_checkpoint(engine, stream, random);
    }
    engine.step();
  }
}

bool run_command(const std::vector<std::string>& arguments) {
  if (arguments == std::vector<std::string>{"list"}) {
    for (const std::string& name : list_instruction_sets()) {
      fmt::print("{}\n", name);
    }
    return true;
  }
  if (arguments.size() == 3 && arguments[0] == "fuzz") {
    const uint64_t first_seed = std::strtoull(arguments[1].c_str(), nullptr, 10);
    const uint64_t seed_count = std::strtoull(arguments[2].c_str(), nullptr, 10);
    for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
      fmt::print("seed={}\n", seed);
      std::fflush(stdout);
      fuzz_commands(seed);
    }
    return true;
  }
  if (!arguments.empty() && arguments.size() <= 2 &&
      (arguments[0] == "verify" || arguments[0] == "verify-short")) {
    return verify_pinned_runs(arguments.size() == 2 ? arguments[1] : get_instruction_set(),
                              arguments[0] == "verify" ? UINT32_MAX : kShortRunTickCountMax);
  }
  fmt::print(
      stderr,
      "expected one of: verify|verify-short [INSTRUCTION_SET], list, fuzz FIRST_SEED SEED_COUNT\n");
  return false;
}

}  // namespace
}  // namespace tickarena::physics

int main(int argument_count, char** arguments) {
  return tickarena::physics::run_command({arguments + 1, arguments + argument_count}) ? 0 : 1;
}
