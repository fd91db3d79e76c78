#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/prefetch.hpp"
#include "proto/session.pb.h"
#include "roles/sequencer/leadership/leader_context.hpp"
#include "roles/sequencer/leadership/rate_limiter.hpp"
#include "roles/sequencer/leadership/tick_timeline.hpp"

namespace tickarena {

/// The leader's side of one arena's sessions: admits or refuses commands, queues them for the next
/// tick and reports their outcomes.
///
/// A refusal is final because it is given only for a command that was never proposed, and a command
/// reaches one leader at most. Whenever an outcome is in doubt, the connection is closed instead.
class ArenaSessions {
 public:
  ArenaSessions(LeaderContext& context, const pb::ArenaRecord& arena);

  /// Takes over `connection`, whose epoch was just committed, and closes the previous epoch's.
  /// Confirms it once the outcomes of its unresolved commands are known.
  void attach(SessionConnection& connection, ParticipantId participant_id);
  /// Makes `request` the second connection of its open epoch, or returns kUnavailable.
  Result<void> join_epoch(NodeId gateway_id, const pb::OpenSession& request);
  /// Only for ConnectionTable. The connection's queued commands stay queued.
  void detach(const SessionConnection& connection);
  void close_all(const Error& error);
  /// Closes the connections of removed students and revoked links.
  void close_revoked();

  /// Queues or refuses `command`, or closes `connection`, which must be open.
  void submit_command(SessionConnection& connection, const pb::SubmitCommand& command, Instant now);
  void prefetch_queue() const { prefetch_elements(queue_); }
  /// Appends the queued commands for `tick` to `commands`.
  void take_commands(Tick tick, ProposedCommands& commands);
  /// Refuses the commands that have waited too long for a tick.
  void expire_commands(Instant now);

  void acknowledge_command(const pb::ProposedCommand& command, Tick tick, uint32_t index,
                           Duration commit_latency);
  /// Closes the connection, if any, that sent the unsaved `command`.
  void fence_command(const pb::ProposedCommand& command);

  [[nodiscard]] size_t get_connection_count() const { return connections_.size(); }
  [[nodiscard]] size_t count_sessions(ParticipantId participant_id) const;
  [[nodiscard]] bool is_connected(ParticipantId participant_id) const;
  /// Like is_connected(), but ignores silent connections, which stay open for a minute.
  [[nodiscard]] bool is_responsive(ParticipantId participant_id) const;
  /// Fails with kLimitExceeded if the link's participant_limit of participants are connected.
  [[nodiscard]] Result<void> check_link_capacity(uint64_t link_id) const;
  /// No session's teacher command is saved for a later tick.
  [[nodiscard]] Tick get_controls_tick() const { return controls_tick_; }
  [[nodiscard]] bool is_unused() const {
    return connections_.empty() && queue_.empty() && searching_participants_.empty();
  }

 private:
  using SessionKey = std::pair<ParticipantId, SessionId>;

  struct QueuedCommand {
    SessionKey session_key;
    uint32_t epoch = 0;
    bool is_teacher = false;
    uint64_t sequence = 0;
    Tick target_tick;
    Tick expiry_tick;
    Instant expires_at;
    Bytes payload;
    Instant received_at;
  };

  using Outcomes = Result<std::vector<pb::SavedCommand>>;

  /// What a session's latest outcome search asks and finds. A search can outlast its epoch, so it
  /// answers every epoch with the same query until a further command of the session is saved.
  struct SearchRecord {
    [[nodiscard]] bool has_query_of(const SessionConnection& connection) const {
      return first_sequence == connection.first_unresolved_sequence &&
             opened_tick == connection.opened_tick;
    }

    uint64_t first_sequence = 0;
    Tick opened_tick;
    /// Never kUnavailable: the next epoch repeats a search whose read has failed.
    std::optional<Outcomes> outcomes;
    Instant finished_at = kNever;
  };

  /// Returns null unless the session is connected in `epoch`.
  [[nodiscard]] SessionConnection* find_connection(SessionKey key, uint32_t epoch) const;
  [[nodiscard]] SessionConnection* find_sender(const pb::ProposedCommand& command) const;
  void resolve_from_history(SessionConnection& connection, const pb::SessionRecord& session);
  /// Returns the session's record for the query of `connection`, which may replace another record.
  std::shared_ptr<SearchRecord> add_search_record(const SessionConnection& connection);
  /// `epoch` is the one that started the search.
  void finish_search(SessionKey key, uint32_t epoch, const std::shared_ptr<SearchRecord>& record,
                     Outcomes outcomes);
  /// Confirms or closes `connection`.
  void answer_open(SessionConnection& connection, const Outcomes& outcomes);
  void confirm_connection(SessionConnection& connection,
                          const std::vector<pb::SavedCommand>& outcomes);
  /// Returns the time at which the command's expiry tick would close if no tick were held.
  [[nodiscard]] Instant compute_expiry_time(const SessionConnection& connection,
                                            const pb::SubmitCommand& command, Instant now) const;
  Result<void> admit_command(const SessionConnection& connection, const pb::SubmitCommand& command,
                             Instant now);
  /// Counts one command toward the limit of `target_tick`, unless it returns the command's refusal.
  [[nodiscard]] Result<void> reserve_target_tick(Tick target_tick, Tick closing_tick);
  void refuse_queued_command(const QueuedCommand& command, const Error& error);

  LeaderContext& context_;
  const pb::ArenaRecord& arena_;
  /// A sorted array: a lookup in a tree costs a cache miss per level.
  boost::container::flat_map<SessionKey, SessionConnection*> connections_;
  boost::unordered_flat_map<ParticipantId, RateLimiter, std::hash<ParticipantId>> rate_limiters_;
  std::vector<QueuedCommand> queue_;
  /// By target tick, including the commands that are proposed but not yet committed.
  boost::container::flat_map<Tick, int> scheduled_counts_;
  /// One element per outcome search in progress.
  std::multiset<ParticipantId> searching_participants_;
  boost::container::flat_map<SessionKey, std::shared_ptr<SearchRecord>> search_records_;
  Tick controls_tick_;
  TickTimeline timeline_;
  Lifetime lifetime_;
};

}  // namespace tickarena
