# A Go program's shortest mutes, and its halting catch-ups, were dated wrongly

**State:** fixed, apart from [the most uneven writes](uneven-program-misdated.md).

**Found by:** model testers, [of the export](../export-speed.md) and [of the two ways of dating together](../testers-of-sync.md).

**How it showed,** once each on real processes, in a listener's `Captured` and in the export:

- A program wrote no sound for about 180 ms, and its timestamps stood still. The sound that followed was 180 ms early, for under 4 s.
- A program stalled for 900 ms, wrote nine frames, and stalled for 350 ms more before it caught up. Those frames were 740 ms late, and so were two beeps against their flashes.

**Cause:** a receiver sees only that sound is written later than before. `followMutes` took a step of over 200 ms for a mute, unless a burst followed within 60 ms, or 300 in a recorder.
A smaller step passed for wavering, and a burst that paused for longer was taken to be over.

**Fix** (`internal/client/endpoint/mutes.go`): the wait ends by the writes, and no longer by the clock.
It is over as soon as a burst has taken the step back, so a hiccup costs no wait. It goes on while nothing is written, for up to 600 ms, or 2 s in a recorder. Only writes that gain nothing show a mute, after the same 60 or 300 ms.
A step counts from 25 ms, plus eight times the program's usual lateness, and always from 200 ms.

**Also found:** a report that the Go client made during a stall moved the program's camera, by up to 600 ms for a stall of that length. Such a report now moves nothing, and the client replaces it at once.

| In virtual time, the worst date | Before | After |
| --- | --- | --- |
| Mutes of 40 to 200 ms | Off by the mute | Within 10 ms |
| Five halting catch-ups, after stalls of 0.15 to 3 s | Up to 2 s late | Within 10 ms |

**What failed:** 25 ms for every program. These are 5 minutes of writes that are each late at random, as a live listener gets them:

| Lateness | The worst date, and the wait's p99: before | At 25 ms | As built |
| --- | --- | --- | --- |
| Even, up to 60 ms | 8 ms, none | 51 ms, 74 ms | 8 ms, none |
| Exponential, 15 ms on average | 1 ms, none | 34 ms, 31 ms | 1 ms, none |
| Exponential, 40 ms on average | 107 ms, 92 ms | 111 ms, 197 ms | 56 ms, 70 ms |

**What no receiver can know:** a mute that is no longer than the program's own wavering, and whether a halt that outlasts the wait will be made up for. Until then a mute and a stall are the same packets at the same times.
A program leaves nothing to guess by letting its timestamps run through mutes and saying `SteadySound`.

**Tests:** `TestAProgramsSoundIsDatedAfterTheShortestMute`, `TestAProgramsSoundIsDatedThroughAHaltingCatchUp`, `TestAProgramsWaveringWritesAreNoMutes` and `TestAProgramsUnevenSoundHardlyWaitsToBeDated` in `internal/client/endpoint`. [A model tester](../testers-of-sources.md) measured it on real processes.
