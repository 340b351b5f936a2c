# Tickets, hellos and prepared connections

**Problem.** On `mobile15`, one join in five took over 3 s, and three quarters of a slow one went by before the offer came. A WebSocket needs three or four round trips
of TCP, whose timer starts at up to a second and doubles. A browser will not open a second WebSocket beside one that is connecting. It will open six plain requests.

## What a ticket is

Only the last option was built. Round trips are counted to the first sound, with TLS.

| Option | Round trips | Against |
| --- | --- | --- |
| A ticket makes a connection that belongs to no lesson, and the dial follows on its control channel | 8 | SCTP's handshake, the dial and `lines` come one after another. We estimated 2.1 s at p90, and a clean link would be slower than before. |
| A ticket is a key, with which the client seals its answer into the relay's ICE ufrag | 5 | A prototype with no store or pacer showed pictures at 1.64 s at p90. But Firefox cuts a long ufrag and changes its SSRCs at the second offer that this needs. Anybody on the path can replay the hello, so admission needs new rules. |
| **A ticket is a third carrier of the same dial** | 5 | The answer needs TCP or SCTP, so its worst case is two round trips later. |

The client posts its dial every 100 ms until the offer has come, and the reply is the socket's first messages. The relay admits a dial once whatever brings it
([two-carriers.md](two-carriers.md)), so admission, the order of devices and both failover machines are unchanged. A cold resume is a dial too, and gains the same.

## The hello

The relay needed the answer before DTLS, only for its fingerprint. Now it begins at the first signed check, keeps the certificate, and compares the two when both are there.
Until then no media and no application message passes. The answer goes ahead of its socket by whichever way is first: a POST on the connection that the ticket left open, the
control channel, or a WebSocket that has opened. It proves itself by the offer's ICE password, which no packet carries. Whoever replays a check can win the handshake, and so spoil
one connection, as they could before. They get no media, and displace nobody.

A check may have a forged source, and drew 450 ClientHellos. It now draws 60, and three for each further check. We did not go down to one flight a check: a browser
checks only once a second or less after its first success, so each lost flight would cost that long.

## Prepared connections

These are the first option, where its round trips cost nothing. The session is in no list of the lesson's, and the packet path lacks its answer. The click is an ordinary dial,
and takes the session over once the store has the client. `tools/model` has the step, and finds the violation if entering skips the store.

**Only a running lesson can be prepared for.** An empty room has no relay, and giving it one books capacity for all its members. The lobby asks again after 1 to 10 s, which is one local read of the store.
So people who all click in the same second gain nothing.

## What each change gained

First sound and picture after `prepare`, on `mobile15`, as median and p90 in ms. These runs had 8 to 15 joins on two shared cores, so they show only large steps.

| | Sound | Picture |
| --- | --- | --- |
| First version | 513, 651 | 786, 923 |
| The standbys' offers wait for the owner's, and audio is sent before `lines` is confirmed | 396, 497 | 810, 960 |
| Video is sent before then too | 379, 493 | 494, 626 |
| **Video is asked for at once, and held until then** | 370, 496 | 654, 999 |

The third row looked best. But on a clean link the keyframe overtook the browser's renegotiation in four joins of eight, and their pictures took 1.3 to 1.6 s.
A timeline showed the second row's cause: three connections negotiate on one thread, and the owner's ended last as often as first. Putting it first made the one answer for all three late on a clean link, so the hello goes on the WebSocket too.

## Crowds

A relay that is slow because it is busy must not be asked six times. After 80 ms it sends the status 202, which ends the repeats. A client has twelve requests, and then one in 2 s.
That was not enough. With 1,200 joins in a second on two cores, the last got in after 5.4 to 5.8 s, against 4.3 to 4.8 s just before tickets, in three runs each.
On 40 relays at 2,000 joins a second, clients made 2,100 to 3,400 requests a second, and only 60 to 80 came before their WebSocket.
So a relay whose joins are in line now answers 204 and reads nothing. With 600 joins on one core, that took 4.8 to 4.9 s, against 5.7 to 6.4 s without it and 3.9 to 4.4 s before tickets. Those are two runs each,
with a load generator that was itself short of time. And a client asks for nothing in the 400 ms after its WebSocket has opened, which was not measured in a crowd.

## Figures

`tools/viewer/joins/measure.js` on an otherwise idle machine of 32 cores, with eight rooms at a time. Each row is one run, before the hello on the WebSocket, the standbys' pause of 200 ms
after `prepare`, and the last two rules for crowds. Entries are ms from `join()`: median, p90, worst.

| | Joins | First sound | First picture | Seen by the other |
| --- | --- | --- | --- | --- |
| Chromium, `mobile15`, last release | 72 | 1218, 3586, 6503 | 1421, 3581, 6613 | 1928, 4341, 6737 |
| With tickets | 200 | 884, 1344, 1813 | 1086, 1632, 2042 | 1195, 1736, 2293 |
| The same, by a node that is not the owner | 80 | 1377, 2061, 3274 | 1550, 2311, 3377 | 1658, 2333, 3753 |
| Prepared | 200 | 254, 375, 665 | 490, 896, 1326 | 506, 700, 1076 |
| Chromium, `clean`, last release | 40 | 342, 360, 385 | 420, 450, 475 | 404, 419, 431 |
| With tickets | 40 | 353, 382, 386 | 464, 488, 528 | 448, 488, 519 |
| Prepared | 40 | 177, 193, 206 | 266, 514, 593 | 275, 336, 357 |
| With UDP blocked | 30 | 1219, 1249, 1262 | 1288, 1362, 1406 | 1268, 1306, 1330 |
| Firefox, `mobile15`, last release | 24 | 1124, 2310, 3645 | 1300, 2545, 3930 | 1791, 2918, 4030 |
| With tickets | 45 | 822, 1241, 1722 | 1024, 1545, 2042 | 1254, 1975, never (2) |
| Prepared | 45 | 201, 338, 510 | 497, 819, 1550 | 641, 799, never (1) |

The three that were never seen had their pictures painted, but the tutor's page got no more frame callbacks. We blamed headless Firefox, wrongly: the SDK's measuring of playback had stopped them. The tool now polls there.

A second set of runs had all the changes, and other seeds:

| | Joins | First sound | First picture | Seen by the other |
| --- | --- | --- | --- | --- |
| Chromium, `mobile15` | 200 | 929, 1493, 2358 | 1165, 1726, 2515 | 1213, 1882, 2774 |
| Prepared | 200 | 222, 358, 1798 | 482, 854, 1914 | 515, 729, 2066 |
| Firefox, `mobile15` | 48 | 948, 1360, 1752 | 1139, 1717, 1811 | 1284, 1864, 2451 |
| Chromium, `clean`, last release | 40 | 350, 365, 392 | 431, 472, 511 | 413, 439, 469 |
| With tickets | 40 | 301, 324, 347 | 430, 466, 528 | 386, 438, 473 |

The aims at p90 were 1,700 ms for both pictures, and 350 and 800 after `prepare`. Each is missed, by 2 to 11%. The first row is 100 to 150 ms worse than before.
The pause after a WebSocket opens may be the cause, but that run's processors also waited five times as long for their host. We did not separate the two.
In `bench rush` on four cores, the slowest joins took 5.9 s in the last release, 9.0 s with the first tickets and 6.5 s now, in one run each.

## Dials that had no ticket

We wrote above that a cold resume gains the same. It did not. Only a dial that named no connection asked for a ticket, and a search names the dead owner's, in case a URL leads there.
A trace then showed a second such dial: one to a new owner that had restarted, which named a kept connection. Both now ask.

| Cold resumes on `mobile15` that took over 3 s | Before | The search asks | Both ask |
| --- | --- | --- | --- |
| Chromium | 35 of 168, on other seeds and cores | 13 of 42 | 2 of 42, and 5 of 28 |
| `bench --cold`, 16 pairs on two cores, about 96 resumes a run, in turn | 26, 27, 36 | | 13, 9, 7 |

The browsers' samples are small, and the first change alone showed no gain there. The Go client also lost its race of TCP connections between those columns.
Its media was thinned to 70 kbit/s, and in both versions the worst joins and resumes took 11 to 30 s. We did not trace those.

We also ended the pause after a WebSocket opens, for a dial that has already asked. We had suspected it of the worse p90, and it made no difference that one run can show.
These ran on 18 cores, beside a heavy `bench` on the other 14:

| | Joins | First sound | First picture | Seen by the other |
| --- | --- | --- | --- | --- |
| Chromium, `mobile15`, last release | 100 | 1237, 3702, 12938 | 1422, 3747, 13208 | 1637, 3895, 13009 |
| Now | 200 | 920, 1444, 2919 | 1147, 1770, 3092 | 1185, 1825, 3227 |
| Prepared | 200 | 233, 346, 542 | 512, 858, 1277 | 504, 713, 1866 |
| Firefox, `mobile15` | 80 | 874, 1237, 2907 | 1089, 1600, 3238 | 1246, 1777, 2898 |

## Resumes at a round trip of 200 ms

The aim is no resume over 3 s in 10,000, at 15% loss on both legs. **That is not shown.** Pairs with full media sat on three relays, and `bench` killed or paused the busiest every 8 s, ten times.
Every large run was inconclusive, since the load generator fell behind. Counts of resumes are estimated from the checks.

| | Last release | Now |
| --- | --- | --- |
| 10 pairs on two cores, about 130 resumes: late, median, worst | 0, 0.93 s, 2.25 s | 0, 0.93 s, 2.02 s |
| 400 pairs on 14 cores, about 5,200 resumes a run: late | 161 | 67, 56, 34 |
| Their median, and the generator's lag at p99 | 1.06 s, 366 ms | 1.42 to 1.49 s, 210 to 303 ms |
| Four clusters of 100 pairs on eight cores each, about 6,000 resumes a run: late | 39, 19 | 2,958, 1,072 |
| The generator's lag at p99 | 65 to 289 ms | 1,037 to 1,799 ms |
| Seconds that the 32 processors waited for their host | 769, 771 | 1,290, 1,465 |

The host took about a fifth of the time from the last release's runs, and two fifths from ours. That may explain the fourth row, but we have not ruled out that this version does worse when it is that short of CPU.
The next step is many small runs on a quiet machine.

## Not built

- **Passing a ticket on to the owner.** Behind a balancer, or with a token from before the room was placed, most joins need a second connection, and take 0.7 s more at p90.
  The first node could make that dial itself. But the client's own dial must then have the same number, or each replaces the other's session. It was [built later](passed-dials.md).
- **Standbys without calls between nodes, and half the CPU.** A join costs more than in the last release: 30 to 44 ms against 21 to 36, and 17 to 41% more in each of four pairs of runs on a busy machine.
  That is three nodes with TLS and their store, with 120 silent Go clients in rooms of four, less the idle cost. It includes the control channel and all else that is new. In a profile the calls between nodes were about a seventh,
  the shards a fifth and DTLS a sixth. So no one change halves it. [A later measurement](join-cost.md) has more.
