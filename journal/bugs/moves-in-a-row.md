# A fault soon after a move or a restart misses the 3 s

**State:** open.

**Found by:** the project itself, and a model-run outside test of resuming made it repeat.

**How it showed:** at 15% loss and a round trip of 200 ms, two nodes paused in turn and the third lost power. Lessons resumed after 3.15, 3.97 and 6.22 s. In browsers it was 27 faults of 285. With the only standby just restarted, a cut from the clients took 3.06 and 3.12 s on clean links.

**Cause:** a connection serves one epoch, so two moves spend both warm ones. A new one needs a socket, an offer and an answer over TCP, which is often in back-off on such a link. A member's SSRCs are known only from their answer, so their partners then need one more offer.

**Fix:** none yet. A cure must take TCP out of the path, and the one below did.

**Test:** `TestAFaultAfterTwoMovesInARowIsSurvivedThoughSignallingStalls` in `client`, which is expected to fail. It stalls one client's TCP outright. The first two faults are survived, and the third is not.

**Cost:** none.

**What failed:** dialling the first standby as soon as it is offered cut feeds over 2 s from 62 of 326 to 25 of 333, but those over 3 s only from 16 to 12, and the worst rose from 5.0 to 7.1 s.

## Connections that serve a second epoch: built, and taken out

The model is 5e62578 and the change is d18971d. The commit after them takes both out.

Both ends kept the connection with a former owner, with its SSRCs and its SRTP sender. A kept connection's media proves nothing, since its relay may not have heard of the move. So a takeover announced its epoch over UDP,
in a report's jitter, and a client used a kept connection only on that relay's own word of the highest epoch. The model is safe with that rule, and broken if media or any route is trusted. A search with four epochs was given up at 4 GB.

| At 15% loss | Without | With |
| --- | --- | --- |
| The three faults above, seven times, 24 pairs of Go clients: feeds over 3 s, and the worst | 14 of 336, 4.28 s | 0 of 336, 0.80 s |
| `npm run faults -- --moment after-takeover`, two Chromiums, 21 faults | 1 of 42, 3.38 s | 0 of 42, 1.84 s |

The relay's side held. A model-run tester saw no repeated index in 1.42 million packets over about 290 reuses, and nothing stale played. But it found three new bugs in browsers:

1. Firefox floods its uplink after a reuse, at 5 to 7 Mbit/s, and sends black frames. On 1 Mbit/s with 12% loss, 6 of 15 resumes took 3.8 to 6.8 s, against 0 of 18. `rest()` in the SDK's publisher puts a blank track on the video senders.
   With the real tracks left there, the flood was gone in 5 of 5 reuses. What that sends while the camera is off was not checked.
2. The last picture goes black or empty for 0.2 to 0.5 s: in Firefox at every failover, also an ordinary first one, and in Chromium at each reuse. By the code, `track.enabled = false` blackens a paused Firefox element, the seat
   empties the tile because the kept track is still live, and the player attaches at once because it is not muted.
3. A reused connection resumed about 0.7 s later than a new standby's in Firefox. The cause is unknown.

The second hurts every failover to cure a rare one, so the change was taken out. It would also leave the bug open where the next relay has restarted or is new to the room, as is usual with four relays or more, and for members on TURN.
The audit's clients do not ask for kept connections, and would have to.

## The second attempt, also taken out

It is 899ec60, and the commit after it takes it out. This file, as of that commit, has its rules, tests and costs.

All three bugs above were mended, each with a browser test. The flood was [an older bug](firefox-floods-after-off.md), and its fix stays. The black picture came from tracks that outlived their epoch, and the late one from
the earlier epoch's frames, which made the SDK grow its buffer too soon. `npm run faults -- --moment after-takeover` then had 0 of 28 resumes over 3 s, with Firefox and hidden tabs.

Two more bugs followed:

4. With five nodes split two from three, a former owner that had not heard of the move went on sending for 15 s: 8,299 of 246,197 packets. Closing a kept connection that still brings packets mended that (0 of 530,505).
5. **Not mended.** A model-run outside test found that Firefox's audio timestamps go back on a kept connection, under the same SSRC: by 16 s in one trace. Listeners drop packets that are up to about 5 s behind.
   On clean links, sound came back after up to 6.5 s in 5 of 6 reuses when the microphone had been switched meanwhile. It took 3.8 s in one run with no switch, an epoch of 11 s and a rest of 8.6 s. Without kept connections it takes 0.7 s at most.
   Firefox probably makes its send stream anew when `#setResting` changes the transform, or `#orSilence` the track.

The fifth breaks on clean links the very promise that the change is for. Two cures are untried: Firefox does not ask for kept connections, or its audio sender keeps one transform and one track for life.
Mixed releases, and members who come or go between two epochs, were not tested.

## The third attempt, built and not merged

Firefox starts its count of samples again when a sender gets its first transform. With one transform for life, from before the answer, and always a track, the fifth bug was gone:
the outside test's three cases gave 0.5, 0.6 and 1.4 s. Splits, moves in a row and relays and clients of 4f52032 and ce391a4 had no packet against a promise in 2.6 million.
With `--moment after-takeover`, 3 of 56 resumes took over 3 s, all in hidden Firefoxes, which had 2 of 14 without it. After a third to a half of the reuses, sound played about 0.25 s later, for an unknown cause.
