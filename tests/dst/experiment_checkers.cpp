#include "dst/experiment_checkers.hpp"

#include <sstream>

#include "history/experiment/experiment_file.hpp"
#include "simulation/replay/replayer.hpp"

namespace tickarena::dst {
namespace {

Result<History> read_pages(const Bytes& file) {
  std::istringstream stream(file);
  ExperimentFileReader reader(stream, "the export");
  TICKARENA_RETURN_IF_ERROR(reader.read_header());
  History pages;
  while (!reader.is_complete()) {
    Result<pb::HistoryPage> page = reader.read_page();
    TICKARENA_RETURN_IF_ERROR(page);
    pages.push_back(std::move(*page));
  }
  return pages;
}

}  // namespace

Result<void> check_experiment_file(const Bytes& file, const History& source, Tick first_tick,
                                   Tick last_tick) {
  std::map<Tick, uint64_t> expected_hashes;
  for (const pb::HistoryPage& page : source) {
    Tick tick{page.first_tick()};
    for (const uint64_t hash : page.state_hashes()) {
      if (tick >= first_tick && tick <= last_tick) {
        expected_hashes[tick] = hash;
      }
      tick = tick.next();
    }
  }
  const Result<History> pages = read_pages(file);
  TICKARENA_RETURN_IF_ERROR(pages);
  std::map<Tick, uint64_t> hashes;
  Replayer replayer(
      [&](const world::World& world) { hashes[world.get_tick()] = world.get_hash(); });
  for (const pb::HistoryPage& page : *pages) {
    TICKARENA_RETURN_IF_ERROR(replayer.replay_page(page));
  }
  if (hashes != expected_hashes || replayer.get_tick() != last_tick ||
      replayer.get_matched_hash_count() != hashes.size()) {
    return make_error(ErrorCode::kCorruptData,
                      "its {} ticks up to tick {} differ from the verified ticks {} to {}",
                      hashes.size(), replayer.get_tick(), first_tick, last_tick);
  }
  return {};
}

Result<void> check_fork_file(const Bytes& file, const History& source, Tick fork_tick) {
  Bytes expected_state;
  Replayer replayer([&](const world::World& world) {
    if (world.get_tick() == fork_tick) {
      world.save(expected_state);
    }
  });
  for (const pb::HistoryPage& page : source) {
    if (replayer.get_tick() < fork_tick) {
      TICKARENA_RETURN_IF_ERROR(replayer.replay_page(page));
    }
  }
  const Result<History> pages = read_pages(file);
  TICKARENA_RETURN_IF_ERROR(pages);
  if (pages->empty() || pages->front().scene() != expected_state) {
    return make_error(ErrorCode::kCorruptData, "it does not start from the state after tick {}",
                      fork_tick);
  }
  return {};
}

}  // namespace tickarena::dst
