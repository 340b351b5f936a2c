# A report blames the wrong person, or says that nothing went wrong

**State.** Fixed.

**Found by.** Model-run outside tests and a model tester, at a952c4fe.

**How it showed.** A listener's outage, and that of a student whom nobody was shown, counted as others' trouble. A student who was never let in, or whose device stopped in the waiting room, got "Nothing went wrong". A summary gave a lower worst loss than an incident below it, preferred a long repaired loss to an outage, and called a chosen leave the main trouble.

**Cause.** The diagnosis took everyone but observers for a publisher to all. Samples did not say who waited, and silence was counted only while media was due. The main trouble went largely by duration.

**Fix.** A sample that could trouble others lists those who got nothing of that member, and `sends_video` needs a viewer. A sample says `waiting`, and 8 s without a connectivity check are silence. Causes are ranked by the time that they took from the lesson.

**Test.** `TestASampleSaysWhoWasGettingNothingOfItsMember`, `TestAMemberWithNothingToSendIsSilentOnceTheirChecksStop`, `TestOnlySomeoneWhoseMediaAMemberGotIsBlamed`, `TestASummaryEndsWithWhatMattered`.

**Cost.** Samples that version 0.5 stored lack these facts, and are read as before.
