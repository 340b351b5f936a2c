# A model tested further sources, programs' dates and WHIP's sessions

The tester was a model that had written none of it. It ran three nodes, recorders, a gateway, ffmpeg 9, Go programs and Chromium as separate processes, while the host took up to two thirds of the machine's time.
Each source flashed and beeped every second, in a brightness and a pitch that named the second. One script compared those in the export, and another dated each stored frame by its bytes. Each cell is one run.

## Dates

| The picture's worst distance from its sound in the export, after the first second | 518e45d0 | Now |
| --- | --- | --- |
| A Go program's halting catch-up | 720 ms | 50 ms |
| ffmpeg is stopped for 3 s | 580 ms | 60 ms |

In 22 rooms with a new Go program, the stored sound followed mutes of 0.12 to 3 s, stalls of 0.9 and 3 s, chunks and a pause in every second, apart from [what stays open](bugs/uneven-program-misdated.md) and errors of up to 400 ms for a few seconds, which were put down to the host.
A program of 0.6 whose timestamps stand still is dated early by its mutes, as it was by 518e45d0.

**Found and fixed:** a WHIP source with a nearly empty picture that fell behind was 1.5 to 4 s out of step, in six exports of six.
ffmpeg's first report precedes its stream, so the gateway dropped it, and its next waits for 5,600 bytes. The gateway took that stream for one with no reports, and dated it by arrival, but not the other.
Now any report of a source counts for both. Two exports were then within 100 ms.

**Found and open:** [a failover while a source is behind](variants/late-source-misdated.md).

## Papers and a tab's sound

The classroom refused both, and said why, on 0.6, with new standbys, after a failover to a new relay and one back to 0.6, and at version 3. After the raise both were carried with no reload, also through a kill.
In a new cluster both went on through a pause, two kinds of cut, a drain, a restart of all nodes, a lost quorum and two kills of three. After the other kill, with the host at its worst, the paper stayed on but no unbroken second of it was seen. That was not traced.

## WHIP's sessions

A page in Chromium started 40 sessions, each within 200 ms. It heard of 18 removals and 9 `DELETE`s, each within 60 ms. Four that it closed itself were gone a second later.

`TestASourceResumesWithinThreeSeconds` passed twice with each program while the host took under 10%, with GStreamer's picture back within 1.1 s.
At about 30% it missed its time in five runs of five, by up to 4.4 s. The program of 518e45d0 then missed in one run, passed in two, and had not ended after 70 s in one. The difference was not traced.

## Changed tests

No bound was loosened. Three were expected failures, and are now plain tests.
`TestASourceThatHasFinishedGetsNoMoreDTLS` no longer meets two datagrams that swap. A real path can swap them, and what ffmpeg then does was not tried.
`TestASourceResumesWithinThreeSeconds` now spares each source's first datagram. Its loss is back within about a millisecond, long before the fault, and its bounds are the same. The offer has no candidates, so no gateway could start a source whose checks are all lost.
But that remainder had left the list of open bugs. It is back, with a test.
