# A fault soon after a move or a restart misses the 3 s

**State:** open for about one resume in 200, and for clients with no control channel: see "What is left".

**Found by:** the project itself, and a model-run outside test of resuming made it repeat.

**How it showed:** at 15% loss and a round trip of 200 ms, two nodes paused in turn and the third lost power. Lessons resumed after 3.15, 3.97 and 6.22 s. In browsers it was 27 faults of 285.
The case of the only standby that has just restarted had [a cause of its own](standby-just-back.md).

**Cause:** a connection served one epoch, so two moves spent both warm ones. A new one needs a socket, an offer and an answer over TCP, which is often in back-off on such a link. A member's SSRCs are known only from their answer, so their partners then need one more offer.

**Fix:** [both ends keep the connection](../../docs/protocol.md#kept-connections), with its SSRCs, and it serves the next epoch that its relay owns.

- A kept connection's media proves nothing, since its relay may not have heard of the move. So a takeover announces its epoch over UDP, in the one field of a report that a page can read and no browser acts on: the jitter.
  The client uses a kept connection only on that word, or on a route from that same relay, and only for the highest epoch that it has read. The model is safe with this rule, and broken with either weaker one.
- A relay that has not heard goes on sending, and the connection's ICE checks would keep it at that. So a kept connection is closed once it has brought packets in six moments, 50 ms apart or more.
  The client asks for a new one as soon as that relay is a standby again.
- The relay throws away the whole media room, and carries over only `media.Numbering` and the SRTP sender. A stream takes no number from before its last epoch's end, so no index comes twice.
- A kept microphone goes on with a silent track, or its RTP clock would stop and [listeners would buffer for the gap](../muted-streams.md#a-short-mute). Firefox would send that silence, so a transform drops it.
  A sender of sound has one transform for life, from before its first packet, and in Firefox always a track. `web/sdk/sound-sender.js` has that rule. The relay may not rewrite a timestamp.
- A kept video sender keeps its device, and is only made inactive. A kept video receiver's track is stopped, and a clone serves the next epoch. What a receiver had in earlier epochs counts for nothing. `web/sdk/reuse.js` has those rules.

| At 15% loss | Before | After |
| --- | --- | --- |
| The faults above, seven times, 24 pairs of Go clients: feeds over 3 s, and the worst | 14 of 336, 4.28 s | 0 of 336, 0.80 s |
| `npm run faults -- --moment after-takeover`, two Chromiums, 21 faults: resumes over 3 s, the 90th percentile and the worst | 1 of 42, 2.73 s, 3.38 s | 0 of 42, 1.48 s, 1.84 s |
| The same with Firefox and hidden tabs, 14 faults | Not run | 0 of 28, 2.31 s, 2.45 s |
| The final version on a busy machine, Chromium and Firefox, 14 faults: resumes over 3 s, and the worst | Not run | 0 of 28, 2.07 s |
| The same with two hidden Firefoxes, 7 faults before and 14 after | 2 of 14, 3.73 s | 3 of 28, 4.69 s |

The first row was played side by side, on two cores each. The browsers had four, which a search of the model shared during "Before". These few faults cannot show a rate of one in a hundred.
Two of the last row's three were one move to a relay that had just restarted, whose new connection never came up. The third, of 3.19 s, was not traced.

**Test:** `TestAFaultAfterTwoMovesInARowIsSurvivedThoughSignallingStalls` in `client` and `web/test/moves.test.js` stall TCP outright, and pause one owner after another. Before, the third fault was not survived.
`TestAKeptConnectionCarriesNothingAndIsClosedWhileItsRelayHasNotHeardOfTheMove`, `TestAConnectionServesManyEpochsAndNeverRepeatsANonce` and `internal/client/failover/testdata/kept.txt` hold the rules.
The first of those, and a second test in `moves.test.js`, cut the owner from its cluster, and fail if its connection stays open.
`web/test/kept.test.js` checks what browsers show and send at each of four moves, and fails for each of the three bugs below.
`web/test/clocks.test.js` follows both browsers' timestamps, in sound and video, while devices are switched, unplugged and muted between moves. Before the rule above, Firefox's sound lost 14 s there.
`bench` checks the keyframe at a stream's start, and that nothing older is played, in each epoch of a connection.
Three more need [signalling on the control channel](../two-carriers.md): `TestAFaultAfterTwoRestartsInARowIsSurvivedThoughSignallingStalls`, `TestAMoveToARelayThatIsNewToTheRoomIsSurvivedThoughSignallingStalls`, and one for TURN in `moves.test.js`.

These were played once, on real processes. The recorder of the first three rows decrypts every packet, and looks for repeated indexes, two owners at once, and anything sent against an acknowledged change.

| What was played | Result |
| --- | --- |
| Five nodes split two from three, and a seconder that restarts while the claimant is cut off | 0 of 1,326,849 packets against a promise |
| Eight pauses in a row at 8% loss, with removals, cut budgets and leaves between them | 0 of 227,806 |
| The same with one, two or three relays of 4f52032 or of ce391a4, and with their Go clients on new relays | 0 of 1.1 million, and no gap over 0.9 s. Two of these rounds had gaps of up to 8.7 s while browsers shared their cores, and none when played again alone. |
| Browsers that leave, rejoin, reload, are removed, and switch devices off and on at random | Nothing wrong seen or heard in 44 rounds with 28 pauses, 14 of them with 4f52032's SDK in the room |
| Five pauses with no signalling, for members who are muted or never had a microphone | All followed within 0.7 s, and sent no sound |

**Cost:** a client holds an idle connection for up to 15 s longer, and a relay for 6 s. A takeover sends each client 25 small reports a second until it hears their sound, for 5 s at most, and `getStats` shows a false jitter meanwhile.
Firefox shows a kept connection's picture 0.1 to 0.2 s later than a new one's, since no event tells of its first frame, and Chromium one frame later. A hidden tab may need a second more.
A former owner that has not heard still sends beside the new one until the client closes: about 0.3 s for a Go client with media coming, about a second in a browser, and some seconds in a hidden tab, which reads less often.
A Go program may see an SSRC come back. Firefox's own sound passes through the worker.
After a third to a half of the reuses, listeners play the sound about 0.25 s later than before. The cause is unknown.

**What is left:** on 1fc6ab4, 13 of 462 resumes in browsers were late with `--moment after-takeover`, and the worst took 7.6 s. Seven times a viewer took someone for gone who was not.
With [the control channel](../two-carriers.md#resumes) it is 3 of 672, the worst 3.8 s, and one such leave. All three were in a hidden Firefox, and none was traced.
These still need a new connection, whose offer now comes on the owner's channel too.

- The next relay has restarted, or heard nothing from the client for 8 s, or was not named again within 6 s.
- The former owner was cut from its cluster, and went on sending. A takeover on a kept connection looks the same to a client that misses its announcements for as long, and has no route from it either.
- With four relays or more, a new standby is mostly another relay than the former owner. The script above does not hit one room three times there, and was right both before and after.
- Members on TURN. Only the end of an allocation discards what waits in it, and a former owner's own word ends the wait for it at once.
- Browsers other than Chromium and Firefox, Firefox on a page that forbids the worker, and clients that do not ask. The audit's clients are among those, so it does not exercise a kept connection. They are a stack of their own, and its `in a row` check
  holds what is left. To ask, they would have to follow all the rules above, and the judge would have to tell one SSRC's epochs apart.

**What failed:**

- The first version (d18971d) was taken out for a time, since a model-run outside test found three bugs in browsers. It saw no repeated index in 1.42 million packets over about 290 reuses, and nothing stale.
  1. Firefox sent 5 to 10 Mbit/s after a reuse, beginning with black. Resting senders had a blank track. That was [an older bug](firefox-floods-after-off.md), which any camera that was switched off and on showed too.
  2. The last picture went black or empty. Disabling a track blackens a paused element in Firefox. The seat emptied a tile whose track was still live, and the player attached a returning track at once, since it was not muted.
  3. At 15% loss, Firefox showed a reused connection's picture 0.35 to 0.95 s after it had decoded its keyframe. A receiver lists its last frame for 10 s, so the SDK took the video for started and grew its buffer before the first picture.
     It then waited that long again for the withdrawn picture to go, in steps of 100 ms, and withdrew the small encoding's first frame as well.
- The second version kept a connection whatever came on it. With five nodes split two from three, and some members left on the former owner, 8,299 of 246,197 packets came from that owner beside the new one's.
  In a repeat they ended 15 s after the move, when the connection expired. Without kept connections it was 0 of 444,833, and with the rule above 0 of 530,505.
- The third version (899ec60) was taken out too. A model-run outside test found that Firefox's audio timestamps went back under one SSRC, by 16 s in one trace, so a speaker was not heard for up to 6.5 s.
  A transform was first set when the connection rested, and by the figures Firefox then starts its count of samples again. Our first guess, a silent track that ended with its microphone, was the smaller half: that only stops the clock.
  The tester's three cases now give 0.5, 0.6 and 1.4 s.
- With full cameras, `moves.test.js` filled three cores and failed 3 runs of 3 on a busy machine. Even a first fault took up to 2.7 s. Its cameras are now small, and its 3 s are the same.
  It also held listeners' buffers to 400 ms, as a sign of a clock that had stood still. On two busy cores that failed before any reuse, so `clocks.test.js` reads the clocks in its place.
- Dialling the first standby as soon as it is offered cut feeds over 2 s from 62 of 326 to 25 of 333, but those over 3 s only from 16 to 12, and the worst rose from 5.0 to 7.1 s.
- Trusting a kept connection again once a route names its relay needs no announcement, and the model breaks it: `KEPT_BY_ROUTE`.
- The first run after the fix shared its cores with two browsers and the model, and the rig lagged by 365 ms. Four feeds of one round took up to 8.2 s. Its trace had only the listener, and did not show why.
  Reading the code then found that a late `elsewhere` closed a kept connection, which is mended. That this was the cause is a guess.
- A search of the model with four epochs and six writes was given up at 4 GB. So no finished search has a kept connection whose relay is stale in its second epoch.

## On TURN, with every WebSocket stalled

Fixed. A member on TURN keeps no connection, and gets each new one through the present owner's control channel. If that owner failed before it had passed the answer on, and no WebSocket worked either,
the member waited out the 5 s of that connection's set-up, and resumed after 6.7 to 6.9 s. A dial that named a connection asked for no ticket, since that connection's channel was to carry it. One that is not up has no channel.

Both clients now ask for a ticket unless the connection is up, and post a hello for each offer until then. A hello names its offer's version, so the relay can take it for a repeated offer too.
That costs up to six requests for such a dial. An older relay ignores the hello, and waits for the WebSocket as before.

The test in `moves.test.js` had met this in 5 of 22 runs, and had then been made to wait for the member's standbys. That wait is gone, and its WebSockets now stall both ways.
"so they do if no owner passes their answers on" there, and `TestAnOwnerThatFailsWithAStandbysAnswerIsSurvivedThoughSignallingStalls` in `client`, lose the answer every time.

The first fix changed only the clients. The browser test passed, since its sockets still sent. The Go test showed that the relay took a hello only for a session's first offer.
