# An older tab overwrote a newer draft

**Found by.** An independent test of the web app in Chromium.

**How it showed.** One keystroke in an older tab replaced the program that a newer tab had saved.

**Cause.** The editor read the stored draft once, and wrote its whole text after each edit.

**Fix.** Each tab loads the stored draft on `storage`, `pageshow` and `focus`, and does not write a loaded
draft back.

**Test.** `tests/e2e/web_programs.test.js`, "a keystroke in an older tab". It fails on 0.2.0.

**Cost.** Two tabs with one name cannot hold different programs.
