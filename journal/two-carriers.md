# Signalling on two carriers

**Problem.** After media was connected, each roster, offer, answer and dial still waited for TCP. With TCP stalled, a client survived two restarts in a row and not a third,
since a new standby's offer never reached it. [The control channel](control-channel.md) existed, and nothing used it.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Against |
| --- | --- |
| Close the WebSocket once the channel is open | The SDK tells a firewall from an outage by pongs over TCP. A final error closes the connection that would carry it. A crashed tab shows at once only by its socket's end. |
| A second kind of socket in the failover machine | Each rule on sockets would have two cases, in two languages. |
| **Each message on both, and the first copy counts** | Signalling's bytes double. A relay has one more goroutine for each socket. |

A dial travels on both too, under one number, and the relay serves it once. The lesson sees one channel and the failover machines one socket, so no rule of admission or takeover
changed, and the models did not. A relay remembers an ended dial for a minute. Otherwise its late carrier would begin a second stream under the same numbers.

- **The pace.** A shard polls channels after its tick, so behind the audio, and charges the pacer so that video yields. On a link that has shown a limit, a channel gets half of what the audio leaves, and 16 kbit/s at least.
- **`quality` takes one carrier.** It comes every second, so two copies would keep each channel busy for the whole lesson.
- **A dead proxy still moves the room,** since newcomers need a WebSocket. So only WebSockets count as evidence of signalling.
- **A dead WebSocket would go unnoticed,** since the channel brings all messages. So a client dials again when it has been behind for 6 s.
- **Kept connections.** A browser's byte count includes the channel and SCTP's heartbeats, which would pass for a former owner that goes on sending. Bytes now count only in two readings in a row with the channel idle. RTP counts at once. By the same rule, a quiet owner does not seem to be back because it answers on the channel.

## The first attempt

Each of these ran once. With TCP stalled, the Go client survived three restarts in a row, and five moves among five relays. Without it both tests are tolerated as a known bug.

Joins in Chromium, with both people on `mobile15` in network namespaces, which no gate rewrites. Each row is one run of 100 on a shared machine, and the second build has other changes too.
The first offer and answer still need TCP.

| ms: median, p90, worst | First picture | Seen by the other | Pictures over 3 s |
| --- | --- | --- | --- |
| Before | 1405, 3397, 5973 | 1646, 4334, 7278 | 17 |
| With two carriers | 1567, 3554, 8302 | 1643, 3704, 8913 | 17 |

It was held back for six faults, most of which a model tester found.

| Fault | What became of it |
| --- | --- |
| `lab/gate` rewrote only the WebSocket's copy, so browsers connected around their emulated links. | A relay under test now rewrites a message before any carrier gets it. |
| An offer of 13 to 23 kB took over a second on loopback, and a member who was let in waited 3 to 10 s for audio. | We had blamed the limit of half the pace, which follows the media and is low before there is any. Reading the code showed a second cause: a shard with no media sleeps for 50 ms, and sent one datagram each time it woke. It now wakes when a channel is due, and has an allowance. |
| A browser on TURN with stalled WebSockets missed its third move. | Its test passes now. We did not find out which change did that. |
| A test of a dead proxy waited in vain for its move. | Members who keep their socket by the channel do not look for another relay. That test and its sibling now take the channel away. |
| A listener at 150 kbit/s lost 30% of the audio while five people came and went, against 2% without the channel. | See below. We had wrongly taken copies of offers for cheap. |
| The SDK closed its connections before it said `leave`, so a member with a stalled WebSocket lingered for 10 s. | It stops the transceivers, says `leave` and closes, in one task. That is one datagram, which is not repeated. |

## Offers that the client writes

| Option | For | Against |
| --- | --- | --- |
| Whole offers, compressed | No new message. | Each join costs every other member three offers and three answers, and the relays their parsing and the calls between them. |
| The changed sections of the SDP, as text | The SDK needs no knowledge of SDP, and formats can change too. | By our estimate five times the bytes, and the relay still writes each offer. |
| **The changed m-lines, as fields** | About 130 bytes a line before compression, and the relay handles no SDP. | The SDK repeats a little of the relay's writer, and a change of formats needs a whole offer. |

Only the last was built. A new m-line copies the last one of its kind, and every first offer has one of each, so no template is sent and old SDKs freeze no codec.
Shared vectors hold the SDK's text to the relay's, byte for byte. The Go client only updates its tracks.

- Lines belong to the connection, so a standby needs neither a socket nor the owner. A standby may now trail the owner by a round of mirroring, and catches up by itself if it takes over meanwhile.
- One set is under way at a time, so a slow device gets several joins as one change.
- After 2 s with no reply the relay makes a whole offer, since a channel can be stuck while media flows, as on a path with a small MTU. A late reply must not replace that offer, or a slow device would never catch up.

## Audio on a thin link

A Chromium listener has one speaker, and five people join and leave. Each row is one run on two busy cores, beside a run without a channel.

| At 150 kbit/s | The channel's bytes | Audio packets lost | Without a channel |
| --- | --- | --- | --- |
| Raw copies of offers (the tester's script) | Not counted | 30% | 2% |
| Lines, compression and the pace above | 43,687 | 304 of 1,350 | 41 of 1,239 |
| And no blind repeats on a thin link or from a standby | 15,809 | 12 of 2,748 | 13 of 2,443 |

We expected lines and compression to be enough. But a full link has a long round trip, so each value was repeated several times before its receipt came, by three relays at once.
Such a channel now sends a probe every 120 ms, and repeats only what the reply shows to be lost. That costs a round trip for each loss.

We did not build the dropping of a queued copy that the WebSocket has delivered. It needs a receipt, and by then a compressed copy has mostly left.

## Resumes

`npm run faults -- --rounds 2` on `mobile15`, with three seeds for each cast, and seven lessons at a time on 32 cores. The two builds ran alternately. The second had an early version of tickets.

| Resumes over 3 s, and the worst | Two carriers and lines | With tickets too |
| --- | --- | --- |
| Just after a takeover: Chromium, hidden or not, and Firefox with Chromium | 0 of 252, 2.3 s | 0 of 252, 2.1 s |
| The same, two hidden Firefoxes | 2 of 84, 3.8 s | 1 of 84, 3.5 s |
| With no standby connections (`-cold`) | 53 of 168, 9.3 s | 35 of 168, 7.0 s |

An earlier run without the channel, on other seeds and cores, had 13 late of 462 after a takeover. A class of three is left out, since each of its six runs ended in [a fault of Firefox's drawing](bugs/firefox-stops-drawing.md).
After that fix, its 42 resumes took 2.0 s at most. A cold client has no channel with the next relay, so this work cannot help it. Its page also hides the standbys in each route, so it must search for the room.

With relays overloaded so that queues lasted seconds, repeats were a quarter of all packets, since any late frame passed for an answer. The Go end now counts repeats since the last confirmation.
Behind a round trip of 4 s, a value had left 64 times, and now leaves 28 at most. The page's end keeps the first rule.

## What is left

- An error that ends a connection still needs the WebSocket, since no packet may leave for a closed session.
- A hidden tab that plays no audio repeats a lost value only once a second, unless the relay sends something.

## Two faults that a model tester found

- **A busy channel hid a healthy owner.** After one empty reading, only RTP or an idle channel counted as hearing it. A tutor who sent five messages a second to a muted student gave up the connection 4 s after a gap of 300 ms.
  Counting receiver reports too was not enough: a page that sends no media gets none, and it still reconnected. So values on the lane of messages count as well. Each variant ran once in Chromium.
  The price, not measured: an owner that is cut off but still delivers messages passes for heard meanwhile.
- **A prepared connection had no pace,** since its channel opens before the join. On an uplink of 300 kbit/s, one message of 30 kB concealed 650 and 717 ms of sound. It now conceals none, in two runs.
