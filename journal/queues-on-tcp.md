# Seeing a queue on TCP in time

**Problem.** The test of thirty students on TURN failed about one full run in four, when its downlink dropped over 2%. Alone it passed, with a tail of 1 to 1.5%. We had guessed at a stalled machine.

## What a trace showed

A build logged every estimator at every report, beside the link's own queue.

1. **The usual cycle already touched the buffer's edge.** Every 3.3 s the queue peaked at 83 to 98 ms, of 100. To outlast a stall, a wait counted only once it had stood for 300 to 600 ms. Thirty estimates that each grow by 100 kbit/s a second fill the buffer in a second.
2. **That long span took the queue's swings for jitter.** The allowance for jitter reached 35 to 40 ms, and hid as much of the queue. In one trace the hidden queue stood for 9 s, passed for a download's, and gave every student a floor.
3. **An overflow grew bonds, and bonds fed it.** Its stalls looked like a radio's. A bonded crowd repeated up to 8% of its segments while the link dropped none, presumably since a rested connection remembers too short a round trip. On a full uplink it delivered 300 kbit/s a student, against 490 on one connection.

## The rules

A stall begins with a leap in the wait, and a queue builds up in small steps.

- One connection's downlink is measured as UDP's is, except for 600 ms after a leap of 50 ms. Each measure has its own jitter. Bonds are measured as before.
- A queue that builds up with no leap marks the link as full, and its stalls then ask for no bond. An uplink needs 2 s without a leap, since the publisher's own TCP builds a queue between losses.
- On a full link, loss of over 2% behind any queue cuts the cap as 15% would.

| Change, each on top of the last | Link | Runs | Dropped, % | Median queue, ms |
| --- | --- | --- | --- | --- |
| A second, short span, with the old allowance for jitter | down | 2 | 0, but one collapsed during the joins | 1, 3 |
| Its own jitter too, and no bond on a full downlink | down | 6 | 0 | 3 to 18 |
| | shallow | 6 | 2.4 to 5.3 | 2.8 to **7.8**, where 7.5 fails |
| | up, with stops | 2 | 2.4, **6.2** | 0, 6 |
| No bond on a full uplink | up, with stops | 9 | 0 to 1.2 | 0 to 18 |
| The deeper cut | shallow, crowded cores | 20 | 2.1 to 5.2 | 2.8 to 5.8 |
| And for a queue that has not stood long | the same | 10 | 1.5 to 2.9 | 2.4 to 4.0 |

The second row's two rules were measured only together. A span of 50 ms did as well as 25 in one run.
The shallow link used to pass its bound on the queue by swinging between idle and collapse, at 10% dropped. Once that ended, it stayed half full, which is why the last rule exists.

## The test

Its bounds and its load are as they were. A thread on each core now notes stalls of over 80 ms. The test leaves out the 400 ms before one and the 2 s after it, and measures for as much longer.
At first it failed if too little was left, which happened with three links on two cores. Now, after a minute, it judges all of the time, stalls included. Under four cores, the links take turns.
A late sender used to skip sound. It now sends it, aged from when it was due.

Eight copies ran at once, each with its three links and a busy loop on four cores. Stops were of all its processes, for 0.05 to 1 s every 3 to 9 s. All 48 passed.

| Link | Runs | Dropped, % (bound) | Median queue, ms (bound) | Sound in time, % (bound) | Used, % |
| --- | --- | --- | --- | --- | --- |
| down | 40 | 0 (2) | 2.7 to 6.2 (50) | 100 (98) | 95 to 97 |
| with stops | 8 | 0 | 2.4 to 4.7 | 100 | 91 to 95 |
| up | 40 | 0 (5) | 13 to 33 (50) | 100 (95) | 100 |
| with stops | 8 | 0 | 2 to 16 | 100 | 93 to 98 |
| shallow | 40 | 0.9 to 3.3 (20) | 1.7 to 3.7 (7.5) | 99.9 at least (95) | 90 to 97 |
| with stops | 8 | 0 to 3.8 | 0.3 to 2.5 | 99.9 at least | 81 to 91 |

**What remains.** A full uplink keeps a queue of about 23 ms. The shallow link still overflows while the students join, and one or two of them reconnect then. A crowd that is bonded for a radio's loss, and also fills its link, gains nothing from this.
