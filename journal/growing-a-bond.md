# Growing a bond

**Problem.** [Bonds](bonded-turn.md) opened twelve connections to the owner and to each standby, on a clean link too. A model tester put Chromium behind tinyproxy.
At its default of 100 connections, the fourth student could not join, where eight had before. With a limit of 12, one student did not resume after their relay's death.
We had shipped a switch, `turn-bonds`, which only moved the problem to the operator.

## The options

| Option | Verdict |
| --- | --- |
| Bond only the owner, always | 17 connections for 39, but a clean link still pays. Not built. |
| Reconnect with a bond once TCP stalls | The gap falls on a link that is lossy already, and again after each failover unless the standbys are bonded too. A full proxy could leave the student with nothing. Not built. |
| **Add connections by an ICE restart, while the first carries on** | Chosen. It also refills a worn bond, which used to need a reconnect. |
| The same, with the browser's old ICE credentials written back into its answer | The relay would need no change, but it rests on Chromium allowing that edit. Not built. |

The relay decides, since only it sees stalls in both directions, and the Go client then needs no rule of its own. It asks with an offer, which brings new TURN credentials and whose answer brings the browser's new ICE credentials.
The SDK first sets that offer with another ufrag, and then as it is. Chromium remembers the restart, so the relay's credentials never change. No pair is nominated, so it prunes none.

The sign is a jump of 80 ms in the media's delay, and not TCP's count of repeats. That count is blind beyond a proxy, and rises each second at 0.3% loss, which needs no bond.

## Leaving room

Nobody can ask a proxy how many connections it has left. So the client opens 17, and the relay holds their requests until all have come, or for 3 s. It then closes six, and keeps the rest.
Those that waited in the proxy's line get the freed places, and are closed at once. On a lossy link the slow ones count as missing, so the bond is smaller there.
Answering them together also replaced the SDK's trick of withholding candidates, since Chromium gives up connections that are still opening once one works.

## Results

`tools/viewer/firewalls` in Chromium, with three relays. Each row is one run, and counts the connections in use.

| Case | Connections | Longest silence, s |
| --- | --- | --- |
| A clean link behind a proxy | 4 | 0.1 |
| 8% loss behind a proxy | 15 | 0.3 |
| The same, with a limit of 12 | 4 | 1.2 |
| A limit of 12, and the relay dies | 4 | 0.5 |
| The same at 8% loss | 6 | 0.7 |

Six new seeds of `school8` [keep its picture](../docs/performance.md#behind-a-schools-firewall). The student's voice takes 407 ms, from 347 on other seeds.
`school15` looks worse: the student's picture froze 14 and 26% in two runs, against 7.6% in one before. We suspected a smaller bond, since slow connections count as missing.

**A trace of two runs did not bear that out.** All 17 connections came, and the bond had its twelve, which wore down to 7 and 9 within a minute. So we tried refilling it sooner. Six new seeds ran side by side, on a busy host where encoders dropped frames:

| Refill at | The student's view: frozen %; concealed % | The tutor's |
| --- | --- | --- |
| **6 connections** | 8.4 (3.7 to 18); 0.5 | 10.2 (2.3 to 16); 2.4 |
| 9 | 9.2 (5.1 to 17); 0.2 | 12.4 (6.4 to 21); 1.5 |

Seeds differ by more than the rows do, so it stays at six. The one earlier run lies within that range, so no regression is shown.
The student's picture took 34 and 40 keyframes a minute in the traced runs. Why its chain breaks so often is the next thing to trace.

A bond that grew to six or fewer is [now refilled as soon as it wears](stale-sound.md#a-buffer-for-overtaken-frames), too.

## What went wrong: a crowd on a full uplink

One run of `internal/lab/school` passed, and we took that for enough. Its uplink then failed 2 runs of 10. The rules that drain a crowd's queue applied only to bonds, and a queue that merely stands is no stall.

| Standing queue that one connection tolerates | The link's median queue, ms (50 fails) | Failed |
| --- | --- | --- |
| 60 ms | 0 to 53, and one run dropped 6% | 2 of 10 |
| 30 ms, as a bond | 43, 45 | 0 of 2 |
| **15 ms** | 15 to 29, with no drops | 0 of 21 |

Presumably a latecomer takes part of the queue for the link's own delay.

## What went wrong: a reset moved the room

One connection that is reset looked to a standby like the owner's fault. `turn-is-reset` moved the room, with a silence of 1.2 s (2 of 2 runs). A bond from the start had hidden it, at 0.2 s.
Merely not reporting that silence would leave the browser to notice it, which takes nearly 3 s. So the owner ends the session, 300 ms after a reset of a connection that had just brought a packet, and the client reconnects.
At first any close counted. A `leave` that a loss held up for 300 ms would then have found no session (reasoned), so closes and bonds that have grown do not count.
The room now stays, with a silence of 1.2 to 1.6 s in three runs on two cores. A connection that had stalled first is still reported, since the owner may be cut off.

## What remains

- One connection that stalls for a second looks to a standby like the owner's fault.
- A page cannot withdraw connections that wait in a full proxy's line. Later ones wait behind them, until each has been let through and closed.
- A bond does not shrink when its link recovers.
- A node serves the SDK by HTTP/1.1, so Chromium holds six more connections for minutes. HTTP/2 would make that one.
