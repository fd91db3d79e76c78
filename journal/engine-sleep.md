# When a body may sleep

## Problem

Version 1 took Box2D's rule: under 0.05 m/s for 0.5 s. A glider at 0.04 m/s, a block that accelerates at
0.054 m/s², a slow spring and a slow motor all froze. The old tests used metres per second throughout.

## Options

Rounding leaves at most 0.06 mm/s in a pile that is really at rest, so I first tried one bound of 0.1 mm/s.
Seconds until every body sleeps, four seeds each, with a limit of 120 s:

| Pile | Version 1 | 0.1 mm/s for all | Chosen rule |
|---|---|---|---|
| 100 boxes | 5.2, 2.8, 1.7, 10.1 | 26.9, never, never, 17.4 | 5.3, 1.7, 1.7, 11.2 |
| 400 boxes and balls | 6.0, 10.7, 5.6, 5.9 | 78.5, never, never, 10.2 | 5.8, 4.7, 4.5, 10.5 |
| 400 balls, restitution 0.8 | 4.8, 5.1, 6.1, 14.1 | Never | 4.9, 5.3, 4.7, 4.9 |
| Stack of 15 | 0.7 | 21.1 | 1.0 |

I had expected solver noise to keep piles awake. It was real motion: nothing resists rolling, so some ball
always creeps through a cavity at a few mm/s. No absolute speed separates that ball from a student's glider.
Two things do: the ball was a hundred times faster a moment ago, and it has neighbors with friction. So each
body stores 1/64 of its greatest speed and two counters, and only a pile may use the lenient one.

A lone ball that rolls at 4 mm/s now stays awake, as it should: 5 of 10 scatterings of 30 bodies had one after
25 s. A box that rocks on a ball keeps a pile awake in both versions.

## Damped floors

There the remaining travel is speed / damping, and there is no turning point to wait for. A body sleeps after
four steps once that is below 1/64 of its whole travel. Mean awake bodies on `field`: 2,360 in version 1, 2,381
with the omitted travel limited to 1 cm, and 2,291 with 0.5 mm to 2 cm, which I chose. Bodies on springs or
motors do not use this rule.

## What the old rule had hidden

- A damping of 0.1/s rounds to nothing below 1.2 mm/s, so such a body coasted for ever. Friction has a
  resolution of 0.001 m/s². Both are now dithered by the step count. That took the failed expectations of 300
  slope trials from 19 to 1.
- Moving at the final velocity of a substep shortens a stop that takes 0.1 s by 4%. A body that touches only
  immovable bodies now moves at its mean velocity.
- Springs above 9.5 Hz lost 95% of their amplitude in six periods to damping that only a network needs. It now
  depends on the bodies' joint counts.
- A spring's stiffness followed the effective mass at its anchor, which varies as the body turns: up to 37% more
  energy after 10 s. It is now constant.
