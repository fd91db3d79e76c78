// Usage: physics_determinism verify|verify-short [INSTRUCTION_SET [SHARD_INDEX SHARD_COUNT]]
//        physics_determinism list|pin
//        physics_determinism fuzz FIRST_SEED SEED_COUNT

#include <fmt/core.h>

#include <cstdlib>
#include <functional>
#include <string_view>
#include <vector>

#include "base/assert.hpp"
#include "base/hash.hpp"
#include "determinism/command_stream.hpp"
#include "determinism/current_hashes.hpp"
#include "determinism/frozen_budget_runs.hpp"
#include "determinism/frozen_runs.hpp"
#include "determinism/version_4_hashes.hpp"
#include "determinism/world_runs.hpp"
#include "simulation/physics/instruction_set.hpp"
#include "simulation/world/upgrade.hpp"

namespace tickarena::physics {
namespace {

/// `verify-short` skips longer runs, which take minutes without optimization.
constexpr uint32_t kShortRunTickCountMax = 300;

struct Run {
  std::string name;
  std::function<uint64_t()> compute_hash;
  bool is_long = false;
  uint64_t expected_hash = 0;
};

template <typename Value>
Value unwrap_result(Result<Value> result) {
  if (!result) {
    fail_assertion(__FILE__, __LINE__, result.error().message);
  }
  return std::move(*result);
}

// An `AnyEngine` and its `Stream` are the current or the frozen ones.

template <typename AnyEngine>
Bytes save_engine(const AnyEngine& engine) {
  Bytes checkpoint;
  engine.save(checkpoint);
  return checkpoint;
}

template <typename AnyEngine>
AnyEngine reload_engine(const AnyEngine& engine) {
  AnyEngine loaded = unwrap_result(AnyEngine::load(save_engine(engine)));
  TICKARENA_ASSERT_EQ(loaded.compute_hash(), engine.compute_hash());
  return loaded;
}

/// Reloads the engine after half of the ticks, and then passes it to `change_engine`.
template <typename Stream, typename AnyEngine, typename Change>
uint64_t compute_stream_hash(Stream& stream, AnyEngine engine, uint32_t tick_count,
                             Change change_engine) {
  uint64_t hash = 0;
  for (uint32_t tick = 0; tick < tick_count; ++tick) {
    stream.issue_commands(engine);
    if (tick == tick_count / 2) {
      engine = reload_engine(engine);
      change_engine(engine);
    }
    engine.step();
    hash = mix_bits(hash + engine.compute_hash());
  }
  return hash_bytes(save_engine(engine), hash + stream.get_result_hash());
}

Run make_world_run(const world::WorldRun& run, uint64_t expected_hash = 0) {
  return {fmt::format("world kind={} versions={},{}", static_cast<int>(run.kind), run.versions[0],
                      run.versions[1]),
          [run] { return world::compute_world_run_hash(run); },
          run.kind == world::WorldRun::Kind::kLimits, expected_hash};
}

std::vector<Run> list_frozen_runs() {
  std::vector<Run> runs;
  for (const frozen::physics::PinnedRun& run : frozen::physics::kPinnedRuns) {
    const auto compute_hash = [run] {
      frozen::physics::CommandStream stream(run.profile, run.seed);
      return compute_stream_hash(stream, stream.create_engine(run.body_count, run.versions[0]),
                                 run.tick_count,
                                 [&](auto& engine) { engine.upgrade_to(run.versions[1]); });
    };
    runs.push_back({fmt::format("seed={}", run.seed), compute_hash,
                    run.tick_count > kShortRunTickCountMax, run.expected_hash});
  }
  for (const frozen::physics::BudgetRun& run : frozen::physics::get_budget_runs()) {
    for (EngineVersion version = 1; version <= run.expected_hashes.size(); ++version) {
      runs.push_back({.name = fmt::format("{} version={}", run.name, version),
                      .compute_hash = [=] { return compute_budget_run_hash(run, version); },
                      .expected_hash = run.expected_hashes[version - 1]});
    }
  }
  for (const auto& [run, expected_hash] : world::kFrozenWorldRuns) {
    runs.push_back(make_world_run(run, expected_hash));
  }
  return runs;
}

Run make_stream_run(CommandStream::Profile profile, uint64_t seed, uint32_t body_count,
                    uint32_t tick_count, EngineVersion version) {
  const auto compute_hash = [=] {
    CommandStream stream(profile, seed);
    return compute_stream_hash(stream, stream.create_engine(body_count, version), tick_count,
                               [](Engine& /*engine*/) {});
  };
  return {fmt::format("seed={}", seed), compute_hash, tick_count > kShortRunTickCountMax};
}

std::vector<Run> assign_hashes(std::vector<Run> runs, std::span<const uint64_t> hashes) {
  for (size_t index = 0; index < std::min(runs.size(), hashes.size()); ++index) {
    runs[index].expected_hash = hashes[index];
  }
  return runs;
}

std::vector<Run> list_version_4_runs() {
  using enum CommandStream::Profile;
  using enum world::WorldRun::Kind;
  std::vector<Run> runs = {
      make_stream_run(kHeap, 26, 300, 600, 4),   make_stream_run(kFloor, 27, 150, 900, 4),
      make_stream_run(kExtreme, 28, 60, 600, 4), make_stream_run(kHeap, 29, 100, 120, 4),
      make_stream_run(kFloor, 30, 80, 200, 4),   make_stream_run(kExtreme, 31, 20, 100, 4),
      make_stream_run(kHeap, 32, 10, 200, 4)};
  for (EngineVersion version = kOldestEngineVersion; version <= 4; ++version) {
    runs.push_back(make_world_run({kTopDown, {version, 4}}));
    runs.push_back(make_world_run({kSideView, {version, 4}}));
  }
  runs.push_back(make_world_run({kLimits, {4, 4}}));
  runs.push_back(make_world_run({kMatch, {4, 4}}));
  return assign_hashes(std::move(runs), kVersion4Hashes);
}

/// Returns the runs that end in the newest engine version. It shares its kernels with version 4,
/// whose long streams it does not repeat.
std::vector<Run> list_current_runs() {
  using enum CommandStream::Profile;
  using enum world::WorldRun::Kind;
  constexpr EngineVersion kVersion = kNewestEngineVersion;
  std::vector<Run> runs = {make_stream_run(kFloor, 33, 80, 200, kVersion),
                           make_stream_run(kExtreme, 34, 20, 100, kVersion),
                           make_stream_run(kHeap, 35, 100, 120, kVersion),
                           make_stream_run(kHeap, 36, 10, 200, kVersion)};
  for (EngineVersion version = kOldestEngineVersion; version <= kVersion; ++version) {
    runs.push_back(make_world_run({kTopDown, {version, kVersion}}));
    runs.push_back(make_world_run({kSideView, {version, kVersion}}));
  }
  runs.push_back(make_world_run({kLimits, {kVersion, kVersion}}));
  runs.push_back(make_world_run({kMatch, {4, kVersion}}));
  runs.push_back(make_world_run({kMatch, {kVersion, kVersion}}));
  return assign_hashes(std::move(runs), kCurrentHashes);
}

void print_current_hashes() {
  fmt::print(
      "// Written by tests/determinism/pin.\n#pragma once\n\n#include <array>\n#include "
      "<cstdint>\n\n"
      "namespace tickarena {{\n\ninline constexpr auto kCurrentHashes = "
      "std::to_array<uint64_t>({{\n");
  for (const Run& run : list_current_runs()) {
    fmt::print("    {:#018x},  // {}\n", run.compute_hash(), run.name);
  }
  fmt::print("}});\n\n}}  // namespace tickarena\n");
}

bool verify_pinned_runs(const std::string& instruction_set, bool includes_long_runs,
                        size_t shard_index, size_t shard_count) {
  if (const Result<void> result = select_instruction_set(instruction_set); !result) {
    fmt::print(stderr, "{}\n", result.error().message);
    return false;
  }
  TICKARENA_ASSERT_EQ(get_instruction_set(), instruction_set);
  TICKARENA_ASSERT(shard_index < shard_count);
  bool is_equal = true;
  size_t run_index = 0;
  for (const std::vector<Run>& runs :
       {list_frozen_runs(), list_version_4_runs(), list_current_runs()}) {
    for (const Run& run : runs) {
      if (run_index++ % shard_count != shard_index || (run.is_long && !includes_long_runs)) {
        continue;
      }
      if (const uint64_t hash = run.compute_hash(); hash != run.expected_hash) {
        fmt::print("{}: {} has hash={:#018x}, expected {:#018x}\n", instruction_set, run.name, hash,
                   run.expected_hash);
        is_equal = false;
      }
    }
  }
  return is_equal;
}

/// Loads damaged copies of a checkpoint, and keeps using those that the loader accepts.
template <typename AnyEngine, typename Stream>
void fuzz_checkpoint(const AnyEngine& engine, const Stream& stream, Random& random) {
  const Bytes checkpoint = save_engine(engine);
  for (int attempt = 0; attempt < 30; ++attempt) {
    Bytes damaged = checkpoint;
    for (uint64_t count = 1 + random.draw_below(3); count > 0; --count) {
      char& byte = damaged[random.draw_below(damaged.size())];
      byte =
          static_cast<char>(attempt % 2 == 0 ? random.draw() : byte ^ (1 << random.draw_below(8)));
    }
    if (Result<AnyEngine> loaded = AnyEngine::load(damaged)) {
      Stream continuation = stream;
      for (int tick = 0; tick < 4; ++tick) {
        loaded->step();
        continuation.issue_commands(*loaded);
      }
    }
  }
}

template <typename AnyEngine, typename Stream>
void fuzz_ticks(AnyEngine& engine, Stream& stream, int tick_count, Random& random) {
  for (int tick = 0; tick < tick_count; ++tick) {
    stream.issue_commands(engine);
    if (random.draw_below(40) == 0) {
      engine = reload_engine(engine);
    }
    if (tick == 100) {
      fuzz_checkpoint(engine, stream, random);
    }
    engine.step();
  }
}

template <typename Stream>
Stream make_fuzz_stream(uint64_t seed) {
  return {seed % 8 == 0 ? Stream::Profile::kHeap : Stream::Profile::kExtreme, seed};
}

/// Meant for a build with TICKARENA_PHYSICS_CHECKED and sanitizers, where any overflow aborts.
void fuzz_commands(uint64_t seed) {
  if (seed % 8 == 1) {
    std::ignore = world::compute_world_run_hash(
        {world::WorldRun::Kind::kMatch, {kNewestEngineVersion, kNewestEngineVersion}, seed});
  }
  Random random(seed);
  const auto body_count = static_cast<uint32_t>(random.draw_below(80));
  // The current stepper gets half of the seeds. The division gives every version both profiles.
  constexpr uint64_t kFrozenVersionCount = kOldestCurrentVersion - kOldestEngineVersion;
  const EngineVersion version =
      kOldestEngineVersion + static_cast<uint32_t>(seed / 8 % (2 * kFrozenVersionCount));
  auto stream = make_fuzz_stream<CommandStream>(seed);
  if (version >= kOldestCurrentVersion) {
    Engine engine = stream.create_engine(body_count, std::min(version, kNewestEngineVersion));
    fuzz_ticks(engine, stream, 200, random);
    return;
  }
  auto frozen_stream = make_fuzz_stream<frozen::physics::CommandStream>(seed);
  frozen::physics::Engine frozen_engine = frozen_stream.create_engine(body_count, version);
  fuzz_ticks(frozen_engine, frozen_stream, 150, random);
  Engine engine = unwrap_result(world::upgrade_engine(std::move(frozen_engine)));
  fuzz_ticks(engine, stream, 50, random);
}

bool run_command(const std::vector<std::string>& arguments) {
  if (arguments == std::vector<std::string>{"list"}) {
    for (const std::string& name : list_instruction_sets()) {
      fmt::print("{}\n", name);
    }
    return true;
  }
  if (arguments == std::vector<std::string>{"pin"}) {
    print_current_hashes();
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
  const bool is_sharded = arguments.size() == 4;
  if (!arguments.empty() && (arguments.size() <= 2 || is_sharded) &&
      (arguments[0] == "verify" || arguments[0] == "verify-short")) {
    return verify_pinned_runs(arguments.size() >= 2 ? arguments[1] : get_instruction_set(),
                              arguments[0] == "verify",
                              is_sharded ? std::strtoul(arguments[2].c_str(), nullptr, 10) : 0,
                              is_sharded ? std::strtoul(arguments[3].c_str(), nullptr, 10) : 1);
  }
  fmt::print(stderr,
             "expected one of: verify|verify-short [INSTRUCTION_SET [SHARD_INDEX SHARD_COUNT]], "
             "list, fuzz FIRST_SEED SEED_COUNT\n");
  return false;
}

}  // namespace
}  // namespace tickarena::physics

int main(int argument_count, char** arguments) {
  return tickarena::physics::run_command({arguments + 1, arguments + argument_count}) ? 0 : 1;
}
