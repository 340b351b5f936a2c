# A model tester of the core, at a952c4fe

Unchanged nodes ran as separate processes on three shared cores, with Go clients that sent thin media.

## What it found

Each repeated, and passed once with its trigger left out. The worst come first. Causes are from reading, and for the first two also from the log.

- [Rooms with large records do not fail over](bugs/large-records-stop-failover.md)
- [Large lessons that close together stop a relay's bills](bugs/large-records-stop-failover.md)
- [A change that waited for the quorum drops a visit from the bill](bugs/unstored-visits-dropped.md)
- [A read of attendance can leave out the last lesson](bugs/unstored-visits-dropped.md)
- [A member who was away as the quorum went cannot return](bugs/early-outage-cannot-return.md)
- [A room moves when all its members' own links return](bugs/shared-outage-moves-rooms.md)
- [An early reload marks a room's first visit as estimated](bugs/unstored-visits-dropped.md)
- [A read of attendance gets 500 while the room is deleted](bugs/attendance-pages-and-their-room.md)

For the first, build 44 rooms as for the second, add six pairs, and kill their relay. No lesson reconnected in under 14 s, and in one run of two, 14 had not after 60 s.

On a later build, which has fixes for them, the first four cases each passed once. The others were not run again.

## The rounds

Three rounds of 100 to 120 s had 2,285 clients and 28 faults of single nodes: kills, pauses, cuts, drains, restarts and an old disk.
One had four nodes. One had three regions, two shards and media over IPv6. One had an external etcd, and calls with no deadline.

| Promise | Cases | Wrong |
| --- | --- | --- |
| Calls are linearizable | 36,234 | 0 |
| Reads show acknowledged changes | 25,844 | 0 |
| A pending change ends | 3,134 | 0 |
| A removed member gets nothing | 2,148 | 0 |
| A revoked token is refused | 141 | 0 |
| Mutes; the waiting room; hours; `needs_tutor` | 1,684; 2,166; 740; 12 | 0 |
| A tutor's controls | 264 | 0 |
| Frames are unchanged, and none is stale | 778,793 | 0 |
| A video starts at a keyframe | 3,852 | 0 |
| The budget; the age limit (both on UDP) | 7,710; 6,843 | 0 |
| No gap is over 3 s | 2,773 | 0 |
| Messages come once, in order, and only where allowed | 61,796 | 0 |
| A confirmed message was received | 43,690 | 0 |
| Presence is billed; absence is not | 1,732; 752 | 0 |
| Events agree with the bills | 488 | 0 |
| A running visit is shown up to now | 8,807 | 1 |
| A join takes under 6 s | 627 | 23 |

The one wrong read came during a flapping cut, and is of a known kind. The slow joins were all in the round with an external etcd.
The four that were looked at took 8 to 9 s in its opening crowd, beside another test on the same cores. They were not traced.

## What else held, once each

- 77 losses of power, of one node or all three, with nothing flushed to ext4. None of about 4,100 acknowledged rooms was lost.
- A lesson of 21 minutes on tokens of 10 s, with a standby paused for 10 minutes and two kills. A mute and a wait of 20 minutes ended well, and the bill was exact.
- A tutor with 260 students in turn, through drains. Each had media, and one visit in one of two bills.
- Hours that were extended after a failover held when the former owner's closing time passed, after a pause and after a cut.
- Eight students who returned after 22 to 27 s got every message that was confirmed from then on.

## Leads

- How large a record do ordinary full classes reach? The 11 kB of one is near the 15.7 kB that stops a failover.
- By reading, a leave that is posted after all of a room's relays have died leaves its lesson with no owner to end it. A try with Go clients was billed.
- By reading, a `members` list that removes someone keeps their entry in `Devices` until the owner's next write.
- Not run: wrong clocks, the fast path, DTX, the store's quota, TLS, overload, browsers, and delay between regions.
