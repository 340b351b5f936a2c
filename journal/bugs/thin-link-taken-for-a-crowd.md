# A thin lossy link of one's own was taken for a crowd's

**State.** Fixed, but for the rest that Cost gives. It came with [the crowd's trial](crowd-keeps-queue-full.md), which [groups](../shared-links.md) have replaced.

**Found by.** A model-run outside test under load, which compared this build with ce391a4.

**How it showed.** Pairs on 700 kbit/s with 15% loss had five times the late frames, and some waited 11 to 17 s for a picture.

**Cause.** The first pictures overflowed the link, and that loss was remembered for long enough to start a trial. Loss with no queue must last four times as long, but that went by a round trip measured at low loss, which such a link never has.

**Fix.** A round trip also counts as clean once a queue has been seen and has drained, or if it is under 100 ms. On real processes, in one run each, three such links had 0.35, 1.8 and 0.8% late frames, and ce391a4 had 0.08, 0.9 and 1.1%.

**Test.** `TestAThinLossyLinkOfOnesOwnIsNotTakenForACrowds` in `internal/lab/edgecases`.

**Cost.** Someone who joins behind a full queue with a round trip of under 145 ms starts a trial after 6 s, and not 1.5. Two of the three links are still later than in ce391a4.

**What failed.** The drained queue alone did well in `sim`, from 2.7, 4.3 and 7.4% to 0.7, 2.1 and 2.1%, but left 1.3, 2.8 and 3.0% on real processes. Going by the least round trip gave 0.7, 1.5 and 1.7%. But the tightest crowd then failed its test, probably since those who join behind a full queue have no clean one.
