# Reads beside successions

## Problem

After a zone's loss on 120 relays, [the store stopped for seconds](where-the-time-goes.md#a-zone-lost) just after the takeovers, with 1,200 reads waiting at each member.
A room is its record and [its succession](succession.md). Each node kept a table of all successions by a watch, and a read that found the table behind fetched them all. My guess was that those fetches stopped the store.

## Method

`-bench Zone -relays 120 -rooms 14000` has two real members and 80 relays' clients. 640 successions come within 2 s, and move 4,667 rooms. Each heir reads each of its rooms, as for a welcome, beside joins and other reads. Every read's owner is checked.
The options ran in turn, three times each, on four EPYC cores of a busy host. The clients are one process, so two settings were tried:

- **The clients are short of CPU:** a core for each member and two for the clients, with `-rate 500 -reads 2000`.
- **The members are:** one core for both and three for the clients, with `-rate 500 -reads 4000`.

The figure is the p99 in seconds from a succession's start until its heir has read a room, and then the failed calls.

| | Clients short | Members short |
| --- | --- | --- |
| Before | 6.1, 6.9, 5.7; 5,986, 3,173, 1,327 | 4.8, 4.0, 5.3; 2,653, 955, 2,283 |
| A read asks for its own succession, and the watch stays | 6.3, 6.1, 6.5; 3,736, 4,535, 3,957 | 4.5, 4.3, 3.4; 10,008, 4,305, 2,819 |
| No watch: the table is read on demand, and an heir goes by its notices | 0.27, 0.46, 0.32; none | 3.6, 3.2, 2.7; 1,512, 1,022, 28 |
| **Also one second call for the rooms of a shared read (kept)** | 0.54, 0.37, 0.54; none | 3.1, 2.9, 3.0; 17, 152, 96 |
| That, without the notices | 0.39, 0.45, 0.43; none | |
| That, without the table | 0.50, 0.46, 0.46; none | |

[A patch](variants/reading-successions.patch) has these options.

**The guess was half right.** Ranges were 15% of the members' profile, much as on many machines. But asking for one succession cured nothing while the watch stayed.
Each of 80 nodes got each succession on two streams, which is 100,000 messages, and built its table again for each batch. The first column overstates that, since real relays do not share two cores. Nor did it help to drop the watch alone, as the last table shows.

**Then the number of calls was the limit.** A node's reads share a call, but it began one every 50 ms however many were unanswered. At 1.5 s a call, that is 30 for each node, and 1,200 at each member. These three runs each are of a later, calmer hour, with the members short:

| Reads gather for | | Members' CPU, s |
| --- | --- | --- |
| 50 ms | 2.9, 1.7, 2.8; 17, 0, 1 | 5.4, 5.1, 5.6 |
| **A quarter of the time that answers take, if that is longer (kept)** | 2.3, 1.4, 1.4; 1, 0, 0 | 5.2, 5.1, 5.0 |
| Half of the wait before a call's copy | 1.7, 2.1, 2.1; none | 5.0, 5.2, 5.1 |

## With cores to spare for the clients

These are on 32 EPYC cores, in turn, with `-rate 1300 -reads 11000`, which is what the many machines had. With two cores for each member, neither build failed a call:

| p99, ms | An heir has read a room | Any read | A join's write |
| --- | --- | --- | --- |
| Before | 576, 547, 543 | 352, 341, 359 | 236, 248, 243 |
| **All that is kept** | 189, 160, 233 | 117, 107, 144 | 70, 65, 80 |

So the stop needs members that are short of CPU. With one core each, the load is more than they carry. The host withheld 2 to 29 CPU-seconds from a run, so only large differences count.

| | An heir has read a room: p99, s | Failed reads | Failed joins, of 10,400 |
| --- | --- | --- | --- |
| Before | 4.5, 4.0, 3.6 | 7,746; 17,388; 0 | 4,023; 4,879; 3,873 |
| The watch stays, and a read asks for its own | 2.1, 3.5, 4.2 | 0; 1,834; 13,307 | 698; 4,225; 4,590 |
| No watch, and a read fetches all | 4.5, 4.1, 4.9 | 27,669; 41,441; 38,612 | 4,223; 4,883; 4,882 |
| No watch, and a read asks for its own | 3.0, 2.6, 4.3 | 61; 6; 20,974 | 2,846; 2,914; 5,278 |
| Also the shared second call | 1.1, 1.8, 2.4 | 0 | 0; 614; 1,531 |
| **Also the longer gathering (kept)** | 2.7, 1.1, 1.7 | 0 | 2,691; 0; 307 |

The longer gathering's gain does not show here.

## Decision

| Rule | Why |
| --- | --- |
| A read that shows a succession which the table lacks asks for its record's own, as of its own revision. | One key, from a member's hash table, with no quorum. Its cost does not grow with the successions. |
| It also has the table read again, at most once a second. | Soon after a fault every read is one call again. That gains nothing above, and is for a store that is too slow for two calls. |
| An heir goes by the notices of its own watch. | So a resume's read is one call at once, on such a store too. |
| A table serves only reads that are no older than it. | A later one may lack a succession that was swept since. The watch's table allowed that, to a node that was paused in the middle of a read. |

What a room is has not changed, and a reader still takes the record and its succession from one revision. So the model is as it was.

**The price:** for about a second after a succession, a node needs two calls for an older room, unless a notice has told it of that room's own. If a member takes over 1.25 s even without the quorum, such a read fails once.

## What is left

- Nothing here has run on many machines.
- Five runs of `tools/rig/failover` were void, since the host took over half of the four cores. Resume failed 103, 385 and 245 checks with this change, and 150 and 171 without. The other four promises held in all five. On a quiet host [it has passed twice](testers-of-reads-beside-successions.md).
- A member with one core still refuses joins at this load.
- A member does not bound the reads that it runs at once. Nodes now bound their own, and what is left of a member's profile is spread thin, with a quarter in system calls.
