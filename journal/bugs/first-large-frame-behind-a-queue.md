# A large encoding behind a standing queue can step back, while the offset is missing or wrong

**State:** open

**Found by:** Reading the [rule for the order of frames](../frame-order.md). What is left of it has not shown in a browser.

**How it showed:** In virtual time. With no offset, the picture goes back by as long as the large frames wait in a queue that the small ones skip. With a wrong one, it goes back by its error at most.

**Cause:** A queue that neither grows nor shrinks looks like part of the way, so the relay's offset is the only witness. It fails in two cases.

- It is not told yet. Each encoding's first sender report takes about a second, and the next `quality` message up to two more. That starts again on a new relay.
- The sender's page makes its own frames, one of which came late, and Chromium has [stamped the small encoding early](../cover.md#timestamps-that-disagree) since.

**Fix:** None for those two. A sender short of CPU, and encodings that were never sent together, are [fixed](../frame-order.md#a-sender-that-is-short-of-cpu). The relay could shorten the first case by telling the offset as soon as it has it.

**Test:** `web/test/merge.test.js`: the two tests after "behind a standing queue", expected to fail.

**Cost:** None.

**What failed:** The publisher cannot pair its own encoded frames, since Chromium gives them no time of capture.
