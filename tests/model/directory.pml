/*
 * The owner directory (docs/sequencer.md), for Spin: one owner, whose home changes once.
 *
 * recovery.pml shows that a partition's members agree, so each log entry or linearizable read is
 * one step here. Any step may be delayed for ever, and the target may fence any ticket at any time.
 * Creation n has arena id n. Creations 0 and 1 have the same idempotency key.
 *
 * `run` sets these bounds, and at most one macro that removes a safeguard:
 *   CREATION_COUNT  at most 4
 *   QUOTA           the owner's maximum of arenas
 */

#define BIT(number) (1 << (number))
#define HAS(mask, id) (((mask) >> (id)) & 1)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3))
#define SAME_KEY(id) (id < 2 -> 3 : BIT(id))

/* The target partition. */
byte open_tickets;
byte arenas;

/* The earlier home, and the one in an added partition or after a forced recovery. */
byte entries[2];
bool is_serving[2];

inline check_invariants() {
  assert(COUNT(arenas) <= QUOTA);
  assert((arenas & 3) != 3);
  assert(!is_serving[0] || (arenas & ~entries[0]) == 0);
  assert(!is_serving[1] || (arenas & ~entries[1]) == 0);
}

proctype create_arena(byte id) {
  byte home;
  open_tickets = open_tickets | BIT(id);
end_reservation:
  atomic {
    if
    :: is_serving[0] -> home = 0
    :: is_serving[1] -> home = 1
    fi;
    if
    :: COUNT(entries[home]) < QUOTA && (entries[home] & SAME_KEY(id)) == 0 ->
      entries[home] = entries[home] | BIT(id)
    :: else -> goto finished
    fi
  }
end_creation:
  atomic {
#ifndef WITHOUT_TICKET_CHECK
    HAS(open_tickets, id);
#endif
    open_tickets = open_tickets & ~BIT(id);
    arenas = arenas | BIT(id);
    check_invariants()
  }
  /* A deletion or expiry tells no home. */
  arenas = arenas & ~BIT(id);
finished:
  skip
}

proctype fence_ticket(byte id) {
  open_tickets = open_tickets & ~BIT(id)
}

proctype release_entries(byte home) {
  byte released;
end_release:
  do
  :: atomic { entries[home] != 0 -> released = entries[home] }
#ifdef WITHOUT_FENCE_BEFORE_RELEASE
    released = released & ~arenas;
#else
    released = released & ~(arenas | open_tickets);
#endif
    atomic { entries[home] = entries[home] & ~released; released = 0 }
  od
}

proctype rebuild_index() {
  byte scanned;
#ifndef WITHOUT_ANNOUNCEMENT_PASS
  is_serving[0] = false;
#endif
#ifndef WITHOUT_FENCE_BEFORE_SCAN
  open_tickets = 0;
#endif
  scanned = arenas;
  entries[1] = scanned;
  atomic { is_serving[0] = false; is_serving[1] = true; check_invariants() }
}

init {
  byte id;
  atomic {
    is_serving[0] = true;
    for (id : 0 .. CREATION_COUNT - 1) {
      run create_arena(id);
      run fence_ticket(id)
    }
    run release_entries(0);
    run release_entries(1);
    run rebuild_index()
  }
}
