# Steering and repairing the publisher's link

## The problem

Told the truth about 15% loss through transport-wide feedback, Chromium sinks from 1,500 to 50–500 kbit/s. Hiding the
loss in that feedback keeps the rate but stops its resends: 51 to 92 frames decoded, against 896.

## The choice

Do not offer transport-wide feedback on the publishing m-lines at all. The relay estimates the uplink from
`abs-send-time` with the downlink's delay meter, sends REMB, and reports only unrepaired loss. It also saves 16
packets a second per publisher.

Chromium then kept 1,448 to 1,504 kbit/s on `mobile15`. On an uplink cut to 800 kbit/s it fell to 385–530, and was back at
1,500 within 8 s of the link's return. That used only about 60% of the link, until [its own rate was measured](#the-links-own-rate).

## Repair

Late frames in `sim`, with `mobile15` on both legs:

| Option | Late |
| --- | --- |
| Repeat NACKs every 20 ms | 8.5% |
| Every 10 ms | 8.1% |
| A later version of the same | 7.2% |
| That, and NACK the packets that are due once the uplink has been quiet for 40, 30 or 22 ms | 5.5, 5.2, 5.1% |

Waiting for the gap adds the burst's length to every repair. A browser ignores a NACK for what it has not sent, so a wrong
guess is cheap. We took 26 ms, just over audio's interval plus jitter.

Real Chromium is worse on this leg than the stand-ins, 6.0% against 4.3%. It sends each frame as one burst, where the
scenario format prescribes even pacing.

## What went wrong

- Repeats every 10 ms built a backlog of resends in the yardstick's publisher, which the stand-ins never showed. Over 100 stale resends
  in a row then passed for a restarted numbering, and cost one to three of 80 publishers their connection. Now only originals count,
  and each missing packet adds 1 ms between repeats: 5.5 and 6.7% late under the yardstick against 8.9 and 7.5%, for 5.2% against 4.9% in `sim`.
- Those early NACKs broke the age promise under overload. The kernel had dropped an original, its resend came ahead of any
  later packet, and was dated at its own arrival. Now a packet that the relay may itself have dropped is dated from the
  last packet before the drop. The same rule covers packets dropped for their rate, after a pause, and from an unproved address.
- On an uplink that is really too small, eager NACKs fed the queue that lost the packets. Asking once, and cutting sooner,
  took late frames in `rfc8867-feedback` from 2.5% to 1.6%.

## A thin uplink through a takeover

A kill added to a lesson whose tutor has 800 kbit/s up broke the 3 s. In `bench`, with 36 such lessons at 500 and 800 kbit/s, the median resume was 6.6 to 7.0 s.
Each new connection began at 1.5 Mbit/s, and the relay then took up to 10 s to get a whole keyframe.

A trace showed a link that stayed full while the limit stood well under its rate. There were two causes. A packet takes 12 ms on such a wire, which the delay meter took for jitter, and its allowance
hid 40 ms of a 100 ms queue. And resends come on top of the limit, at 38% of the media.

Late frames of `thin-uplinks` in `sim`, on three seeds:

| | 550 kbit/s | 1 Mbit/s |
| --- | --- | --- |
| Before | 24 to 33% | 50 to 53% |
| The limit leaves out the resends | 9 to 16% | 28 to 32% |
| A queue that every packet of 100 ms has waited in gets no allowance | 3.7 to 6.8% | 0.5 to 0.6% |
| **Both** | 0.8 to 1.1% | 0.2 to 0.5% |

With the stand-in's frames more evenly timed, as an idle Chromium's are, the first column is 0.9 to 2.5% over eight seeds of 60 lessons. One collapse in 20 lessons had been enough to miss the scenario's 2.5%, so it now has 60.

The standbys now also get the owner's estimate when it is under 2 Mbit/s, and a new owner sends it in its first packet. That alone took the median resume to 0.5 s, and left a tail of 20 s. With all three,
the worst in three runs at 800 kbit/s was 1.8 s. At 500 kbit/s, 25 resumes were still late in those runs, by up to 12 s. With the scenario's plain client in place of the SDK's stand-in, one class at 800 kbit/s was late too.
Such a link still collapses now and then with no fault, and a join on it can take 10 s. Turning off the test for a longer route changed little. None of this was run in a browser.

## The link's own rate

**Problem.** In real Chromium, a tutor on a clean 800 kbit/s uplink froze 5% of the time at 31.6 dB, and used 620 kbit/s. The estimate knew only queues, so it grew until it
made one, overflowed, and then fell far below the link. Slides on a clean 4 Mbit/s uplink were cut to between 46 and 336 kbit/s the same way. A burst had been taken for a rate.

**The choice.** Chromium sends each frame as a burst, so the relay gets a free packet train 30 times a second. Their spacing gives the link's rate within 2% from the first keyframe on.
The estimate stays there, and returns there as soon as a queue has gone.

Each rule was taken out by itself in `sim`, with the SDK's stand-in before it had a cover, on two seeds of eight pairs. Entries are late frames %; frozen %; kbit/s.

| Taken out | Link | With everything | Without it |
| --- | --- | --- | --- |
| The trains | 500 kbit/s | 0; 0; 338 | 1.0; 2.2; 336 |
| | 800 kbit/s, 200 ms round trip | 0; 0.1; 599 | 4.1; 7.8; 578 |
| | 800 kbit/s, 50 ms of buffer | 0; 0.3; 586 | 91; 94; 63 |
| Believing them at a queue of 25 ms, not 60 | 500 kbit/s | 0; 0; 338 | 5.7; 6.5; 323 |
| The quick return | 500 kbit/s that grows to 4 Mbit/s | 0; 0; 1,304 | 0; 0; 1,226 |
| Creeping above them by 2% a second | 500 kbit/s | 0; 0; 338 | 0; 0; 298 |
| Leaving out audio and feedback | 500 kbit/s | 0; 0; 338, at a delay of 50 ms | 0.2; 1.2; 365, at 102 ms |
| Room for resends, as much as is lost | 800 kbit/s at 15% loss | 2.5; 9.2; 349 | 5.6; 14.8; 396 |
| Asking for few packets at a time | Slides on 500 kbit/s | 3 keyframes a minute; 56% resent | 12; 266% |
| No keyframe on a guess under 1.2 Mbit/s | 800 kbit/s at 15% loss | 1.1; 7.6; no keyframes | 2.5; 9.2; 11 a minute |

The creep was meant only as an escape from a reading that jitter has made too low. It turned out to be worth 10% of the rate, because it lets the queue find the last of the link.

**In Chromium,** on 800 kbit/s. Each line is a later build, and runs are 30 to 50 s.

| Build | Runs | Frozen % | dB | Keyframes a minute |
| --- | --- | --- | --- | --- |
| Before | 6 | 0.9 to 7.7 | 31.4 to 31.9 | 2.4 to 7.2 |
| Trains alone | 2 | 4.8 and 0 | 32.0 and 34.0 | 6 and 0 |
| With the quick return, and a rising limit sent early | 8 | 0 to 1.0 | 33.4 to 34.0 | 0 to 2.4 |
| Without sending it early | 4 | 0 to 4.3 | 31.9 to 34.0 | 0 to 6 |
| With that again, no keyframe on a guess, and overflow not counted as loss | 6 | 0 | 33.4 to 34.0 | 0 to 2 |
| The last build, with the cover, on fresh seeds | 6 | 0 to 0.5 | 32.1 to 33.3 | 1.2 to 2.4 |

The last row is 0.8 dB below the one before, since the first seconds now take the encoder down to 360 lines, from which it needs 35 s to return. [Below](#the-first-seconds-on-a-thin-uplink) is why.

The earlier bad runs all had one cause. The encoder raises its own resolution, that keyframe overflows the link, and the limit dips. If the dip lasts a second, the encoder gives
the lines up again, and tries once more 30 s later. `sim` shows none of this, since its encoder has no such ladder. It made me delete the early sending as useless, and the browser made me put it back.

**A wrong belief.** The section above says that resends come on top of the limit. That was true only of our stand-in. Chromium takes its resends out of its encoder's rate, up to half: at a limit of 150 kbit/s
its target fell to 37. So the relay had been subtracting them twice. The stand-in now does as Chromium does.

**What gained nothing,** and was deleted again: also measuring packets that left faster than the known rate; a floor on the limit at which no burst outruns the link; and adding the queue to the time between NACKs.

**A takeover on 500 kbit/s,** in Chromium, four runs each. The longest gap is the resume. Frozen is of the 20 s around it.

| | Longest gap, s | Frozen % |
| --- | --- | --- |
| The rules above | 1.1 to 4.0 | 11 to 28 |
| The SDK opens the new connection at three quarters of the uplink | 1.0 to 1.2 | 18 to 29 |
| **It opens it at 360 lines instead** | 0.8 to 0.9 | 4 to 6 |

A new encoder starts at 720p whatever its rate, and then spends 9 s and two more keyframes coming down. I had expected a low rate to make it start smaller, as it does when that rate is negotiated. Set later, it did not.
The price of 360 lines is that the encoder takes one more step down, to 270, before it recovers: 29.7 dB in those 20 s against 30.6.

**What is left.** Jitter of 10 ms makes a 4 Mbit/s link read 2.3 under thin media. So a reading counts as a limit only once a queue has shown. A policer makes no trains and no queue, and has [a rule of its own](bugs/policed-uplink.md).

## A muted publisher

The relay asks for packets that are due after 26 ms of quiet. A muted Chromium is that quiet between any two frames, and the NACK then arrived just after the next frame had left.
Now quiet counts only if audio was coming, or a frame is unfinished. Resends on `wifi8` in `sim`, where 8% is lost:

| | Microphone on | Muted | Muted, at 15 frames a second |
| --- | --- | --- | --- |
| Before | 10.2% | 12.5% | 34% |
| After | 10.2% | 10.5% | 12.3% |

In Chromium at 30 frames a second, two runs each, it resent 14 and 16% before, and 13% after. The link loses a resend as often as anything else, so about 9% is the least.

A muted publisher's picture freezes a little more for it: 1.2% against 0.9% on `wifi8`, and 11.8% against 9.9% on `mobile15`, without a cover.

## A short round trip for a lossy publisher

Chromium resends a packet once in a round trip, so at 150 ms only two tries fit the age limit. It learns that round trip from our receiver reports. Above 4% of loss
the relay overstates their delay, so that it reads 60 ms and answers more of the repeated NACKs. No packet is rewritten, and no token is spent.

In `sim` without a cover, as late frames %; keyframes a minute; the publisher's resends %:

| Told | 15% at 70 ms | 15% at 150 ms | 8% at 120 ms, both legs | 15% at 70 ms, both legs |
| --- | --- | --- | --- | --- |
| The truth | 1.4; 6.3; 23 | 8.6; 32; 24 | 1.8; 8.0; 12 | 7.1; 28; 25 |
| **60 ms** | 0.9; 4.3; 33 | 4.1; 17; 50 | 1.2; 5.3; 21 | 6.5; 27; 34 |
| 40 ms | 0.9; 4.6; 42 | 5.4; 19; 65 | 1.4; 5.1; 28 | 7.1; 27; 42 |
| 60 ms, used only once a first resend has failed | 1.2; 5.0; 31 | 6.5; 32; 37 | 1.4; 6.9; 16 | 6.6; 27; 32 |

A trial in Chromium with the cover, on six seeds, took freezes at 150 ms from 4.0 to 2.2% for 0.3 dB, and at 70 ms from 0.54 to 0.24% for 0.1 dB.
It is off on an uplink of under 3 Mbit/s, which has no room for the copies. It is also off unless the way down loses as much, because that figure leaves out outages:
going by the uplink's loss alone, a shared link took 1.3 s to recover from one, against 0.8.

## A far publisher with little loss

At 2% loss on both legs and 150 ms on each, one resend is in time and a second is not. `distance` left 0.057% of those frames late against a bound of 0.1, and an earlier build missed on one seed in four.
Telling such a publisher a short round trip from a third of the usual loss gave 0.016%, as the median of 16 seeds in `sim`. It doubles its resends, to 5%. Asking its viewer for reports gave 0.049%, and a third of the accepted risk 0.039%. No real browser has played this.

## The first seconds on a thin uplink

On 800 kbit/s, the first keyframe overflows the queue within 100 ms, before any queue has lasted long enough to count. The relay took that for 45 to 60% of loss by chance. It then repeated its NACKs every 10 ms, which kept the link
full for 2 s, and held the limit 15% low for 4 s more. The test for an overflow was a queue of 60 ms, and the trace read 59, which is how the same code could do well on one day and badly on another.

Now a gap is put down to an overflow if any one packet since the stream's last has waited 60 ms, and that also proves the link's rate. The limit comes 200 ms sooner. In Chromium with VP8, three seeds gave 33.6 to 34.0 dB, for 33.1.
It is no cure: Chromium halves its encoder's rate while it resends, so the encoder still starves for 2 s, and often gives up lines. [AV1 can be made to keep them](av1-cameras.md#keeping-the-lines).

## Resends after a shared outage

`storm` with the SDK's stand-in had 2.05% of the tutors' frames late, against its bound of 2% and the plain client's 1.1%. A browser resends at 2.5 times its limit, so after the outage each student overflowed their own uplink, and
their reports waited behind that. It also answers a repeated NACK after one round trip, when its first answer is still in the queue. Half of the storm, on one seed:

| | Duplicates | Dropped on the uplinks | Late % |
| --- | --- | --- | --- |
| Before | 29,000 | 12,900 | 2.04 |
| Repeats twice the queue apart | 17,400 | 9,300 | 1.84 |
| Asking for 15 ms of the buffer at a time, not 40 | 25,100 | 2,900 | 1.81, and 50 ms longer to recover |

We took the first, and 25 ms. The first rule by itself cost a thin lossy uplink 18.3% frozen for 16.9%, since one frame makes such a wait there. So it goes by packets in the queue, and not by time.

The whole storm now has 1.70 to 1.78% on three seeds. `storm-far` holds with the stand-in too. `storm-muted` is at the edge of its bounds on recovery and rate, and missed them on one seed in seven, as it did on one in five before.
