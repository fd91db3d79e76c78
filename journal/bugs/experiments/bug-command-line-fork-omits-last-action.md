# `arena fork` omitted an acknowledged action

**Found by.** An independent test of the operator's tools.

**How it showed.** With two simulators down, the command made a fork that lacked an action acknowledged before it, whereas the
HTTP API answered 503. By reading: it also failed for a source with a blank name from 0.1.0 or 0.2.0.

**Cause.** It sent the source's verified tick and name as if the user had given them, which bypassed the
[gateway's wait](bug-fork-omits-last-action.md).

**Fix.** It sends only the options that were given.

**Not bugs.**

- `experiment csv` and `checkpoint save` of an arena end at its verified tick, which their output states. That is their
  documented default in 0.2.0 and 0.3.0: in `docs/experiments.md` and `--help` for the first, and in `--help` for the second.
  `docs/storage.md` named no default, and now does.
- `arena fork FILE` fails for a file with a blank name. The error names the cause, "name must have a visible character", and
  `arena fork FILE NAME` succeeds. The changelog lists blank names as refused.

**Test.** `test_command_line_fork_needs_the_last_action_or_a_tick`.

**Cost:** without simulators, the fork of an awake arena needs `--tick`.
