# A picture on a lossy link can freeze for over 3 s with no fault

**State:** partly fixed: for a break that the relay knows of, and for pion's NACKs. It stays open under [a small burst with a short age limit](small-burst-and-short-age.md).

**Found by:** the audit, which counted such freezes and passed them. A model-run review of loosened checks listed that.

**How it showed:** in 2 of 228 rounds, a stock pion client at up to 15% loss had no decodable frame of someone for over 3 s, on a relay that no fault had hit.

**Cause:** not traced for those two. [In shorter freezes](../generated-faults.md#long-freezes-of-pions-pictures), a viewer who kept needing keyframes got one only every 2 s or so, which is the pace of the limit on keyframe requests. One more lost keyframe then passes 3 s.

`sim` shows that in a class of three at 15% loss in bursts of 80 ms.

**Fix:** a small reserve of keyframes, for a picture that has been broken for 0.6 s or whose keyframe has failed. In 40 lessons of a minute, freezes of 2 s or more fell from 10 to none. For a viewer whose NACKs are distrusted, as pion's are, they fell from 15 to 2, and those over 3 s from 4 to 1. In those, the report on the packet is lost, and so is the viewer's request for a keyframe, which it repeats only after 1.2 s.

Seed 750056 showed a second cause, with six freezes in a round: a ratio of 0.6, a burst of 4,000 bytes and an age limit of 150 ms. pion goes on NACKing a packet that has come as RTX, so none of its NACKs was believed.
Its reports come every 100 ms, which was often too late for a resend. False NACKs of resent packets now discredit only NACKs of such packets.
With pion pairs at 15% loss under three such budgets, that alone took freezes over 3 s from 33 to 8 in 400 s of picture. With the other changes it was 9.
Seed 750056 then passed once, and failed once with freezes of 3.0 and 4.7 s.

**Test:** `TestFalseNACKsOfResentPacketsDiscreditOnlyTheirKind` in `internal/media/repair`, and `TestAViewerWhoKeepsNeedingKeyframesDoesNotWaitSecondsForEachTry` in `internal/lab/edgecases`. The audit's `freezes` check fails a round for what is left. `TestShortRoundsFindNothing` reports it as this bug, and fails on a freeze of 10 s, or one of 3 s that has not ended with the round.

**Cost:** one viewer can cost the others 0.7 keyframes a second, against 0.5. In those lessons keyframes rose by 5%.

**What failed:** rescuing only a picture whose keyframe had failed left freezes of up to 3 s. Taking a distrusted NACK and a request together as a break had halved the freezes of 1.5 s or more.

Two changes to the allowance were tried in `sim`, on 50 classes of three for 40 s at 15% loss, with the budget of seed 750056. A class's longest freeze was 4.1 s on average.
It was 4.2 s when the reserve also paid for any failed keyframe once the allowance was empty, and 4.1 s when a first try waited 1.1 s for a low allowance. Both together gave 4.1 s.
With the default budget, 200 such classes had no freeze of over 1.5 s in 12 s.
