#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/limits.hpp"
#include "base/prefetch.hpp"
#include "base/random.hpp"
#include "base/token_bucket.hpp"
#include "client/core/path_interfaces.hpp"
#include "client/protocol/command_messages.hpp"

namespace tickarena::client {

/// Names a command from submission to outcome, across resends. Counts from 1 in a session.
using CommandId = StrongId<struct CommandIdTag, uint64_t>;

/// Every submitted command gets exactly one of on_command_acknowledged() and on_command_refused(),
/// never during submit_command().
class CommandObserver {
 public:
  virtual ~CommandObserver() = default;

  virtual void on_epoch_opened(const protocol::EpochOpened& /*opened*/) {}
  /// A copy of the command left as `message`. Another follows only if this one was not saved.
  /// May be called during submit_command().
  virtual void on_command_sent(CommandId /*id*/, const protocol::SubmitCommand& /*message*/) {}
  /// The command may or may not have been saved; the session will find out. Called at most once.
  virtual void on_command_pending(CommandId /*id*/) {}
  virtual void on_command_acknowledged(CommandId /*id*/,
                                       const protocol::Acknowledgement& /*acknowledgement*/) {}
  /// kOutcomeUnknown is no refusal: the command was sent to a log generation that has ended, and
  /// may have been applied in ticks that the present one lacks.
  virtual void on_command_refused(CommandId /*id*/, const Error& /*error*/) {}
  /// The server sent an outcome for a `sequence` that already had one. `tick` is absent for a
  /// refusal. For checkers: the two must agree.
  virtual void on_outcome_repeated(uint64_t /*sequence*/, std::optional<Tick> /*tick*/) {}
  /// Pending commands stay unresolved until new credentials restart the session.
  virtual void on_command_session_failed(const Error& /*error*/) {}
};

/// What another CommandSession of the same identity needs to resolve this one's pending commands.
struct SessionCheckpoint {
  SessionId session_id;
  uint32_t epoch = 0;
  uint64_t last_sequence = 0;
  CommandId last_command_id;
  /// By sequence.
  std::map<uint64_t, CommandId> unresolved_commands;
  Tick opened_tick;
  LogGeneration generation;
};

struct CommandSessionOptions {
  /// Must be random: it yields the jitter and the session id.
  uint64_t seed = 0;
  /// Time without an open epoch, or without the oldest command's outcome, after which the path is
  /// reported as stalled.
  Duration progress_timeout = 2s;
  /// A command that is known not to be saved this long after its submission is refused instead of
  /// sent, and a copy in transit expires at about that time. At the rate limit, the commands of
  /// this period fit into limits::kCommandBurstMax.
  Duration send_timeout = 2500ms;
  /// Continues the session of a client that ended. Its unsaved commands are refused.
  std::optional<SessionCheckpoint> checkpoint;
};

/// Sends commands over the active paths of a view, so that each is applied exactly once or refused.
class CommandSession final : public PathObserver {
 public:
  CommandSession(CommandTransport& transport, const CommandSessionOptions& options,
                 CommandObserver& observer);

  void on_path_activated(Instant now, PathIndex path) override;
  void on_path_deactivated(Instant now, PathIndex path) override;
  Result<void> on_session_message(Instant now, PathIndex path, ByteView message) override;
  void on_clock_suspended(Instant now, Duration duration) override;
  void on_paths_failed(Instant now, const Error& error) override;
  /// Runs due timers and returns the next deadline, or kNever.
  Instant poll(Instant now);
  /// Restarts a session that failed.
  void clear_failure() { failure_.reset(); }

  /// Sends `payload` (world/command.hpp) for `target_tick`, or for the next tick if that is 0.
  /// Commands are applied in the order of submission, unless they name different ticks. Returns
  /// kTooLarge, kLimitExceeded with limits::kUnresolvedCommandCountMax commands unresolved,
  /// kRateLimited above kSubmissionsPerSecondMax, or the session's failure; such a command is never
  /// applied.
  Result<CommandId> submit_command(Instant now, ByteView payload, Tick target_tick = {});

  /// Returns the error that stopped the session, such as kTokenExpired.
  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }
  /// Returns true while commands leave at once.
  [[nodiscard]] bool is_open() const { return phase_ == Phase::kOpen; }
  [[nodiscard]] SessionId get_session_id() const { return session_id_; }
  [[nodiscard]] uint32_t get_epoch() const { return epoch_; }
  /// Returns 0 until the first epoch opens.
  [[nodiscard]] ParticipantId get_participant_id() const { return participant_id_; }
  /// Returns the log generation of the participant id, and of the ticks in acknowledgements.
  [[nodiscard]] LogGeneration get_generation() const { return generation_; }
  [[nodiscard]] size_t get_unresolved_count() const { return sent_.size() + unsent_.size(); }
  void prefetch_oldest_command() const {
    prefetch_object(sent_.empty() ? nullptr : &*sent_.begin());
  }
  /// The result is valid only if this session sends nothing afterwards.
  [[nodiscard]] SessionCheckpoint save_checkpoint() const;

 private:
  /// Above the sequencer's limit, but below that of a router, which answers an excess by ending the
  /// epoch and thereby delays every command.
  static constexpr double kSubmissionsPerSecondMax = 2 * limits::kCommandsPerSecondMax;
  static constexpr double kSubmissionBurstMax =
      limits::kUnresolvedCommandCountMax + limits::kCommandBurstMax;

  enum class Phase : uint8_t { kDisconnected, kWaitingToOpen, kOpening, kOpen };

  struct Path {
    bool is_active = false;
    /// True while the path has been sent every unresolved command of the open epoch, in order.
    bool is_in_epoch = false;
    /// The outcomes of lower sequences may have been sent to the other path alone.
    uint64_t first_covered_sequence = 0;
    Instant next_join_at = Instant::min();
  };

  struct Command {
    CommandId id;
    Bytes payload;
    Tick target_tick;
    /// Instant::min() for a command from a checkpoint, which has no payload.
    Instant send_deadline;
    Instant sent_at;
    /// Of the newest copy.
    Tick expiry_tick;
    uint32_t lifetime_ticks = 0;
    bool is_pending = false;

    [[nodiscard]] protocol::SubmitCommand make_message(uint64_t sequence) const {
      return {sequence, target_tick, payload, expiry_tick, lifetime_ticks};
    }
  };

  void handle(Instant now, PathIndex path, const protocol::EpochOpened& opened);
  void handle(Instant now, PathIndex path, const protocol::Acknowledgement& acknowledgement);
  void handle(Instant now, PathIndex path, const protocol::Refusal& refusal);
  void handle(Instant now, PathIndex path, const protocol::EpochEnded& ended);
  void handle(Instant now, PathIndex path, const protocol::SessionError& error);
  void handle(Instant now, PathIndex path, const protocol::SessionGeneration& notice);

  template <typename Message>
  void send_message(PathIndex path, const Message& message);
  /// Opens an epoch on an active path, if there is one and the session has not failed.
  void select_path(Instant now);
  void open_epoch(Instant now);
  void send_open_request(PathIndex path, bool is_join);
  /// Adds the other active path to the open epoch. Returns the time of the next attempt, or kNever.
  Instant poll_join(Instant now);
  /// Returns true if the open epoch continues on the other path.
  bool leave_epoch(PathIndex path);
  /// Returns the time at which the oldest command's outcome is late, or kNever.
  [[nodiscard]] Instant get_outcome_deadline() const;
  /// Keeps the newest bound.
  void record_tick_bound(std::optional<TickBound> bound);
  /// Returns an upper bound for the ticks from `tick_bound_` to the command's send deadline.
  [[nodiscard]] uint32_t compute_lifetime_ticks(const Command& command) const;
  void send_command(Instant now, Command command);
  void report_pending_commands();
  void refuse_expired_commands(Instant now);
  [[nodiscard]] Instant get_progress_deadline() const;

  CommandTransport& transport_;
  CommandObserver& observer_;
  Duration progress_timeout_;
  Duration send_timeout_;
  Random random_;
  TokenBucket submission_bucket_{kSubmissionsPerSecondMax, kSubmissionBurstMax};
  std::optional<Error> failure_;
  std::array<Path, kPathCount> paths_{};
  /// The last sequence whose outcome was reported as late.
  uint64_t late_sequence_ = 0;
  /// A path of the epoch, unless `phase_` is kDisconnected.
  PathIndex path_ = 0;
  SessionId session_id_;
  ParticipantId participant_id_;
  Phase phase_ = Phase::kDisconnected;
  uint32_t epoch_ = 0;
  /// Of the epoch that is being opened.
  LogGeneration announced_generation_;
  /// Both are of the last epoch that opened, in which all of `sent_` was sent.
  LogGeneration generation_;
  Tick opened_tick_;
  Instant open_sent_at_;
  /// Of `generation_`. Valid if its time is at least `clock_valid_since_`.
  TickBound tick_bound_;
  Instant clock_valid_since_ = Instant::min();
  uint64_t last_sequence_ = 0;
  /// `last_sequence_` when the latest outcome arrived or epoch opened.
  uint64_t sequence_at_outcome_ = 0;
  CommandId last_command_id_;
  /// In kWaitingToOpen, the time of the next OpenEpoch.
  Instant open_at_;
  /// The progress timeout counts from no earlier time.
  Instant waiting_since_;
  /// True from the end of an open epoch until the first open that fails.
  bool may_reopen_at_once_ = false;
  /// Why the last epoch ended.
  ErrorCode end_code_ = ErrorCode::kUnavailable;
  /// Commands that may have been saved, by sequence.
  std::map<uint64_t, Command> sent_;
  /// Commands that are known not to be saved, in order of submission.
  std::deque<Command> unsent_;
  Bytes send_buffer_;
};

}  // namespace tickarena::client
