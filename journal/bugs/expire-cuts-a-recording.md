# Expiry left the end of a lesson, and went by one clock

**State:** fixed. [A lone clock](lone-clock-is-trusted.md) is another bug.

**Found by:** a model-run outside test of recordings, and a model tester for the clock.

**How it showed:** after a recorder's restart, the last 10 of 30 s stayed and were listed as a whole recording. A recorder whose clock was far ahead would have removed everything.

**Cause:** each folder went by its own start, against that machine's time.

**Fix:** a folder goes by its take's start. Later ones go with it if they took up the lesson within ten minutes, with the same people. `--keep-days` uses the earliest of its own clock and three relays'.

**Test:** `TestExpiryTakesAWholeLessonAndNotTheNext` and `TestNoOneClockExpiresARecording` in `internal/egress/recording`.

**Cost:** a recorder removes nothing while no upgraded relay answers.

**What failed:** removing what the manifest lists as one recording would take young lessons from a room that never rests. The command `recordings expire` needs no cluster, so it still goes by the clock of the machine that runs it.
