#pragma once

#include <map>
#include <memory>

#include "client/native/native_client.hpp"
#include "dst/gateway_client.hpp"
#include "dst/record.hpp"
#include "support/simulation.hpp"

namespace tickarena::dst {

struct ParticipantOptions {
  std::string name;
  JoinResponse join;
  /// Ignored for a spectator.
  double commands_per_s = 10;
  /// False if the clients of this identity together exceed the rate limit.
  bool is_within_rate_limit = true;
  /// True if the commands go to gateways instead of the view's routers.
  bool uses_gateways = false;
};

/// A production client on its own machine, which sends random commands and records what it sees.
class Participant final : private client::ArenaObserver {
 public:
  Participant(Simulation& simulation, ArenaRecord& record, ParticipantOptions options);

  /// Starts the client unless it runs. It continues the session of the previous one.
  void start();
  /// Kills the client, keeping only its session checkpoint.
  void stop();
  /// Replaces the client `session_count` times with one that has a new session, each time with a
  /// command in flight. Then resumes the earlier sessions to resolve their commands.
  void open_sessions(int session_count);
  void set_sending(bool is_sending) { is_sending_ = is_sending; }
  /// Stops or resumes reading from the current router connection.
  void set_view_reading(bool is_reading);
  /// Records the view's status and, if one is due, sends a command. Call it every few milliseconds.
  void advance();

  /// Returns why the client has not been served since `start_time`, or nothing if it has.
  [[nodiscard]] std::optional<std::string> find_progress_obstacle(Instant start_time) const;
  [[nodiscard]] bool has_unresolved_commands() const;
  [[nodiscard]] SimulatedMachine& get_machine() { return machine_; }
  [[nodiscard]] ArenaId get_arena_id() const { return record_.arena_id; }
  [[nodiscard]] Role get_role() const { return options_.join.role; }
  [[nodiscard]] bool uses_gateways() const { return options_.uses_gateways; }

 private:
  void on_command_sent(client::CommandId id, const protocol::SubmitCommand& message) override;
  void on_command_acknowledged(client::CommandId id,
                               const protocol::Acknowledgement& acknowledgement) override;
  void on_command_refused(client::CommandId id, const Error& error) override;
  void on_command_applied(const client::AppliedCommand& command) override;
  void on_view_update(const client::ViewUpdate& update) override;
  void on_view_error(const Error& error) override;

  /// Returns null for a spectator.
  [[nodiscard]] const client::CommandSession* get_command_session() const;
  void report_applied_commands(const std::vector<client::AppliedCommand>& commands);
  /// Takes the next step of open_sessions().
  void switch_session();
  void send_command();
  Bytes draw_payload();
  CommandRecord& get_command_record(client::CommandId id);
  ViewerRecord& get_viewer_record() { return record_.viewers[viewer_index_]; }

  Simulation& simulation_;
  ArenaRecord& record_;
  ParticipantOptions options_;
  SimulatedMachine& machine_;
  /// Null while stopped.
  NativeClient* client_ = nullptr;
  /// With `uses_gateways`, these two replace the command session of `client_`.
  GatewayClient* gateway_client_ = nullptr;
  std::optional<client::ResultMatcher> result_matcher_;
  std::optional<client::SessionCheckpoint> checkpoint_;
  /// Sessions with unresolved commands that open_sessions() has yet to resume.
  std::vector<client::SessionCheckpoint> inactive_sessions_;
  int new_session_count_ = 0;
  bool has_sent_command_ = false;
  size_t viewer_index_ = 0;
  /// Indexes into ArenaRecord::commands.
  std::map<std::pair<SessionId, client::CommandId>, size_t> command_indexes_;
  /// Ids that this participant's commands created, of bodies and joints alike.
  std::vector<uint32_t> created_ids_;
  bool is_sending_ = true;
  Instant next_command_time_{};
  Instant newest_acknowledged_send_time_{};
};

}  // namespace tickarena::dst
