# A warm standby session against a cold reconnect

## Problem

Everyone must be back within 3 s of a relay's fault, on links that lose 15%. An idle second session for each
person doubles the cluster's connections, so it has to earn its place.

## Measured

`bench resume` and `bench resume --cold` at 9280949, side by side on 16 cores: 120 pairs on three relays,
two kills and two pauses. Times run from the fault until sound and picture of every stream, so they include
about 0.4 s of detection. Both people in a room are on the named link.

| link | warm median | warm worst | cold median | cold worst |
| --- | --- | --- | --- | --- |
| `clean` | 521 ms | 583 ms | 1,054 ms | 1,270 ms |
| `wifi8` | 602 ms | 992 ms | 1,445 ms | 3,036 ms |
| `mobile15` | 727 ms | 1,778 ms | 2,028 ms | 5,752 ms |

Warm broke the promise 0 times, and cold 48 times in about 700 returns. Cold is already the tuned kind:
DTLS 1.3 with 100 ms retransmits in three copies, and raced TCP connections. What remains is TCP itself: the
upgrade, the offer and the answer each wait for a timer when a segment is lost, and both people must get through.
Cold also cannot recover from a relay that is cut from its clients alone, since there is nobody to complain to.

So the standby session stays, and the cold path is for when both relays are gone.

## What failed on the way: racing WebSockets

TCP waits a second to resend a SYN, so the client dialled the same relay again every 500 ms and kept the first
socket that spoke. Joins on `mobile15` then took 13 s at the 99th percentile.

A trace showed why. The first attempt's SYN is resent at 1.0 s, just when the third attempt starts, so both
arrive together. The relay keeps the later and closes the earlier; the client keeps the earlier and closes the
later. One person lost four sessions in a row that way.

Now only TCP connections are raced, every 250 ms, and one WebSocket is opened on the winner (1c28f63). The
percentile fell to 6 s, together with a better model of TCP that landed at the same time, and is 3 s in the warm
run above, where a session whose answer is stuck in TCP's back-off is also given up after 2 s.

The emulator had hidden the fix: its dial returned at once and delivered the request later, so an abandoned
attempt still reached the relay. It now waits for the emulated handshake, as a real dial does.

## A wrong reading

The first failover runs reported resumes of 10.8 s while late frames showed no such gap. A stall begins at the
last frame played, a few milliseconds *before* its fault, so it was also charged to the fault ten seconds
earlier. The measure was wrong, not the cluster.

**Joint gains.** These were measured only together, so no part's own share is known: the fall of the cold percentile to 6 s, which came with a new model of TCP.
