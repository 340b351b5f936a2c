# A relay that had been cut off had the next lesson recorded as the one before

**State:** fixed by a4fe2285.

**Found by:** [a model tester](../last-check-of-0.7.md), once, on b3e0ca5a.

**How it showed:** a recorded room's owner was cut off for about 7 s. Meanwhile its lesson was ended at the heir, and the next began. As the cut healed, a second recorder replaced the right one.
It stored 18 frames of the new lesson, 0.2 s of three members, in a folder of the earlier one. By reading, the earlier lesson's export could show them, and an erasure of the new one would miss them.

**Cause:** the former owner answered a recorder's poll from its old record, with a token that was good for any lesson of the room.

**Fix:** [the token names the lesson](../one-lesson-one-recording.md).

**Test:** `TestARecorderEntersOnlyTheLessonOfItsToken` in `internal/control/lesson`.

A recorder that was connected still stayed between lessons, which is [another bug](recorder-outlasts-its-lesson.md). Nodes of 0.6 and 0.7 ignore the token's lesson.

**What failed:** 44 runs of a script with these steps did not repeat it on the builds that had the bug. The poll must probably reach the relay before any news of the takeover does. So real processes have not confirmed the fix.
