#pragma once

#include <map>
#include <set>

#include "roles/sequencer/arena_responder.hpp"
#include "roles/sequencer/live_arena.hpp"

namespace tickarena {

/// Answers requests for an arena's roster. Only routers know who is watching, so each request asks
/// the routers that watch the arena; nothing is reported while nobody asks.
class RosterService {
 public:
  /// The viewers of a router that has not answered within this time count as absent.
  static constexpr Duration kTimeout = 500ms;
  /// A further request is refused with kOverloaded.
  static constexpr size_t kQueryCountMax = 1'024;
  /// Beyond this many entries, a roster omits the oldest participants that are not connected.
  static constexpr int kListedParticipantCountMax = 2'000;

  RosterService(LeaderContext& context, const LiveArenas& live_arenas);

  void request_roster(ArenaId arena_id, const ArenaResponder& responder);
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
  };

  [[nodiscard]] Result<pb::ArenaResponse> build_roster(const pb::Presence& presence) const;

  LeaderContext& context_;
  const LiveArenas& live_arenas_;
  /// By query id, which is also the order of deadlines.
  std::map<uint64_t, Query> queries_;
  uint64_t last_query_id_;
};

}  // namespace tickarena
