# Refusals prolonged a surge to 18 s

- **Found by** `router_crash --tls`, in which one run of three took 16 s instead of 2.4. Confined to 22 of 32 cores, it took 18 s.
- **Symptom.** The surviving routers sent 12,400 refusals in 6 s to 13,700 displaced viewers.
- **Cause.** The surge's handshakes took CPU time from the viewer loops, which then counted as overloaded and refused spectators. A refusal comes after the
  handshake, so each caused another one, which kept the loops overloaded. The retry time grew with that series of refusals, to 3 s plus a client's jitter of up to 12 s.
  A series also survived pauses of 6 s, so one refusal during the warm-up could start a surge at the longest retry time.
- **Fix.** A resuming spectator waits on its connection for up to 2 s. A series of refusals ends after a pause of 1 s, and is the router's instead of each loop's.
- **Result.** On 22 cores, 245 refusals and a recovery of 3.9 s; one run each. On 32 cores, 196 refusals instead of 1,543, and 2.5 s instead of 2.6.
- **Tests.** `OverloadedLoop.*` and `Admission.EarlierRefusalsDoNotLengthenTheRetryTimeAfterAPause`.
- **Cost.** In a lasting overload, a resuming spectator is sent to another router 2 s later than before.
