# A picture on a lossy link can freeze for over 3 s with no fault

**State:** open.

**Found by:** the audit, which counted such freezes and passed them. A model-run review of loosened checks listed that.

**How it showed:** in 2 of 228 rounds, a stock pion client at up to 15% loss had no decodable frame of someone for over 3 s, on a relay that no fault had hit.

**Cause:** not traced for those two. [In shorter freezes](../generated-faults.md#long-freezes-of-pions-pictures), a viewer who kept needing keyframes got one only every 2 s or so, which is the pace of the limit on keyframe requests. One more lost keyframe then passes 3 s.

**Fix:** none yet.

**Test:** the audit's `freezes` check, which fails the round. `TestShortRoundsFindNothing` reports it as this bug, and fails on a freeze of 10 s, or one of 3 s that has not ended with the round. It seldom shows in those three rounds.

**Cost:** none.

**What failed:** no new attempt was made. Taking a distrusted NACK and a request together as a break halved the freezes of 1.5 s or more.
