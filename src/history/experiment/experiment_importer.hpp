#pragma once

#include <map>
#include <optional>
#include <sstream>
#include <string>

#include "history/experiment/bounded_replay.hpp"
#include "history/experiment/experiment_file.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// An experiment file that a gateway imports or exports.
inline constexpr size_t kExperimentFileBytesMax = size_t{32} << 20;

struct ImportLimits {
  uint64_t content_bytes_max = uint64_t{256} << 20;
  /// 4 hours.
  uint64_t tick_count_max = 864'000;
  uint64_t work_max = kReplayWorkMax;
  /// A slice cannot end within a tick. A sequencer admits 2,048 new and 2,048 scheduled commands.
  int tick_command_count_max = 16'384;
};

/// An arena as a sequencer stores it, under the id 0.
struct ImportedArena {
  pb::ArenaRecord record;
  /// The zstd frames, by blob name.
  std::map<std::string, Bytes> frames;
};

/// Turns an untrusted experiment file into a read-only arena that holds the experiment. It checks
/// the whole file's structure and size first, and then replays every tick against its hash.
class ExperimentImporter {
 public:
  explicit ExperimentImporter(Bytes file, ImportLimits limits = {});

  /// Does a bounded amount of work. Returns true once the arena is complete. Fails as
  /// ExperimentFileReader and BoundedReplay do.
  Result<bool> run_slice();
  [[nodiscard]] ImportedArena& get_arena() { return arena_; }

 private:
  Result<void> read_header();
  Result<void> convert_page();
  void write_segment();

  std::istringstream file_;
  ImportLimits limits_;
  /// Reads the file twice: to convert it, then to replay it.
  std::optional<ExperimentFileReader> reader_;
  std::optional<BoundedReplay> replay_;
  ImportedArena arena_;
};

}  // namespace tickarena
