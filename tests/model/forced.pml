/*
 * Forced recovery (docs/log.md), for Spin. An operator may force any member at any time.
 *
 * recovery.pml shows that the members of one generation agree. So here an election and a commit are
 * one step each, and a member recovers from the newest leader of a generation. The answers to a
 * request are separate steps, and outlive their senders' disks. These must hold:
 *
 *   - A generation starts once, and keeps its survivor's log and whatever it commits.
 *   - While all members keep running, no plan is made, however they are cut off.
 *   - An entry that was committed before the request survives if no disk was lost, or if a
 *     responder still had it.
 *   - Unless a disk with a plan is lost, a generation that has started never ends entries that a lower
 *     one commits later. For the controller, that holds for the generations above its survivor's.
 *
 * Not modelled: spare nodes, the discarding of uncommitted entries that a later term superseded, and
 * the wait for further responders, which only removes behaviours.
 *
 * `run` sets these bounds, and at most one macro that removes a safeguard:
 *   MEMBER_COUNT            at most 5; node 0 leads at the start
 *   ENTRY_MAX, ELECTION_MAX entries, and ordinary elections, in all
 *   FORCE_MAX               requests in all, on the nodes in the bit mask FORCED_NODES
 *   IS_CONTROLLER           1 if survivors propose their plans, 0 if the controller commits them
 *   RESTART_MAX             reboots in all, with an intact or an empty disk
 */

#define BIT(number) (1 << (number))
#define HAS(mask, number) (((mask) >> (number)) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3) + HAS(mask, 4))
#define IS_MAJORITY(mask) (2 * COUNT(mask) > MEMBER_COUNT)
#define MAX(left, right) ((left) > (right) -> (left) : (right))

#define TERMS_PER_GENERATION (ELECTION_MAX + 1)
#define GENERATION(node) (term[node] / TERMS_PER_GENERATION)
#define GENERATION_COUNT (FORCE_MAX + 1)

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
byte sole_survivors;
/* The sole survivors that have seen a higher promise. */
byte superseded_nodes;

/* A plan is its generation and the number of its request, which is 1 or more. */
#define MAKE_PLAN(generation, request) ((generation) * GENERATION_COUNT + (request))
#define PLAN_GENERATION(value) ((value) / GENERATION_COUNT)
byte plan[MEMBER_COUNT];
byte controller_plan;
#define HAS_OWN_PLAN(node) (request[node] != 0 && plan[node] % GENERATION_COUNT == request[node])
#define HAS_HIGHER_PLAN(node) (PLAN_GENERATION(plan[node]) > GENERATION(node))

/* A pending request. Its own node is among the responders. */
byte responders[MEMBER_COUNT];
byte intact_responders[MEMBER_COUNT];
byte request[MEMBER_COUNT];
byte planned_nodes;
byte previous_generation[MEMBER_COUNT];
/* The responders that have synced the request's plan, and the nodes wiped since it was made. */
byte promisers[MEMBER_COUNT];
byte replaced_nodes[MEMBER_COUNT];
/* The Unix time. Replacing a disk takes long enough for it to pass every generation. */
byte wall_time;

/* No node can read these. Sets of entries are bit masks. */
byte newest_term[GENERATION_COUNT];
byte committed[GENERATION_COUNT];
byte committed_at_request[MEMBER_COUNT];
byte answered_entries[MEMBER_COUNT];
byte served_generations = 1;
byte highest_planned_generation;
/* The highest generation that has started, and the one in which its survivor was. */
byte highest_generation, survivor_generation;
bool is_log_lost, is_plan_lost;
byte election_count, force_count, restart_count;

hidden byte other, nodes, generation;

inline end_request(node) {
  responders[node] = 0;
  intact_responders[node] = 0;
  request[node] = 0;
  planned_nodes = planned_nodes & ~BIT(node);
  previous_generation[node] = 0;
  promisers[node] = 0;
  replaced_nodes[node] = 0;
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
    sole_survivors = sole_survivors & ~BIT(node);
    superseded_nodes = superseded_nodes & ~BIT(node);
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

#ifdef WITHOUT_FENCE
#define IS_FENCED(node) false
#else
#define IS_FENCED(node) \
  (HAS(superseded_nodes, node) || (HAS_HIGHER_PLAN(node) && (!IS_CONTROLLER || HAS(sole_survivors, node))))
#endif

#ifdef WITHOUT_PROMISE_IN_MESSAGES
#define SHOWS_HIGHER_PLAN(node) false
#else
#define SHOWS_HIGHER_PLAN(node) (IS_CONTROLLER && HAS_HIGHER_PLAN(node))
#endif

#ifdef WITHOUT_PROMISES
#define HAS_ENOUGH_PROMISERS(node) true
#else
#define HAS_ENOUGH_PROMISERS(node) IS_MAJORITY(promisers[node] | BIT(node))
#endif

#ifdef WITHOUT_EXCLUSIVE_PROMISE
#define ACCEPTS_PLAN(node, value) (PLAN_GENERATION(value) >= PLAN_GENERATION(plan[node]))
#else
#define ACCEPTS_PLAN(node, value) (PLAN_GENERATION(value) > PLAN_GENERATION(plan[node]))
#endif

#if defined(WITHOUT_COMPARE_AND_SWAP) || IS_CONTROLLER
#define KNOWS_CURRENT_PLAN(node) true
#else
#define KNOWS_CURRENT_PLAN(node) (PLAN_GENERATION(controller_plan) <= previous_generation[node])
#endif

inline store_plan(node, value) {
  plan[node] = value;
  if
  :: !HAS_OWN_PLAN(node) && PLAN_GENERATION(plan[node]) > previous_generation[node] -> end_request(node)
  :: else
  fi;
  leaders = leaders & ~(IS_FENCED(node) -> BIT(node) : 0)
}

proctype member(byte node) {
end:
  do
  :: d_step { HAS(leaders, node) && entry_count <= ENTRY_MAX; append_entry(node) }

  :: d_step {
    HAS(leaders & ~sole_survivors, node);
    nodes = 0;
    for (other : 0 .. MEMBER_COUNT - 1) {
      nodes = nodes | (log[other] == log[node] && term[other] == term[node] -> BIT(other) : 0)
    };
    if
    :: IS_MAJORITY(nodes & recovered_nodes) ->
      assert(CONTAINS(log[node], committed[GENERATION(node)]));
      assert(IS_CONTROLLER || is_plan_lost || GENERATION(node) == highest_generation ||
             (entry_prefix[log[node]] & ~committed[GENERATION(node)] & ~committed[highest_generation]) == 0);
      committed[GENERATION(node)] = entry_prefix[log[node]]
    :: else
    fi
  }

  /* Every member that may vote for this node does. */
  :: d_step {
    HAS(recovered_nodes & ~leaders, node) && !IS_FENCED(node) && election_count < ELECTION_MAX &&
        entry_count <= ENTRY_MAX;
    nodes = 0;
    for (other : 0 .. MEMBER_COUNT - 1) {
      nodes = nodes | (term[other] == term[node] && !IS_BETTER(log[other], log[node]) && !IS_FENCED(other) -> BIT(other) : 0)
    };
    nodes = (HAS(sole_survivors, node) -> BIT(node) : nodes & recovered_nodes);
    if
    :: HAS(sole_survivors, node) || (IS_MAJORITY(nodes) && HAS(served_generations, GENERATION(node))) ->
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
    superseded_nodes = superseded_nodes & ~BIT(node);
    end_request(node);
#ifdef WITHOUT_SYNCED_PLAN
    plan[node] = 0;
#endif
    if
    :: d_step {
      term[node] = 0;
      log[node] = 0;
      sole_survivors = sole_survivors & ~BIT(node);
      is_log_lost = true;
      is_plan_lost = is_plan_lost || plan[node] != 0;
      plan[node] = 0;
#ifndef WITHOUT_WALL_TIME
      wall_time = highest_planned_generation + 1;
#endif
#if IS_CONTROLLER && !defined(WITHOUT_STABLE_RESPONDERS)
      for (other : 0 .. MEMBER_COUNT - 1) {
        replaced_nodes[other] = replaced_nodes[other] | (HAS_OWN_PLAN(other) -> BIT(node) : 0)
      };
#endif
      skip
    }
    /* A sole survivor needs no leader to recover. */
    :: recovered_nodes = recovered_nodes | (sole_survivors & BIT(node))
    fi
  }

  :: d_step {
    HAS(FORCED_NODES & ~leaders, node) && force_count < FORCE_MAX && log[node] != 0 && !responders[node];
    force_count++;
    request[node] = force_count;
    responders[node] = BIT(node);
    previous_generation[node] = MAX(GENERATION(node), PLAN_GENERATION(plan[node]));
    committed_at_request[node] = committed[GENERATION(node)]
  }

  :: d_step {
    HAS_ENOUGH_RESPONDERS(node) && !HAS(planned_nodes, node) && KNOWS_CURRENT_PLAN(node);
    planned_nodes = planned_nodes | BIT(node);
    assert(restart_count > 0);
    generation = MAX(previous_generation[node] + 1, wall_time);
    highest_planned_generation = MAX(highest_planned_generation, generation);
#if IS_CONTROLLER
    store_plan(node, MAKE_PLAN(generation, request[node]))
#else
    controller_plan = MAKE_PLAN(generation, request[node])
#endif
  }

  /* A cluster map arrives. */
  :: d_step { controller_plan != 0 && ACCEPTS_PLAN(node, controller_plan); store_plan(node, controller_plan) }

  :: d_step {
    HAS_OWN_PLAN(node) && HAS_ENOUGH_PROMISERS(node) && entry_count <= ENTRY_MAX;
    generation = PLAN_GENERATION(plan[node]);
    assert(committed[generation] == 0);
    assert(CONTAINS(log[node], committed_at_request[node] & (is_log_lost -> answered_entries[node] : 255)));
    committed[generation] = entry_prefix[log[node]];
    survivor_generation = (generation > highest_generation -> GENERATION(node) : survivor_generation);
    highest_generation = MAX(highest_generation, generation);
    sole_survivors = sole_survivors | BIT(node);
    superseded_nodes = superseded_nodes & ~BIT(node);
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
    HAS(leaders, sender) && term[sender] == term[receiver] && !IS_FENCED(receiver) &&
        (HAS(recovered_nodes, receiver) || term[sender] == newest_term[GENERATION(sender)]);
    log[receiver] = log[sender];
    recovered_nodes = recovered_nodes | BIT(receiver);
    end_request(receiver);
    nodes = 0;
    for (other : 0 .. MEMBER_COUNT - 1) { nodes = nodes | (log[other] == log[sender] -> BIT(other) : 0) };
    if
    :: HAS(sole_survivors, sender) && SHOWS_HIGHER_PLAN(receiver) ->
      superseded_nodes = superseded_nodes | BIT(sender);
      leaders = leaders & ~BIT(sender)
    :: HAS(sole_survivors, sender) && !SHOWS_HIGHER_PLAN(receiver) && IS_MAJORITY(nodes) ->
      assert(is_plan_lost || GENERATION(sender) == highest_generation ||
             GENERATION(sender) <= survivor_generation);
      sole_survivors = sole_survivors & ~BIT(sender);
      served_generations = served_generations | BIT(GENERATION(sender))
    :: else
    fi
  }

  :: d_step { HAS_OWN_PLAN(sender) && ACCEPTS_PLAN(receiver, plan[sender]); store_plan(receiver, plan[sender]) }

  /* An answer to the request of `receiver`. One of a later generation is the first step above. */
  :: d_step {
    responders[receiver] && !HAS_LATER_GENERATION(sender, receiver);
    responders[receiver] = responders[receiver] | BIT(sender);
    intact_responders[receiver] = (intact_responders[receiver] & ~BIT(sender)) | (recovered_nodes & BIT(sender));
    nodes = (HAS_OWN_PLAN(receiver) && plan[sender] == plan[receiver] -> BIT(sender) : 0);
    promisers[receiver] = (promisers[receiver] & ~BIT(sender)) | (nodes & ~replaced_nodes[receiver]);
    answered_entries[receiver] = answered_entries[receiver] | (entry_prefix[log[sender]] & committed_at_request[receiver]);
    if
    :: (!IS_FENCED(receiver) && (HAS(leaders, sender) || HAS_INTACT_MAJORITY(receiver))) ||
        HAS_BETTER_LOG(sender, receiver) -> end_request(receiver)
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
