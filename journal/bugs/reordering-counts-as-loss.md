# Heavy reordering counted as loss in Chromium

**State:** fixed.

**Found by:** a model-run outside test in a browser.

**How it showed:** on a lossless 20 Mbit/s link where half of the packets take 60 ms longer, the relay reported 13 to 20% loss. In some runs video fell to 145 to 589 kbit/s.

**Cause:** from 4% loss the relay asks for reports, beginning at the first number that none has covered. Chromium then forgets all earlier arrivals, and so never tells of the packets that came late. The false loss kept the requests going. A lost report hid late arrivals in the same way.

**Fix:** on a link that has reordered, a request reaches back over the recent misses. Where overtaking is common, the misses that were open when a report was lost are not counted, [unless the next tells of them](reordering-with-loss.md). In Chromium the same link then showed no loss and 2,280 kbit/s, against 17% and 951.

**Test:** `TestReorderingIsNotReportedAsLoss` in `internal/lab/edgecases`.

**Cost:** longer reports on such a link. Where it also loses packets and reports, its loss reads somewhat low.

**What failed:** a threshold of a quarter for `Path.Reorders`, which still reported 13%. Asking for reports whenever they were being lost. Finding a lost report by the gap that it leaves, since on such a link the next one reaches back over it: the report's own count shows it.
