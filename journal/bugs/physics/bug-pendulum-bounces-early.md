# A pendulum bounced early

**Found by.** The tests of the fix in bug-4.5-bounce-on-spring.md, which caused it.

**How it showed.** At 10 m/s, a bob was 6 cm from its true position after a bounce.

**Cause.** An impact within a substep is applied at its start, and the body is moved back along its new path. The rebound
accounted for that with a predicted acceleration, which includes the joint's force. So jointed bodies bounced without the delay.

**Fix.** A pendulum, whose only joint keeps its center on a fixed circle, gets the delay. Its group is solved without the predicted
acceleration. The impulses are then scaled by the work that gravity and forces do on the displacement, including the return from
the tangent to the circle. Of 500 pendulums of 0.3 to 4 m at 1 to 10 m/s, 22 instead of 439 are off by over 5 mm. The delay is
limited to a turn of 0.09 rad, which an elastic bounce reaches at 11 rad/s.

**Failed attempts.** With the same method for every joint, 10 instead of 2 of 100 double pendulums at a wall changed their energy by
over 2% in 30 s. A rough bob that grazed the floor gained 47%, so an impact must be within 45 degrees of the path.

**Test.** `PendulumBounceProperty.PendulumBouncesAtTheExactTime`: 84 of 100 seeds failed before. `CradleWithGapsKeepsItsEnergy`
guards the energy.

**Still open.** Other jointed bodies, flat impacts and faster pendulums (`KnownError.BodyWithTwoJointsBouncesEarly`).

**Cost.** Changes engine version 3. In 30 s of elastic bounces, the worst of 300 pendulums changes its energy by 0.4% instead of
0.03%, and the worst of 200 cradles by 1.2% instead of 0.06%.
