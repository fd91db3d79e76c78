#pragma once

#include <deque>
#include <vector>

#include "bench/rover_pilot.hpp"
#include "bench/viewer.hpp"

namespace tickarena::bench {

/// A viewer that sends commands on a fixed schedule, whatever became of the earlier ones.
class Student final : public Viewer {
 public:
  /// Steers by the view of `decoder`, a student of the same block, or by its own if that is null.
  Student(BlockContext& context, const ViewerOptions& options, bool is_over_limit,
          const Viewer* decoder);

  [[nodiscard]] bool is_drained() const override;

 private:
  struct SeenTick {
    Tick tick;
    int64_t seen_us = 0;
  };

  void handle_joined() override;
  void handle_displaced(Duration now) override;
  void on_view_update(const client::ViewUpdate& update) override;
  void prefetch_state(PrefetchStage stage) const override;
  void on_epoch_opened(const protocol::EpochOpened& opened) override;
  void on_command_sent(client::CommandId id, const protocol::SubmitCommand& message) override;
  void on_command_acknowledged(client::CommandId id,
                               const protocol::Acknowledgement& acknowledgement) override;
  void on_command_refused(client::CommandId id, const Error& error) override;
  void on_outcome_repeated(uint64_t sequence, std::optional<Tick> tick) override;
  void on_command_applied(const client::AppliedCommand& command) override;
  void on_command_session_failed(const Error& error) override;

  void schedule_command(Duration due);
  void send_due_command();
  void submit_command(const world::Command& command, Duration due);
  Duration draw_interval();
  pb::CommandRecord& get_command_record(client::CommandId id) { return *submitted_[id.value - 1]; }

  pb::StudentRecord& record_;
  const Viewer& decoder_;
  double commands_per_s_;
  RoverPilot pilot_;
  Duration next_due_{};
  bool has_opened_epoch_ = false;
  Duration next_claim_at_{};
  /// Indexed by command id, from 1.
  std::vector<pb::CommandRecord*> submitted_;
  /// Submitted commands that are neither refused nor seen in the view.
  size_t outstanding_count_ = 0;
  /// The updates since a command has been outstanding, because a frame can precede its
  /// acknowledgement.
  std::deque<SeenTick> seen_ticks_;
};

}  // namespace tickarena::bench
