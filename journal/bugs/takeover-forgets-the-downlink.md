# A new owner starts every downlink from nothing

**State:** fixed.

**Found by:** two model-run outside tests, one of resuming and one under load.

**How it showed:** after a plain crash or drain, a student on 2.5 Mbit/s in a class of eight lost the tutor's picture for 6 to over 29 s.
A link that 36 students shared at 0.4 of their need was offered 2.4 times its capacity, and 3.4% of the run's sound was late.

**Cause:** the standbys were told of each uplink, and of no downlink. So the new owner started every video on its top rung at 1.6 times the demand, flooded the link, and then paused them all.
[The tutor's did not return](barely-fitting-video-stays-paused.md), and [some resumes were late for another reason](falling-share-raises-the-rate.md).

**Fix:** `media.Downlink` has a short link's estimate and the videos that it holds back. The owner mirrors it when either has changed, at most once in 2 s, and not during an outage, which may be its own.
The new owner starts from it. For 2 s, while keyframes inflate the rates, it lowers nothing, and raises only on a probe. A standby of an earlier release ignores the field.

**Test:** `takeover_test.go` in `internal/lab/edgecases`, on `sim`'s new `Takeover`, and `TestStandbysLearnOfAShortDownlink…` in `internal/control/lesson`.
On real processes, the slow student's longest standstill in five crashes was 0.51 s. The shared link's peak was 1.16, and 0.55% of the sound was late, which is about the gaps themselves.

**Cost:** one more call to the standbys for a room, each 2 s at most, while one of its short links changes. A link that has become short in the last 2 s is not yet known there.

**What failed:**

- Passing on the bare estimate. Media that has been slowed lets it grow untested, to 3.2 Mbit/s on a link of 2. That lost a third of the first second's packets, and 6 of 16 simulated takeovers had a resume of over 3 s. With the estimate capped by the last limit, none had.
- Slower growth of the estimate in those 2 s. It gained nothing: 2 of 16 runs were late with it, and none without.
