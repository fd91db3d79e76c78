# `--router-url` does not pin the benchmark's viewers

**Found by** a run at full size, in which routers moved spectators across the tunnels between the hosts.

**Cause.** The generator used each URL as it was given.

**Fix.** It appends `pinned=true` to a URL without that parameter. The HAProxy test, which needs redirects, passes `pinned=false`.

**Test.** `test_benchmark_router_url.py`, which was an expected failure.
