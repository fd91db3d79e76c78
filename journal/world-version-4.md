# What clients guessed, and the world now decides

**Problem.** Three wrong answers had one cause: a client inferred what only the world knows. Three attempts to improve those
inferences had been undone (bug-push-oscillates.md, bug-fork-plot-follows-wrong-body.md). A reset also reassigned the rovers' starts by
participant id, so players changed sides.

## Drag

| Option | Result |
|---|---|
| Fetch masses, and keep the page's feedback loop | Failed twice. The loop still contains the network's delay |
| A mouse joint in the stepper | Not built. A new joint kind changes the frames that existing clients decode |
| A held command whose force the world computes in each step | Chosen. It reuses the permissions, quota and expiry of `force` |

The controller is a critically damped spring of 12 rad/s, with a speed from which half of the remaining force can stop the body. From 1 g to
2,250 kg, it overshoots a 10 m move by under 1 cm and settles within 1 mm. Several senders' targets are averaged, because the sum of five
such controllers would be unstable at 60 steps/s. A sender's force and drag replace each other: otherwise one student could apply 60 kN, and this
way a zero force releases a drag without another command.

## The scene's bodies

Version 4 stores the scene's first id. For an older state, `deduce_scene_bodies` answers only if the scene has names, an id from before the first
reset remains, or the arena itself was reset and exactly one range of ids fits its unowned bodies. Each of these is a proof. Otherwise the answer is
"unknown", and a plot ends at the reset and says so. The first version also accepted a range with a matching wall in a fork before its first reset.
Spawned bodies are unowned there too, so a scene that a teacher had removed and spawned again was taken for the original.

A replay could also observe the resets that it runs. That was rejected because an upgrade must give the same state with or without a checkpoint in between.

A checkpoint of version 1 or 2 lacks whether its tick stepped. A flag in the history page would not repair files that users already exported, so
`is_paused` is unknown for that one row.

## Starts

Keeping each rover's start at a reset does not suffice: a newcomer could get the start from which another player had driven away, while the replaced
player's stayed vacant. So a new rover prefers a vacant start, and of two rovers with one start, the older keeps it.

The first draft advanced the placement counter over every skipped start. That counter seeds the search for a random position, and in a field of 5,000 bodies
one of 1,000 rovers then found no free one in its 512 attempts. The counter now advances as in version 3. That search remains marginal at this density.
