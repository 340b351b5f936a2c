# The picture stepped back when a lossy path returned to the large encoding

**State:** fixed

**Found by:** A log of every frame, made to trace [the flaky test of the cover](cover-test-misreads.md).

**How it showed:** On a lossy path the picture went back by 49 to 100 ms in 4 of 77 runs, each time as the element left the small encoding's own track for the cover. That track is played in a small tile, and when the large encoding stalls before the relay has said how the clocks differ, as after a failover.

**Cause:** The SDK returned to the large encoding once that had moved for 500 ms. But the large one waits for its sound and the small one does not, so it stays behind however long it moves.

**Fix:** The element is paused on the last small picture, and a new cover is made. A cover now counts as showing only once it has a frame that was sent after it was made, which it tells from the large frames' quickest transit. That needs no offset, and holds whatever the buffers are. The way there is closed too: if the large encoding moves again before the element has taken the small one, it is kept.

**Test:** `web/test/cover.test.js` grows a small tile on a lossy path, with no buffer on the small encoding. Without the fix that stepped back in 2 of 4 runs. `web/test/adapt.test.js` has the large encoding that is kept.

**Cost:** At such a return the picture stands still for 300 to 600 ms, where the change of track alone took 50 to 150. It was 1.1 s once on swamped cores, and a hidden tab waits for its next tick. A cover that is in play and knows the offset never does this. Every cover is taken up about one buffer later. Frozen time over a whole lesson was not measured.

**What failed:** Nothing was built on the relay's offset, which is unknown or out at just these times. A tile that shrinks, and a clean path, still change tracks with no such check.
