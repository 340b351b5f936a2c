# Signalling on two carriers

**State.** Built for the relay, the Go client and the SDK, and not in the product: it has the faults listed below. The code is `two-carriers.patch`, beside this file.

**Problem.** After media was connected, each roster, offer, answer and dial still waited for TCP. With TCP stalled, a client survived two restarts in a row and not a third,
since a new standby's offer never reached it. [The control channel](control-channel.md) existed, and nothing used it.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Against |
| --- | --- |
| Close the WebSocket once the channel is open | The SDK tells a firewall from an outage by pongs over TCP. A final error closes the connection that would carry it. A crashed tab shows at once only by its socket's end. |
| A second kind of socket in the failover machine | Each rule on sockets would have two cases, in two languages. |
| **Each message on both, and the first copy counts** | Signalling's bytes double, and are not compressed on the channel. A relay has one more goroutine for each socket. |

A dial travels on both too, under one number, and the relay serves it once. The lesson sees one channel and the failover machines one socket, so no rule of admission or takeover
changed, and the models did not. A relay remembers an ended dial for a minute. Otherwise its late carrier would begin a second stream under the same numbers.

- **The pacer.** A shard polls channels after its tick, so behind the sound. A channel takes at most half of the pace, and is charged to the pacer so that video yields. That proved too little to protect the sound: see below.
- **A dead proxy still moves the room,** since newcomers need a WebSocket. So only WebSockets count as evidence of signalling.
- **A dead WebSocket would go unnoticed,** since the channel brings all messages. So a client dials again when it has been behind for 6 s.
- **Kept connections.** A browser's byte count includes the channel and SCTP's heartbeats, which would pass for a former owner that goes on sending. Bytes now count only in two readings in a row with the channel idle. RTP counts at once.

## What it showed

Each of these ran once. With TCP stalled, the Go client survived three restarts in a row, and five moves among five relays. Without the patch both tests are tolerated as a known bug.

Joins in Chromium, with both people on `mobile15` in network namespaces, which no gate rewrites. Each row is one run of 100 on a shared machine, and the second build has other changes too.
The first offer and answer still need TCP.

| ms: median, p90, worst | First picture | Seen by the other | Pictures over 3 s |
| --- | --- | --- | --- |
| Before | 1405, 3397, 5973 | 1646, 4334, 7278 | 17 |
| With the patch | 1567, 3554, 8302 | 1643, 3704, 8913 | 17 |

## What failed

1. **`lab/gate` rewrites only the WebSocket's copy.** The channel's copy has the real URLs, candidates and TURN servers, so a browser connects around its emulated link: with the link cut, one had three new connections.
   No browser result behind a gate holds, so `npm run faults` was not run. The gate must stop rewriting messages, for example by using network namespaces as the viewer does. Dropping `socket=` there would pass the tests, and test no channel.
2. **The channel is slow for large values.** A model tester saw an offer of 13 to 23 kB take 1.0 to 1.4 s on loopback, and the channel fall 3.5 s behind after a few joins, since copies that the WebSocket has delivered still queue.
   With the WebSocket stalled, a member who was let in heard sound after 2.9 s in Chromium and 9.9 s in Firefox. The limit of half the pace is the likely cause, but that was not traced. So build `lines` with this and not after it, and compress what is left.
3. **A browser on TURN with stalled WebSockets still misses the third move.** Not traced.
4. `TestALessonWithoutSignallingTriesAClosedStandbyOnlyOnce` waits in vain for its move. That is probably right, since the members can now try the closed standby first. Keep it for `Conduct.NoChannel`, and add one that expects no move.
5. **It damages sound on thin links, which is the worst of these.** The tester had five people join and leave in 15 s. A listener lost 30% of the audio at 150 kbit/s, against 2% without the channel. At 200 kbit/s it was 13% against 0.5%, and at 300, 3% against none.
   The likely cause is the uncompressed copies of offers. We had wrongly taken those for cheap.
6. The SDK closes its connections before it says `leave`, so that still needs TCP. With the WebSocket stalled, a member lingered for 9 to 11 s.

The shard's and the hub's new code has no tests of its own. The tester found no fault in the order of messages, removal, failovers at 15% loss, mixed releases or a rolling upgrade.

## Not built: offers that the client writes

- Each relay, a standby too, sends `lines {id, lines}` on its own channel, in an envelope that belongs to no socket. It lists only changed m-lines: mid, kind, member, track, encoding, SSRCs, stream, CNAME and Opus's payload type (Firefox takes RED as Opus).
- The SDK edits its last offer. A new m-line copies the last one of its kind, and every first offer has one of each, so no template is sent and old SDKs freeze no codec. The Go client only updates its list of tracks.
- The client applies `id` only if it is its version plus one, and always replies `applied` with the version that it has, also when the channel opens. The relay forwards a stream from then.
- A change goes that way only if the last `lines` had a reply, no offer is unanswered, and the formats are the same. After 1.5 s with no reply the relay makes a whole offer. A late reply must not replace that offer, or a slow device would never catch up.
- Shared vectors: an offer, its `lines`, and the relay's own next offer, which the SDK's text must equal.

## Not built: tickets and `prepare`

A ticket holds a first offer with idle m-lines, so `lines` fills it. The client's hello takes the place of the first answer. A prepared connection is then a channel on which no socket
has opened, and the click sends today's open, which goes through today's admission. Three things must change, and the first needs the model:

1. `Join` adopts the connection that brought the dial. Until then that connection is in no roster, displaces no device and gets no `lines`.
2. The shard keeps a closed session's channel until its last error is confirmed.
3. A socket may then live without a WebSocket, and the channel's silence must end it.

Lessons' messages have lane 1. In the patch the shard paces it behind signalling: see `Session.SendValue` and `controlChannel.receive`.
