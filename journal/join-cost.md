# What a join costs, and what tickets let us delete

## The first attempt

**Problem.** A rush of joins takes the cores that media needs, and the aim was half of the last release's CPU. A throwaway script on a busy machine had shown 17 to 41% more.

`tools/joincost` now measures it: silent Go clients with the SDK's four tracks join three relays, without TLS, in rooms of the peak's sizes. The cost of being there is taken off.
One profile of 8,945 samples, at 22 joins a second on two cores, divided the relays' time so:

| Share | Where |
| --- | --- |
| 23% | The shards, partly for those who had joined already. Half of it is system calls. |
| 19% | Calls between nodes. The standby's own work is 5 of these, JSON 5, and HTTP/2 most of the rest. |
| 14% | The scheduler |
| 11% | Three DTLS handshakes |
| 7% | Two or three WebSockets |
| 5% | Growing the stacks of new goroutines |
| 5% | Admission and the store's client |

We expected to find calls that tell a standby nothing. A trace showed none for a Go client on a good link: each standby gets the guest, then the answer, and is then asked once whether it is warm.
By the code, a browser's hello and the offset of its small encoding each cost two more.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| A publisher's m-lines are named once, and not at each review of an offer | At most 1.6%, its share of the profile | Yes |
| No calls for a hello or a small offset | Four calls of a browser's join. The tool's clients make neither, so its CPU was not measured. | Yes |
| Mirror calls by `net/rpc` on one kept connection, in place of HTTP/2 | See below | No |

| Relays' ms a join | Last release | Now | With `net/rpc` |
| --- | --- | --- | --- |
| 200 joins at 25 a second, on two cores of a busy machine, in turn | 20.6, 27.0, 30.7 | 24.6, 25.6, 31.0 | 18.9, 23.6, 26.0 |
| 250 joins at 30 a second, side by side on eight cores each | 28.7, 27.7, 30.5 | 29.5, 27.6, 29.9 | 26.6, 25.1, 28.0 |

So a join costs what it did. Our changes are too small to explain the gap to the earlier figure, which had TLS and another method.
At 60 and 120 joins a second, the tool's relays of one shard refused lessons as `full`, in all three versions.

The trial could not notice a cut, and had no fallback for the last release. With both it would be a second transport between nodes, on the path that keeps standbys warm, and the aim would still be far off.

**So the aim is missed.** No part is large. Most are paid three times, once for each relay, so the next step is fewer connections: the second standby's could wait until a rush is over. That was not tried, since it changes what a second fault costs.

## The second attempt

**Problem.** The same aim, half of f80b0d0b's CPU, after the peak had collapsed on 40 machines. **It is missed again: a join costs 0.8 of what it did.**

`tools/joincost` now uses TLS, and counts the client too. The table is from `perf` at 2 kHz over 400 joins, 40 a second, on three relays that share four virtual Xeon cores of a busy machine.
A profile of the same people at rest is taken off. Sampling adds about a sixth to each figure. The limit counts only what the protocols demand, at the prices in that profile.

| ms a join, on three relays | f80b0d0b | Now | Limit, and how it is counted |
| --- | --- | --- | --- |
| Three DTLS handshakes | 5.8 | 4.6 | 1.1: a key, an exchange, a signature and a check each |
| Calls between relays, without the standby's own work | 5.8 | 2.0 | 0.5: a write and a read at each end of four calls |
| Two WebSockets, the control channels' messages, their JSON and compression | 3.5 | 3.2 | 0.6: about 20 system calls |
| Lessons: offers, answers, rosters | 2.7 | 2.6 | Not counted |
| The store's client, and records' JSON | 2.6 | 2.7 | 0.3: one call, and three events |
| The scheduler | 2.4 | 2.1 | None |
| The shards: handshakes' packets, keys, SCTP | 2.4 | 2.1 | 0.5: about 30 sends |
| Growing stacks | 2.1 | 1.1 | None |
| Two TLS handshakes | 1.6 | 1.5 | 0.8: their public keys, with ML-KEM |
| The collector | 0.8 | 1.0 | None |
| The rest, such as a report's first file | 1.0 | 1.2 | |
| All | 30.6 | 23.8 | 3.8 |

The code runs cold. An answer's JSON takes 0.26 ms in a benchmark and 0.39 in a relay, and a record's 0.03 and 0.11. A trace of one relay, after the first two changes below, showed 80 new goroutines and 265 wake-ups for each join that it owned, with its share of standbys and some rest.
A quarter of those wake-ups are pion's. The control channel's SCTP, which we suspected, is 0.4 ms.

### What each change gained

Three rounds in turn, of 294 joins at 50 a second, on those cores. Each row includes the rows above it. The last also includes other work on the project.

| ms a join | Relays | Store | Client |
| --- | --- | --- | --- |
| f80b0d0b | 28.9, 27.8, 27.1 | 6.5, 6.4, 6.1 | 17.9, 17.7, 17.0 |
| A stream for mirror calls, in CBOR, with the record only once | 25.1, 23.5, 21.8 | 6.8, 6.1, 6.1 | 18.1, 18.2, 16.6 |
| P-256 alone, stacks grown at once, a token checked once, small messages uncompressed | 23.0, 23.3, 21.5 | 6.7, 6.8, 6.4 | 17.8, 19.2, 16.7 |
| Copies of a DTLS datagram answered once, and none at first for a standby | 23.4, 21.3, 19.9 | 6.8, 6.4, 5.6 | 17.3, 16.4, 15.5 |
| Trial: no socket with the first standby | 19.5, 18.9, 17.7 | 5.5, 5.2, 4.7 | 14.1, 13.6, 13.2 |

On a quiet machine of 32 EPYC cores, with four shards and 150 joins a second, f80b0d0b took 35.1, 30.9 and 32.1 ms, in turn with 25.1, 25.8 and 27.8. Those are ratios of 0.72, 0.83 and 0.87.
An earlier round read 0.53, 0.66 and 0.87, but the host had kept the first two baselines waiting for 93 and 51 s. With one shard and 60 joins a second, both versions refused lessons as `full` there.

The small changes are under the noise of a run, so their gains are read from profiles: P-256 0.6 ms, stacks 0.6, compression 0.2, the token 0.2 and the key log 0.1.
On a clean link, a standby's handshake now takes two datagrams from the relay, where a capture showed nine. The client's figure includes the harness's proxies, about 1.5 ms.

**The stream** is one TLS connection to the peer port, chosen by ALPN. Other calls stay on HTTP/2, since a report's copy would hold up the joins behind it, and so does a cluster of version 3.
A peer is sent at most 256 calls that it has not answered. The rest wait at the caller, where one that times out costs the peer nothing, so the mirror throttle went. A cluster of version 3 has neither.
A pair's two joins make 12 calls with 48 kB, where they had 63. `TestAJoinMakesFewDialsWritesHandshakesAndCalls` bounds these and the other counts.

| A pair's calls, written and read | µs |
| --- | --- |
| `encoding/json` | 1,035 |
| Go's next JSON package: with the old rules, with its own | 758, 642 |
| **CBOR** | 283 |

`gob` was not tried: it drops an empty list and a pointer to zero, and both mean something in a mirror. A test fills every field, and compares what CBOR and JSON carry.

### What lost

| Option | Result |
| --- | --- |
| Changes in place of whole lists of guests | Not built. Without the record, a call that has no SDP is about 1 kB, and reading all of a join's calls takes 0.3 ms. Whole lists need no state to repair. |
| One copy of the record for each write | A build that wrote and watched three more copies cost the store 6.7 ms a join against 5.75, and the relays 0.3 more, in one run each. So one copy would save a sixth of the store's time at most. Each relay would then have to read what it is now sent, and succession needs the standby's watch to bring every record. |
| A profile-guided build | 24.0 ms against 24.5, in one run each, for 250 s of CPU in each first build |
| Go's next JSON package for messages and records | A third off reading a message, and a fifth off reading a record, which is 0.3 ms in all. Writing a record was slower. |
| Not asking a standby whether it is warm | Two of six calls, and the smallest. The owner would take it for warm on a timer's word. |
| TLS without ML-KEM | About 0.3 ms, and a segment each way. Rosters have children's names, so it stays. |

### What stands in the way

1. **pion's handshake** is four times its public keys, and about a quarter of a join with its stacks, garbage and wake-ups. It makes three goroutines, and parses and hashes each message several times.
   A client of DTLS 1.3 of our own might save 4 ms, and as much in the load generator. It would be a second handshake beside pion's, which Safari needs for 1.2, and a mistake in it would expose the media. We did not write it.
2. **The socket with the first standby** is 3 ms of the relays' time, 3 of the client's, and a fifth of the store's, since a standby reads the quorum before it welcomes anyone. The control channel could carry that socket alone.
   But the read keeps a removed member out, and the WebSocket shows that newcomers can reach the standby. Both clients' failover would change.

With both, a join would be at about 0.55 to 0.6. The rest is spread over a hundred functions.

Neither has been built. After [the work on waiting](waiting-is-free.md#after-a-zones-loss), a join took 22.4, 22.6 and 23.0 ms, in turn with 27.1, 27.5 and 26.3 for f80b0d0b. That is 0.84, at 40 joins a second on four cores.

**A wrong guess.** The first profile after the stream read 0.78, and the next 0.70, so the aim looked near. Their baseline was one run that the busy machine had slowed. The store's figure, which no change touched, shows such a run.

## What went

The plan was that tickets and the control channel would replace the WebSocket's machinery. But both were built as [further carriers of the same dial](tickets.md), which kept admission and failover as they were. Less could go.

| Deleted | Replaced by |
| --- | --- |
| The Go client's race of TCP connections, and `rivalEvery` | Tickets |
| Its ping after an unmute, and `pongWithin` | The state travels on the channel too. On a relay of the last release, a stalled socket is now found by its 5 s of silence, or through the standby. |
| Both failover machines' cases for a connection with no id, and both clients' for a route with one `standby` | Nothing: the last release needs neither. |
| Two of three formulas for a room's streams, and asking whether another relay keeps up | |

That is 110 lines of source and two durations. Splitting the SDK's `failover.js` into seven files put about 120 back, as imports and annotations.

| Kept | Why |
| --- | --- |
| Presets, direct sessions, whole offers, the socket watchdogs, and passing a state up from a standby | Clients of the last release's protocol need them, and so does a browser without DTLS 1.3. |
| The standby's socket, and `unsignalled.go` | They are how a room leaves a dead proxy. |
| `reopen`, and offers through the owner | A ticket has no keys for the standbys. |
| `dialler.js` | A socket still needs its WebSocket within 6 s. |
| The aliases in `api/types.go` | Inlining them changed over 80 files, and saved about 20 lines. |
| `Witness`'s own checks for a copy and a lapse | It times reports and `Comparison` times turns, and those differ once probes slow down. |

## The third attempt: fewer wakes

**Missed again: a join costs about 0.7 of f80b0d0b's.** On four cores of a quiet EPYC machine, at 40 joins a second, it took 19.4, 19.1 and 16.8 ms, in turn with 27.6, 25.3 and 26.0. Only 5% of that is this attempt's. The earlier 0.84 was from another machine.

A trace of context switches showed shards waking three times as often in a rush as their ticks need. Most wakes were for commands that change nothing before the next tick, such as a new session, its views, or a standby's handshake.
Those now wait for the tick, in their order (`Mailbox.Defer`). So do probes and values for a control channel, which leave up to a tick later. An owner's handshake and any call that waits for its answer still wake the shard.
Side by side, that took 26.1, 24.5 and 21.9 ms, against 26.9, 26.8 and 22.9: **3 to 8%.**

Nothing else that is small reaches 3%, so none of these was built. Shares are of `tools/joincost`'s profile, and of two relays' in the peak's rush on 40 machines.

| Part | Tool, % | Peak, % | What could go |
| --- | --- | --- | --- |
| pion's handshake | 15 | 7 | See above |
| TLS handshakes | 5.5 | 4.7 | Only with the first standby's socket |
| The collector | 4 | 8 | More headroom would help only thinned media. Real history fills the heap, and sets the headroom. |
| Growing stacks | 4 | 3 | About half, by a pool of goroutines. Those would outlive the `synctest` bubbles that start them. |
| Reading records | 3 | | A fifth |
| Compression; writing SDP | 1.8; 1.5 | 1.4; 0.8 | Perhaps half of each |
| The cluster's periodic walks over rooms | 2 | 4.6 | No walk is over 2.2% |

**A wrong guess.** We took the 67,000 context switches a second of a machine at the peak for the relay's. They follow its packets: 14,500 a second with almost none, and about one more for each packet sent. So most are probably the test network's tunnel, though no trace there divides them.
Packets for a join were not reduced. The two large steps under "What stands in the way" remain.

## What the fixes to bills cost

Nothing that `tools/joincost` can see. 57ca6be4 has them, and is the second row of the next table. It is level with f56a07b1 in the relays' CPU and the store's, and both make 1.03 writes of 6.6 kB for a join.
Six rounds in turn on a busy machine agree: 22.2 to 33.8 ms before, and 23.3 to 26.8 after. The tool has no webhooks, and nobody leaves.

## The fourth attempt: a handshake of our own

That handshake [was taken out again](dtls.md#a-client-of-our-own). The figures below still have it.
Without it, **a join costs what it did in 0.7, as far as a noisy host shows:** 20.0, 21.4, 27.7 and 16.9 ms, in turn with 16.7, 18.5, 20.8 and 36.1. The client, which was the same program throughout, varied as much, and the relays took about 1.2 times its CPU in three runs of each.

**The aim was 14 ms, and it is missed: a join costs 0.89 of f56a07b1's.** In turn on four cores of a quiet EPYC machine, 400 joins at 40 a second took 17.1, 18.3, 18.0 and 15.7 ms each, against 19.6, 17.9, 19.6 and 20.2.

The tool now also counts sleeps, packets and writes. For this table six builds ran side by side on that machine, four times, each on four cores of its own. They slow each other by a fifth.
Each row includes those above it, and a little other work. Segments between nodes count twice.

| For a join | Relays' ms, each run | Mean | Store's ms | TCP segments | At rest, a second |
| --- | --- | --- | --- | --- | --- |
| f56a07b1 | 26.0, 23.6, 23.7, 23.0 | 24.1 | 9.3 | 154 | 2.5 |
| 57ca6be4 | 23.1, 24.2, 23.6, 20.6 | 22.9 | 9.1 | 156 | 2.5 |
| [Our own DTLS client](dtls.md#a-client-of-our-own) | 24.4, 21.4, 21.3, 19.2 | 21.6 | 9.5 | 156 | 2.6 |
| Gathered writes, pings with `quality`, and rounds of mirroring with no timer | 21.9, 22.2, 21.4, 20.3 | 21.5 | 9.5 | 147 | 2.2 |
| e264ee91: fewer allocations, and other work on the store and the line | 20.0, 22.5, 21.3, 20.2 | 21.0 | 8.7 | 130 | 2.1 |
| Not kept: [goroutines that are used again](variants/kept-goroutines.patch) | 21.5, 22.6, 21.3, 18.9 | 21.1 | 8.8 | 129 | 2.2 |

Runs differ by more than any one step, so only the counts and the whole are sure. The handshake seems to gain 1.3 ms here, and in profiles its share fell from about 10% to 4.7%, besides its stacks and wake-ups.
The fourth row's CPU is under the noise, and so is the fifth's. Of the fifth's 17 segments none is from this work.

- **Gathered writes.** A route, a welcome and a roster each took a system call and a segment. Messages that wait together now share one. And the kernel no longer sends a bare ACK just before the reply to a ClientHello or a first request.
- **Pings.** A quiet room's one ping in 2 s now leaves in the segment of a `quality` message, and its pong acknowledges both. A dead proxy is found as soon as before.
- **Kept goroutines** took the growing of stacks from 3.6 or 4.2% of a profile to 3.1%, in one run each. That did not pay for a switch that tests must leave off.

**Wrong guesses.** We expected 3.5 ms of the handshake, from the second attempt's table. Ours still takes 1.5 ms for the three in a profile, since it runs cold, and pion's 4.6 had been read with sampling on a slower machine.
By reading, `lessonAfter` looked dear, since it clones the record and replays `Observe` at each upkeep. It is 0.3% of a rush and 0.6% of a relay at rest in the peak, so it stays as it is.

### A person at rest

A silent person costs the relays 0.5 to 0.9 ms a second, as before. In the peak on 40 machines, with 57ca6be4, the lessons' own steps were 11% of a resting relay's CPU, and the owner's watch over its clients 3%.

| Packets a second that are neither media nor on its port | Each way | How it is known |
| --- | --- | --- |
| A person's sockets: `quality`, pings, keepalives and their ACKs | 1.1 before, and about 0.9 now | A capture on one machine, and the table above |
| A relay with nobody on it, which is mostly heartbeats | 800 to 1,000 | The machines' counters |
| All, on a relay with 2,250 people | 5,800 | The same |

That leaves about 2,400 a second for the calls between relays, and whatever the rig itself sends. Profiles account for about 1,400: mirror calls, counts of probes for lossy clients, and reports on shared links.
So this work spares a full relay under 1% of its packets, at rest and in the rush. None of these was built:

| Option | Would spare, by estimate | Against |
| --- | --- | --- |
| Counts of probes in a datagram, and not by HTTP/2 | 1%, and a third of that in a later run | An older standby would take it for a ping. |
| An estimate that is still climbing is mirrored only when it has doubled | Under 1% | A later run had a third of those calls already. |
| No probes for someone whose `leave` waits for its turn | A quarter of the probes when all leave at once | It could not be measured on one machine. The rest go to people whose generator had stopped their media a second or two before it closed their sockets. |

### What stands in the way now

A trace of one relay shows 73 new goroutines and 118 wake-ups for each join, from over thirty places. The calls to standbys have a fifth of them, and no other place a tenth.
In a profile that still includes the people at rest, the shards have 19%, the scheduler 12%, mirror calls at both ends 12%, the store's client and records 10%, TLS and HTTP 8%, DTLS 5% and stacks 4%. Offers and answers, written and read, are 2%.

The one large step that is left is the socket with the first standby: about 3 ms, and a quarter of a join's packets. Without it, a takeover would begin with a TLS handshake for everyone, on the relay that has just been given their media. That puts the resume at risk, so we left it.
