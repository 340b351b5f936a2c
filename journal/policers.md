# Finding a policer on an uplink

[The cap for an overload](overload.md#policers) has since cured a plain client, and most late frames behind a bucket of one packet. The figures here are from before it.

**Found by:** `sim`, in [the work on uplinks](uplink.md).

**How it showed:** behind a policer of 800 kbit/s, 16% of the frames are late, the resends are 1.3 times the first sends, and the picture has 215 kbit/s.

**Cause:** the uplink is measured by queues and trains of packets, and a policer makes neither.

**Fix:** `internal/media/bwe/policer.go`, [below](#even-arrivals).

**Test:** `TestAPublisherIsSlowedToItsPolicersRate` in `internal/lab/edgecases`.

**Cost:** none so far.

**What failed:** a rule that cut the limit to 0.8 of what arrived after two seconds of 30% loss, went on while a tenth was lost, and gave up if the loss did not halve. Late frames fell from 16 to 2.6% at 168 kbit/s. But behind a policer of 3 Mbit/s, where no frame had been late, video fell from 1,386 to 604 kbit/s, and long bursts of random loss cost 5%. Cutting only after packets were lost for good left no frame late, but only 112 kbit/s of 215. It still cost the 3 Mbit/s link 14%, and a link with 35% of random loss 28%. Neither was kept. The emulated policer holds one packet at that rate, so any frame of two loses one.
In a later trace it still dropped about 30% of the packets with the media at 450 to 550 kbit/s, well under its 800. So finding its rate would not meet the test: the bursts are what it drops.

## Even arrivals

Those attempts had only that one policer to go by. A deeper bucket, which scenarios can now set, was worse: nothing limited the publisher, and its resends took most of the tokens.
An empty bucket lets bytes through at a constant rate, to within a packet, and a radio does not. So a second of heavy loss with such arrivals sets the link's rate, on trial for 3 s.

`sim`, three new seeds of four lessons. Entries are frozen %; kbit/s. No browser has been behind a policer.

| Rate | Bucket of 200 ms, before | After | 60 ms, before | After | 10 ms, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 500 kbit/s | 11.0; 91 | 0.9; 274 | 8.1; 102 | 2.4; 221 | 9.8; 146 | 3.6; 158 |
| 800 kbit/s | 19.6; 173 | 0.1; 556 | 21.5; 157 | 0.4; 496 | 7.7; 270 | 3.4; **208** |
| 1.5 Mbit/s | 22.4; 294 | 2.3; 968 | 18.7; 245 | 0.5; 1,117 | 12.7; 393 | 5.6; **304** |
| 1.1 Mbit/s with 5% loss | 15.8; 223 | 3.1; 476 | 19.2; 197 | 5.3; 438 | 13.7; 117 | 3.3; 141 |
| 700 kbit/s, a plain client | 40.1; 239 | 13.7; 403 | 37.5; 233 | 17.4; 374 | 41.8; 209 | 26.2; 275 |

A policer of 3 Mbit/s and five uplinks with 15 to 35% of random loss did not move at all. The plain client's longest stop grew from about 7 s to 11, which was not traced.
Behind the bucket of 10 ms, late frames of the large encoding rose from 1.8 to 2.9%, as medians of 20 seeds. Four lessons met the test's 2% on about half of the seeds, before and after, so it now plays 32.

Without the wait for a late repair, the policer of 3 Mbit/s and 10 ms fell from 1,387 to 883 kbit/s. Asking that the rate had once passed with no loss did not tell the small buckets from the others.
