# Bugs: physics

The stepper, the world and scenes.

- [The world lifted or refused blocks](bug-2.8-3.11-world-blocks.md)
- [The rover moved after "Stopped."](bug-3.19-stopped-rover-moves.md)
- [Opposite forces did not cancel](bug-4.1-opposite-forces.md)
- [Two corrupt sleeping bodies outvoted the correct replica](bug-4.10-corrupt-sleepers.md)
- [Property tests had been narrowed after failures](bug-4.11-narrowed-ranges.md)
- [A ball passed through a fast paddle](bug-4.12-fast-paddle.md)
- [A scene's values were changed silently](bug-4.13-scene-values.md)
- [A pendulum stuck to its own post](bug-4.2-hinged-body-sticks.md)
- [Rays passed through a seam](bug-4.3-ray-through-seam.md)
- [Motors missed their targets](bug-4.4-motor-targets.md)
- [A bounce on a sprung platform added energy](bug-4.5-bounce-on-spring.md)
- [A ball did not rebound from a held paddle](bug-4.6-bounce-off-held-joint.md)
- [A reset dropped rovers, and a returned rover entered a body](bug-4.7-rover-placement.md)
- [Joints lost energy, stretched and sagged](bug-4.8-joints-lose-energy.md)
- [A second impact in one step had old geometry](bug-4.9-second-impact.md)
- [Absent students and the teacher's parked rover won rounds](bug-absent-players-ranked.md)
- [Two viewers of one tick got different query results](bug-body-order-differs-between-viewers.md)
- [Friction did not hold a box in a centrifuge](bug-centrifuge-load-slips.md)
- [A column fell if it touched a static wall](bug-column-beside-wall-falls.md)
- [A crushed ball passed through a seam](bug-crushed-ball-seam.md)
- [While one router was down, absent students played in all arenas](bug-dead-router-disables-absences.md)
- [Distant bodies changed an experiment](bug-distant-bodies-change-experiment.md)
- [A tall stack of similar masses sank or toppled](bug-even-stack-sinks.md)
- [An export moved the start of a returned mechanism, and made a servo spin](bug-export-moves-mechanisms.md)
- ["Save this state as a scene" returned documents that create no arena](bug-exported-scene-refused.md)
- [Errors of fast impacts on a damped floor (open)](bug-fast-impact-errors-on-damped-floor.md)
- [An untouched flush wall shook itself down](bug-flush-wall-collapses.md)
- [A stack of gradually rising masses collapsed](bug-graded-stack-collapses.md)
- [A pendulum gained energy on the floor](bug-impact-energy.md)
- [An inelastic impact added energy without any joint](bug-inelastic-impact-adds-energy.md)
- [A wall of 4,200 boxes sank by 86%](bug-large-wall-collapses.md)
- [A strong motor on a light hub missed its target](bug-light-hub.md)
- [A struck linkage can end with a joint over 2 cm open (open)](bug-linkage-joint-stays-open.md)
- [A swing with a loose load lost energy](bug-loaded-swing-loses-energy.md)
- [Moving bodies pass through each other, or rebound from a pile](bug-moving-bodies-pass-through.md)
- [A moving inelastic row rebounded on a damped floor](bug-moving-row-rebounds.md)
- [An offline match had other hashes than the live one](bug-offline-match-hash-differs.md)
- [A kinematic paddle ejects a body that it jams](bug-paddle-ejects-jammed-body.md)
- [A pendulum bounced early](bug-pendulum-bounces-early.md)
- [A ray misses a box whose edge it follows](bug-ray-misses-edge.md)
- [A connection that was down at the start cost a student the round](bug-reconnected-student-misses-round.md)
- [A plank that rocked on a cylinder gained energy](bug-rocking-plank-gains-energy.md)
- [A hinged rotor gained energy](bug-rotor-gains-energy.md)
- [A round ended before its only student had reconnected](bug-round-ends-before-reconnection.md)
- [A round continued with nobody](bug-round-without-players.md)
- [A rover pressed a small ball 4 cm into a wall](bug-rover-compresses-ball.md)
- [A rover returned over a small post](bug-rover-outline.md)
- [Rules fired at once, or were accepted and never acted](bug-rules-that-cannot-act.md)
- [Several drives made a rover oscillate](bug-several-drives-oscillate.md)
- [A fast ball stopped beyond a sharp corner](bug-sharp-corner.md)
- [A slider at its limit braked a rotor](bug-slider-limit-brakes-rotor.md)
- [A slow jam gave a body five times the piston's speed](bug-slow-jam-ejects-body.md)
- [Joints made engine version 3 slow](bug-slow-joints.md)
- [Linkages with loops sagged and gained energy](bug-soft-loops.md)
- [Walls and piles were soft](bug-soft-walls.md)
- [A small, fast-spinning box overlapped the floor](bug-spinning-box-overlaps-floor.md)
- [Many small stirred piles reached the tick limit](bug-stirred-bins-slow-arena.md)
- [The rover still moved after "Stopped."](bug-stop-releases-brake.md)
- [A foreign file in a blob directory kept a sequencer unready](bug-stray-blob-file.md)
- [A struck inelastic pair rebounded on a damped floor](bug-struck-pair-rebounds.md)
- [A struck row of inelastic bodies rebounded](bug-struck-row-rebounds.md)
- [A taut bridge threw its load](bug-taut-bridge-throws-load.md)
- [Rovers crossed a thin finish line unscored](bug-thin-zone-skipped.md)
- [One arena's rules made a tick of a minute](bug-unbounded-rule-work.md)
- [A cradle of uneven masses lost energy](bug-uneven-cradle-loses-energy.md)
- [Accepted starts were not used, and further students began anywhere](bug-unfair-starts.md)
- [A resting pile of 0.2.0 rose after the upgrade](bug-upgraded-pile-rises.md)
- [A resting tower of 0.2.0 rose after the upgrade](bug-upgraded-tower-rises.md)
- [The clients' rays passed through a seam](bug-view-ray-through-seam.md)
- [A heavy ball on a chain gained energy at a wall](bug-wrecking-ball-gains-energy.md)
- [A student whose device was silent won a round of sumo](bug-silent-student-wins.md)
- [The limit of 16 held bodies counted commands](bug-hold-limit-counts-entries.md)
- [Students who woke an upgraded arena were never silent](bug-silence-in-upgraded-arena.md)
- [A cleared student was eliminated from a round that newcomers could join](bug-cleared-student-eliminated.md)
- [An exported scene lost a team's area](bug-export-loses-team-area.md)
