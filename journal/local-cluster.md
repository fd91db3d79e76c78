# Starting real processes without leaks or port races

`tickarena up`, the benchmark and the tests share one launcher. Many of them run at once on one machine,
and they kill and restart nodes.

## Children must not outlive the launcher

`PR_SET_PDEATHSIG` is the usual tool, but it fires when the *thread* that forked ends, so a node
restarted from a short-lived thread would die with it. Instead each child's standard input is a pipe
with `O_ASYNC` and `F_SETSIG` set to SIGKILL. When the launcher ends in any way, the kernel closes the
write end and kills the child, even a stopped one. `Up.RestartsDeadNodesAndLeavesNoneWhenKilled` checks
this with SIGKILL on `up` and SIGSTOP on a node.

## Ports

Asking for a free port and closing the socket leaves a window in which anyone can take it, and the
window opens again whenever a node is down. The launcher keeps each socket bound without listening. It
binds without `SO_REUSEADDR` and sets the option afterwards, so its own node can listen there, while the
kernel gives the port to nobody who asks for a free one.

Only the first gateway has a fixed port. Consecutive ports would make `--port 8080` and `--port 8081`
collide. The others are reused from the previous start when still free, so open pages reconnect.

## The operator's channel

Forced recovery is needed exactly when the controller has no majority, so it cannot depend on the
cluster map. `tickarena log` joins the peer network under a random node id and talks to one sequencer.
That needed no further listener or credential, and it is only as protected as the peer network.

## One schema for the configuration

The launcher writes the files that the nodes read. Both directions follow one list of keys, so they
cannot drift apart, and every start of a local cluster exercises the parser.
