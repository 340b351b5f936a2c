# With all cameras off, messages stayed slow

**State:** fixed

**Found by:** A model tester.

**How it showed:** Four members without video each sent 20 messages a second. The relay was killed 14 s into one member's outage, and another's page got no new message for 8 s. No failover is needed: after 0.7 s of congestion on a fast link, messages fell 20 s behind.

**Cause:** Messages get half of what audio leaves of the estimate, for 30 s after any limit. Only video makes the estimate grow again, so they had as little as 16 kbit/s. After a failover, that also had to carry repeats of all that some other member had yet to confirm.

**Fix:** While no video is sent or paused, and no queue stands, the rate beside the audio grows with the square of the time since the last limit. The audio's delay shows when it meets the link's. A client also tells each new relay what it has, and gets no repeats.

`web/test/measure-messages.js --link clean --width 0` gave these, in one run each, with four runs sharing four cores. A cell has the p99 in seconds, and the concealed sound. For the first row the script was changed to cut both downlinks to 50 kbit/s for 0.7 s, 3 s before the load.

| Downlink | Load | Before | Even growth (not kept) | By the square |
| --- | --- | --- | --- | --- |
| Fast, after the hiccup | 60 of 60 bytes a second | 19.7, 0% | 0.08, 0% | 0.08, 0% |
| 250 kbit/s | The same | `timeout` | 0.6, 0.3% | 1.5, 0.2% |
| 200 kbit/s | 16 KiB every 4 s | 23, 1.2% | 5.1, 3.2% | 5.7, 1.1% |
| 300 kbit/s | 16 KiB a second, which does not fit | `timeout` | 17, 1.2% | 23, 0.9% |

**Test:** `TestTheRateBesideAudioRecoversFromALimitByItselfOnlyWithoutVideo` in `internal/media`, and `TestTheNextRelaySendsNobodyWhatTheyHave` in `internal/control/message`.

**Cost:** A flood fills a thin downlink for a moment every few seconds. At 200 kbit/s the sound's buffer was 125 ms, against 93.

**What failed:** Growing by 100 kbit/s each second tripled the concealed sound at 200 kbit/s. Counting a backlog as demand was ruled out, since the channel's datagrams draw no feedback. Loss alone was a wrong guess: without video, `mobile15` had a p99 of 0.4 s before the fix.
