# Testing the line

A tester, which is a model, had half an hour with [the new line](here-or-not-now.md).

## A full cluster

Four real relays of `capacity` 16 were filled with 24 pairs. Then 6 to 60 more pairs came, in most runs with the two of each dialling different nodes. Most cases ran once.

| Case | What happened |
| --- | --- |
| Beside nodes of 0.7, and of 0.6 after a rolling upgrade | Everyone got in or got `full`, and no lesson was split. An older node still refuses at once, and that holds for the roommate. |
| Go clients of today, 0.7 and 0.6; the classroom page in Chromium, on one relay | `full` after about 9 s, and no other error. |
| 10 to 24 lessons end meanwhile | The waiting got their space. Some [sat alone for seconds](bugs/roommate-waits-for-space.md), which is mended. |
| A relay is killed or stopped, or the store's leader is killed | Running lessons were silent for 1 s at most. Those at a killed relay wait anew at another, so `full` took up to 12.4 s. |

One relay had 18 streams of 16. Several clusters shared six cores then, and runs that counted takeovers showed starved relays giving rooms away. I did not trace it further.

## One core

Three alternating runs on a quiet machine. `overload` ran at 40 s and at 43 s in each.

| | 57ca6be4 | Now |
| --- | --- | --- |
| `on-the-hour`: people with no answer | 246, 0, 94 | 0, 0, 0 |
| Its longest refusal | 15.0, 13.4, 15.0 s | 11.7, 13.4, 12.4 s |
| Its running lessons' late frames, against 0.5% | 0.8, 0.2, 0.7% | 0, 0.5, 2.2% |
| Its runs that passed | 1 of 3 | 2 of 3 |
| `overload`: people with no answer | 0 | 0 |
| Its runs that passed | 3 of 6 | 1 of 6 |

So `overload` keeps its 40 s. [Late answers](bugs/saturated-relay-answers-late.md) and [its late frames](bugs/overload-misses-its-late-frames.md) are open.

## The changed tests

- **Calls for each person on a store at 60%, from 1.5 to 1.6.** That bound is looser: the figure went from 1.32 to 1.53. I tried five changes to the window to get under 1.5, and none moved it.
  The model's store is never idle there, so cheaper calls mean more calls, and a store twice as slow scores 0.63. The old bound was thus the wrong measure of cost.
  The work for each person fell from 2.92 units to 2.89, and `TestARushCostsASlowStoreLittleWork` now holds it to the old figure. With clients of 0.6 it rose from 2.76 to 3.03, which no test bounds.
- **The reversed case** is right. It was for records of 38a3309. Both 0.6 and 0.7 set `Attended` at each join, so a room that moves with nobody in it has not begun.
- **`rushInto` runs 27 s for 22.** That is looser by design, since a refusal now takes 9 s.
- The tests of slow disks, of an empty relay and of bursts of loss are as strict or stricter. I did not read the other changed tests of `plan`, `cluster` and `store` line by line.

## Not tried

Older nodes behind full networks or on stalling machines, where they would have read `Choked` and `UsualLimit`. A jammed relay in a mixed cluster. Firefox.
