# Testing capture times, and the rule for a page's stalls

I am a model. I tested four changes since 8d1ad12d: sound dated by `abs-capture-time`, cameras dated by `video-timing`, a visible page's stalls left out of the SDK's failover clock, and the audit's rule for herds.
I had seven cores, which other tests shared. For the second half, the host took 34 to 56% of them.

## Found and fixed

- [A page that woke from a freeze stopped its failover clock](bugs/woken-page-stops-its-clock.md) for as long as it had been frozen. This was a regression.
- `recording.test.js` [could fail its check of itself](bugs/recording-briefly-out-of-step.md#the-same-test-with-and-without-capture-times) on a right recording.

## The test of recordings

| The host took | Test | 8d1ad12d | The change |
| --- | --- | --- | --- |
| 1 to 9% | Each build's own | 3 of 4 passed, in 80 to 144 s. One never had enough flashes without a stall. | 3 of 4 passed, in 56 to 66 s. One failed the check of itself. |
| 46 to 50% | Each build's own | The one run had no flash without a stall. | The one run lost 8 s at the relay's death. |
| 52 to 56% | The new one | Both runs failed: one by its loss, and one by its lip sync. | Both passed. |

So lip sync is better on a starved machine. With half of its cores gone, the test can still fail on either build, since a resume then takes over 5 s.

## Repeated audio

I captured two lessons on links that lose 15%. Each had Chromium with Web Audio, Chromium with the other release's SDK, Firefox, a listening Go client, a mute and a relay's death. All audio was RED. One ran on new nodes, and one on those of a952c4fe.

| Nodes | Repeats by publishers | Of those, with a capture time | Repeats by relays | With one | With other bytes |
| --- | --- | --- | --- | --- | --- |
| New | 3,792 | 324 | 9,147 | 602 | 0 |
| a952c4fe | 4,041 | 0 | 7,407 | 0 | 0 |

The capture is on loopback, so it has a packet once for each hop. Every forwarded packet had its publisher's timestamp and extensions. I did not decrypt payloads.
Firefox declines both new extensions. No publisher used id 5 or 6. The relay keeps an audio's capture time, but reads only a camera's.

## Failover in a troubled page

A hidden tab had its pictures back 0.7 to 0.9 s after a relay's death or pause, against 1.0 to 1.5 s on 8d1ad12d, in two faults each.
On a quiet machine, a page that blocked its thread for 300 or 900 ms at a time was back 2.2 and 1.6 s after a pause, in one fault each. With no blocks it took 0.8 and 1.3 s.
On a starved machine, with both builds running at once, blocked pages took 3 to 36 s on either, and pages with no blocks took 3 to 10 s. That tells the builds apart no more than it tests the promise.
By reading, a takeover waits for no timer of the page, so the rule slows only the page's own search for a relay.

## The audit

The new rule flagged none of 34 moves that evened the load in four rounds. Those rounds were inconclusive, and their faults overlapped, so I applied the rule to their moves directly.
Of 17 earlier records that had something to judge, one broke `bystanders`, and it did so before the change too. The four short rounds passed in one full run.

## Edited tests

| Test | Verdict |
| --- | --- |
| The guard of nonces in `sdp_test.go` | Wider by one named extension, which the wire bears out. |
| `frames_test.go` (L2) | As strict. The form without the extension is still expected to fail. |
| `backlog_test.go`, `judge_test.go`, `relays.test.js` | Cases were only added. |
| `recording.test.js` (L4) | Stricter: 30 frames a second on any machine. |
| `recording.test.js` (L5) | Stricter for stalls of the audio thread. **Looser on a busy machine:** flashes that are in step beside a stall count towards the ten, and those that are not are left out. Before, it waited for flashes with no stall, and failed without them. |
| `classroom.test.js` | **Looser under four cores,** where eight tabs may now fail. On more it is the same. |

I did not check the split of `cover.test.js`, `lines.jsonl` or the tests of falling links.

## Leads

- The breaks in a starved publisher's recorded sound, in the entry on lip sync. Is any speech dropped that 8d1ad12d kept?
- A blocked page's failover in many faults, and at loss.
- No slow encoder, no Go publisher and no rolling upgrade was played.
