# Thresholds: the cluster

These are the exact rules behind [the manual's page](../../docs/cluster.md), with their reasons, as of cluster version 4. The code has the last word.

## Placement

- A running room of *n* members counts as *n* × (*n* − 1) outgoing video streams, and at least 2.
- It goes to the relay in view that has the fewest streams for its cores. The relay that the client has reached keeps it unless it is fuller than that by an eighth and by its largest room. In a rush, a node sends no peer over twice its share.
- A relay's first standbys are spread evenly over up to 16 peers, in other zones where there are any. A room's second standby is in a third zone. The owner chooses them at the first join, so few change later. A peer that is draining, or has been silent for 1.5 s, leaves its place to the next.
- A token names four relays where there are that many: first those that answer, and always one that is known to run. A relay that was silent comes last until it answers or starts again.
  It also has [the cluster's URL](../../docs/scaling.md#one-url-for-the-cluster), or else a member of the store.
- Rooms stay until they are deleted. If `--room-expiry` is set, one that nobody has changed or been in for that long is deleted, but not while a token
  of more than 6 hours is valid for it. Delete rooms yourself when their lessons end, to keep the store small.

## Capacity

A relay learns how many streams it can carry from its cores and from what its lessons cost. `--capacity` can only lower that.
With *k* peers to share its rooms, it admits lessons up to *k* / (*k* + 1) of what [fills 58% of its cores](../../docs/capacity.md#what-a-relay-can-carry), or of `--capacity` if that is less: two thirds in a cluster of three.
With several zones it also [keeps slack for the largest](../../docs/zones.md#slack). That is a share of 75% of its cores, or of `--capacity` less an eighth or 56 streams, since lessons never fall evenly on the survivors.
The rest is slack for a dead neighbour's share, and for cores that slow down. Members who stay away from a running lesson count against the whole capacity, and raise that limit.
A room whose [tutor waits alone](../../docs/capacity.md#tutors-who-wait) counts only for its audio, so the limit can pass the capacity. `brightrelay relays list` shows both figures.

When no relay has space, a lesson's first join gets `full`, and so do its other members for 15 s, at any node: the refusal is stored with the room. While recent placements may yet free space, for 3 s after an outage of the store, and for 10 s while machines stall, they get `unavailable`, or in a crowd wait on. A lesson that has begun is never refused for lack of capacity:
its members can join, and a standby takes it over, however full the relays are. That holds until its room has been empty for 10 minutes.
Like every first join and takeover, these need [a quorum of the store](../../docs/cluster.md#faults). Without one such a join gets `unavailable`, which clients try again. A relay that is overloaded all the same pauses videos, students' first, and keeps all audio.

## Faults

Each relay pings its 16 to 32 neighbours and the other relays of its rooms every 100 ms, and the rest in turn, 20 a second.
While the kernel holds datagrams for machines that are switched off, each silent peer gets one a second.

### Of the owner

**The owner crashes, restarts, pauses, has a stuck shard or is cut from the cluster.** After 300 ms of silence, and once another peer agrees, the first standbys take its rooms. They wait 1.5 s if heartbeats meet [a full network](../../docs/capacity.md#when-it-fills-all-the-same). If the owner is short of CPU or has just stood still, they wait as long, or until its clients search.
Where several relays are short of CPU, that wait is 2.5 s.

**The owner's whole zone falls silent.** That may be [a blip between zones](../../docs/zones.md#faults), so the standbys wait for its clients to search, which they do after 1 s without media. They wait 2.5 s at most, and not at all for a lesson that has no standby connection yet, which [a blip therefore moves](../bugs/blip-moves-a-cold-lesson.md).
A zone counts as silent when none of its relays answers, and at least two stopped at the same moment, so one relay's death never waits.

**A zone's links are lossy.** A relay finds itself lossy only if it is so towards every other zone. Without zones, it goes by most of its peers. Heartbeats that are lost for lack of CPU do not count.

**The owner is cut from its clients, in either direction.** It tells the standbys whom it has not heard for 250 ms, and all send those clients ICE checks. If only a standby gets replies, it takes the room. A member's dial counts as replies where nobody has a connection with the standby, and the owner prompts such dials. If the owner has lost most of its people, all its rooms move.

**The owner's link to its clients flaps.** Once it misses much of a client's media or replies, it and the first standby both check that client every 40 ms. If the standby gets far more replies, it takes the room. The checks may cause loss themselves, so they last 2 s at most, and a sixteenth of the time. A lossy client whose media slumps far below its usual gets three at a time, for 2.5 s at most. On TURN, the room moves when two members keep stalling with the owner alone: for a second, or for two if their own links are lossy.

**A client reaches a standby's media, and has never reached the owner's.** After about 3 s the standby takes the room, if it also reaches everyone whom the owner does. That counts as one member's complaint. A path through TURN does not count.

**The owner's media works, and its URL does not, as when its proxy dies.** It pings a room's sockets when they have been idle for 2 s. If nobody answers or dials, and two members answer a standby's sockets for 6 s, that one takes the room. One member is enough once the owner has heard no client at all for 20 s. That counts as one member's complaint. The room stays, with stale rosters, if a member whom the owner carries has tried that standby's media and does not answer there. All must be connected to the standby first if the room has come back, or if no client has yet reached that relay's media.

**The owner is short of CPU.** It pauses videos in place. [Rooms move](../../docs/capacity.md#when-load-moves-a-room) only if that lasts, or if something else starves it, and only to a relay that is better off.

**Three or more relays, or the only two, have been starved or had full networks within a minute.** They still get new lessons, but fewer. Their rooms move slowly, and only to a relay that is under 85% of the load at which it was last short, or under 75% of their own. A [congested](../../docs/capacity.md#when-it-fills-all-the-same) relay then changes only standbys that fail, probes one room in 32 at a time, insures no packet, and repeats handshakes and signalling only every 450 ms.

**A node hears none of its peers, but reaches the store.** The others take its rooms. It takes a room of theirs only when that room's own clients complain, or are searching for it. If it had just one peer left, because witnesses had confirmed the others' deaths, it takes that one's rooms after 1 s.

**The owner is cut from the store alone.** Its calls go on, and it admits [only members who return](../../docs/backups.md#the-quorum-is-lost). After 3 s its standbys take its rooms.

### Of standbys

**A standby fails.** The other moves up at once, and the owner replaces it after 1.5 s. While a zone is lost and for 150 s after, rooms that still have a standby change at one slow pace: about 240 a second in the cluster, and 20 at most on a relay. While joins wait for a slow store, it is 4 on a relay, or none.

**The owner fails, and the first standby runs but cannot act.** The second takes the room once its own evidence has stood for 1 s, or for 2 s if the store has just been slow.

**All of a room's relays die.** The first node that a client reaches places the room again. One that hears a `leave` releases the room, so that the message counts even if nobody may join.

### Of the store

**The dead owner also led the store.** The store's other members hear of its death from their nodes, and elect a leader at once.

**The store is slow.** Calls go on. A takeover, a change and a join each wait for one write. A takeover of one room needs a second if a change beats it.

**The store has no quorum.** Calls go on, but no room fails over until the quorum is back. Changes and new joins are refused as `unavailable`, but [members can return](../../docs/backups.md#the-quorum-is-lost). After 2.5 s each node sends just one probe, and its calls wait for that one's answer.

### Of a client

**A client's own link fails, or its address changes.** No room moves, except in [a known issue](../bugs/router-that-queues-by-flow.md). While the owner hears the others, one member's full queue is no complaint, nor is a stall on TURN of under 2 s. After an outage of 3 s, or any on TURN, a standby gives the owner as long again to hear the client, and 6 s at most. The owner and the standbys check a new address as soon as an authentic packet comes from it.

### Afterwards

A relay that was starved or unreachable is the last choice for new duties for a minute, and so is [one on lossy links](../../docs/zones.md#faults) while that lasts. If a second process starts under a name in use, the earlier one exits.
A node does not start with a `--url` that another has, since a client must be able to reach each relay by itself.

## Draining

In a drain, a standby takes each room once that room's clients are connected to it, and within its own capacity, which counts only members who have come. Viewers see a gap of about one round
trip and one keyframe.

`brightrelay relays drain NAME` drains a relay, and keeps it from taking rooms until `relays undrain` or a restart. It waits 3 s for clients that have not tried the standby.
Running lessons come before a drain. A room stays while one of its clients has tried the standby in vain. A relay that clients have lately missed first checks that the room's own clients answer it.
While an owner has no other peer, or is stopping and has none that its clients reach, drained relays stand by for its rooms, and take them if it fails or stops. They start no new lesson.

SIGTERM and SIGINT drain the relay too, and then stop it. Rooms that no standby could take in 8 s then move all the same, as they would after a crash. It runs up to 6.5 s longer to store a client's last `switched` or `leave`. It stops early if no other relay is alive, after `--drain-timeout` in any case, and at once on a second signal.
It then waits for [a balancer](../../docs/scaling.md#one-url-for-the-cluster) and for [the store](../../docs/upgrading.md), if it must.
After it has left the list, its neighbours call it for 10 minutes more, in case it returns with [the wrong settings](../../docs/store.md#the-stores-identity).

**Evening out** is a drain that starts by itself. A relay that has returned or been added is a standby at once. It takes rooms that it has stood by for 5 s, from each peer that has had
twice as many streams for its cores for 5 s, or a third more for 15 s. It first checks that each of a room's clients answers it. It takes the longest settled first, until they are nearly even. It waits 30 s if it has just been paused, heard no peer, missed the store or lost a room by a complaint, and leaves a
room alone for 10 minutes after a client's complaint has moved it. A shard that is over 80% busy, and well above
its relay's others, gives away one room a second in the same way.
