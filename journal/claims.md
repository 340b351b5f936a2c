# A takeover that does not wait for the store

## Problem

A takeover was a write to the store. With every disk at 50 operations a second, one kill left 33 of 33 viewers late, at 4.3 s. When the dead relay led the store, the
election was on the path as well, and its timers had been cut to 30 and 300 ms for that, which made slow disks worse.

But the write was also what kept acknowledged removals safe: a standby could only serve the record that it had just swapped. If it may serve first, it may serve a record that lacks a removal.

## Options

These were weighed by argument. The chosen one is checked by the [simulator](cluster-simulator.md) and the [audit](audit.md).

| Option | Why not |
| --- | --- |
| Make the write faster | There is always a slower disk. |
| A linearizable read in place of the write | After the leader's death it waits for the same election and syncs, and it fences no later change. |
| Every change waits for the standby too | A dead standby blocks changes, and taking it off the record does not take away its right to serve. |
| The standby may serve for some seconds after its last read | After any relay's death, changes to its standby rooms wait that long. If the store stays away, media stops again. |
| Clients confirm that they have left a replaced standby | It puts TCP on a lossy link in the way of every acknowledgement. |
| **A majority of the room's three relays** | |

A change is confirmed by the owner and by either standby. A claim is made by the first standby and seconded by either of the others. Any two such pairs share a relay. The seconder
refuses a claim on an older record than its own, and confirms no change until the store shows the claim. One dead relay of the three blocks neither a change nor a takeover.

Both relays lay their claims over every record that they read or write, and the highest epoch wins. So nothing has to be undone, whichever of them writes first, and a room can fail over with no quorum at all.
Each standby holds one of the next epochs in advance. A move that passes over one, as when the owner and the first standby are both dead, skips its epoch and lists it as a former owner.

A claim names the clients that came along. Without that, a paused owner could wake, write that they had all left, and leave a record in which the new owner had no clients and so need confirm nothing.

A reviewer found one gap, by reading. A seconder keeps its claim in memory, so it forgets it in a restart. If the claimant is also cut off from the store and from an old owner that still runs, a change could be
acknowledged before the claimant has it. That takes two faulty nodes at once. To close it, the seconder would have to write to a disk before it answers.

## A client that vanishes, and a relay that never returns

Changes to such a room stayed pending until an operator forgot the relay. From outside, that looks just like a relay that is cut off together with that client, and still forwards.

| Option | Why not |
| --- | --- |
| Give up waiting after 30 s | In a real partition the removed member watches on, after the acknowledgement. |
| A relay stops all calls after 20 s without the store or a peer | It is simple and airtight. But when two nodes of three are down, it ends the lessons on the third. |
| Take a refused connection as proof that the peers are dead | A firewall refuses too. |
| **Stop only the rooms that have lost a client** | |

The new owner waits 21 s once it knows that the old one has lost a client: one has said that it switched or left, or the old owner had just reported one silent. A relay that has been cut off for 18 s ends exactly those rooms.
A room that is whole goes on, and its changes stay pending, which is the right answer in the one case that cannot be told apart.

The audit found two faults in this. With 24 s, a caller that repeats its call at each node in turn needed up to 30.8 s, and evening out started the wait afresh on a relay that was new to the room, which made it 35 s.
And an owner that was cut from the store and from its first standby alone kept its room, since the second standby vouched for it, and then ended the call with nobody to take it. A witness no longer vouches for a relay that lacks the store.

It also woke a paused former owner just after the acknowledgement. The shards forwarded at once, and the decision to stop came 250 ms later, with the next round. The shards now send only under a lease that each round renews.

What remains: a member who falsely claims to have switched, while another member can reach only the cut-off relay for over 18 s, watches that member after the acknowledgement. It takes a liar, a cut of the relay from the cluster, and a cut
of a client from every other node at once. Only the second option closes it, and we judged ending sound lessons in a double fault to be worse.

## Reservations are gone

A new room used to reserve its relays for a minute, so that the API could refuse it. Three hundred rooms for next week then filled an idle cluster, and today's lesson got `full`.
A room now gets relays at its first join. What the reservation also did was send the first joiner to the right relay. In its place, every node names the same first URL for a room, by its hash,
and that relay keeps the lesson unless it is an eighth fuller than another. That also brings a lesson's members to one node, which can then refuse all of them or none.
