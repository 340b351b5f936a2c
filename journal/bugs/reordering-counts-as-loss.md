# Heavy reordering counts as loss in Chromium

**State:** open.

**Found by:** a model-run outside test in a browser.

**How it showed:** on a lossless 20 Mbit/s link where half of the packets take 60 ms longer, the relay reports 13 to 20% loss. In some runs video falls to 145 to 589 kbit/s.

**Cause:** a miss is taken back when a later report confirms the packet. The stand-in confirms them all. In a trace of Chromium only about half were taken back, which is just the share at which `Path.Reorders` switches. So it flickers, and whenever it is off the misses cut the estimate. Why the others are not confirmed was not traced.

**Fix:** none yet. Besides a lower threshold, misses would have to stop counting as loss while the link reorders.

**Test:** `TestReorderingIsNotReportedAsLoss` in `internal/lab/edgecases`, which stands in for the browser by losing every other report, expected to fail.

**Cost:** none so far.

**What failed:** a threshold of a quarter. Its one run in Chromium kept 1,556 kbit/s, but still reported 13% loss, and one run of two passes without it. That showed too little to keep it.
