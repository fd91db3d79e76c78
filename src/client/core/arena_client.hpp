#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/prefetch.hpp"
#include "client/core/command_session.hpp"
#include "client/core/result_matcher.hpp"
#include "client/core/view_session.hpp"

namespace tickarena::client {

class ArenaObserver : public CommandObserver, public ViewObserver {
 public:
  /// Follows on_command_acknowledged(), and the on_view_update() that reaches the command's tick
  /// unless the arena is suspended.
  virtual void on_command_applied(const AppliedCommand& /*command*/) {}
  /// Announces a message, for an observer of thousands of clients. Not called for kObject.
  virtual void prefetch_state(PrefetchStage /*stage*/) const {}
};

struct ArenaClientOptions {
  /// Absent for a spectator.
  std::optional<CommandSessionOptions> commands;
  ViewSessionOptions view;
};

/// Returns the default options for the response of `POST /v1/arenas/{id}/join`.
/// `sends_commands` is false for a spectator. `seed` must be random.
[[nodiscard]] ArenaClientOptions make_client_options(const std::string& token, bool sends_commands,
                                                     std::vector<std::string> router_urls,
                                                     uint64_t seed);

/// One participant: a view, a command session on the view's paths, and the results of its commands.
/// The driver reports each socket's events to its path, and calls poll() as Session describes.
class ArenaClient final : private CommandObserver, private ViewObserver {
 public:
  ArenaClient(const std::array<Socket*, kPathCount>& sockets, ArenaClientOptions options,
              ArenaObserver& observer);

  [[nodiscard]] Session& get_path(PathIndex path) { return view_.get_path(path); }
  /// Runs due timers and returns the next deadline, or kNever.
  Instant poll(Instant now);
  /// See Session for these two.
  void set_credentials(const std::string& token, const std::vector<std::string>& router_urls);
  [[nodiscard]] bool take_rejoin_request() { return view_.take_rejoin_request(); }

  /// Returns null for a spectator.
  [[nodiscard]] CommandSession* get_command_session() { return commands_ ? &*commands_ : nullptr; }
  [[nodiscard]] const CommandSession* get_command_session() const {
    return commands_ ? &*commands_ : nullptr;
  }
  [[nodiscard]] ViewSession& get_view_session() { return view_; }
  [[nodiscard]] const ViewSession& get_view_session() const { return view_; }

 private:
  void on_epoch_opened(const protocol::EpochOpened& opened) override;
  void on_command_sent(CommandId id, const protocol::SubmitCommand& message) override;
  void on_command_pending(CommandId id) override;
  void on_command_acknowledged(CommandId id,
                               const protocol::Acknowledgement& acknowledgement) override;
  void on_command_refused(CommandId id, const Error& error) override;
  void on_outcome_repeated(uint64_t sequence, std::optional<Tick> tick) override;
  void on_command_session_failed(const Error& error) override;
  void on_view_update(const ViewUpdate& update) override;
  void on_view_status(ViewStatus status) override;
  void on_view_error(const Error& error) override;

  void report_applied_commands(const std::vector<AppliedCommand>& commands);

  ArenaObserver& observer_;
  ViewSession view_;
  std::optional<CommandSession> commands_;
  std::optional<ResultMatcher> result_matcher_;
};

}  // namespace tickarena::client
