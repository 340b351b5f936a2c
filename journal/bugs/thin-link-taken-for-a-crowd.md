# A thin lossy link of one's own was taken for a crowd's

**State.** Partly fixed. On real processes, 2.3% of the frames were still late in one run, against 0.7% in ce391a4. It came with [the crowd's trial](crowd-keeps-queue-full.md).

**Found by.** A model-run outside test under load, which compared this build with ce391a4.

**How it showed.** Pairs on 700 kbit/s with 15% loss had five times the late frames, and some waited 11 to 17 s for a picture.

**Cause.** The first pictures overflowed the link, and that loss was remembered for long enough to start a trial. Loss with no queue must last four times as long, but that went by a round trip measured at low loss, which such a link never has.

**Fix.** A round trip also counts as clean once a queue has been seen and has drained. In `sim`, late frames on three such links fell from 2.7, 4.3 and 7.4% to 0.7, 2.1 and 2.1%. ce391a4 had 0.6, 1.4 and 1.7%.

**Test.** `TestAThinLossyLinkOfOnesOwnIsNotTakenForACrowds` in `internal/lab/edgecases`.

**Cost.** None seen: three crowds on five seeds each lost no sound.

**What failed.** Going by the least round trip gave 0.7, 1.5 and 1.7%. But the tightest crowd then failed its test, probably since those who join behind a full queue have no clean one.
