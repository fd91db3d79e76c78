# Admission by the sequencers' load

Written from commit b736e93, which records no measurement and no other option.

## Problem

Admission looked only at the simulators, so a saturated sequencer kept taking arenas. A sequencer runs
all its partitions on one event loop, so further cores do not help it.

## Decision

Each node reports the CPU time of its main event loop. Above 60% of a core, a leader gets no new arena,
and a join that would wake one of its arenas fails with `overloaded`. The figure is a moving average
with a time constant of 10 s, so that a failover or a burst of joins does not count as saturation.

## What remains

Gateways make the check, so a client with an earlier token can still wake an arena. The average follows
a rise only after several seconds.
