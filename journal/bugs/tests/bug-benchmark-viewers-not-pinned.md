# `--router-url` does not pin the benchmark's viewers (open)

**Found by** a run at full size, in which routers moved spectators across the tunnels between the hosts.

**Cause.** The generator uses each URL as it is given. The manual now tells the user to append `?pinned=true`.

**Expected failure.** `test_benchmark_router_url.py`.
