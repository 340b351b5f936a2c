# After a failover, a send failed for someone who came later

**State:** fixed where the next owner was told of the coming, and for a message that is older than the member's page by more than a round trip. It came with [the fix that keeps earlier messages from newcomers](last-messages-reach-newcomers.md), and no release has it.
Open at an owner that then tells no standby, because it is cut off or dies at once: for the half second before an admission, and from a round trip before a page's first dial until about its coming. A client that does not tell its own age keeps the whole doubt.

**Found by:** a model tester of that fix, in a round of chat, reloads and faults that version 0.5 passes.

**How it showed:** in three runs, one to five sends of about 11,000 failed as `undelivered`, and named the tutor. They were to everyone. No message was lost or leaked. With the fix, three runs in a row had none, and so did a second tester's. Two later runs on a swamped machine had six and five, all within 2 s of a cut or a pause. Their records were not kept, but the open case gives the same.
On a busy machine, a member was let in 80 ms after the owner was paused, and about a second before the room moved. The six sends of the 130 ms before that failed and named them. Version 0.5 let those six succeed, and gave them to that member, who had been waiting.
So the answer is true, since the member lacks them, but needless, since they were not owed them. No send failed if the member came after the move, or if the owner was only cut off from the other nodes, in one try each.

A round with 13 faults had no such failure. On version 0.5, with the same seed and 12 faults, 13 messages reached newcomers and 21 confirmed ones were missed.
In another round one send failed because the tutor left 20 ms after it, which [the manual](../../docs/messages.md#failures) allows.

**Cause:** a new owner knew only the latest time at which someone came to the old one, since a mirror or a stay may be late.
So it could not rule out that they were there when a pending message was sent, however long before that was. It did not deliver it, and said so.

**Fix:** mirrors carry the age of each coming of the last 30 s. They are dated by the standby's own clock: its reading in its last reply, plus the time since the owner got that. So the standby's date is early by a round trip, and never late.
A member's only stay in the record bounds their coming too, to the half second by which clocks may differ.

Before a relay names a member whom it doubts, it asks their client for its own age. It counts back from its question, so a delay makes the page look older, never younger. A reload used to fail every pending message of up to 30 s before it.

**Test:** `TestAStandbyKnowsWhichMessagesAreFromBeforeSomeoneCame`, `TestASlowMirrorMakesNoSendSucceedThatANewcomerHasMissed` and `TestAfterAMoveNoSendFailsForOneWhoJoinedSecondsLater` in `internal/control/lesson`.
For the page's age, `TestNoSendFailsForOneWhoReloadedAtAnOwnerThatToldNoStandby` there and `TestAPagesOwnAgeSparesASenderOnlyWhatThePageWasNotOwed` in `internal/control/message`. No real processes were made to meet that case.
`TestNoSendFailsForOneWhoWasLetInJustAsTheOwnerFailed` is expected to fail.

**Cost:** a few dozen bytes in a mirror and its reply. Older relays ignore them. A doubted message waits for that member's answer, like any message to them, and holds back its sender's later ones to them.

**What failed:** all on paper. The time of day in a mirror leaves half a second of doubt, which a busy chat always meets. An age alone is late by the call's delay, so a paused standby would skip a newcomer in silence.
The age in a new page's dial, and its predecessor's `leave`, may each have been delayed. So may a standby's copy of an admission, which the owner may have applied and acknowledged before.

**Why the rest stays open:** the next owner cannot tell a message from just before a coming from one just after it. To deliver it may leak, and to skip it in silence may lose it. Only an admission that waited for the standbys, or closer clocks, would narrow that.
