# The rover moved after "Stopped."

**Found by.** An independent test of the web app in Chromium.

**How it showed.** Within 110 ticks after "Stopped.", the rover moved 21.6 m under a force, 3.0 m under a
scheduled drive and 7.4 m after a rate-limited brake. An error sent no brake. `console.log` printed NaN as
null, and a Set or Map as `{}`.

**Cause.** Stop sent one drive of 15 ticks without reading its outcome; braking from 10 m/s takes 24. Output
went through `JSON.stringify`.

**Fix.** `HeldCommands` records a program's drives and forces. Stop and errors cancel each, repeat a refused
cancellation, replace a scheduled command in its own tick, and hold the brake until the rover rests.
"Stopped." and the next run wait for that. `format_value.ts` prints values.

**Test.** `tests/e2e/web_programs.test.js`: "the rover rests", "an error brakes" and "the output keeps". All
fail on 0.2.0.

**Cost.** "Stopped." and the next run wait up to 2 s for scheduled commands and 2 s for the rover, and for the
end of an outage.
