# Drawing 5,000 bodies

## Problem

The page must draw 5,000 moving bodies smoothly on a small laptop. Spectators get up to four ticks in
one write. The test machine has no GPU.

## Design

The core copies all bodies into one table of doubles per tick. The renderer lists every sprite anew from
that table for each frame, in one PixiJS particle container. It keeps no object per crate or ball, so
spawns, removals, resets, resyncs and replay jumps need no code of their own. With 4,970 moving bodies
that takes 2.5 to 3.1 ms of script per frame, so I did not build the incremental version.

A frame is skipped when the table and the camera are unchanged, which is most of the time in a lesson.

Motion is interpolated between ticks, as far behind the newest tick as arrivals have recently been
apart, and at most five ticks. A fixed buffer would have cost students three more ticks of latency for
the spectators' sake. I could not judge smoothness by eye here: software WebGL reached 11 to 22 frames
per second.

## The canvas fallback drew no bodies

All end-to-end tests passed, and the first benchmark reported 37 frames per second without WebGL, three
times the WebGL figure. The screenshot showed an empty floor. PixiJS 8.24 crops a tinted sprite to its
frame and then reads it at the frame's offset in the atlas, which is outside the crop. The fallback now
gives each sprite its own texture, and runs at 14 to 17 frames per second. A test reads the pixels at a
crate and a ball with both renderers.

## What the screenshots changed

- The toolbar at the bottom covered the heap in every arena with gravity. It is now at the left.
- Plots of absolute position and energy showed a swinging pendulum as flat lines (0.6 J of 149 J). They
  now show displacement, and energy above the lowest point.
- The tick and hash changed ten times a second, too fast to compare between two windows. They now
  change at every 30th tick, the same ticks on every page.

## Identity

The identity token is in `sessionStorage`, keyed by the link. `localStorage` alone would give two
windows one rover, and the next student at a classroom computer the previous one's. No storage would
give a new rover on every reload. With `sessionStorage` alone a closed tab lost its rover, so a new tab
now offers the last identity from `localStorage` as "Continue as NAME".

## Tokens in links

A link to a tick carried the token of the page that made it, usually a teacher's. A link without a
token would work only in a browser that had joined before. It now carries a spectator link, which can
read experiments but not the rest of the history; so the tick must lie in a saved experiment.

A teacher's address bar leaked the same token, on the projector and through copy and paste. The page
moves it into `history.state`. Unlike `sessionStorage`, that belongs to one history entry, so Back
between two arenas restores the right token. The dashboard keeps its token, to remain a bookmark.

## Batches of four stuttered

Since smoothness cannot be judged at 20 frames per second, `tests/e2e/playback.test.js` feeds the
interpolation a virtual clock. With batches of four ticks, speed fell to 82 % at 60 Hz and to 59 % at
144 Hz: the delay decayed at every tick, those within a batch included, and so ran out just before the
next batch. It now decays with elapsed time, and speed stays within 10 %.

## Plots of a large replay

A plot re-runs the whole arena, and the CSV of the same body then ran it again. Rows are now cached,
a long measurement draws as it goes, and verification waits for it and continues from its keyframes.

Timing a 10-minute experiment of 4,970 moving bodies (load average about 100) showed a jump of the
slider taking 66 s. The page stepped for 12 ms and then drew the intermediate tick, which took far
longer in software WebGL. It now steps for 50 ms and draws only the target: a jump of 600 ticks went
from 22.1 to 9.3 s, one run each. The SDK benchmark had reported 1 ms for a seek, because its target
happened to be a keyframe.

The same recording found that no experiment could be saved after an arena's first stored checkpoint:
history pages carried the replica's checkpoint, encoder state included, where a world's was expected.
No test had run an arena for long enough. One now forces a checkpoint through hibernation.
