# A model tested WHIP's dates and a program's mutes together

The tester was a model that had written neither [the gateway's dates](testers-of-whip.md) nor [the rule for short mutes](export-speed.md).
It ran a cluster, gateways, ffmpeg 9 and a Go program as separate processes on a busy machine. Each source flashed and beeped every 2 s, and a script compared the two in the export. Each cell is one run.

## WHIP

| How late the picture was at worst, in ms | Before | With `SteadySound` alone | After |
| --- | --- | --- | --- |
| No trouble | 22 | 26 | 12 |
| Both tracks take 500 ms longer, from one step on | 48 | 46 | 29 |
| ffmpeg is stopped for 600 ms | −93 | 36 | 34 |
| The sound alone takes 400 ms longer | −418, to the end | −381, to the end | 34 |
| The sound alone takes 800 ms longer | −794, to the end | −754, to the end | 32 |

**Sound that began to come later put the picture out of step for good.** There were two causes. The step looked like a mute, which the gateway now denies with `SteadySound`.
And a receiver dates a camera at least as far before its arrival as its sound, since a queue delays pictures at least as much. That is wrong when only the sound was written late. A program's steady sound no longer moves its camera (`lateByItself`). A browser's still does, since it has no send times.

**Wrong guess:** that the error would last 3 s, and that `SteadySound` would cure it.

[A source that falls over a second behind](variants/source-that-fell-behind.md) was fixed later. With only 10 s after the stop, the bug did not show in three runs.

## A Go program

With no trouble, mutes of 300 and 700 ms, and a stop of 600 ms, a listener's dates were within 1 ms. In the export, each whole beep kept its distance from its flash within 10 ms.
That distance was 50 to 80 ms, of which the test tone's slow rise is 40.
[The shortest mutes and a halting catch-up](bugs/mute-or-stall.md) were wrong, and were fixed later.

## Leads

- A WHIP source whose sound's timestamps do stand still for under a second is no longer taken for muted. It should be early until its next sender report.
- A gateway's sound through a failover, and GStreamer as the source.

## A test that raced

`TestAnErasureWaitsForAKilledRecordersSpool` failed in one of two runs of its package. It looks after exactly `followEvery` of simulated time, the instant at which the recorder's round is due, so either could go first.
`wantWaiting` now lets that instant's work end, with no more time allowed. The cause was read from the code, since the failure did not repeat in three runs alone.
