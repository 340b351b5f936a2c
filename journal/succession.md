# Succession

## Problem

A takeover wrote the room's record and each relay's copy of it. A zone of the peak has 10,500 rooms, and on a real store beside the rush their takeovers took 2.0 to 2.3 s, with 58 to 1,611 failed writes of joins and 200 MB on the wire.
Finding the fault takes 1.1 s more. So the store alone missed the promise of 3 s. [Forty relays](whole-peak.md) showed the same.

## Decision

| Rule | Why |
| --- | --- |
| A first standby writes one key for the pair of it and a failed owner. | The work grows with the pairs, which are about 200 for a zone, and not with the rooms. |
| A room is its record, with the standby promoted if that key is newer. Every write compares the key. | A change that did not see the heir would not wait for it. |
| The promoted room has the record's revision plus one. | Every reader works out the same number, though the key may be written again. No record of the room can have it. A client that has seen it does not pass for proof that the store went back. |
| The same write puts a notice among the copies of each relay that those rooms name. | One watch then orders a succession after every change before it. If the notice is 100 ms late, the heir reads the rooms. |
| None applies on top of another. | Readers need one look-up. A room that is not mended yet gets a write of its own if its heir dies. |
| Each node keeps a table of all successions, and each read fetches the revision of the last one. | So a read knows that it lacks none, with no second call. [While the table is behind](reads-beside-successions.md), it asks for its own. |
| One write mends a room, at the pace of repairs: the owner, the former owner and the new standby. A change that waits for the former owner mends it at once. | Former owners used to go in one burst, after 3.5 s. |

It is used where an owner is dead, deaf or without the store, and is to lose every room of the pair. Drains, complaints and second standbys write each room, and so does a cluster below version 4.
[The model](../tools/model/README.md#succession) checks it. The sweep deletes a succession once its owner has no older copy.

## A takeover that races a change

A takeover of one room is a compare-and-swap, and a change may beat it. Release 0.6 then stored a **handover** beside the record, in the same transaction. Succession first did away with that, and put [a claim](testers-of-succession.md#a-takeover-could-lose-for-ever) in its place.
That cost a second write, and promise 5 had to say so. The handover is now back and the claim is gone. It had two faults beside successions, and each has a rule.

| Fault | Rule |
| --- | --- |
| It raised the record's revision, which would undo a succession. | It raises that only if no succession is newer than the record. Otherwise nobody acts on it, and the next write carries it out, since [0.7 would write over it](bugs/release-0.7-undoes-a-handover.md). |
| If the standbys had changed places, the other one's succession would give one epoch two owners. No watch shows a handover. | It passes over whoever is ahead when it lands. That relay is then a former owner at the epoch that its succession gives it, so changes wait for it, whichever was stored first. |

A handover that no longer fits its record alters nothing, and the next write deletes it. `Get` reads handovers too, since a failover's dial is now answered by it. A second write follows in the background, so that the watches show the move.
The model's `HANDS_OVER` is safe, and `KEEPS_PLACE` breaks it. `TestATakeoverThatRacesChangesNeedsOneWrite` lets the heir write only once. The trial on slow disks with three callers was not run again, and the simulator's store still makes two writes.

| Option | Why not |
| --- | --- |
| A key that changes only with the standbys, for the handover to compare | A further put in each placement, and still two writes when the standbys have changed |
| Compare the last succession of all | In a zone's loss there is always a newer one. |

## Results

`BenchmarkZone` with `-reads 0 -spread 0` has a real store that has lost one of three members, 30,000 rooms on 40 simulated relays, and 2,000 joins a second. These are three runs each, in turn, on 32 quiet EPYC cores.

| | The last of 10,500 takeovers | Joins' writes, p99 | Failed |
| --- | --- | --- | --- |
| As first built | 210 to 219 ms | 37 to 54 ms | 0 |
| With each relay's records kept by pair, and the successions followed | 129 to 153 ms | 35 to 46 ms | 0 |

The 2.0 to 2.3 s above were measured on seven shared cores, where a prototype took 0.1 to 0.4 s. On four shared cores, which the joins alone saturate, the build before the last took 3.6 to 3.8 s, and up to 129 joins failed.

`tools/rig/failover` held all five promises, with a worst resume of 1.5 s. So it did, with 1.4 s, on three nodes of 0.6 of which each killed one came back upgraded.

Nine real relays in three zones, with 597 people in about 240 rooms, lost a zone on four crowded cores. A changed copy of `tools/rush` counted. There were 18 successions each time, or once 19.

| Build | Runs | Rooms written in 3 s | Handshakes in 10 s | Worst resume, s |
| --- | --- | --- | --- | --- |
| As first built | 1 | 31, of which 21 by dials | 4 | 2.7 |
| A dial that resumes a session writes nothing | 3 | 30 to 122, none by dials | 250 and 257; one run ended early | 2.4, 3.9 |
| Each zone's silence is kept apart | 1 | 1 | 6 | 2.8 |

The second row showed an older fault. A relay remembered only the last zone that fell silent, so a sound zone that missed one ping ended the rest of its repairs. That fits the pace of those writes, and a test shows it, but one run is little proof.

In the simulator, with 12 relays and a zone lost, the first 10 s cost each room 0.8 dials, 0.8 reads, 0.6 mirror calls, 35 written bytes and no connection. There were 27 and 32 writes, against 81 and 103, and all were successions. The worst resume took 1.1 s.
That is 0.2 writes a room among its 124 to 162 rooms. The peak has 224 pairs for 30,000 rooms, which is 0.007.

## Options

| Option | Why not |
| --- | --- |
| The succession's revision for the room | A second succession of the pair would give it another, and readers would disagree. |
| One key for each pair and relay, in the watched prefix | It leaves 30 times the keys to sweep. One notice for each relay is overwritten. |
| Read all successions only when a read shows a new one | Built first. A store that is 1.3 s behind leaves no time for the second call, so the table was never filled, and 15 to 19 such reads failed in 2 s. |
| Each node follows all successions with a watch | Built second. It costs the relays times the successions, and [helped to stop the store](reads-beside-successions.md) on 120 relays. |
| No store call for any dial to a standby | Its welcome must not go to a removed member: [the audit](audit.md) found that. The word `searching` needs no call, and the welcome's read shares one with other rooms and writes nothing. It is 0.8 reads for each room in a zone's loss. |
| No read before the write while most peers lack the store too | It saves one round after a leader's death. Among starved relays 10 of 30 seeds failed, against 7. |

## Traps

- **A forget compared each room with the highest revision that it had read.** A succession leaves a room below that, so a late forget could take the relay's next process out of a lesson that it had just inherited. It now goes room by room, and the model has the case.
- **An empty room lists no former owner.** Its predecessor must still go into the lesson's owners, or its book is not read, and its copy must still be deleted.
- **The alert for rooms that wait for a relay** would have fired while mends took their time. It leaves out a room that is not mended.

## One wait for a strained owner

Five rules gave 0.75 to 1.5 s, by who was short of what. There is now one of 1.5 s. On its own that would find every death on a noisy host 0.75 s later, so a shortage of CPU is borne only until a quarter of the pair's rooms search, which is after about 1 s.

At first any search ended the wait, on full networks too. In the next run on 40 machines, about ten relays lost their rooms while they ran, behind queues of 1 to 2 s. That run cannot show whether the searches did it. A full network now always gets 1.5 s, and a search counts only after 0.9 s of silence.
Pongs that are over 1 s late still count for nothing, so a relay behind such a queue for 1.5 s is taken for dead.

## The simulator's seeds

Any change to a takeover draws other runs. Two tests then failed, and each failed on other seeds of the unchanged code too.

| Test | Unchanged | Cause | Now |
| --- | --- | --- | --- |
| Load evens out after a return | 1 of 24 seeds; 3 of 24 with succession | The returned relay was first standby for a third of its share, within a tolerance of one class. That tolerance is now halved for 5 s after a standby has taken a room. Halving it always made a rush change too many standbys. | CI's seeds pass. Always halved, 24 of 24 did. |
| Starved relays find the leader's death | 8 of 30; 7 of 30 | The simulated store answered only at a moment when the caller and both members ran. Real messages wait in sockets, and now do there. | 1 of 30 |
