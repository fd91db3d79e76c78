#include "bench/student.hpp"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/hash.hpp"

namespace tickarena::bench {
namespace {

/// A student does not steer before seeing the rover. After this time, or after warm-up if that ends
/// later, commands are due regardless, so that a slow join cannot reduce the load.
constexpr Duration kJoinAllowance = 1s;
constexpr size_t kSeenTickCountMax = 60 * kTicksPerSecond;

}  // namespace

Student::Student(BlockContext& context, const ViewerOptions& options, bool is_over_limit,
                 const Viewer* decoder)
    : Viewer(context, options),
      record_(*context.record.add_students()),
      decoder_(decoder != nullptr ? *decoder : *this),
      commands_per_s_(is_over_limit ? context.group.over_limit_commands_per_s
                                    : context.group.commands_per_s),
      pilot_(context.group, commands_per_s_, context.random.draw()) {
  record_.set_is_over_limit(is_over_limit);
  if (commands_per_s_ == 0) {
    return;
  }
  const Duration period = to_duration(1 / commands_per_s_);
  switch (context.group.arrival) {
    case Arrival::kPeriodic:
      schedule_command(options.connect_at + context.random.draw_duration({}, period));
      break;
    case Arrival::kPoisson:
      schedule_command(options.connect_at + draw_interval());
      break;
    case Arrival::kSynchronized:
      schedule_command((options.connect_at / period + 1) * period);
      break;
  }
}

bool Student::is_drained() const {
  return outstanding_count_ == 0 && Viewer::is_drained();
}

void Student::handle_joined() {
  record_.set_session_id(find_client()->get_command_session()->get_session_id().value);
}

void Student::handle_displaced(Duration now) {
  record_.add_displaced_us(to_record_time(now));
}

void Student::on_view_update(const client::ViewUpdate& update) {
  Viewer::on_view_update(update);
  const Duration now = get_update_time();
  if (outstanding_count_ == 0) {
    seen_ticks_.clear();
  } else {
    seen_ticks_.push_back({update.header.tick, to_record_time(now)});
    if (seen_ticks_.size() > kSeenTickCountMax) {
      seen_ticks_.pop_front();
    }
  }
  // The claim follows the first update, so that a snapshot does not skip its result.
  if (!pilot_.has_rover() && has_opened_epoch_ && now >= next_claim_at_ &&
      now < get_context().group.stop) {
    next_claim_at_ = now + kJoinAllowance;
    submit_command(world::ClaimRoverCommand{}, now);
  }
}

void Student::prefetch_state(PrefetchStage stage) const {
  Viewer::prefetch_state(stage);
  if (stage == PrefetchStage::kHeaders) {
    prefetch_object(this);
  } else if (stage == PrefetchStage::kLists && outstanding_count_ > 0) {
    prefetch_line(static_cast<const void*>(&submitted_.back()));
  } else if (stage == PrefetchStage::kElements && outstanding_count_ > 0) {
    prefetch_object(submitted_.back());
  }
}

void Student::on_epoch_opened(const protocol::EpochOpened& /*opened*/) {
  if (std::exchange(has_opened_epoch_, true)) {
    record_.add_reopened_us(to_record_time(get_elapsed()));
  }
}

void Student::on_command_sent(client::CommandId id, const protocol::SubmitCommand& message) {
  get_command_record(id).add_sequences(message.sequence);
}

void Student::on_command_acknowledged(client::CommandId id,
                                      const protocol::Acknowledgement& acknowledgement) {
  pb::CommandRecord& record = get_command_record(id);
  record.set_resolved_us(to_record_time(get_elapsed()));
  record.set_arena_id(acknowledgement.arena_id.value);
  record.set_tick(acknowledgement.command.tick.value);
  record.set_index(acknowledgement.command.index);
  record.set_commit_latency_us(acknowledgement.commit_latency_us);
}

void Student::on_command_refused(client::CommandId id, const Error& error) {
  pb::CommandRecord& record = get_command_record(id);
  record.set_resolved_us(to_record_time(get_elapsed()));
  record.set_refusal_code(static_cast<uint32_t>(error.code));
  --outstanding_count_;
}

void Student::on_outcome_repeated(uint64_t sequence, std::optional<Tick> tick) {
  pb::RepeatedOutcome& outcome = *record_.add_repeated_outcomes();
  outcome.set_sequence(sequence);
  outcome.set_tick(tick.value_or(Tick{}).value);
}

void Student::on_command_applied(const client::AppliedCommand& command) {
  pb::CommandRecord& record = get_command_record(command.id);
  --outstanding_count_;
  const auto seen = std::ranges::lower_bound(seen_ticks_, command.tick, {}, &SeenTick::tick);
  if (seen != seen_ticks_.end()) {
    record.set_seen_us(seen->seen_us);
  }
  if (command.result) {
    record.set_status(command.result->status);
    pilot_.add_result(record.type(), *command.result);
  }
}

void Student::on_command_session_failed(const Error& error) {
  spdlog::error("a command session failed: {}", error.message);
}

void Student::schedule_command(Duration due) {
  next_due_ = due;
  if (due < get_context().group.stop) {
    get_context().shard.clock.schedule_task(due, [this] { send_due_command(); });
  }
}

void Student::send_due_command() {
  prefetch_object(this);
  prefetch_object(find_client());
  prefetch_object(&get_context());
  prefetch_object(&record_);
  prefetch_line(static_cast<const void*>(submitted_.data() + submitted_.size()));
  const Duration deadline =
      std::max(get_options().connect_at + kJoinAllowance, get_context().shard.workload.warmup);
  if (next_due_ >= deadline || (pilot_.has_rover() && has_been_live())) {
    submit_command(pilot_.make_command(decoder_.find_view()), next_due_);
  }
  schedule_command(next_due_ + draw_interval());
}

void Student::submit_command(const world::Command& command, Duration due) {
  const Bytes payload = world::encode_command(command);
  pb::CommandRecord& record = *record_.add_commands();
  record.set_due_us(to_record_time(due));
  record.set_submitted_us(to_record_time(get_elapsed()));
  record.set_type(static_cast<uint8_t>(payload.front()));
  record.set_checksum(static_cast<uint32_t>(hash_bytes(payload)));
  submitted_.push_back(&record);
  NativeClient* const client = find_client();
  const auto submit = [&]() -> Result<client::CommandId> {
    if (client == nullptr) {
      return make_error(ErrorCode::kUnavailable, "the student has not joined");
    }
    // The SDKs' join has not returned yet.
    if (!has_been_live() &&
        client->get_view_session().get_status(get_context().shard.clock.to_instant(due)) ==
            client::ViewStatus::kWaiting) {
      return make_error(ErrorCode::kOverloaded, "the arena waits for admission");
    }
    return client->submit_command(payload);
  };
  const Result<client::CommandId> id = submit();
  if (id) {
    ++outstanding_count_;
    return;
  }
  submitted_.pop_back();
  record.set_resolved_us(record.submitted_us());
  record.set_refusal_code(static_cast<uint32_t>(id.error().code));
}

Duration Student::draw_interval() {
  const bool is_poisson = get_context().group.arrival == Arrival::kPoisson;
  const double scale = is_poisson ? -std::log1p(-get_context().random.draw_fraction()) : 1;
  return to_duration(scale / commands_per_s_);
}

}  // namespace tickarena::bench
