#pragma once

#include <deque>
#include <map>

#include "base/log_generation.hpp"
#include "base/time.hpp"
#include "client/binding/handle.hpp"
#include "client/binding/rover_motion.hpp"

namespace tickarena::binding {

/// What a live client and a simulation share: commands, motions, sensors and the events of
/// binding.hpp. The host empties the event queue after every call, which bounds it.
class BoundParticipant : public Handle {
 public:
  /// Returns the id that the command's events carry. A motion is one command for the host.
  /// So is a drive with `is_repeated=1`, which is renewed until the rover's next drive or motion,
  /// or the command "end_repetition".
  uint64_t submit_command(Instant now, std::string_view text, double target_tick);
  /// These output the oldest event and return its size, or 0. The second also removes it.
  size_t peek_event() { return events_.empty() ? 0 : output_text(events_.front()); }
  size_t take_event();

  [[nodiscard]] virtual bool can_send_commands() = 0;
  /// `settings` must be valid. A running motion keeps a sensor of its own.
  void set_sensor(std::optional<protocol::SensorSettings> settings);
  /// Returns null unless set_sensor() has enabled readings.
  [[nodiscard]] const protocol::RoverState* find_reading() {
    return has_host_sensor_ ? find_rover_state() : nullptr;
  }
  std::optional<view::Pose> find_sensed_pose() override;

 protected:
  /// The command's end is reported later, with `id`.
  virtual Result<void> send_command(Instant now, uint64_t id, const world::Command& command,
                                    Tick target_tick) = 0;
  virtual void apply_sensor(std::optional<protocol::SensorSettings> settings) = 0;
  [[nodiscard]] virtual const protocol::RoverState* find_rover_state() = 0;

  /// Follows every view that update_motion() may not see.
  void add_motion_view();
  /// Follows each new view, reading or outcome. May call send_command() and apply_sensor().
  void update_motion(Instant now);
  /// Ends the running motion, if any, with the outcome `status`.
  void end_motion(std::string_view status);
  void end_repetition() { repeated_drive_.reset(); }

  void report_pending(uint64_t id);
  void report_acknowledged(uint64_t id, Tick tick);
  void report_applied(uint64_t id, Tick tick, const std::optional<view::CommandResult>& result);
  /// kOutcomeUnknown leaves the command unresolved.
  void report_refusal(uint64_t id, const Error& error);
  [[nodiscard]] static std::string format_tick_fields(const view::FrameHeader& header,
                                                      bool is_snapshot, LogGeneration generation,
                                                      uint64_t step_count);
  /// `fields` is empty or starts with a comma.
  void add_event(std::string_view type, std::string_view fields, ByteView payload = {});

 private:
  /// The ids of a motion's drives and of renewals start here, and never reach the host.
  static constexpr uint64_t kFirstDriveId = uint64_t{1} << 62;

  Result<void> start_command(Instant now, std::string_view text, double target_tick);
  void renew_drive(Instant now);
  /// Takes each outcome. Ends the repetition if `id` is a scheduled drive that may have followed
  /// it.
  void update_repetition(uint64_t id, bool may_be_applied);
  [[nodiscard]] bool is_motion_drive(uint64_t id) const { return motion_ && id == last_drive_id_; }

  std::deque<Bytes> events_;
  uint64_t last_host_id_ = 0;
  uint64_t last_drive_id_ = kFirstDriveId;
  bool has_host_sensor_ = false;
  /// From a motion's start until update_motion() finds none.
  bool has_motion_sensor_ = false;
  std::optional<RoverMotion> motion_;
  uint64_t motion_host_id_ = 0;
  /// Of the last view that `motion_` has seen.
  Tick motion_tick_;
  std::optional<world::DriveCommand> repeated_drive_;
  /// The view's step count when that was last sent.
  uint64_t repeated_step_count_ = 0;
  /// The id of the command that began the repetition, until its outcome; else 0.
  uint64_t pending_repetition_id_ = 0;
  /// The tick of each scheduled drive of the rover, by id, until its outcome.
  std::map<uint64_t, uint64_t> scheduled_drive_ticks_;
};

}  // namespace tickarena::binding
