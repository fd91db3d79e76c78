#pragma once

#include <cstdint>
#include <string_view>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "client/protocol/common_messages.hpp"

/// Command sessions: on `/v1/view` of a router, or `/v1/commands` of a gateway. A connection
/// carries one session.
namespace tickarena::protocol {

/// The first message, and the reply to EpochEnded. Goes through the log, which fences every command
/// of the session's earlier epochs. Answered with EpochOpened, EpochEnded or ConnectionError.
struct OpenEpoch {
  SessionId session_id;
  /// Starts at 1 and increases with every attempt.
  uint32_t epoch = 0;
  /// The lowest sequence that was sent and has no outcome at the client; 0 if there is none.
  uint64_t first_unresolved_sequence = 0;
  /// EpochOpened::tick of the epoch in which those commands were sent, or 0. Without it, their
  /// outcomes can be unknown in an arena whose history was trimmed.
  Tick opened_tick;
  std::string_view token;
  /// JoinEpoch: adds this view connection to `epoch`, which is open on another one. Commands may
  /// follow at once. Its EpochOpened says nothing about the commands that it does not list.
  bool is_join = false;
};

/// Valid only between EpochOpened and EpochEnded. A gateway discards one that arrives after it sent
/// EpochEnded; the next EpochOpened resolves it.
struct SubmitCommand {
  /// Starts at 1 and increases strictly over the session's life.
  uint64_t sequence = 0;
  /// The tick at which to apply the command; 0 for the next one.
  Tick target_tick;
  /// See docs/commands.md.
  ByteView payload;
  /// Unless 0, the message is SubmitExpiringCommand, which is refused once this tick has closed.
  Tick expiry_tick;
  /// Unless 0, the command also expires this many tick periods after the close of tick
  /// `expiry_tick - lifetime_ticks`, or after the open of its epoch if that is later.
  uint32_t lifetime_ticks = 0;
};

/// A command that a quorum has saved, and its position in the log.
struct SavedCommand {
  uint64_t sequence = 0;
  Tick tick;
  /// Position among the commands of `tick`, from 0.
  uint32_t index = 0;

  bool operator==(const SavedCommand&) const = default;
};

struct EpochOpened {
  uint32_t epoch = 0;
  ArenaId arena_id;
  ParticipantId participant_id;
  /// The newest committed tick. Every later command gets a greater one.
  Tick tick;
  /// Every saved command from `first_unresolved_sequence` on, ascending; final, like
  /// Acknowledgement. Any other unresolved command was not saved and never will be.
  std::vector<SavedCommand> saved_commands;
};

/// Final: the command is applied exactly once, at `command.tick`. A command with a target tick is
/// acknowledged once it is saved, which may be before that tick closes.
struct Acknowledgement {
  ArenaId arena_id;
  SavedCommand command;
  /// Diagnostic: microseconds from the tick's deadline to its commit on the leader; 0 if unknown.
  uint32_t commit_latency_us = 0;
};

/// Final: the command is never applied.
struct Refusal {
  uint64_t sequence = 0;
  ErrorCode code = ErrorCode::kUnavailable;
  std::string_view message;
};

/// `epoch` ended or could not be opened, for example because the leader changed. Its unresolved
/// commands are pending; the client sends the next OpenEpoch after `retry_after_ms`.
struct EpochEnded {
  uint32_t epoch = 0;
  ErrorCode code = ErrorCode::kUnavailable;
  uint32_t retry_after_ms = 0;
};

/// On a view connection, in place of ConnectionError: ends the session, while the view continues.
struct SessionError : ConnectionError {};

/// On a view connection, in place of the session's GenerationNotice.
struct SessionGeneration : GenerationNotice {};

using GatewayRequest = std::variant<OpenEpoch, SubmitCommand, Probe>;
using GatewayResponse =
    std::variant<EpochOpened, Acknowledgement, Refusal, EpochEnded, ProbeAnswer, ConnectionError,
                 GenerationNotice, SessionError, SessionGeneration>;

void encode(const OpenEpoch& message, Bytes& output);
void encode(const SubmitCommand& message, Bytes& output);
void encode(const EpochOpened& message, Bytes& output);
void encode(const Acknowledgement& message, Bytes& output);
void encode(const Refusal& message, Bytes& output);
void encode(const EpochEnded& message, Bytes& output);
void encode(const SessionError& message, Bytes& output);
void encode(const SessionGeneration& message, Bytes& output);

/// Returns true if `input` has the type byte of one of this header's messages.
[[nodiscard]] bool is_session_message(ByteView input);

/// Returns kMalformed or kUnsupportedVersion for bad input. Does not inspect a command's payload,
/// so that a bad payload can get a Refusal with its sequence.
[[nodiscard]] Result<GatewayRequest> decode_gateway_request(ByteView input);
[[nodiscard]] Result<GatewayResponse> decode_gateway_response(ByteView input);

}  // namespace tickarena::protocol
