# The browser SDK

## Who owns the media elements

**Problem.** A failover gives every person new tracks, and the page must not have to know.

**First design (f16a748): one lasting `MediaStream` per person, with tracks swapped inside it.** It is
the smallest API, and every test passed, because the tests counted packets and decoded frames in
`getStats`. Then a Firefox failover test, which watched the element, hung. (That hang may have been
the test's own race, which was fixed later, but it prompted a closer look.) A bare page of the kind that
the docs show gave:

| | Result |
| --- | --- |
| Chromium, audio element attached while the stream was still empty | Never started: no sound at all |
| Firefox, four warm failovers | No frame callback after two of them |
| Chromium, an element with an empty stream | The page's `load` event never fired |

The classroom hid the first fault by calling `play()` on each new track. An application following the
docs would have had a silent lesson.

**Kept (99550c9): the SDK makes the elements,** and gives each track a new stream. Sound needs no code
at all. The video swap waits for the track's `unmute`, so the last picture stays up meanwhile. Four
warm and two cold switches then played in both browsers. The tests' `plays()` now also requires that
the elements advance. The lesson: statistics prove the relay, not the product.

Audio has its own element because a video element plays nothing until it has a picture, which a
muted camera never sends. That is from memory of Chromium, and was not measured here.

## Telling our own outage from the owner's fault

The protocol's rule (complain only when the standby alone answers) had a hole. After an outage long
enough to lose both sessions, the standby could reconnect while the dial to the owner still sat in
TCP's back-off. "Owner unreachable for 2 s" was then true, and the room moved. A browser test on
`mobile15` caught it once, by luck. The count and the dial now restart at the standby's welcome.

A real browser could not hold that assertion on a busy machine, where a stalled relay is rightly
replaced. It moved to `test/relays.test.js`, in virtual time, over six outage lengths. With the fix taken
out, the 12 s case fails.

## Watching the owner

Chromium reports `disconnected` only after 6 s, so the SDK reads `bytesReceived` every 100 ms. Firefox
has the opposite fault: on `mobile15` it said `disconnected` for 12 s or more while it went on sending
1.4 Mbit/s, presumably after losing consent checks. So the connection's state is used for nothing but
`connected` once, and `failed`.

| Reading, in a class of eight (Chromium) | Objects | Script time |
| --- | --- | --- |
| `RTCPeerConnection.getStats` (kept) | 50 | 1.95 ms |
| `RTCRtpSender.getStats` | 10 | 0.22 ms |

The sender's report would save under 2% of a core. It was not shown to hold the candidate pair when
the sender has no track, and if it did not, a muted student would reconnect for ever. An attempt to
compare whole-process CPU drowned in the machine's load.

## A longer jitter buffer: measured, not adopted

`jitterBufferTarget` could trade delay for smoothness. Two pairs a row, 100 s, loss on both legs:

| Link | Target | Video buffer | Frozen | Concealed audio |
| --- | --- | --- | --- | --- |
| wifi8 | none | 184 ms | 0.55% | 0.80% |
| wifi8 | 250 ms | 235 ms | 0.10% | 0.31% |
| wifi8 | 350 ms | 332 ms | 0% | 0.08% |
| mobile15 | none | 241 ms | 7.3% | 3.5% |
| mobile15 | 250 ms | 239 ms | 6.8% | 3.3% |
| mobile15 | 350 ms | 315 ms | 5.9% | 2.0% |

The guess was that late repairs cause the freezes on `mobile15`. They mostly do not: frames that are never
decoded stayed at 5.5 to 5.9%. Chromium already grows its buffer with the loss, the gain is on links that
are good enough, and a lesson is a conversation. The SDK leaves the buffer alone.
