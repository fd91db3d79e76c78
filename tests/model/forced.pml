/*
 * Forced recovery (docs/log.md), for Spin. An operator may force any member at any time.
 *
 * recovery.pml shows that the members of one generation agree. So here an election and a commit are
 * one step each, and a member recovers from the newest leader of a generation. The answers to a
 * request are separate steps, and outlive their senders' disks. These must hold:
 *
 *   - A generation starts once, and keeps its survivor's log and whatever it commits.
 *   - While all members keep running, no generation starts, however they are cut off.
 *   - An entry that was committed before the request survives if no disk was lost, or if a
 *     responder still had it.
 *
 * Not modelled: spare nodes, the discarding of uncommitted entries that a later term superseded, and
 * the wait for further responders, which only removes behaviours.
 *
 * `run` sets these bounds, and at most one macro that removes a safeguard:
 *   MEMBER_COUNT            at most 5; node 0 leads at the start
 *   ENTRY_MAX, ELECTION_MAX entries, and ordinary elections, in all
 *   FORCE_MAX               requests in all, on the nodes in the bit mask FORCED_NODES
 *   RESTART_MAX             reboots in all, with an intact or an empty disk
 */

#define BIT(number) (1 << (number))
#define HAS(mask, number) (((mask) >> (number)) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3) + HAS(mask, 4))
#define IS_MAJORITY(mask) (2 * COUNT(mask) > MEMBER_COUNT)
#define MAX(left, right) ((left) > (right) -> (left) : (right))

#define TERMS_PER_GENERATION (ELECTION_MAX + 1)
#define GENERATION(node) (term[node] / TERMS_PER_GENERATION)
#define GENERATION_COUNT (FORCE_MAX * MEMBER_COUNT + 1)

/* As in recovery.pml, a log is one node of a tree of entries, and entry 0 is the empty log. */
byte entry_count = 2;
byte entry_term[ENTRY_MAX + 1];
byte entry_prefix[ENTRY_MAX + 1];
#define CONTAINS(log, entries) (((entries) & ~entry_prefix[log]) == 0)
#define IS_BETTER(left, right) \
  (entry_term[left] > entry_term[right] || (entry_term[left] == entry_term[right] && (left) > (right)))

byte term[MEMBER_COUNT];
byte log[MEMBER_COUNT] = 1;
byte recovered_nodes = BIT(MEMBER_COUNT) - 1;
byte leaders = 1;

/* A pending request. Its own node is among the responders. */
byte responders[MEMBER_COUNT];
byte intact_responders[MEMBER_COUNT];
byte generation_min[MEMBER_COUNT];
/* The Unix time. Replacing a disk takes long enough for it to pass every generation. */
byte wall_time;

/* No node can read these. Sets of entries are bit masks. */
byte newest_term[GENERATION_COUNT];
byte committed[GENERATION_COUNT];
byte committed_at_request[MEMBER_COUNT];
byte answered_entries[MEMBER_COUNT];
byte highest_generation;
bool is_log_lost;
byte election_count, force_count, restart_count;

hidden byte other, nodes, generation;

inline end_request(node) {
  responders[node] = 0;
  intact_responders[node] = 0;
  generation_min[node] = 0;
  committed_at_request[node] = 0;
  answered_entries[node] = 0
}

inline append_entry(node) {
  entry_term[entry_count] = term[node];
  entry_prefix[entry_count] = entry_prefix[log[node]] | BIT(entry_count);
  log[node] = entry_count;
  entry_count++
}

inline start_term(node, new_term) {
  term[node] = new_term;
  newest_term[GENERATION(node)] = term[node];
  leaders = leaders | BIT(node);
  recovered_nodes = recovered_nodes | BIT(node);
  append_entry(node);
  end_request(node)
}

inline observe_term(node, new_term) {
#ifndef WITHOUT_QUARANTINE
  if
  :: new_term / TERMS_PER_GENERATION > GENERATION(node) ->
    log[node] = 0;
    recovered_nodes = recovered_nodes & ~BIT(node);
    end_request(node)
  :: else
  fi;
#endif
  term[node] = new_term;
  leaders = leaders & ~BIT(node)
}

#ifdef WITHOUT_NEW_MAJORITY
#define HAS_ENOUGH_RESPONDERS(node) (COUNT(responders[node]) > 1)
#else
#define HAS_ENOUGH_RESPONDERS(node) IS_MAJORITY(responders[node])
#endif

#ifdef WITHOUT_INTACT_MAJORITY
#define HAS_INTACT_MAJORITY(node) false
#else
#define HAS_INTACT_MAJORITY(node) IS_MAJORITY(intact_responders[node] | (recovered_nodes & BIT(node)))
#endif

#ifdef WITHOUT_BEST_LOG
#define HAS_BETTER_LOG(peer, node) false
#else
#define HAS_BETTER_LOG(peer, node) IS_BETTER(log[peer], log[node])
#endif

#ifdef WITHOUT_ANSWER_TERM
#define HAS_LATER_GENERATION(peer, node) false
#else
#define HAS_LATER_GENERATION(peer, node) (GENERATION(peer) > GENERATION(node))
#endif

#ifdef WITHOUT_VOTER_RANK
#define RANK(node) 0
#else
#define RANK(node) (node)
#endif

proctype member(byte node) {
end:
  do
  :: d_step { HAS(leaders, node) && entry_count <= ENTRY_MAX; append_entry(node) }

  :: d_step {
    HAS(leaders, node);
    nodes = 0;
    for (other : 0 .. MEMBER_COUNT - 1) {
      nodes = nodes | (log[other] == log[node] && term[other] == term[node] -> BIT(other) : 0)
    };
    if
    :: IS_MAJORITY(nodes & recovered_nodes) ->
      assert(CONTAINS(log[node], committed[GENERATION(node)]));
      committed[GENERATION(node)] = entry_prefix[log[node]]
    :: else
    fi
  }

  /* Every member that may vote for this node does. */
  :: d_step {
    HAS(recovered_nodes & ~leaders, node) && election_count < ELECTION_MAX && entry_count <= ENTRY_MAX;
    nodes = 0;
    for (other : 0 .. MEMBER_COUNT - 1) {
      nodes = nodes | (term[other] == term[node] && !IS_BETTER(log[other], log[node]) -> BIT(other) : 0)
    };
    nodes = nodes & recovered_nodes;
    if
    :: IS_MAJORITY(nodes) ->
      election_count++;
      leaders = leaders & ~nodes;
      for (other : 0 .. MEMBER_COUNT - 1) { term[other] = term[other] + HAS(nodes, other) };
      start_term(node, term[node]);
      assert(CONTAINS(log[node], committed[GENERATION(node)]))
    :: else
    fi
  }

  :: atomic {
    restart_count < RESTART_MAX;
    restart_count++;
    leaders = leaders & ~BIT(node);
    recovered_nodes = recovered_nodes & ~BIT(node);
    end_request(node);
    if
    :: term[node] = 0; log[node] = 0; is_log_lost = true; wall_time = highest_generation + 1
    :: skip
    fi
  }

  :: d_step {
    HAS(FORCED_NODES & ~leaders, node) && force_count < FORCE_MAX && log[node] != 0 && !responders[node];
    force_count++;
    responders[node] = BIT(node);
#ifndef WITHOUT_WALL_TIME
    generation_min[node] = wall_time;
#endif
    committed_at_request[node] = committed[GENERATION(node)]
  }

  :: d_step {
    HAS_ENOUGH_RESPONDERS(node) && entry_count <= ENTRY_MAX;
    generation = MAX(generation_min[node], GENERATION(node) + 1);
    do
    :: generation % MEMBER_COUNT != RANK(node) -> generation++
    :: else -> break
    od;
    assert(committed[generation] == 0);
    assert(restart_count > 0);
    assert(CONTAINS(log[node], committed_at_request[node] & (is_log_lost -> answered_entries[node] : 255)));
    committed[generation] = entry_prefix[log[node]];
    highest_generation = MAX(highest_generation, generation);
    start_term(node, generation * TERMS_PER_GENERATION)
  }
  od
}

/* The messages from `sender` to `receiver`, each of which may be lost. */
proctype link(byte sender; byte receiver) {
end:
  do
  :: d_step { term[sender] > term[receiver]; observe_term(receiver, term[sender]) }

  :: d_step {
    HAS(leaders, sender) && term[sender] == term[receiver] &&
        (HAS(recovered_nodes, receiver) || term[sender] == newest_term[GENERATION(sender)]);
    log[receiver] = log[sender];
    recovered_nodes = recovered_nodes | BIT(receiver);
    end_request(receiver)
  }

  /* An answer to the request of `receiver`. One of a later generation is the first step above. */
  :: d_step {
    responders[receiver] && !HAS_LATER_GENERATION(sender, receiver);
    responders[receiver] = responders[receiver] | BIT(sender);
    intact_responders[receiver] = (intact_responders[receiver] & ~BIT(sender)) | (recovered_nodes & BIT(sender));
    generation_min[receiver] = MAX(generation_min[receiver], GENERATION(sender) + 1);
    answered_entries[receiver] = answered_entries[receiver] | (entry_prefix[log[sender]] & committed_at_request[receiver]);
    if
    :: HAS(leaders, sender) || HAS_INTACT_MAJORITY(receiver) || HAS_BETTER_LOG(sender, receiver) -> end_request(receiver)
    :: else
    fi
  }
  od
}

init {
  byte index;
  atomic {
    entry_prefix[1] = BIT(1);
    committed[0] = BIT(1);
    for (index : 0 .. MEMBER_COUNT * MEMBER_COUNT - 1) {
      if
      :: index / MEMBER_COUNT == index % MEMBER_COUNT -> run member(index % MEMBER_COUNT)
      :: else -> run link(index / MEMBER_COUNT, index % MEMBER_COUNT)
      fi
    }
  }
}
