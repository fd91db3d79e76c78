# A second forced survivor ended the generation that served

- **Found by** a fault test on real processes, which followed a lead of an earlier test.
- **Symptom.** Two survivors of five had equal logs and no link to each other, and both were forced. Each started a generation in
  all 21 partitions. One was cut off at that moment, and the other served. When the first returned, the working members went out of
  service, and after a restart 276 of 276 new arenas were gone (277 of 277 in another run; none in a third). Without that cut, or
  with a link between the survivors, nothing was lost.
- **Cause.** The replacements relayed only a better log, not a request on an equal one. Within 5 s, the clock orders generations
  arbitrarily, so one that never served could be the higher one.
- **Fix.** The replacements relay such a request, and the lower node id continues. They also relay the generation that a survivor
  planned, even once it is cut off, and a later survivor starts a higher one. Two reruns lost none of 383 arenas each.
- **What remained.** [Each survivor is cut off as it starts its generation](bug-forced-survivors-cut-off-in-turn.md).
- **Tests.** `UnlinkedSurvivors.*`.
- **Cost.** Two fields in recovery responses. A generation can be a few more seconds ahead of the clock.
