# A large encoding behind a standing queue can step back, while the offset is missing or wrong

**State:** fixed

**Found by:** Reading the [rule for the order of frames](../frame-order.md). What is left of it has not shown in a browser.

**How it showed:** In virtual time. With no offset, the picture goes back by as long as the large frames wait in a queue that the small ones skip. With a wrong one, it goes back by its error at most.

**Cause:** A queue that neither grows nor shrinks looks like part of the way, so the relay's offset is the only witness. It fails in two cases.

- It is not told yet. Each encoding's first sender report takes about a second, and the next `quality` message up to two more. That starts again on a new relay.
- The sender's page makes its own frames, one of which came late, and Chromium has [stamped the small encoding early](../cover.md#timestamps-that-disagree) since.

**Fix:** [Only the sender's stamps order frames](../frame-order.md#one-exact-witness). Frames carry them, and a page's own frames are stamped once for both encodings.

**Test:** `web/test/merge.test.js`, "no queue takes the picture back". `web/test/cover.test.js` compares the stamps of twin frames. With a clone for the small encoding they were up to 4, 10 and 33 ms apart in three runs, and it failed in each.

**Cost:** A page-made camera's cover has 30 frames a second, and not 15.

**What failed:** The publisher cannot pair its own encoded frames, since Chromium gives them no time of capture.
