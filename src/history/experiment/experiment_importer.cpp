#include "history/experiment/experiment_importer.hpp"

#include "base/compression.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/history_chunk.hpp"
#include "history/records/segment_limits.hpp"
#include "simulation/replay/logged_ticks.hpp"

namespace tickarena {
namespace {

/// Joints can make a unit of work 300 times slower, so a segment with this much gets a checkpoint.
constexpr uint64_t kSegmentCheckpointWorkMin = 40'000;

}  // namespace

bool ExperimentImporter::needs_input() const {
  return !is_input_complete_ && !is_replaying() &&
         input_.size() < reader_.get_next_read_size(input_);
}

void ExperimentImporter::add_input(ByteView part) {
  input_ += part;
  is_input_complete_ = part.empty();
}

Result<void> ExperimentImporter::run_slice(const SliceTimer& has_expired) {
  if (is_replaying()) {
    return replay_->run_slice(has_expired);
  }
  file_.str(input_.substr(0, reader_.get_next_read_size(input_)));
  const uint64_t offset = reader_.get_offset();
  TICKARENA_RETURN_IF_ERROR(replay_ ? convert_page() : read_header());
  input_.erase(0, reader_.get_offset() - offset);
  return {};
}

std::optional<pb::UploadBlobRequest> ExperimentImporter::take_blob() {
  if (is_replaying() || blobs_.size() <= (is_complete() ? 0 : 1)) {
    return std::nullopt;
  }
  pb::UploadBlobRequest blob = std::move(blobs_.front());
  blobs_.pop_front();
  if (blob.name() != get_start_name({}, {record_.first_tick()})) {
    attach_observations(blob);
  }
  return blob;
}

void ExperimentImporter::observe_tick(const world::World& world) {
  if (!start_state_.empty()) {
    engine_version_ = world::read_engine_version(std::exchange(start_state_, {}));
  }
  if (const physics::EngineVersion version = world.get_engine().get_version();
      version != engine_version_) {
    pb::EngineUpgrade& upgrade = upgrades_.emplace_back();
    upgrade.set_tick(world.get_tick().value);
    upgrade.set_previous_version(std::exchange(engine_version_, version));
  }
  const uint64_t work = replay_->get_work() - checkpoint_work_;
  const uint64_t tick_count = world.get_tick().value + 1 - record_.first_tick();
  if (work >= limits_.checkpoint_interval_work ||
      (work >= kSegmentCheckpointWorkMin && tick_count % kDefaultSegmentTickCount == 0)) {
    checkpoint_work_ = replay_->get_work();
    Bytes checkpoint;
    world.save(checkpoint);
    checkpoint_frames_.emplace_back(world.get_tick(), compress_blob(checkpoint));
  }
}

void ExperimentImporter::attach_observations(pb::UploadBlobRequest& segment) {
  if (segment.next_segment_first_tick() == 0) {
    segment.set_engine_version(engine_version_);
  }
  const uint64_t end_tick =
      segment.next_segment_first_tick() != 0 ? segment.next_segment_first_tick() : UINT64_MAX;
  for (; !upgrades_.empty() && upgrades_.front().tick() < end_tick; upgrades_.pop_front()) {
    *segment.add_engine_upgrades() = upgrades_.front();
  }
  for (; !checkpoint_frames_.empty() && checkpoint_frames_.front().first.value < end_tick;
       checkpoint_frames_.pop_front()) {
    segment.set_checkpoint_tick(checkpoint_frames_.front().first.value);
    segment.set_checkpoint_frame(std::move(checkpoint_frames_.front().second));
  }
}

double ExperimentImporter::get_progress() const {
  if (!replay_ || replay_->find_world() == nullptr) {
    return 0;
  }
  const auto count_ticks = [&](Tick tick) {
    return static_cast<double>(tick.value + 1 - record_.first_tick());
  };
  return count_ticks(replay_->find_world()->get_tick()) / count_ticks(get_verified_tick(record_));
}

Result<void> ExperimentImporter::read_header() {
  const Result<pb::ExperimentHeader> header = reader_.read_header();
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
  record_.mutable_properties()->set_name(header->name());
  record_.mutable_properties()->set_engine_version(header->engine_version());
  record_.mutable_properties()->set_is_imported(true);
  record_.set_is_suspended(true);
  record_.set_first_tick(header->first_tick());
  record_.add_segment_first_ticks(header->first_tick());
  record_.mutable_tail()->set_first_tick(header->verified_tick() + 1);
  chunk_.set_first_tick(header->first_tick());
  replay_.emplace(Tick{header->verified_tick()}, limits_.work_max,
                  std::bind_front(&ExperimentImporter::observe_tick, this));
  record_.set_last_experiment_id(1);
  pb::Experiment& experiment = *record_.add_experiments();
  experiment.set_experiment_id(1);
  experiment.set_name(header->name());
  experiment.set_first_tick(header->first_tick());
  experiment.set_last_tick(header->verified_tick());
  return {};
}

Result<void> ExperimentImporter::convert_page() {
  Result<pb::HistoryPage> page = reader_.read_page();
  TICKARENA_RETURN_IF_ERROR(page);
  if (reader_.get_content_bytes() > limits_.content_bytes_max) {
    return make_error(ErrorCode::kTooLarge,
                      "the file decompresses to more than the maximum of {} bytes",
                      limits_.content_bytes_max);
  }
  if (const Tick first_tick{page->first_tick()}; first_tick.value == record_.first_tick()) {
    record_.mutable_properties()->set_idempotency_key(
        fmt::format("import-{:016x}", reader_.get_checksum()));
    pb::UploadBlobRequest& blob = blobs_.emplace_back();
    blob.set_name(get_start_name({}, first_tick));
    start_state_ = first_tick == Tick{1} ? page->scene() : page->checkpoint();
    blob.set_frame(compress_blob(start_state_));
  }
  pb::LoggedTick tick;
  for (const uint64_t state_hash : page->state_hashes()) {
    tick.set_tick(get_last_tick(chunk_).next().value);
    if (tick.tick() > record_.experiments(0).last_tick()) {
      break;
    }
    *tick.mutable_commands() = get_logged_commands(*page, {tick.tick()});
    if (tick.commands_size() > limits_.tick_command_count_max) {
      return make_error(ErrorCode::kLimitExceeded,
                        "tick={} has {} commands, more than the maximum of {}", tick.tick(),
                        tick.commands_size(), limits_.tick_command_count_max);
    }
    command_count_ += tick.commands_size();
    append_tick(chunk_, tick);
    chunk_.add_state_hashes(state_hash);
    if (chunk_.tick_count() >= kDefaultSegmentTickCount ||
        chunk_.encoded_ticks().size() >= kDefaultSegmentBytes ||
        tick.tick() == record_.experiments(0).last_tick()) {
      write_segment();
    }
  }
  replay_->set_page(std::move(*page));
  return {};
}

void ExperimentImporter::write_segment() {
  pb::UploadBlobRequest& blob = blobs_.emplace_back();
  blob.set_name(get_segment_name({}, {chunk_.first_tick()}));
  blob.set_previous_state_hash(std::exchange(segment_state_hash_, *chunk_.state_hashes().rbegin()));
  blob.set_frame(compress_blob(cut_segment(chunk_)));
  blob.set_command_count(std::exchange(command_count_, 0));
  if (chunk_.first_tick() < record_.tail().first_tick()) {
    blob.set_next_segment_first_tick(chunk_.first_tick());
    blob.set_state_hash(segment_state_hash_);
  }
}

}  // namespace tickarena
