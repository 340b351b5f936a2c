# A WHIP source that is behind is misdated after a failover, or beyond 10 s

**State:** open. It is what [the fix for such sources](source-that-fell-behind.md) leaves. [A model tester](../testers-of-sources.md) measured it on real processes.

**How it shows:** ffmpeg was stopped for 2 or 3 s, and then caught up by 5%.

- After a relay's or a recorder's death, the frames until the first report were dated 2 to 3 s late, and as many seconds of frames then got one date. That happened in all six rooms.
  Two exports kept the sound, and lacked 3 s of pictures. At 8 s behind, a move of the room cost 10 s of them.
- With two stops of 6 s, all frames were dated by arrival, and one export's picture was up to 960 ms late, and 6 s around the first stop.
- A recorder that dies as a source falls behind loses up to 2.5 s more than [the manual's 2 to 3](../../docs/recording-files.md), since the frames wait for a report. That is by reading: the machine was too noisy to tell.
- If the source leaves while behind, the manifest ends with a gap of `loss`, though nothing was lost.
- ffmpeg sends its first half second at once. That is dated by arrival too, so those pictures were up to 550 ms late, as before the fix.

**Cause:** until a connection's first report, and beyond `mostBehind`, a recorder dates frames by arrival. Dates never go back.

**What lost:** [holding such a program's frames until the first report](../variants/recorder-awaits-first-report.patch). After a relay's death, all dates were then within 65 ms, in three rooms of three.
But a recorder drops what was taken before it learned that the member had been told. So a new recorder lost 7 to 8 s of pictures in place of 3 to 5, and more sound too. A start could lose its first half second.

**Way out:** hold frames only for a member whom this recorder had before the new connection. That mends failovers, and was not built.

**Test:** `TestARecorderDatesALateSourceThatItCannotYetBelieve` in `internal/client/endpoint`.
