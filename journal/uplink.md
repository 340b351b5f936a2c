# Steering and repairing the publisher's link

## The problem

Told the truth about 15% loss through transport-wide feedback, Chromium sinks from 1,500 to 50–500 kbit/s. Hiding the
loss in that feedback keeps the rate but stops its resends: 51 to 92 frames decoded, against 896.

## The choice

Do not offer transport-wide feedback on the publishing m-lines at all. The relay estimates the uplink from
`abs-send-time` with the downlink's delay meter, sends REMB, and reports only unrepaired loss. It also saves 16
packets a second per publisher.

Chromium then kept 1,448 to 1,504 kbit/s on `mobile15`. On an uplink cut to 800 kbit/s it fell to 385–530, and was back at
1,500 within 8 s of the link's return. That uses only about 60% of the link; we left it.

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
