# The simulation's timeout ended runs that made progress

- **Found by** the sanitizer run of the simulation.
- **Symptom.** Seed 25 died of its 120 s alarm under AddressSanitizer, and other seeds on a loaded machine. Each passed
  alone.
- **Cause.** The alarm is meant for a run that loops without advancing simulated time, but covered the whole run in real
  time. Engine version 3 makes seed 25 take 16 CPU seconds in a release build; six stack samples were all in the solvers
  for mechanisms and impacts.
- **Fix.** The alarm starts again after each step of simulated time. Every wait has its own limit in simulated time.
- **Failed attempt.** A second reader found that an export of empty pages could then loop for ever. That is now an error, and the
  alarm stops restarting after 1,000 simulated seconds.
- **Test.** None; the timeout is part of the tests.
- **Cost.** A run that is only slow no longer fails. The step time of arenas with many linked bodies is not measured on
  version 3.
