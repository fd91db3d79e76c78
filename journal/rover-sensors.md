# Rover sensors

## Problem

The view is within 4 mm of the world and has no velocities, so a controller had to difference
approximate poses and cast rays on approximate bodies. Students need the exact state of their own
rover and a range sensor, without any cost to other viewers, with the same two-replica guarantee as
frames, and without a change to hashes, the log or the frame format.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Exact rover states in the frame | Every viewer pays for and sees every rover, and the format changes |
| Sensor settings as a logged command | Changes the log and the world; a sensor would outlive its client |
| The router steps its own world | A fourth replica per router, which nothing verifies |
| Settings as connection state, readings beside the frames | Chosen |

The client repeats `SetSensor` on every connection, and the router repeats the whole sensor set with
every subscription. So resume, a router change and a replica change need no recovery code of their
own. The price is that readings have gaps: a replica cannot compute the reading of a past tick. A
controller acts on the newest state, and a replay has the exact history.

## Whose rover

A token has a subject, the world has participant ids, and only the sequencer knows the mapping.
Trusting an id from the client would let anyone read any rover. An id in the token would need a log
entry at every join. So the router looks the subject up at the leader, every 200 ms until it exists.
The mapping is append-only and committed, so even a deposed leader's answer is right.

Sensor keys are random, not a counter: a replica's job may still hold a sensor of the router's
previous process, and with a counter its reading could reach another student.

## Cost

`Engine::cast_ray` tests every body in the ray's bounding box. The sensor therefore casts 2 m first
and doubles the length until it hits. Microseconds per reading, in scenes of 5,000 bodies after 120
ticks, over 6 rovers; the range of three runs of a scratch loop on a shared machine. The single-cast
column omits the encoding, which is 0.04 to 0.07.

| Scene | Rays, range | One full-length cast | Doubling |
|---|---|---|---|
| field | 3, 10 m | 2.36 to 2.37 | 2.19 to 2.28 |
| field | 16, 100 m | 145 to 149 | 13.1 to 13.4 |
| pile | 3, 10 m | 0.34 to 0.41 | 1.26 to 1.35 |
| pile | 16, 100 m | 136 to 138 | 40.6 to 43.5 |

Doubling loses 1 µs on short rays in the pile and gains 3 to 11 times on the expensive settings.

My first limit was 512 sensors per arena and router. The table shows that this was wrong: 512 of the
largest sensors would take 22 ms per tick. A second limit of 1,024 rays brings that to about 2.8 ms
per router, and still serves 300 students with three rays each. Sensors beyond a limit get no
readings and no notice. A whole cluster with hundreds of sensors has not been measured.

## Checks

Besides the committed tests, I ran 300 simulation seeds once with a temporary change that gave every
student a sensor. It required that each reading name a rover of that student, and that readings
return after the faults heal. All passed. The committed simulation has no sensors.

## The silent limit was a wrong answer

With 70 students of 16 rays each, the ray limit above took the readings from the first six, while their
status stayed `live` and `wait_for_reading()` hung. I had treated a documented limit as enough. It is
gone, and so is the rule that served only a subject's two newest sensors, which was just as silent; the
limit on an identity's connections now bounds those. What remains is 1,024 sensors per arena and router,
and the sensor beyond it is refused. The refusal closes the connection, as an invalid `SetSensor` always
did. A new message would have been gentler, but clients of protocol version 1 would have kept hanging.

A reading's rays now share one query for their first 2 m, filtered by true distance, since the query's
box is 2 m wider on each side than a ray needs. That gain was not timed alone.

Check on `tickarena up`, with the SDK of 0.1.0 and a load average of 40: 300 students with 16 rays of
100 m each, in `field` and in `pile` with 4,600 bodies. Every student got readings, and the slowest one's
advanced at 59.2 ticks/s.
