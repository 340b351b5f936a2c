# A fault soon after a move or a restart misses the 3 s

**State:** fixed where the former owner comes back within seconds, with its process. Open where the next relay has never had the member, or has lost them: see "What is left".

**Found by:** the project itself, and a model-run outside test of resuming made it repeat.

**How it showed:** at 15% loss and a round trip of 200 ms, two nodes paused in turn and the third lost power. Lessons resumed after 3.15, 3.97 and 6.22 s. In browsers it was 27 faults of 285.
The case of the only standby that has just restarted had [a cause of its own](standby-just-back.md).

**Cause:** a connection served one epoch, so two moves spent both warm ones. A new one needs a socket, an offer and an answer over TCP, which is often in back-off on such a link. A member's SSRCs are known only from their answer, so their partners then need one more offer.

**Fix:** [both ends keep the connection](../../docs/protocol.md#kept-connections), with its SSRCs, and it serves the next epoch that its relay owns.

- A kept connection's media proves nothing, since its relay may not have heard of the move. So a takeover announces its epoch over UDP, in the one field of a report that a page can read and no browser acts on: the jitter.
  The client uses a kept connection only on that word, or on a route from that same relay, and only for the highest epoch that it has read. The model is safe with this rule, and broken with either weaker one.
- The relay throws away the whole media room, and carries over only `media.Numbering` and the SRTP sender. A stream takes no number from before its last epoch's end, so no index comes twice.
- A kept microphone goes on with a silent track, or its RTP clock would stop and [listeners would buffer for the gap](../muted-streams.md#a-short-mute). Firefox would send that silence, so a transform drops it.

| At 15% loss | Before | After |
| --- | --- | --- |
| The faults above, seven times, 24 pairs of Go clients: feeds over 3 s, and the worst | 14 of 336, 4.28 s | 0 of 336, 0.80 s |
| `npm run faults -- --moment after-takeover`, two Chromiums, 21 faults: resumes over 3 s, the 90th percentile and the worst | 1 of 42, 2.73 s, 3.38 s | 0 of 42, 1.48 s, 1.84 s |
| The same with Firefox and hidden tabs, 14 faults | Not run | 0 of 28, 2.31 s, 2.45 s |

The first row was played side by side, on two cores each. The browsers had four, which a search of the model shared during "Before". These few faults cannot show a rate of one in a hundred.

**Test:** `TestAFaultAfterTwoMovesInARowIsSurvivedThoughSignallingStalls` in `client` and `web/test/moves.test.js` stall TCP outright, and pause one owner after another. Before, the third fault was not survived.
`TestAKeptConnectionCarriesNothingWhileItsRelayHasNotHeardOfTheMove`, `TestAConnectionServesManyEpochsAndNeverRepeatsANonce` and `internal/failover/testdata/kept.txt` hold the rules.
`bench` checks the keyframe at a stream's start, and that nothing older is played, in each epoch of a connection.
`TestAFaultAfterTwoRestartsInARowIsSurvivedThoughSignallingStalls` plays what is left, and is expected to fail.

**Cost:** a client holds an idle connection for up to 15 s longer, and a relay for 6 s. A takeover sends each client 25 small reports a second until it hears their sound, for 5 s at most, and `getStats` shows a false jitter meanwhile.
A hidden Firefox tab attaches a kept connection's picture only at its next tick, up to a second later than a new one's. A Go program may see an SSRC come back.

**What is left:** these need a new connection over TCP, as before.

- The next relay has restarted, or heard nothing from the client for 8 s, or was not named again within 6 s.
- With four relays or more, a new standby is mostly another relay than the former owner. The script above does not hit one room three times there, and was right both before and after.
- Members on TURN. Only the end of an allocation discards what waits in it, and a former owner's own word ends the wait for it at once.
- Browsers other than Chromium and Firefox, and clients that do not ask. The audit's clients are among those, so it does not exercise a kept connection.

**What failed:**

- Dialling the first standby as soon as it is offered cut feeds over 2 s from 62 of 326 to 25 of 333, but those over 3 s only from 16 to 12, and the worst rose from 5.0 to 7.1 s.
- Trusting a kept connection again once a route names its relay needs no announcement, and the model breaks it: `KEPT_BY_ROUTE`.
- The first run after the fix shared its cores with two browsers and the model, and the rig lagged by 365 ms. Four feeds of one round took up to 8.2 s. Its trace had only the listener, and did not show why.
  Reading the code then found that a late `elsewhere` closed a kept connection, which is mended. That this was the cause is a guess.
- A search of the model with four epochs and six writes was given up at 4 GB. So no finished search has a kept connection whose relay is stale in its second epoch.
