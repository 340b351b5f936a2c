# A small burst with a short age limit leaves pictures standing

**State:** partly fixed: for publishers that follow the relay's limit. It stays open for those that follow none, as the audit's do.

**Found by:** the audit, in seed 740170.

**How it showed:** two pictures stood for 4.0 and 3.3 s under `drop 12 A udp`, and in an earlier round one stood for 13.8 s.

**Cause:** not that fault. The room had moved 2.5 s before the first freeze, and its relay was sound. It had a ratio of 0.25, a burst of 4,000 bytes and an age limit of 150 ms, with cameras at 1.5 Mbit/s.
A keyframe there has about 25 packets. At 10 or 15% loss, the bucket holds three resends, and there is time for one try.

- In the first freeze, five keyframes in a row failed. The publisher's allowance was then used up, so the last three requests came a second apart.
- In the second, two failed, and the next came after 2.5 s. That fits [the limit on one viewer's requests](long-freeze-on-a-sound-relay.md), which has gained a reserve since. The record has no RTCP to prove it.
- The 13.8 s have no record. By the script's times they ran on through two restarts of every node.

The relay [slows a publisher](small-budget-resumes-late.md) whose keyframes it cannot repair, but did so only for a ratio below the loss. A higher ratio is no help if the tokens come after the age limit.

**Fix:** it also does so where the age limit is under three round trips, and the burst is under twice what a usual keyframe loses (`Link.NeedsSmallKeyframes`).
In `sim`, with that budget and twelve classes of three at 15% loss, runs with a resume over 3 s fell from 8 of 36 to 1, and the worst from 5.0 to 3.1 s.
Pictures stand for 68% of the time, against 85%, and at 10% loss for 38%, against 55%. So such a budget is still a bad one.

For any publisher, the last three keyframes of its allowance are now kept for a picture that has stood for 0.75 s or has lost its keyframe. Failed tries then follow each other at once, and no more are asked for in all.
A viewer no longer pays double for a keyframe that another lacks too. In `sim`, at 15% loss with publishers that follow no limit, these were the freezes over 3 s in 150 s:

| `ratio`, `burst_bytes`, `max_age_ms` | Eight pairs at 1.5 Mbit/s | Six classes of three at 300 kbit/s, on far links |
| --- | --- | --- |
| 0.6, 4,000, 150 | 54, now 10 | 82, now 18 |
| 0.25, 4,000, 150 | 90, now 31 | 85, now 22 |
| 0.08, 4,000, 400 | 77, now 23 | 59, now 38 |
| 0.25, 4,000, 400 | 0, now 0 | 0, now 1 |

[Believing pion's first NACK](long-freeze-on-a-sound-relay.md) helps the audit's clients further.

**Test:** `TestKeyframesAreKeptForAPictureThatStands` and `TestKeyframesShrinkWhereTokensCannotBeEarnedInTime` in `internal/lab/edgecases`. `TestPicturesResumeInTimeWhereKeyframesOftenFail` there has publishers that follow no limit, and is expected to fail.
Seed 740170 still showed it with the first fix, at 3.1 and 3.6 s. The audit reports it under `resume` or `freezes`, since its rule for `unrepaired` takes this budget for just enough.

**Cost:** such a viewer gets a little over half the video that they did. With publishers that follow no limit, 13 runs of 36 had a late resume, against 9. That may be chance.
Where keyframes are needed about once a second and seldom fail, a picture waits longer for its first try: in the table's last row, the classes' freezes over 2 s rose from 2 to 24.

**What failed:** slowing for a small burst at any age limit took up to half of the rate at 400 ms, where resumes were in time anyway.
Keeping every token for the first picture too gained nothing. At a round trip of 180 ms and an age limit of 400 ms, 2 runs of 10 are late with the fix, as without it.

Three more rules were tried in `sim`, on classes of three at 15% loss whose publishers follow no limit. The budget was 0.25, 4,000 bytes and 150 ms, and the figures are rooms with a freeze of over 3 s in 12 s.

- [Giving a keyframe the tokens first](small-budget-resumes-late.md#publishers-that-follow-no-limit) left 72 of 120, against 70, and pictures stood for 84% of the time, against 81%. A burst of loss needs more tokens at once than the bucket holds.
- Spending the tokens that a full bucket would waste on second copies of a keyframe's packets left 56 to 60 of 100, against 57, with the copy 1, 17 or 35 ms later. Spending any token on them left 78.
  At a ratio of 0.6 it left 26 to 35, against 38, with more late audio and no fewer late resumes.
- [More keyframes, or later first tries](long-freeze-on-a-sound-relay.md), changed nothing.
