# A plain publisher on a thin uplink resumes late

**State:** fixed.

**Found by:** `bench`, in [the work on uplinks](../uplink.md#a-thin-uplink-through-a-takeover).

**How it showed:** on 500 kbit/s, 25 resumes in three runs took over 3 s, and up to 12 s. The SDK in Chromium is not affected.

**Cause:** such a client makes its first keyframe for its full rate, before the relay's limit reaches it. It sends that at 2.5 times the limit, which is twice what the uplink carries, and its resends overflow too. The relay then fetched up to 60 missing packets, three in a round trip, before it asked for another keyframe. If the limit's report was lost, the first request brought a second keyframe as large.

**Fix:** until its viewers have the picture, a new connection on a thin uplink is told 0.4 of it, so that its pace fits. Missing packets that would take over 0.4 s are given up for a keyframe. A request for a keyframe carries a new limit with it. In `sim`, lessons over 3 s fell from 45 of 300 to none on 500 kbit/s, where the worst took 2.9 s, and from 27 to none on 800.

**Test:** `TestPicturesResumeInTimeThoughTheirFirstKeyframesFail` in `internal/lab/edgecases`.

**Cost:** the first second or two of such a picture have 0.4 of the rate, with the SDK too.

**What failed:** these give the worst resume of 30 lessons, on each of four seeds. None met the 3 s, so none was kept.

| Change | Seconds |
| --- | --- |
| None | 4.2 to 8.8 |
| The inherited estimate also stands for the link's rate | 4.2 to 6.7 |
| The new owner starts from half of that estimate | 4.0 to 4.2 |
| A newcomer's keyframe is not waited for as a costly one | 2.9 to 4.4 |
| The last two together | 3.4 to 3.5 |

Giving up the backlog without the lower limit left 9 to 33 of 300 late. The lower limit without it left 4.

On real relays, with two pauses and a kill, twelve such pairs resumed in 2.1 s at worst, against 4.1 s before.
