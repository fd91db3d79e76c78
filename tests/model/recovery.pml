/*
 * The log's election, commit, membership and recovery rules (docs/log.md), for Spin.
 *
 * A log is one node of a global tree of entries. A request and its response are one step, but the
 * requester decides in a later step, so a response outlives its sender's disk. Pre-votes, timeouts
 * and leadership transfer only remove behaviours and are left out. Not modelled: unsynced writes,
 * snapshots (see snapshots.pml), requests that outlive their sender, and forced recovery (see
 * forced.pml).
 *
 * `run` sets these bounds, and at most one macro that removes a safeguard:
 *   MEMBER_COUNT           nodes 0 to MEMBER_COUNT - 1
 *   OLD_VOTERS, NEW_VOTERS bit masks; leaders reconfigure from one to the other if they differ
 *   TERM_MAX, ENTRY_MAX    node 0 leads term 1 at the start
 *   CAMPAIGN_MAX           campaigns in all, by the nodes in the bit mask CAMPAIGNING_NODES
 *   RESTART_MAX            restarts in all, with any disk, of the nodes in RESTARTING_NODES
 *   DAMAGED_MAX            nodes that have lost data and not yet recovered, at a time
 *   MARKED_NODES           bit mask of the nodes that also restart with a marker or change hosts
 *   LOST_NODES             bit mask of at most one node that an operator may declare lost
 */

#define BIT(node) (1 << (node))
#define HAS(mask, node) (((mask) >> (node)) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3) + HAS(mask, 4))
#define IS_MAJORITY(mask, voters) (2 * COUNT((mask) & (voters)) > COUNT(voters))

#define OLD 0
#define JOINT 1
#define NEW 2
#define FIRST_VOTERS(configuration) ((configuration) == NEW -> NEW_VOTERS : OLD_VOTERS)
#define SECOND_VOTERS(configuration) ((configuration) == OLD -> OLD_VOTERS : NEW_VOTERS)
#define VOTERS(configuration) (FIRST_VOTERS(configuration) | SECOND_VOTERS(configuration))
#define IS_QUORUM(mask, configuration) \
  (IS_MAJORITY(mask, FIRST_VOTERS(configuration)) && IS_MAJORITY(mask, SECOND_VOTERS(configuration)))

/* Entry 0 is the empty log. An entry is created after its ancestors. */
byte entry_count = 2;
byte entry_term[ENTRY_MAX + 1];
byte entry_configuration[ENTRY_MAX + 1];
/* The entry itself and its ancestors. */
byte entry_prefix[ENTRY_MAX + 1];
#define CONTAINS(log, entry) HAS(entry_prefix[log], entry)
#define IS_BETTER(left, right) \
  (entry_term[left] > entry_term[right] || (entry_term[left] == entry_term[right] && (left) > (right)))
#define SELECT_BETTER(left, right) (IS_BETTER(left, right) -> (left) : (right))

mtype = { Asking, Follower, Candidate, Leader, Removed };
mtype role[MEMBER_COUNT] = Follower;
byte term[MEMBER_COUNT];
byte log[MEMBER_COUNT];
/* Zero once the log has reached it. */
byte log_floor[MEMBER_COUNT];
bool has_voted[MEMBER_COUNT];
#define CONFIGURATION(node) entry_configuration[log[node]]
#define IS_ACTIVE(node) (role[node] != Asking && role[node] != Removed)
#define IS_RECOVERED(node) (IS_ACTIVE(node) && log_floor[node] == 0)
#define IS_COLLECTING(node) \
  (role[node] == Asking || role[node] == Candidate || \
   (role[node] == Leader && !CONTAINS(committed, log[node])))

/* The current round of a node: who has responded, and whose crash vector has changed since. */
byte responders[MEMBER_COUNT];
byte outdated[MEMBER_COUNT];
/* The voters of a candidate, which repeat their vote in a later round. */
byte supporters[MEMBER_COUNT];
/* Of a recovering node: who has seen its incarnation, and what the round's answers say. */
byte informed[MEMBER_COUNT];
byte recovered_responders[MEMBER_COUNT];
byte answered_term[MEMBER_COUNT];
byte best_old_log[MEMBER_COUNT];
byte best_new_log[MEMBER_COUNT];

/* Bit masks: the recovering nodes with a valid marker, and those back on their former host. */
byte marked;
byte returned;
byte intact_responders[MEMBER_COUNT];
/* What a node left on its former host; term 0 if nothing. */
byte former_log[MEMBER_COUNT];
byte former_term[MEMBER_COUNT];
byte former_crash_vector[MEMBER_COUNT];
/* A node's bit: the incarnation of its former host is superseded. Merged by bitwise or. */
byte crash_vector[MEMBER_COUNT];
/* Further bits: the lost node is banned, and it has a new incarnation since. */
#define BAN 32
#define REJOINED 64
bool is_ban_pending;
#define IS_BANNED(node) (is_ban_pending && HAS(LOST_NODES, node))
#define IGNORES(node, sender) (IS_BANNED(sender) && (crash_vector[node] & BAN) != 0)
#ifdef WITHOUT_END_OF_LOSS
#define WAIVED_NODES ((crash_vector[_pid] & BAN) != 0 -> LOST_NODES : 0)
#else
#define WAIVED_NODES ((crash_vector[_pid] & (BAN | REJOINED)) == BAN -> LOST_NODES : 0)
#endif
#ifdef WITHOUT_FULL_QUORUM
#define QUORUM_NODES (responders[_pid] | BIT(_pid) | WAIVED_NODES)
#else
#define QUORUM_NODES (responders[_pid] | BIT(_pid))
#endif

/* For the fault assumptions and the checks only. */
byte campaign_count;
byte restart_count;
byte damaged;
bool has_declared_loss;
byte led_terms = BIT(1);
byte committed;

hidden byte other, best, configuration;

inline start_round(node) {
  best_old_log[node] = 0;
  best_new_log[node] = 0;
  responders[node] = 0;
  outdated[node] = 0;
  recovered_responders[node] = 0;
  intact_responders[node] = 0;
  answered_term[node] = 0
}

inline set_role(node, new_role) {
  role[node] = new_role;
  supporters[node] = 0;
  informed[node] = 0;
  marked = marked & ~BIT(node);
  returned = returned & ~BIT(node);
  start_round(node)
}

inline change_crash_vector(node) {
#ifndef WITHOUT_CRASH_VECTORS
  for (other : 0 .. MEMBER_COUNT - 1) {
    if
    :: other != node && IS_COLLECTING(other) && !HAS(responders[other], node) ->
      outdated[other] = outdated[other] | BIT(node)
    :: else
    fi
  }
#endif
  skip
}

inline merge_crash_vector(node, received) {
  if
  :: (received & ~crash_vector[node]) != 0 ->
    crash_vector[node] = crash_vector[node] | received;
    change_crash_vector(node);
    start_round(node);
#ifndef WITHOUT_INCARNATIONS
    if
    :: HAS(returned & crash_vector[node], node) -> set_role(node, Asking)
    :: else
    fi
#endif
  :: else
  fi
}

inline adopt_term(node, new_term) {
  if
  :: new_term > term[node] ->
    term[node] = new_term;
    has_voted[node] = false;
    set_role(node, Follower)
  :: else
  fi
}

inline check_floor(node) {
  if
  :: !IS_BETTER(log_floor[node], log[node]) ->
    log_floor[node] = 0;
    damaged = (IS_BANNED(node) -> damaged : damaged & ~BIT(node))
  :: else
  fi
}

inline append_entry(new_configuration) {
  entry_term[entry_count] = term[_pid];
  entry_configuration[entry_count] = new_configuration;
  entry_prefix[entry_count] = entry_prefix[log[_pid]] | BIT(entry_count);
  log[_pid] = entry_count;
  entry_count++;
  start_round(_pid)
}

#define CAN_RESTART (restart_count < RESTART_MAX && HAS(RESTARTING_NODES, _pid))

inline restart() {
  for (other : 0 .. MEMBER_COUNT - 1) { supporters[other] = supporters[other] & ~BIT(_pid) };
  restart_count++;
  log_floor[_pid] = 0;
  has_voted[_pid] = true;
  set_role(_pid, Asking);
  crash_vector[_pid] = crash_vector[_pid] | ((former_term[_pid] != 0) << _pid);
#ifdef WITHOUT_SUSPICION
  if
  :: log[_pid] != 0 -> role[_pid] = Follower
  :: else
  fi;
#endif
  change_crash_vector(_pid)
}

inline restart_with_marker() {
  restart_count++;
  log_floor[_pid] = 0;
  has_voted[_pid] = true;
  set_role(_pid, Asking);
  marked = marked | BIT(_pid)
}

#ifdef WITHOUT_MARKER_AFTER_RECOVERY
#define HAS_MARKER (HAS(MARKED_NODES, _pid) && IS_ACTIVE(_pid))
#else
#define HAS_MARKER (HAS(MARKED_NODES, _pid) && IS_RECOVERED(_pid))
#endif
#define CAN_DAMAGE(nodes) (COUNT(damaged | (nodes)) <= DAMAGED_MAX)
#ifdef WITHOUT_LOSS_AS_DAMAGE
#define DAMAGE_OF_LOSS 0
#else
#define DAMAGE_OF_LOSS LOST_NODES
#endif

/* The worst old disk has a ban that has ended, and no other incarnation. */
inline restart_damaged(old_log) {
#ifdef WITHOUT_MARKER_CHECK
  best = HAS_MARKER;
#else
  best = false;
#endif
  damaged = damaged | BIT(_pid);
  log[_pid] = old_log;
  term[_pid] = entry_term[old_log];
  crash_vector[_pid] = (crash_vector[_pid] & REJOINED ->
                        BAN | REJOINED * HAS(LOST_NODES, _pid) : 0);
  restart();
  marked = marked | (best << _pid)
}

#define IS_COUNTABLE(peer) \
  (peer < MEMBER_COUNT && peer != _pid && !HAS(responders[_pid] | outdated[_pid], peer) && \
   !IGNORES(_pid, peer) && !IGNORES(peer, _pid))

#define CAN_VOTE(peer) \
  (HAS(supporters[_pid], peer) || \
   ((term[peer] < term[_pid] || (term[peer] == term[_pid] && !has_voted[peer])) && \
    !IS_BETTER(log[peer], log[_pid]) && !IS_BETTER(log_floor[peer], log[_pid])))

#define REQUEST_VOTE(peer) \
  d_step { \
    role[_pid] == Candidate && IS_COUNTABLE(peer) && HAS(VOTERS(CONFIGURATION(_pid)), peer) && \
        IS_ACTIVE(peer) && term[peer] <= term[_pid] && CAN_VOTE(peer) -> \
    adopt_term(peer, term[_pid]); \
    has_voted[peer] = true; \
    supporters[_pid] = supporters[_pid] | BIT(peer); \
    responders[_pid] = responders[_pid] | BIT(peer) \
  }

/* Nodes that do not vote receive entries too, as learners. */
#define REPLICATE(peer) \
  d_step { \
    role[_pid] == Leader && IS_COUNTABLE(peer) && IS_ACTIVE(peer) && term[peer] <= term[_pid] -> \
    adopt_term(peer, term[_pid]); \
    set_role(peer, Follower); \
    log[peer] = log[_pid]; \
    check_floor(peer); \
    responders[_pid] = responders[_pid] | (IS_COLLECTING(_pid) << peer) \
  }

/* Answers that add nothing to the node's own state are not kept, which saves states. */
inline record_answer(peer) {
  best = (IS_BETTER(log[peer], log[_pid]) -> log[peer] : 0);
  best_old_log[_pid] = SELECT_BETTER(best_old_log[_pid], best * HAS(OLD_VOTERS, peer));
  best_new_log[_pid] = SELECT_BETTER(best_new_log[_pid], best * HAS(NEW_VOTERS, peer));
  if
  :: term[peer] > term[_pid] && term[peer] > answered_term[_pid] -> answered_term[_pid] = term[peer]
  :: else
  fi
}

inline ask(peer) {
  merge_crash_vector(peer, crash_vector[_pid]);
  if
  :: !HAS(informed[_pid], peer) && !HAS(marked, _pid) ->
    informed[_pid] = informed[_pid] | BIT(peer);
    change_crash_vector(peer)
  :: else
  fi;
  outdated[_pid] = outdated[_pid] & ~BIT(peer);
  responders[_pid] = responders[_pid] | BIT(peer);
  recovered_responders[_pid] = recovered_responders[_pid] | ((IS_RECOVERED(peer)) << peer);
  intact_responders[_pid] = (intact_responders[_pid] |
                             ((HAS(marked, _pid) && (IS_RECOVERED(peer) || HAS(marked, peer))) << peer));
  record_answer(peer);
  merge_crash_vector(_pid, crash_vector[peer])
}

#define ASK(peer) d_step { role[_pid] == Asking && IS_COUNTABLE(peer) -> ask(peer) }

/* A damaged disk may hold any log that has ever existed, the empty one included. */
#define RESTORE(entry) \
  d_step { \
    CAN_RESTART && entry < entry_count && IS_BETTER(log[_pid], entry) && CAN_DAMAGE(BIT(_pid)) -> \
    restart_damaged(entry) \
  }

#if defined(WITHOUT_ALL_ANSWERS)
#define HAS_ENOUGH_ANSWERS(voters) IS_MAJORITY(responders[_pid] | BIT(_pid), voters)
#else
#if defined(WITHOUT_RECOVERED_FLAG)
#define TRUSTED_RESPONDERS responders[_pid]
#else
#define TRUSTED_RESPONDERS recovered_responders[_pid]
#endif
#define HAS_ENOUGH_ANSWERS(voters) \
  (((voters) & ~(responders[_pid] | BIT(_pid) | WAIVED_NODES)) == 0 || \
   (HAS(marked, _pid) && IS_MAJORITY(intact_responders[_pid] | BIT(_pid), voters)) || \
   COUNT(TRUSTED_RESPONDERS & (voters)) + COUNT(voters) / 2 + 1 > COUNT(voters))
#endif

inline try_to_finish_recovery() {
  best = SELECT_BETTER(best_old_log[_pid], best_new_log[_pid]);
  best = SELECT_BETTER(best, log[_pid]);
#ifdef WITHOUT_NEWER_CONFIGURATION
  configuration = CONFIGURATION(_pid);
#else
  configuration = entry_configuration[best];
#endif
  if
  :: HAS_ENOUGH_ANSWERS(FIRST_VOTERS(configuration)) &&
     HAS_ENOUGH_ANSWERS(SECOND_VOTERS(configuration)) ->
#ifndef WITHOUT_FLOOR
    log_floor[_pid] = (configuration == JOINT -> best :
                       (configuration == OLD -> best_old_log[_pid] : best_new_log[_pid]));
    log_floor[_pid] = (HAS(marked, _pid) -> 0 : log_floor[_pid]);
#endif
    term[_pid] = (answered_term[_pid] > term[_pid] -> answered_term[_pid] : term[_pid]);
#ifdef WITHOUT_SPENT_VOTE
    has_voted[_pid] = false;
#endif
    set_role(_pid, Follower);
    check_floor(_pid)
  :: else
  fi
}

#ifdef WITHOUT_JOINT_CONSENSUS
#define NEXT_CONFIGURATION NEW
#else
#define NEXT_CONFIGURATION (CONFIGURATION(_pid) + 1)
#endif

active [MEMBER_COUNT] proctype member() {
  if
  :: d_step {
    _pid == 0 ->
    entry_prefix[0] = BIT(0);
    entry_prefix[1] = BIT(0) | BIT(1);
    entry_term[1] = 1;
    for (other : 0 .. MEMBER_COUNT - 1) {
      term[other] = 1;
      has_voted[other] = true
    };
    log[0] = 1;
    role[0] = Leader
  }
  :: _pid != 0 && entry_term[1] == 1
  fi;
end:
  do
  :: d_step {
    IS_RECOVERED(_pid) && HAS(VOTERS(CONFIGURATION(_pid)), _pid) && term[_pid] < TERM_MAX &&
        campaign_count < CAMPAIGN_MAX && HAS(CAMPAIGNING_NODES, _pid) ->
    campaign_count++;
    term[_pid]++;
    has_voted[_pid] = true;
    set_role(_pid, Candidate)
  }
  :: REQUEST_VOTE(0) :: REQUEST_VOTE(1) :: REQUEST_VOTE(2) :: REQUEST_VOTE(3) :: REQUEST_VOTE(4)
  :: d_step {
    role[_pid] == Candidate && IS_QUORUM(QUORUM_NODES, CONFIGURATION(_pid)) ->
    assert(!HAS(led_terms, term[_pid]));
    assert(term[_pid] < entry_term[committed] || CONTAINS(log[_pid], committed));
    led_terms = led_terms | BIT(term[_pid]);
    set_role(_pid, Follower);
    if
    :: entry_count <= ENTRY_MAX ->
      role[_pid] = Leader;
      append_entry(CONFIGURATION(_pid))
    :: else
    fi
  }
  :: REPLICATE(0) :: REPLICATE(1) :: REPLICATE(2) :: REPLICATE(3) :: REPLICATE(4)
  :: d_step {
    role[_pid] == Leader && IS_QUORUM(QUORUM_NODES, CONFIGURATION(_pid)) &&
        !CONTAINS(committed, log[_pid]) ->
    assert(CONTAINS(log[_pid], committed));
    /* A later leader must not have been elected without it. */
    for (other : 1 .. entry_count - 1) {
      assert(entry_term[other] <= term[_pid] || CONTAINS(other, log[_pid]))
    };
    committed = log[_pid];
    start_round(_pid)
  }
  :: d_step {
    role[_pid] == Leader && committed == log[_pid] && entry_count <= ENTRY_MAX &&
        OLD_VOTERS != NEW_VOTERS && CONFIGURATION(_pid) != NEW &&
        (CONFIGURATION(_pid) == OLD || HAS(NEW_VOTERS, _pid)) ->
    append_entry(NEXT_CONFIGURATION)
  }
  :: d_step {
    role[_pid] != Removed && role[_pid] != Leader && !HAS(NEW_VOTERS, _pid) &&
        entry_configuration[committed] == NEW ->
    set_role(_pid, Removed);
    log_floor[_pid] = 0;
#ifdef WITHOUT_TOMBSTONES
    log[_pid] = 0;
    term[_pid] = 0;
#else
    log[_pid] = committed;
    term[_pid] = (entry_term[committed] > term[_pid] -> entry_term[committed] : term[_pid]);
#endif
    damaged = damaged & ~BIT(_pid);
    change_crash_vector(_pid)
  }
  :: d_step { CAN_RESTART -> restart() }
  :: RESTORE(0) :: RESTORE(1) :: RESTORE(2) :: RESTORE(3)
  :: d_step {
    CAN_RESTART && term[_pid] > entry_term[log[_pid]] && CAN_DAMAGE(BIT(_pid)) ->
    restart_damaged(log[_pid])
  }
  :: d_step { CAN_RESTART && HAS_MARKER -> restart_with_marker() }
  /* The node moves to a new host with an empty disk. */
  :: d_step {
    CAN_RESTART && HAS_MARKER && former_term[_pid] == 0 && CAN_DAMAGE(BIT(_pid)) &&
        restart_count + 1 < RESTART_MAX ->
    former_log[_pid] = log[_pid];
    former_term[_pid] = term[_pid];
    former_crash_vector[_pid] = crash_vector[_pid];
    restart_damaged(0)
  }
  /* It moves back, to a disk that matches the marker there. */
  :: d_step {
    CAN_RESTART && former_term[_pid] != 0 && CAN_DAMAGE(BIT(_pid)) ->
    damaged = damaged | BIT(_pid);
    log[_pid] = former_log[_pid];
    term[_pid] = former_term[_pid];
    restart();
    crash_vector[_pid] = former_crash_vector[_pid];
    marked = marked | BIT(_pid);
    returned = returned | BIT(_pid);
    former_log[_pid] = 0;
    former_term[_pid] = 0;
    former_crash_vector[_pid] = 0
  }
  /* An operator declares a node lost, which may still be running. */
  :: d_step {
    LOST_NODES != 0 && !HAS(LOST_NODES, _pid) && role[_pid] == Asking && !has_declared_loss &&
        CAN_DAMAGE(DAMAGE_OF_LOSS) ->
    has_declared_loss = true;
    is_ban_pending = true;
    damaged = damaged | DAMAGE_OF_LOSS;
    merge_crash_vector(_pid, BAN)
  }
  /* That node learns of its ban and quarantines its log. */
  :: d_step {
    IS_BANNED(_pid) ->
    is_ban_pending = false;
    log[_pid] = 0;
    crash_vector[_pid] = BAN | REJOINED;
    restart();
    restart_count--
  }
  :: ASK(0) :: ASK(1) :: ASK(2) :: ASK(3) :: ASK(4)
  :: d_step { role[_pid] == Asking -> try_to_finish_recovery() }
  :: d_step { outdated[_pid] != 0 -> start_round(_pid) }
  od
}
