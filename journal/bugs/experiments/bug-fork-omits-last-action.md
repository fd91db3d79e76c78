# A fork or export omitted the last commands

- **Found by** an independent test of the clients.
- **Symptom.** A fork without a tick lacked a body whose spawn was already `applied`, in 14 of 15 tries. The file of a whole arena
  ended its verified ticks just as early.
- **Cause.** Both used the leader's verified tick, which follows the viewers' by a few ticks. Only saves waited for it.
- **Fix.** Both wait for the tick that holds every acknowledged action. After 5 s a fork gets 503, and an export continues, since
  its file states which ticks are verified.
- **Not changed** then: `loadReplay()` of a whole arena (bug-replay-omits-last-command.md).
- **Test.** `SaveTest.test_default_fork_and_export_have_the_last_action`.
- **Cost.** Without simulators, the export of an awake arena starts 5 s later, and its fork needs an explicit tick.
