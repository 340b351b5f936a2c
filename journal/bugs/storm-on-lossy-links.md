# Repairs after an outage pass a shared link's capacity when the access links lose too

**State:** fixed.

**Found by:** `sim`, in [the work on outages](../outages.md#other-storms), and then a model-run outside test on real processes.

**How it showed:** 100 subscribers on `wifi8` behind one link. An outage of 300 ms had it offered 1.38 times its capacity, against the bound of 1.2.

**Cause:** two things. The pace turned gentle later the more a link loses, 125 ms into the silence at 8%, and by then blind copies had made the peak. The gentle pace itself allowed 3.5 copies for each loss, which only a link that loses 15% needs.

**Fix:** the pace is gentle once feedback is 30 ms overdue, on any link. It allows 1.25 + 15 *p* copies for each loss.

**Test:** `TestRepairsAfterAnOutageFitASharedLinkWhoseAccessLinksLoseToo` in `internal/lab/edgecases`. The peak is 1.16 in `sim`, and late frames fell from 3.9 to 2.5%.

**Cost:** late frames on `mobile15` rose by about a tenth of a point, from 1.6 to 1.7% with loss downstream only.

**What failed:** the earlier onset alone left 1.23. With 2 + 10 *p* copies it was 1.18 on average, and over 1.2 on one seed. With 2.5 copies at any loss the peak was 1.17, but `mobile15` went to 1.9%.
