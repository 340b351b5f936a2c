# A queue of over 1.2 s never drains

**State:** fixed.

**Found by:** two model-run outside tests, one under load and one of the browser SDK.

**How it showed:** downloads filled a buffer of 3 s on 1 Mbit/s for 50 s, and ended. The relay then kept the buffer full by itself, and no sound or frame was on time again.
A link that stalled for 1.5 s and came back at 400 kbit/s was offered four times its rate for good, while `quality` said `good`.

**Cause:** four steps, each of which sent more.

1. A send was forgotten after 1.2 s, so behind a longer queue every report was invalid.
2. The relay then took the viewer for one who sends no reports, and resumed every paused video untested.
3. With no cut for 30 s, the estimate rose to 1.6 times the demand.
4. Even with the reports read, a queue that outlasted 20 s would pass for the link's own delay.

**Fix:**

- A send waits 10 s for its report, so the estimator sees such a queue as it is. A report that is later still keeps the link dark.
- While the queue and the round trip are both over 400 ms, the least delay is kept, and rises by only 1 ms a second.
- A connection whose least round trip is over 1.2 s began behind a queue. It gets the least estimate until that has drained.
- A viewer who has ever reported gets no paused video back without a probe, though its reports stop.

**Test:** `deep_queue_test.go` and `TestASubscriberWhoStopsReportingIsSentNoVideoThatDidNotFit`, in `internal/lab/edgecases`. Late audio over 100 s, with downloads in the first 50, in `sim`:

| Buffer | Before | After |
| --- | --- | --- |
| 2 s | 92% | 51% |
| 3 s | 100% | 53% |
| 15 s | 100% | 66% |

**Cost:** a route whose own round trip is over 1.2 s gets sound only. Behind a download's queue of over 400 ms, video stays thin or paused, where it came late before: with a buffer of 700 ms, the run's mean fell from 396 to 344 kbit/s.
A viewer who never reports holds up to 4,096 sends, which is 64 kB.

**What failed:** nothing was undone. The test's own suggestion, to keep the link dark on every late report, was not taken. It would also stop the video of a viewer whose downlink is clear, and whose reports wait behind an upload.
