# A Go program that writes unevenly can be misdated

**State:** open. It is what [the fix for mutes and stalls](mute-or-stall.md) leaves. [A model tester](../testers-of-sources.md) measured it on real processes, on a starved machine.

| The program's sound | The recording's dates |
| --- | --- |
| Wavers by 60 ms, and is muted for 120 | 115 ms early for 2 to 3 s. With no wavering but the machine's, one of six such mutes was so for 7 s. |
| Stalls for 0.9 s, writes ten frames, and halts for 2.5 s | 700 ms late for 3.6 s |
| Stalls for 1.5 s, and catches up by 20% | 0.6 to 1 s late until it has caught up. With even writes that takes a catch-up of over 10 s. |

Its camera was meanwhile up to 520 ms early, for a second or two, also in the export.

**Cause:** a receiver cannot tell a mute from a stall until the stall is made up for, and waits only so long. A camera is dated at least as far before its arrival as its sound.

**Workaround:** let timestamps run through mutes, and set `SteadySound`.

**Test:** `TestAProgramsSoundIsDatedThroughASlowCatchUpAndALongHalt` in `internal/client/endpoint`.
