#include "history/records/arena_blobs.hpp"

#include <gmock/gmock.h>

#include "history/records/experiment_records.hpp"

namespace tickarena {
namespace {

TEST(ArenaBlobs, HistoryIsNotTrimmedWhereADeletedExperimentBegan) {
  pb::ArenaRecord arena;
  arena.set_first_tick(1);
  arena.add_kept_checkpoints()->set_tick(100);
  arena.add_kept_checkpoints()->set_tick(200);
  for (const uint64_t first_tick : {101, 150, 301}) {
    pb::Experiment& experiment = *arena.add_experiments();
    experiment.set_experiment_id(first_tick);
    experiment.set_first_tick(first_tick);
    pb::ControlRecord deletion;
    deletion.set_deleted_experiment_id(first_tick);
    ASSERT_TRUE(change_experiments(arena, deletion));
  }
  EXPECT_FALSE(can_trim_at(arena, {100}));
  EXPECT_TRUE(can_trim_at(arena, {200}));
  // The checkpoint of tick 300 may still be logged, and that of tick 149 cannot.
  EXPECT_THAT(arena.retired_start_ticks(), testing::ElementsAre(101, 301));
}

}  // namespace
}  // namespace tickarena
