# The world's rules, hash and scenes

## Command units

I first announced decimal wire units (micrometers, millinewtons), to keep commands independent of
the engine. The view then chose the engine's 2^-20 m, so a client would have read one unit and
written another, and every command would have needed a rounding rule that is part of the replay
contract. Commands now use the engine's formats and its body and joint encodings unchanged.

## Hashing what the engine does not hold

Owners, rovers, blocks and held forces could be hashed incrementally, with a sum that each change
updates. Such a sum does not notice a flipped bit in an entry, so it would need a scrub too. These
tables are small, because scene bodies have no entry: 300 rovers with held forces are about 13 KB.
They are sorted arrays without padding, hashed whole on each tick, and the same bytes are their
checkpoint encoding. For the same reason there are no per-student counters: a spawn counts the
sender's entries. A sleeping arena of 5,000 bodies took 0.8 us per tick, hash and frame included.

## Body 0 is the sender's rover

A reset gives every body a new id, since a late command must never hit a different body. With only
explicit ids, every command in flight across a reset would fail and every controller would have to
look its rover up again. Body 0 also lets a client send `claim_rover` and `drive` in the same tick.

## What counts toward 5,000

The first rule counted dynamic and kinematic bodies. The benchmark's pile, 5,000 bodies and a
kinematic paddle, then failed to load, so kinematic bodies now count with the static ones. Rovers are
admitted beyond 5,000: otherwise students who spawn could lock a late classmate out.

## Placing rovers

Generators reserve start positions for the expected rovers. That is not enough, because bodies drift
onto them and more students may come, so the world asks the engine whether a start is free and falls
back to random points. In a field of 4,700 bodies with no reserved start, 96 random attempts left 4
of 300 rovers on top of another body; 512 attempts left none.

## Scenes start asleep

A field's bodies do not touch, yet they would all be stepped until their sleep timers ran out. A
scene flag creates them asleep, so the first ticks of a full arena cost as little as later ones.

## The scene stays in the world

A reset needs the scene. Fetching it at that moment would make a tick wait for the network, and
putting it into the command would exceed the command size, so every replica and checkpoint holds it.
At 44 bytes per body that was 218 KB of a 2.1 MiB replica. Most of those bytes repeat the previous
body's velocity and material. Storing only what differs halved it to 109 KB, and a checkpoint went
from 635 to 526 KB before compression. It made no difference after compression (289 KB at zstd
level 1 before, 284 KB at level 3 after).

## Lines in scene errors

The JSON library reports positions for syntax errors only. Its SAX interface over an iterator that
counts newlines gives each value a line. The parser reads one character past a number, so the line
is that of the last character that is not white space. A body is validated again after each field is
set, which attributes the engine's own range errors to a field without repeating the ranges.
