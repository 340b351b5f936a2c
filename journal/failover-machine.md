# One failover machine for both clients

## Problem

The Go client and the browser SDK each had their own failover code, written from the same page of the protocol. Read side by side, they had drifted:

| | Go client | SDK |
| --- | --- | --- |
| Jitter in the pause between dials | None | A quarter each way |
| A silent owner's session is given up after | 15 s | 4 s |
| Longest wait for a connection to come up | 32 s | 16 s |
| The cold path starts with no standby session | At 250 ms of silence | At 250 ms, on a reading every 100 ms |
| A guessed epoch is known by | Its revision of 0 | A flag |

`bench` measures the Go client, and students run the SDK. The rules were also spread over the code that owns sockets and timers, so most could be tested only against real relays.

## Options

| Option | |
| --- | --- |
| Compile the Go machine to WebAssembly | One source, but Go's runtime would be many times the SDK's size, and the SDK needs no build today. Not built. |
| One table of rules, read by two interpreters | The rules are about time and ordering, so the table would be a language. Not built. |
| **Two hand-written machines, and one set of scripts** | Kept. Events and the time go in, and actions come out. |

The scripts give every action with its millisecond, so the two must agree in order and timing, and not only in outcome.

## What the browser forced on the design

- **Silence comes from readings, not from the clock.** A page learns of packets only by polling, and a hidden tab polls once a second.
- **The machine's clock takes a step of 1 s at most.** Every timer that gives something up is 2 s or more, so a frozen page blames nobody.
  Skipping a long gap altogether was the first idea. But a tab that ticks once a minute would then never end a pause.
- **Only a tick gives up.** After a freeze, the awaited welcome may be next in the queue.

## What changed once a connection outlived its socket

- The relay used to end a session whose socket had died, and the client noticed the silence. Now the media goes on, and nothing would ever replace a socket
  that a change of address has killed. The owner sends `quality` every 2 s, so a socket that brings nothing for 5 s is replaced.
- An error before a welcome must not end the connection. A relay that is too busy for a new socket is still carrying the lesson.
- A node can have several URLs. A dial to one that the route does not name carries the owner's connection id, or it could replace that connection.

## Guessing the epoch

A standby's first packet means that it has taken over. The plan was to assume the next epoch. But each standby holds its own, so the second one's is two ahead. With a
guess of one, a late route from the first standby's short turn would have closed the connection that works. The guess now goes by the standby's place.

That guess was then too high in a case that I had thought rare. To even the load, a relay swaps the standbys and moves the room 100 ms later, and the media outruns both routes.
The machine copes, since any route that names the same owner confirms the guess. But the Go client had told its caller the guess. `bench` then missed the room's next move, and charged
a kill of the old relay to it: 26 resumes of 5 to 8 s that never happened. The caller now gets the least that the epoch can be.

## Do the scripts hold each rule?

The first scripts covered 99% of the statements. Changing one condition, statement or constant at a time gave 404 variants, and 43 of them still passed.
With more scripts 20 passed, and a third round went after those of them that change a decision. The others are guards that another guard repeats.

The scripts could not show a fault between the two sides. The relay took `unreached` only from a dial that named no connection, so a client in mid-lesson could not complain.
`lying-client` passed with no room moved at all, which was too good: the traces showed 3 moved clients of 60.

Once that worked, the same scenario moved its 20 rooms 59 times. The lies left the relays uneven, and evening out then moved the rooms again, often back to the relay that
the member had complained of. A room that a complaint has moved is now left out of evening for ten minutes.

## Kills at 15% loss and a round trip of 200 ms

120 pairs on three relays, with the busiest killed every 15 s, on a machine that did nothing else. Both people are on that link. Runs in which the load generator fell behind are left out.

| | Moves | Resumes over 3 s | Median | Worst |
| --- | --- | --- | --- | --- |
| 38a3309 | 3,521 | 15 | 1,050 to 1,100 ms | 4.2 s |
| Two standbys | 1,452 | 1 | 780 ms | 3.4 s |
| The same, with the host short of CPU | 1,449 | 3 | 780 to 800 ms | 3.75 s |

In all four the viewer was on the new relay within 0.4 s. Three then had sound within 0.7 s, and no whole keyframe in several tries: on this link over half of all frames are late
with no fault at all ([first-keyframe.md](first-keyframe.md)). The fourth had no packet of its partner's until 2.3 s. I did not catch that again with the partner's trace, so its cause is not known.

## What joins lost with presets

Without presets, a viewer needs one more offer and answer to see someone who came later. The time to the first picture, for 700 people in pairs on `mobile15`, on three seeds:

| | Median | p99 |
| --- | --- | --- |
| 38a3309 | 1,271 to 1,350 ms | 4.1 to 4.9 s |
| Now | 1,524 to 1,560 ms | 4.9 to 5.2 s |

In `lossy` the median rose by 45 to 100 ms, and in `first-call` not at all. In the slowest joins that I traced, a later offer or its answer sat in TCP's back-off. I did not separate
that exchange's share of the median from that of the two more handshakes on the same link.

Replacing a silent socket after 2.6 s, not 5, took the p99 from 6.6 to 5.7 s in one run on a thinner link, which is within the spread between runs. It caused ten times the redials, and was not kept.
