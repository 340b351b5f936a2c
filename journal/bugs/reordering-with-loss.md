# Links that both lose and reorder froze more than before

**State.** Fixed.

**Found by.** A model-run outside test under load, which compared this build with ce391a4.

**How it showed.** In `sim`, with 8% loss and a quarter of the packets 30 ms late, 11.8% of the time was frozen, against 7.6%. With 15% loss and half of them 60 ms late, 47% of the frames were late, against 11%.

**Cause.** Two. After a lost report, [open misses were not counted](reordering-counts-as-loss.md), though the next report told of them again, so real loss read low. And packets that were only overtaken counted as a crowd's runs of loss, so its trial never ended.

**Fix.** Only misses that the next report leaves out are taken back. Where over an eighth of the misses still come, none counts towards a crowd. The figures are now 7.8% and 4.3%.

**Test.** `TestALinkThatLosesAndReordersIsRepairedAndNotTakenForACrowds` in `internal/lab/edgecases`.

**Cost.** A crowd on a link that reorders so much gets no trial, as in ce391a4.

**What failed.** Taking back nothing, or the mean number of late arrivals in a report: a lossless link with every other report lost then read 20%.
