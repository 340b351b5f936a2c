# One rule for the order of a camera's frames

## The problem

A model-run survey in Chromium saw the picture step back by up to 17 frames, in seven of nine runs on a swinging link and in both runs over TURN at 2% loss.
[An earlier fix](bugs/cover-steps-back.md) had closed the steps inside the cover. We played the last release again in `tools/viewer`, and looked at each step's size of picture and the element's count of frames, which starts again with a new track.
It stepped back in two of three runs of `school2`, and in none of four of `swing8`. So we did not reproduce the survey's rate on the swinging link.

There were two causes.

1. **Most changes of encoding never went through the cover.** With no loss measured, as on TCP, or before the relay had told the offset, the element was given the other receiver's track.
   That was decided by which receiver had had a frame last, and not by when the frames were captured. Both steps that we saw were such changes. Two tables of waits, `isPast`, a frozen element and a rule to stay on the large encoding each patched one case of it.
2. **Whoever joined first had no arrival times for the next person's large encoding.** The first offer has an idle m-line, which fires no `track` event. Chromium bypasses a transform that is set after the task which made the receiver.
   The cover then believed the relay's offset alone. A trace of the worker showed this: 1,400 large frames decoded, and none seen arriving.

## The rule

A frame is shown only if it was captured after the one on screen, by every witness. The element moves only between a cover and the encoding which that cover shows at the time. All other changes happen inside the cover.

The witnesses are the relay's offset, and the frames' own transits. `web/sdk/rendering/frame-order.js` has both. With no offset the transits decide alone, so a cover needs no message from the relay to start.

| Option | Verdict |
| --- | --- |
| Every camera goes through a cover from its first frame | The simplest. But every clean lesson would pay for it, which is 0.36 of a core in Firefox, and a failover's first picture would wait for one more step. Not built. |
| **A cover is made at the first sign of a second encoding, and is told the frame on screen** | Chosen. A small tile leaves it again, once it shows the small encoding. |
| The `abs-capture-time` extension | We expect it to carry the same translated clock that parts after a hiccup. Not built. |
| The relay tells an offset from sender reports alone | It would still come up to 2 s late. In the traced case the change was over 3 s before the offset came. Not built. |

## What failed on the way

Each version was played in Chromium. The first is in the history as "Order a camera's frames by one rule".

| Version | Steps back | Why |
| --- | --- | --- |
| The cover learns transits only from when it is made, and trusts them once one frame is no quicker than the last. | 4 of 6 runs of `school2`, by three frames | A large encoding came back behind TCP's queue. Its transit rose once by jitter while it was still about 100 ms over its floor, and that passed for steady. |
| The same, in the tutor's view of `swing8` | None, but 13.6% frozen in three runs, against 10.3% | Cause 2. With no arrivals it took the time of decoding, so the cover began a buffer's length late. |
| Each receiver keeps 900 transits from its first frame on, and a new large encoding must be steady for four frames. The offset is taken to be out by 450 ms at most. | None in 4 of `school2`. One in 5 of `swing8`, by four frames | That run had no trace. Our reading, which a test in virtual time reproduces: a full uplink held the small frames up. That put the relay's offset out, since it follows arrivals, and made all 15 recent small transits slow. |
| **No limit on the offset's error, and a small frame must also be later by the last 90 transits.** | Not yet played on eight cores | It has the tests in virtual time and in the browser, and the replays below. |

A trace of the worker's inputs can be replayed through any merger. On the two traces with a step back, the longer memory alone removed both. On five traces, the last change altered no count of frames and no frozen time.
On two traces of `swing8` the release's merger froze 9.2 and 10.5%, and this one 9.6 and 9.5%. So the freezes there are the link's, and not the rule's.

## Figures

Means, two runs at a time on eight cores. The later builds also have other changes to the relay.

| View | Build | Runs | Frozen % | PSNR, dB | Delay, ms | Runs with a step back |
| --- | --- | --- | --- | --- | --- | --- |
| `school2`, student | The release | 3 | 1.6 | 34.4 | 149 | 2 |
| | Third version | 4 | 1.0 | 36.7 | 169 | 0 |
| `swing8`, student | The release | 4 | 9.5 | 31.9 | 298 | 0 |
| | Third version | 5 | 7.9 | 30.7 | 256 | 0 |
| `swing8`, tutor | The release | 4 | 10.3 | 30.3 | 232 | 0 |
| | Third version | 5 | 10.6 | 30.2 | 237 | 1 |

PSNR and delay follow how long the relay sent only the small encoding, which ranged from 41 to 95% of a run of `swing8`. The student's 1.2 dB may be that noise: the replays show 1 to 2% more small frames.
The student's browser took 106 to 115% of a core in the release, and 121 to 140% now, the judging of frames included. We did not separate the cover's share from the machine's other load.

Cells `a` and `b` were not played on eight cores. One run each of `b` on two cores, with both browsers starved and encoding 20 frames a second, gave 15 and 13% frozen for the last version, against 23 and 23% for the release.
**Both stepped back there:** the release once, and the last version three times, of which we inspected two. Those were by two frames, at a return to the large encoding.
Both witnesses assume that a large frame takes at most 30 ms longer to encode than its twin, and we suppose that a starved encoder breaks that. No trace was taken.

When only the small encoding comes, its frames are now due at their quickest transit plus the sound's buffer. They were due 200 ms after decoding, which delayed them and absorbed no jitter.

## What is left

- With no offset and no earlier large frame, a large encoding behind a queue that stands still is placed too late. [A change to it can then step back](bugs/first-large-frame-behind-a-queue.md).
- A sender that is short of CPU can still cause a step back of a frame or two. An offset that the publisher pairs from its own encoded frames would close this case and the last.
- A browser with no cover applies the rule to what it polls ten times a second.
- If the worker starts after a connection has, it sees no arrivals, and that connection's cover begins later by the large encoding's buffer.
- Firefox's covers pass the browser tests, but its steps back were not counted.
