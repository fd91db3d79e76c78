#include "history/experiment/experiment_importer.hpp"

#include "base/compression.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/segment_limits.hpp"
#include "simulation/replay/logged_ticks.hpp"

namespace tickarena {
namespace {

constexpr const char* kFileName = "the file";

}  // namespace

ExperimentImporter::ExperimentImporter(Bytes file, ImportLimits limits)
    : file_(std::move(file)), limits_(limits) {}

Result<bool> ExperimentImporter::run_slice() {
  if (!reader_) {
    return read_header().map([] { return false; });
  }
  if (!replay_ && !reader_->is_complete()) {
    return convert_page().map([] { return false; });
  }
  if (!replay_) {
    write_segment();
    file_.clear();
    file_.seekg(0);
    TICKARENA_RETURN_IF_ERROR(reader_.emplace(file_, kFileName).read_header());
    replay_.emplace(get_verified_tick(arena_.record), limits_.work_max);
  }
  if (replay_->needs_page()) {
    Result<pb::HistoryPage> page = reader_->read_page();
    TICKARENA_RETURN_IF_ERROR(page);
    replay_->set_page(std::move(*page));
  }
  TICKARENA_RETURN_IF_ERROR(replay_->run_slice());
  return replay_->is_complete();
}

Result<void> ExperimentImporter::read_header() {
  const Result<pb::ExperimentHeader> header = reader_.emplace(file_, kFileName).read_header();
  TICKARENA_RETURN_IF_ERROR(header);
  if (header->verified_tick() < header->first_tick()) {
    return make_error(ErrorCode::kInvalidArgument, "the file has no verified tick");
  }
  if (const uint64_t tick_count = header->last_tick() + 1 - header->first_tick();
      tick_count > limits_.tick_count_max) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the file has tick_count={}, more than the maximum of {}", tick_count,
                      limits_.tick_count_max);
  }
  pb::ArenaRecord& record = arena_.record;
  record.mutable_properties()->set_name(header->name());
  record.mutable_properties()->set_engine_version(header->engine_version());
  record.mutable_properties()->set_is_imported(true);
  record.set_is_suspended(true);
  record.set_first_tick(header->first_tick());
  record.mutable_tail()->set_first_tick(header->first_tick());
  record.set_last_experiment_id(1);
  pb::Experiment& experiment = *record.add_experiments();
  experiment.set_experiment_id(1);
  experiment.set_name(header->name());
  experiment.set_first_tick(header->first_tick());
  experiment.set_last_tick(header->verified_tick());
  return {};
}

Result<void> ExperimentImporter::convert_page() {
  const Result<pb::HistoryPage> page = reader_->read_page();
  TICKARENA_RETURN_IF_ERROR(page);
  if (reader_->get_content_bytes() > limits_.content_bytes_max) {
    return make_error(ErrorCode::kTooLarge,
                      "the file decompresses to more than the maximum of {} bytes",
                      limits_.content_bytes_max);
  }
  pb::ArenaRecord& record = arena_.record;
  if (const Tick first_tick{page->first_tick()}; first_tick.value == record.first_tick()) {
    arena_.frames[get_start_name({}, first_tick)] =
        compress_blob(first_tick == Tick{1} ? page->scene() : page->checkpoint());
  }
  pb::HistoryChunk& tail = *record.mutable_tail();
  pb::LoggedTick tick;
  for (const uint64_t state_hash : page->state_hashes()) {
    tick.set_tick(get_last_tick(tail).next().value);
    if (tick.tick() > record.experiments(0).last_tick()) {
      break;
    }
    *tick.mutable_commands() = get_logged_commands(*page, {tick.tick()});
    if (tick.commands_size() > limits_.tick_command_count_max) {
      return make_error(ErrorCode::kLimitExceeded,
                        "tick={} has {} commands, more than the maximum of {}", tick.tick(),
                        tick.commands_size(), limits_.tick_command_count_max);
    }
    record.set_command_count(record.command_count() + tick.commands_size());
    append_tick(tail, tick);
    tail.add_state_hashes(state_hash);
    if (tail.tick_count() >= kDefaultSegmentTickCount ||
        tail.encoded_ticks().size() >= kDefaultSegmentBytes) {
      write_segment();
    }
  }
  return {};
}

void ExperimentImporter::write_segment() {
  pb::HistoryChunk& tail = *arena_.record.mutable_tail();
  if (const Tick first_tick{tail.first_tick()}; tail.tick_count() != 0) {
    arena_.record.add_segment_first_ticks(first_tick.value);
    arena_.frames[get_segment_name({}, first_tick)] = compress_blob(cut_segment(tail));
  }
}

}  // namespace tickarena
