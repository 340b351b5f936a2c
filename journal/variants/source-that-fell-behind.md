# A WHIP source that fell over a second behind was exported out of step

**State:** fixed, apart from [failovers and lags of over 10 s](../variants/late-source-misdated.md).

**Found by:** [a model tester](../testers-of-whip.md), in three runs of three.

**How it showed:** `ffmpeg -re` sent a file of flashes and beeps, and was stopped for 3 s. It then made up the time by reading 5% faster. In the export the picture was late until it had caught up.

**Cause:** the gateway dated the media rightly, but a receiver believed no report that put a frame over `plausibleLag` before its arrival. So the recorder dated both tracks by arrival, and their times overlapped by 5%.
The export's `unstacker` took that for the end of a queue. It moved the sound back into the pause, and left the pictures.

**Fix:** a recorder believes the reports of a program that says `SteadySound`, through up to 10 s of lag (`internal/client/endpoint/behind.go`).
Timestamps that stood still look the same until the next report. So when a stream falls behind, its frames wait 2.5 s for one. The gateway dates a late source that sends no reports by arrival.

| A file of 44 s, on real processes, one run each | The picture's worst distance from its sound, before | After |
| --- | --- | --- |
| Stopped for 3 s | Over 1.5 s, and 290 ms at the end | 60 ms |
| Stopped for 6 s | Over 1.5 s, and 320 ms at the end | 70 ms |

Before the stops it was up to 40 ms.

**Costs and limits,** by reading unless a test has them:

- The source is recorded when it was taken, as a browser behind a queue is. That is up to 10 s before the class heard it. If it leaves while behind, the manifest lists the rest as a gap.
- A recorder that dies in that wait loses up to 2.5 s more.
- If timestamps stood still and the source's next report takes over 2.5 s, the frames until then are dated into the pause.
- Beyond 10 s of lag, and before a new connection's first report, frames still go by arrival.

**What lost:** the gateway could start its clock anew after a second of such lag, and hold what then runs ahead. [That patch](../variants/whip-clock-starts-anew.patch) kept the run within 45 ms, but harms live sources.
In a simulation of the clock, a queue of 1.5 s that stood for 6 s left over 0.2 s of delay for 65 s, and one of 3 s did for 90 s.
Moving pictures with their sound in the export was not built. When the lag falls under a second, the reports are believed again and a second of pictures gets one date, which no export can undo.

**Tests:** `TestARecorderDatesASourceThatFellBehindByItsReports` in `internal/client/endpoint`, of whose nine cases eight failed before, and `TestASourceThatFellBehindKeepsItsDatesIfItSendsReports` in `internal/gateway/whip`.
