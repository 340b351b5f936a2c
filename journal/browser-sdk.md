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
out, the 12 s case fails. Clients no longer complain at all: the relays now compare their own ICE checks.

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

## Failover with two standbys

**Problem.** `test/faults.js` was written first, and run on the released relays and SDK (38a3309): two pairs on `mobile15`, one of them hidden,
42 faults. The median resume was 1.72 s, and 23 of 84 were late, 22 of them after cuts from clients, where a client's timers had to prove the fault.

The SDK is now a shell over `failover.js`, a port of the Go machine that runs the same scripts. With the new relays, two runs of 105 faults
had no late resume in 462, medians of 940 and 901 ms, and worsts of 2.05 and 1.68 s.

**Do browsers put up with it?** At 20 ICE checks a second for 40 s, Chromium and Firefox answered every one, on the owner's connection and on a standby's. Both stayed
controlling. Neither counts checks in `bytesReceived`, so checks cannot hide an owner's silence. The owner's selected pair never changed. Chromium's idle connection
did move to a second local interface early on; the relay follows that at the first SRTP packet. Four idle connections stayed up for 4 minutes on `mobile15`.

**What counts as a standby's first packet.** Its byte count will not do, because DTLS repeats its last flight on a lossy link, and a false takeover closes a
working connection. The SDK wants a received RTP packet or a keyframe request, and both are totals, so one reading is enough. With every camera off and the standby's
socket stalled, sound was back in 0.46 s in Chromium and 0.58 s in Firefox. That depends on a new owner asking for keyframes of cameras that are off.

### Making the switch fast

| Change | Measured | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Attach the tracks before closing the old connection | Switch to first video packet, clean link | 112 ms | 93 ms | Yes |
| Also keep the camera attached to standbys, with `active: false` | The same | 93 ms | 76 ms | No: two idle encoders, and a browser that ignores the flag would send to standbys. |
| 550 kbit/s until the first frame is sent | Median of 80 resumes after pauses and drains on `mobile15` | 617 ms | 568 ms | Yes |

The small keyframe costs no second keyframe in either browser, and a 720p camera stayed at 720p.

**The median of 0.6 s is missed.** Three of the seven kinds are cuts from clients, and their notice alone comes after 760 to 940 ms. A dead relay's comes after 320 to 450 ms, the
first video packet 170 ms later, of which 80 are the two links, and the picture 50 ms after that if nothing is lost. So the median of this mix would need nearly every other resume to meet no loss.
Two things were seen and not tried:

- One resume in seven or so waits 300 ms more for its first video packet. That fits the loss of the keyframe's first packet on the uplink: the relay cannot ask for a number before the first that it saw,
  and the browser ignores a new request for 300 ms.
- When the only witness woke from a pause less than a second ago, a death took about 650 ms to detect, not 300. The idle shard below is the likely cause.

### What the traces found

- **A dial from before an offer replaced a playing connection.** A search dialled a standby without `connection=`, the dial sat in TCP's back-off, and it arrived after that relay had taken over. That cost 0.9 s and a false `left`.
  The machine now hangs it up when the connection is offered.
- **A woken owner welcomed a client to its old epoch,** and got a connection. Its media would have passed for a takeover.
- **Three faults in a row are slow.** Two of the first rig's 14 such sequences took 5.4 and 10 s. Each node then got its own IP address, since Firefox
  queues handshakes by address, and the rig was made to wait for both standbys. That wait hid the problem: see below.
- **A wrong guess.** Some pictures never came back, though frames were decoded. I blamed Chromium's `requestVideoFrameCallback`. The released SDK had said `left` and `joined`, and the rig was watching the old element. It now counts such false leaves.

**The released SDK on the new relays,** paired with the new one, came through all of 42 faults with a median of 965 ms. It has one standby, so two kills just after a takeover took 3.3 and 4.1 s.

### A slow device threw its own connections away

**Problem.** On two slow cores, the third tab of a class sometimes never joined. Its socket's trace showed that the browser needed 2 to 5 s for one answer. The SDK gave the connection up 2 s after
the welcome, while it was still answering, and the relay closed the socket after 3 s. Each new socket brought another offer, which queued behind those of the dead sockets. After three connections
the 20 s of `join` were over, and the page blamed the student's internet connection.

**Fix.** The failover machine's clock and the limit of `join` stand still while the browser answers for a connection that is not up, for 10 s at most. An offer whose socket has gone is skipped. The relay waits 6 s for a first answer.
Longer fixed limits would have slowed the recovery from a stall of TCP, which is what they are for.

With `setRemoteDescription` delayed in Chromium, one run each on a busy machine:

| Delay | Before | After |
| --- | --- | --- |
| 2.5 s | Joined after 9.6 s | 3.8 s |
| 4 s | `unreachable` | 5.2 s |
| 7 s | `unreachable` | 14.7 s |

A device that is starved further still fails. Beside a busy loop on two crowded cores, one tab that had joined lost socket after socket while it answered, and so did not hear a newcomer for a minute.
With two classes on those cores, joins still ended as `unreachable`. The SDK now [pings while it answers](bugs/slow-device-loses-sockets.md), and the relay waits.

### Faults before the standbys are warm again

**Problem.** Only one node is faulty at a time in those sequences, so the promise covers them, and the wait for standbys was taken out again. A sequence is a fault that has
just healed, a pause of the new owner for 0.8 s, and a fault of the next owner about a second after it took over. Everyone is on `mobile15`. The traces showed three bugs.

| Bug | Seen as | Fix |
| --- | --- | --- |
| Only members with a connection to the standby could complain. If that was one of a pair, and they had complained within the minute, nothing moved. | No picture for 10 s after a cut from clients | If the owner has heard nobody in the room throughout the proof, one member's replies speak for all. |
| Linux resumes a stopped `ppoll` with the time that was left, so an idle shard overslept, and the relay reported a stall. | A woken relay seemed alive for 0.3 s, and then dead for half a second. Answers for it were dropped. | An idle shard sleeps for 50 ms at most. |
| After a welcome, a standby offered a connection that the client had closed, and the client waited 5 s for another. | A resume of 5.3 s, and an offer with each round trip | The machine sends `reopen` at once. |

**The fixes did not measurably lower the rate, and the promise is missed.** With all three, 23 of 210 sequences had a late resume (40 of 420 resumes). The median was 1.04 s, the 90th percentile 2.8 s, and two
were not back within the rig's 10 s. Before the last two fixes it was 5 of 105. Side by side on the same cores and seeds, hidden Firefox pairs had 9 late sequences of 84 with the short sleep and 8 of 84 without.
Most runs shared six cores with a second run.

**The cause of what remains,** in nearly all of the 16 traces that were read: a member had no working connection with the next owner yet. After two moves in two seconds both of the old connections are spent, and a new one needs a socket,
an offer and an answer over TCP. At 15% loss each way, any of those may stall for seconds. If the fault comes first, the member joins cold over the same TCP. If it is a cut from clients and nobody is
warm, only `unreached` moves the room, after three tries. Two of the late ones were drains, which wait for a warm standby while the old relay plays on. The rig counts that wait too.

Not tried: keeping an answer whose call to the standby was never made, and a connection that can serve a second epoch, which would remove the cause.

**It got worse when rooms began to change hands only through the store,** and we did not notice, since nobody played these sequences again. A former owner used to be a standby from the move on. Now it must first leave the list of former
owners, and the new owner named no standby for a second after any move. So two moves in a row left a room with none. We first suspected that day's other changes, but the build before them was as bad.

Entries are sequences with a resume over 3 s, and with one over 10 s, from `npm run faults -- --moment after-takeover` on four to six cores. The machines differ: one with a fifth of its time stolen had 9 late of 35 on the last row.

| Build | All machines | On one machine that played most rows |
| --- | --- | --- |
| bcdecc3 | | 4 and 0 of 105 |
| Through the store, 87a3625 | 34 and 18 of 162 | 13 and 8 of 81 |
| With the one-write takeover and the rest of that day's changes | 33 and 14 of 157 | |
| A dial counts as a reply | 8 and 2 of 35 | |
| And a room with no standby gets one at once | 12 and 1 of 101 | |
| **And so does a room with one, five rooms in a round** | 27 and 1 of 285 | 2 and 0 of 73 |

- **A dial counts as a reply.** With nobody connected to the standby, a cut from the clients waited 5 s for a silent socket and then for three tries of 2 s. The standby already knew that the owner heard nobody, and was turning those very members away.
  Three such cuts then took 5 to 8 s. It does nothing for a client that still hears the owner, since that one searches only after 8 s.
- **Five rooms in a round** is a tenth of the usual pace, and none on a relay with no time to spare. So a whole relay's resume still has its first second to itself.

One run was thrown away, since three lessons on six cores starved the browsers. It had a cut from clients that took 7.8 s to notice though both members were warm, and that was not explained or seen again.
