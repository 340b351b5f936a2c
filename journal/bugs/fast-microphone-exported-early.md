# A fast microphone was exported ahead of its picture

**State:** fixed. No release had it.

**Found by:** a model tester, in the fix of [stalled speech](../late-sound.md), with made-up segments.

**How it showed:** unbroken sound from a clock that ran 1% fast was moved 600 ms early.

**Cause:** the export took any overlap that added up to 200 ms within a minute for the end of a queue.

**Fix:** an overlap must exceed that by 3% of the sound that it is in. A smaller one stays in step, and [is mixed in](recording-briefly-out-of-step.md#dropped-sound-and-breaks-that-no-gap-listed).

**Test:** `TestAFastMicrophonesSoundIsNotTakenForAQueues`.
