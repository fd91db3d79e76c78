/*
 * The creation of one partition, and the identity of its log (docs/log.md), for Spin.
 *
 * recovery.pml shows that the members of one log agree, so here a member holds only which start of
 * which log it has. Any number of disks may be lost, and any may be one of another cluster history.
 * Without a forced recovery, only one start may ever serve, and no disk with its data may change.
 *
 * A pending map is acted on only while it is current: only the controller's leader sends it, and a
 * process that loses its disk forgets it.
 *
 * `run` sets these bounds, and at most one macro that removes a safeguard:
 *   NODE_COUNT   at most 5; a partition has three members
 *   ATTEMPT_MAX  attempts to create the partition
 */

#define BIT(number) (1 << (number))
#define HAS(mask, node) (((mask) >> (node)) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3) + HAS(mask, 4))
#define START_MAX 3
#define FOREIGN_START (START_MAX + 1)

/* The controller's replicated state. `attempt` is the log id. */
byte attempt = 1;
byte initial_nodes = 7;
bool is_established;

/* On disk. `start` numbers the first election from which a log descends; no node can read it. */
byte log_id[NODE_COUNT];
byte start[NODE_COUNT];
bool is_foreign[NODE_COUNT];
bool has_payloads[NODE_COUNT];

/* The second node of a step. */
byte peer;
byte start_count;
byte served_start;

hidden byte other, empty_nodes, holders;

inline find_holders(node) {
  holders = 0;
  for (other : 0 .. NODE_COUNT - 1) {
    holders = holders | (start[other] == start[node] -> BIT(other) : 0)
  }
}

inline replace_log(node, new_log_id, new_start) {
  assert(!has_payloads[node] || start[node] == new_start);
  log_id[node] = new_log_id;
  start[node] = new_start
}

#ifdef WITHOUT_SINGLE_CREATION
#define MAY_CREATE true
#else
#define MAY_CREATE (!is_established)
#endif

#ifdef WITHOUT_ESTABLISHMENT
#define MAY_SERVE true
#else
#define MAY_SERVE is_established
#endif

#ifdef WITHOUT_LOG_ID
#define IS_NAMED_LOG(node) true
#else
#define IS_NAMED_LOG(node) (log_id[node] == attempt)
#endif

#ifdef WITHOUT_HISTORY_ID
#define IS_ADMITTED(node) true
#else
#define IS_ADMITTED(node) (!is_foreign[node])
#endif

active [NODE_COUNT] proctype sequencer() {
  do
  :: d_step { peer = (peer + 1) % NODE_COUNT }

  /* The first election needs an empty answer from every initial member. */
  :: d_step {
    MAY_CREATE && HAS(initial_nodes, _pid) && start_count < START_MAX;
    empty_nodes = 0;
    for (other : 0 .. NODE_COUNT - 1) {
      empty_nodes = empty_nodes | (start[other] == 0 -> BIT(other) : 0)
    };
    if
    :: (initial_nodes & ~empty_nodes) == 0 -> start_count++; replace_log(_pid, attempt, start_count)
    :: else
    fi
  }

  /* Members with equal ids replicate. Other nodes become members only once it is established. */
  :: d_step {
    start[_pid] != 0 && IS_ADMITTED(_pid) && IS_ADMITTED(peer) && IS_NAMED_LOG(_pid) &&
        (start[peer] == 0 || IS_NAMED_LOG(peer)) && (is_established || HAS(initial_nodes, peer));
    replace_log(peer, log_id[_pid], start[_pid]);
    has_payloads[peer] = has_payloads[peer] || has_payloads[_pid]
  }

  /* A leader with a majority reports to the controller, or serves. */
  :: d_step {
    start[_pid] != 0 && IS_ADMITTED(_pid) && IS_NAMED_LOG(_pid);
    find_holders(_pid);
    is_established = is_established || COUNT(holders) >= 2
  }
  :: d_step {
    start[_pid] != 0 && IS_ADMITTED(_pid) && IS_NAMED_LOG(_pid) && MAY_SERVE;
    find_holders(_pid);
    if
    :: COUNT(holders) >= 2 ->
      assert(served_start == 0 || served_start == start[_pid]);
      served_start = start[_pid];
      has_payloads[_pid] = true
    :: else
    fi
  }

  :: d_step { !IS_NAMED_LOG(_pid) && !has_payloads[_pid]; replace_log(_pid, 0, 0) }

  /* The controller tries again, with this node in place of `peer`. */
  :: d_step {
    !is_established && attempt < ATTEMPT_MAX && HAS(initial_nodes, peer) &&
        (peer == _pid || !HAS(initial_nodes, _pid));
    attempt++;
    initial_nodes = (initial_nodes & ~BIT(peer)) | BIT(_pid)
  }

  :: d_step { log_id[_pid] = 0; start[_pid] = 0; is_foreign[_pid] = 0; has_payloads[_pid] = 0 }
  :: d_step {
    log_id[_pid] = attempt;
    start[_pid] = FOREIGN_START;
    is_foreign[_pid] = true;
    has_payloads[_pid] = true
  }
  od
}
