# A dead relay's last messages can reach someone who came just after them

**State:** open

**Found by:** A model, by reasoning about [the fix for audiences](admitted-member-gets-earlier-chat.md).

**How it showed:** A relay takes a message and dies within 4 s, before its outcome. Someone is let in or reloads on the next relay before the sender gets there, and receives it. A model tester saw it once on real processes: a member who was let in 0.3 s after a kill got 23 messages from the 3.2 s before it.

**Cause:** The relay had not yet noted that message's audience, so the next cannot tell it from one that was still on its way.

**Fix:** None yet. To try: have a repost say its age, and leave out only clients that came well after that. Or have a relay note at once only those who wait, since an admission is not acknowledged while a sender is with a former owner.

**Test:** `TestAMessageOfARelaysLastMomentReachesNoNewcomer` in `internal/control/message`, which is expected to fail.

**Cost:** None.

**What failed:** Noting each audience at once was ruled out by reasoning. A former owner that has not heard of the move knows too few clients, and its note would have a message confirmed that a newcomer was owed.
