# Pending work

Patches that have not passed the checks. Apply one with `git apply --3way`, and delete it once it is merged.

| Patch | State |
|---|---|
| `projection-travel` | Limits how far a joint projection moves a body, because queries assume 2 m per step. No test shows the need |
| `admission` | Admission queue, shedding and zone reserve. Passes 60 simulation seeds and `smoke`; other real-process suites have not run |
| `slow-nodes` | Eviction of slow, lossy and flapping sequencers and routers. Unverified |
| `shared-stalls`, `input-deadline`, `held-outcomes` | See [router.md](router.md) |

The cheaper load generator is commit 2ee30929. It is reverted because, with it, viewers once did not return in
`test_class_uses_one_port_through_router_and_gateway_failures`. The cause is not confirmed.
