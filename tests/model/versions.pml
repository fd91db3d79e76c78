/*
 * The cluster version and the formats that it allows (docs/upgrading.md), for Spin.
 *
 * Any node restarts with either binary at any time. Nodes learn the committed version late.
 * Before a finalization, no node is sent newer data, so every binary can be rolled back. After it,
 * newer data never reaches an older binary.
 *
 * `run` sets NODE_COUNT, and at most one macro that removes a safeguard.
 */

/* The controller's replicated state. 1 stands for the newer binary, version or format. */
bit cluster_version;
bit registered_binary[NODE_COUNT];

bit binary[NODE_COUNT];
bit known_version[NODE_COUNT];
/* On disk. */
bit stored_version[NODE_COUNT];

byte peer;
hidden byte other, newer_count;

#ifdef WITHOUT_WRITER_GATE
#define WRITTEN_FORMAT binary[_pid]
#else
#define WRITTEN_FORMAT (known_version[_pid] && binary[_pid])
#endif

#ifdef WITHOUT_LINK_REFUSAL
#define HAS_LINK true
#else
#define HAS_LINK (binary[peer] >= known_version[_pid] && binary[_pid] >= known_version[peer])
#endif

active [NODE_COUNT] proctype run_node() {
end:
  do
  :: d_step { binary[_pid] = 1; known_version[_pid] = stored_version[_pid] }
  :: d_step { !stored_version[_pid] -> binary[_pid] = 0; known_version[_pid] = 0 }
  :: registered_binary[_pid] = binary[_pid]
  :: d_step {
       newer_count = 0;
       for (other : 0 .. NODE_COUNT - 1) { newer_count = newer_count + registered_binary[other] };
       cluster_version = cluster_version || newer_count == NODE_COUNT
     }
  :: known_version[_pid] = cluster_version
  :: d_step { binary[_pid] && known_version[_pid] -> stored_version[_pid] = 1 }
  :: atomic {
       select (peer : 0 .. NODE_COUNT - 1);
       if
       :: HAS_LINK && WRITTEN_FORMAT ->
          assert(cluster_version && binary[peer])
       :: else
       fi;
       peer = 0
     }
  od
}
