# Two limiters for an overloaded store, where there were three

## Problem

Three mechanisms bounded changes, each added for one collapse. A member's **intake** lets 192 calls into etcd, and refuses a lasting excess. A node's **throttle** refused its own changes after such a refusal.
A node's **window** follows how long answers take, and did so only for an external etcd. The aim was to keep one.

## Options

`BenchmarkStore` offered 5,000 joins a second for 15 s, from 40 simulated relays. They and the three members shared two EPYC cores. The options ran in turn, three times.

| Option | Joins stored, of 75,000 | Median wait |
| --- | --- | --- |
| All three | 13,602; 4,851; 4,422 | 2.5 to 3.9 s |
| The intake alone | 10,027; 12,869; 8,134 | 2.9 to 3.9 s |
| **The intake, and a window that a refusal narrows (kept)** | 11,048; 7,846; 7,652 | 2.8 to 3.5 s |
| The timed window alone | 27,821; 26,665; 26,993 | 1.3 s |

The last two also ran on 32 cores, with 400 relays that offered 16,000 a second for 12 s, once each.

| Option | Stored, of 192,000 | From plan to watch, median | Leaders that resigned as slow |
| --- | --- | --- | --- |
| The intake and the window | 85,326 | 54 ms | 0 |
| The timed window alone | 87,138 | 200 ms | **2** |

## Why two stay

- **The intake alone** does nothing for an external etcd, which [collapses](bugs/external-etcd-collapses.md).
- **The window alone** is by far the best where the members lack CPU. But no node knows how many others there are, so 400 small windows make a long queue inside raft, where takeovers wait too.
  It also takes [slow disks for overload](bugs/starved-member-collapses.md).
- **The throttle** bounded the same number as the window, and its gain was within the spread of the runs. That saves 47 lines and two durations.

The excess now waits at its node for up to 1.25 s, where the throttle refused it at once.

The options differed by two conditions: `newWindow(true)` for every store, and `intercept` passing every call.

## What is left

A timed window in front of the intake would cure the starved member, if it could tell a queue from a slow disk. A member could give its last sync's time in each answer. That is untried.
The window has since been given [a looser bound by time](bugs/starved-member-collapses.md), which needs no such word.
