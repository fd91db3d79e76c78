/*
 * Snapshots and the blobs that they refer to (docs/storage.md), for Spin.
 *
 * recovery.pml shows that all members agree on one log, so this model has one: entry 1 writes blob
 * 1, entry 2 writes blob 2, and entry 3 deletes blob 1. A member can derive a blob only while it
 * holds the entry. Any member may propose and send, which covers every change of leader.
 *
 * `run` sets these bounds, and at most one macro that removes a safeguard:
 *   MEMBER_COUNT  at most 5
 *   HAS_RESTARTS  1 for any number of power losses
 *   HAS_WIPES     1 for any number of lost disks, of a minority at a time
 */

#define ENTRY_MAX 3
#define BIT(number) (1 << (number))
#define HAS(mask, node) (((mask) >> (node)) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3) + HAS(mask, 4))

/* Sets of blobs are bit masks. */
#define WRITTEN_THROUGH(index) ((index) >= 2 -> 3 : (index))
#define REFERENCED_AT(index) ((index) == 3 -> 2 : WRITTEN_THROUGH(index))
#define INCLUDES(blobs, required) (((required) & ~(blobs)) == 0)

/* On disk. The log holds the entries after the snapshot. */
byte snapshot_index[MEMBER_COUNT];
byte last_index[MEMBER_COUNT];
byte stored_blobs[MEMBER_COUNT];
/* True if the WAL records that entry 3 is committed. */
bool is_deletion_durable[MEMBER_COUNT];
#define RECOVERABLE_BLOBS(node) \
  (stored_blobs[node] | \
   (WRITTEN_THROUGH(last_index[node]) & ~WRITTEN_THROUGH(snapshot_index[node])))

/* In memory. */
byte applied_index[MEMBER_COUNT];
byte unwritten_blobs[MEMBER_COUNT];
/* A received snapshot that is not installed yet, or 0. */
byte staged_index[MEMBER_COUNT];

byte proposed_index;
byte commit_index;
byte damaged;

hidden byte other, bits;

/* Every blob of the committed state is on some disk, or can be derived from one. */
inline check_committed_blobs() {
  bits = 0;
  for (other : 0 .. MEMBER_COUNT - 1) { bits = bits | RECOVERABLE_BLOBS(other) };
  assert(INCLUDES(bits, REFERENCED_AT(commit_index)))
}

inline acknowledge_entries(index) {
  last_index[_pid] = index;
  bits = 0;
  for (other : 0 .. MEMBER_COUNT - 1) { bits = bits | ((last_index[other] >= index) << other) };
  commit_index = (2 * COUNT(bits) > MEMBER_COUNT && index > commit_index -> index : commit_index);
  check_committed_blobs()
}

inline restart() {
  applied_index[_pid] = snapshot_index[_pid];
  unwritten_blobs[_pid] = 0;
  staged_index[_pid] = 0;
  check_committed_blobs()
}

#define IS_PEER(peer) (peer < MEMBER_COUNT && peer != _pid)
#define MISSING_BLOBS \
  (REFERENCED_AT((staged_index[_pid] > 0 -> staged_index[_pid] : applied_index[_pid])) & \
   ~stored_blobs[_pid] & ~unwritten_blobs[_pid])

#define RECEIVE_FROM(peer) \
  d_step { \
    IS_PEER(peer) && snapshot_index[peer] <= last_index[_pid] && \
        last_index[_pid] < last_index[peer] -> \
    staged_index[_pid] = 0; \
    last_index[_pid]++; \
    acknowledge_entries(last_index[_pid]) \
  } \
  :: d_step { \
    IS_PEER(peer) && snapshot_index[peer] > last_index[_pid] -> \
    staged_index[_pid] = snapshot_index[peer] \
  } \
  :: d_step { \
    IS_PEER(peer) && (MISSING_BLOBS & stored_blobs[peer]) != 0 -> \
    stored_blobs[_pid] = stored_blobs[_pid] | (MISSING_BLOBS & stored_blobs[peer]) \
  }

#ifdef WITHOUT_DURABLE_BLOBS
#define CAN_SAVE true
#else
#define CAN_SAVE (unwritten_blobs[_pid] == 0)
#endif
#ifdef WITHOUT_STAGING
#define CAN_INSTALL true
#else
#define CAN_INSTALL INCLUDES(stored_blobs[_pid], REFERENCED_AT(staged_index[_pid]))
#endif
#ifdef WITHOUT_DURABLE_DELETION
#define CAN_DELETE true
#else
#define CAN_DELETE is_deletion_durable[_pid]
#endif

active [MEMBER_COUNT] proctype member() {
end:
  do
  :: d_step {
    proposed_index < ENTRY_MAX && last_index[_pid] == proposed_index ->
    proposed_index++;
    acknowledge_entries(proposed_index)
  }
  :: RECEIVE_FROM(0) :: RECEIVE_FROM(1) :: RECEIVE_FROM(2) :: RECEIVE_FROM(3) :: RECEIVE_FROM(4)
  :: d_step {
    applied_index[_pid] < last_index[_pid] && applied_index[_pid] < commit_index ->
    applied_index[_pid]++;
    unwritten_blobs[_pid] = ((unwritten_blobs[_pid] | BIT(applied_index[_pid] - 1)) &
                             REFERENCED_AT(applied_index[_pid]))
  }
  :: d_step {
    unwritten_blobs[_pid] != 0 ->
    stored_blobs[_pid] = stored_blobs[_pid] | unwritten_blobs[_pid];
    unwritten_blobs[_pid] = 0
  }
  :: d_step {
    snapshot_index[_pid] < applied_index[_pid] && CAN_SAVE ->
    snapshot_index[_pid] = applied_index[_pid];
    check_committed_blobs()
  }
  :: d_step {
    staged_index[_pid] > last_index[_pid] && CAN_INSTALL ->
    snapshot_index[_pid] = staged_index[_pid];
    acknowledge_entries(snapshot_index[_pid]);
    restart()
  }
  :: d_step { applied_index[_pid] == 3 -> is_deletion_durable[_pid] = true }
  :: d_step {
    applied_index[_pid] == 3 && CAN_DELETE ->
    stored_blobs[_pid] = stored_blobs[_pid] & REFERENCED_AT(3)
  }
  :: d_step {
    HAS_RESTARTS == 1 ->
    /* The disk has every blob of the state that the member restarts into. */
    bits = REFERENCED_AT((is_deletion_durable[_pid] -> 3 : snapshot_index[_pid]));
    assert(INCLUDES(RECOVERABLE_BLOBS(_pid), bits));
    restart()
  }
  :: d_step {
    HAS_WIPES == 1 && 2 * COUNT(damaged | BIT(_pid)) < MEMBER_COUNT ->
    damaged = damaged | BIT(_pid);
    snapshot_index[_pid] = 0;
    last_index[_pid] = 0;
    stored_blobs[_pid] = 0;
    is_deletion_durable[_pid] = false;
    restart()
  }
  :: d_step {
    HAS(damaged, _pid) && applied_index[_pid] == commit_index && MISSING_BLOBS == 0 ->
    damaged = damaged & ~BIT(_pid)
  }
  od
}
