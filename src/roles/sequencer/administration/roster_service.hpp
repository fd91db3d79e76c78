#pragma once

#include <map>
#include <optional>
#include <set>

#include "roles/sequencer/administration/arena_responder.hpp"
#include "roles/sequencer/leadership/live_arena.hpp"

namespace tickarena {

/// Unlike a roster, this includes the students who were cleared.
[[nodiscard]] pb::ArenaResponse list_participant_names(const pb::ArenaRecord& arena,
                                                       const pb::ParticipantNamesRequest& request);

/// Answers requests for an arena's roster. Only routers know who is watching, so each request asks
/// the routers that watch the arena; nothing is reported while nobody asks.
class RosterService {
 public:
  /// The viewers of a router that has not answered within this time count as absent in a roster.
  /// A student must also stay disconnected for this long to be cleared.
  static constexpr Duration kTimeout = 500ms;
  /// A further request is refused with kOverloaded.
  static constexpr size_t kQueryCountMax = 1'024;
  /// Beyond this many entries, a roster omits the oldest participants that are not connected.
  static constexpr int kListedParticipantCountMax = 2'000;

  RosterService(LeaderContext& context, const LiveArenas& live_arenas);

  void request_roster(ArenaId arena_id, const ArenaResponder& responder);
  void request_offline_students(const pb::OfflineStudentsRequest& request,
                                const ArenaResponder& responder);
  /// Records that clients reach the partition through `node_id`.
  void add_client_node(NodeId node_id) { client_node_ids_.insert(node_id); }
  void handle_disconnection(NodeId node_id);
  void add_presence(NodeId router_id, const pb::Presence& presence);
  /// Answers the requests whose timeout has passed.
  void expire_queries(Instant now);

 private:
  struct Query {
    ArenaResponder responder;
    Instant deadline;
    std::set<NodeId> awaited_router_ids;
    /// The answers so far, merged.
    pb::Presence presence;
    /// Empty in a query for the roster.
    std::optional<pb::OfflineStudentsRequest> offline_request;
  };

  /// Sets the deadline of each arena that may have had connections.
  void expect_reconnections();
  void start_query(ArenaId arena_id, Query query);
  /// Returns false if it has sent no answer, because `query` must wait.
  [[nodiscard]] bool answer_query(const Query& query, Instant now) const;
  [[nodiscard]] Result<pb::ArenaResponse> list_offline_students(const Query& query) const;
  [[nodiscard]] Result<pb::ArenaResponse> build_roster(const pb::Presence& presence) const;

  LeaderContext& context_;
  const LiveArenas& live_arenas_;
  /// By query id, which is also the order of deadlines.
  std::map<uint64_t, Query> queries_;
  uint64_t last_query_id_;
  std::set<NodeId> client_node_ids_;
};

}  // namespace tickarena
