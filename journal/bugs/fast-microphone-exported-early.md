# A fast microphone was exported ahead of its picture

**State:** fixed. No release had it.

**Found by:** a model tester, in the fix of [stalled speech](stalled-speech-not-exported.md), with made-up segments.

**How it showed:** unbroken sound from a clock that ran 1% fast was moved 600 ms early.

**Cause:** the export took any overlap that added up to 200 ms within a minute for the end of a queue.

**Fix:** an overlap must also be 3% of the sound that it is in. A smaller one loses a packet now and then, and stays in step.

**Test:** `TestAFastMicrophonesSoundIsNotTakenForAQueues`.

**Cost:** a queue that empties more slowly than that loses up to 3% of its packets in the export.
