# How late a shard's ticks start

## Problem

A tick should start within 10 ms of its time, 999 times in 1,000, through a rush of joins, a storm and a neighbour's death. **That is not met** on any machine on which we could run those.

A build that logged each late tick said where the time had gone: asleep past its time, in commands, held up inside a tick, or at work.
It ran on an 8-core virtual machine on a crowded host, with the relays on two or three cores. Its speed changed by a factor of two between runs.

## A lock in the mailbox

In a rush, shards spent 12 to 21 ms in commands while they used about 1 ms of CPU. A poster held the mailbox's lock while it woke the shard.
The shard, at its higher priority, could take the poster's core at that moment, and then wait for the lock. The poster had to queue behind the handshakes to give it up.

The shard now takes its commands with one atomic swap (3315721), and it no longer takes the lock of the standbys' line either.
In two alternate runs of 1,200 joins, ticks that were late in commands went from 7 and 14 to 0 and 6. Later runs of the same code had 0 to 10, so the lock was not the only cause.

## What is left

| Ticks over 10 ms late, % | Runs |
| --- | --- |
| 1,200 people join within a second | 0.10, 0.89, 2.8, 1.7, 0.31, 0.13 |
| The same, with Go's runtime patched not to preempt a goroutine every 10 ms | 0.49, 0.70, 0.44, 0.23 |
| With 16 more Ps than shards | 1.6, 1.2, 1.6, 0.82 |
| With a time slice of 0.5 ms for shards, by `sched_setattr` | 0.98, 0.20, 0.36, 0.56 |
| `capacity-storm` at 9% of its size | 0.44 |
| `capacity-death` at 9% of its size | 0.27 |
| `capacity` with its joins, on 12 cores of a quiet Zen 3 host, with shards 61 to 74% busy | 0.78, 0.24, 0.42 |

We expected Go's preemption to be the rest: a preempted shard goes to the back of the global queue, and a thread of ordinary priority must fetch it.
But ticks were still late without it, and the differences are within the host's noise. None of the three was kept.

In the storm, five in six of the late ticks followed one that had itself worked for over 8 ms. And a shard that is over 75% busy
spaces its ticks out on purpose, which `brightrelay_shard_lateness_seconds` counts as lateness.
