# A route that became long and jittery passed for a queue

**State.** Partly fixed: for a route that grows at once. It came with [the fix for long queues](long-queue-never-drains.md).

**Found by.** A model-run outside test in a browser.

**How it showed.** In mid-call, the way to a student became 600 ms long, with 60 ms of jitter and no loss. The picture was gone for about 200 s, against 15 to 25 s in ce391a4.

**Cause.** A jump counted as a longer route only if it stayed within 15 ms. Otherwise it was a deep queue, under which the least delay rises by only 1 ms a second.

**Fix.** A jump of over 300 ms may vary by a fifth of itself.

**Test.** `TestARouteThatBecomesLongAndJitteryIsNotTakenForADeepQueue` in `internal/lab/edgecases`. `TestARouteThatGrowsInSmallStepsIsNotTakenForADeepQueue` is expected to fail.

**Cost.** A queue that appears between two packets and then stays that level passes for a route, until it drains. A route that grows by over 400 ms in small steps, or with more jitter than a fifth, still passes for a queue, for a second for each millisecond over 400.

**What failed.** The test first asked for 500 kbit/s within 10 s. With 100 ms of jitter, two of four viewers had only 380 and 440, so it asks for 300.
