# Returning to a lesson while the store is down

## The problem

A model-run outside test took the quorum from 12 nodes for 60 s. The relays were healthy. Yet 23 of 23 members whose own link dropped for 6 s stayed silent for 46 s more, and all 22 reloads took about 52 s.
A client gives up its connection after 4 s of silence, and an owner let nobody in without a write.

That write is what promise 4 rests on. An owner with no store cannot tell an outage from a cut, behind which the room has moved and a member has been removed.
A change waits for a former owner only while a client on that owner's list has not said `switched` or `leave` to the rest of the cluster.

## The rule

While it has no store, an owner keeps a reservation for each member who is in the lesson. It names a listed client, and keeps that client on the list. The owner then lets in, with no write:

- **that client,** if the highest epoch that it has seen is the owner's. It has then said `switched` to nobody.
- **any client of that member,** if the listed one has left and has told no other node. Clients do so when their owner has said `isolated`.

Either way somebody on the list is still unaccounted for, so every change waits for this relay. When the store returns, one write lists the new clients and drops the old.

A new page may not know the owner. So a node with no quorum reads the room from any one member of the store, and sends that route as a guess, with no revision.

## What was rejected

| Idea | Why not |
| --- | --- |
| Let in any member who was just there | Both members move to the new owner, one is removed, and both reload on the old one. The simulator's `reloads-after-the-move` shows it. |
| Let in any client that the owner's record lists | Its own write to unlist them may have been stored with no answer: `BACK_UNLISTED` in `tools/model`. Hence a reservation begins only from a live session. |
| Ask the standbys whether they have taken over | Any relay may release a room whose three relays all seem dead. |
| Ask most of the store's members for their copies | That proves nothing about the next moment, so it needs a lease, and no promise here rests on a timer. |
| Carry the client's id across a reload, in `sessionStorage` | A page cannot tell a reload from a close, so it could never say `leave`. A duplicated tab would share the id. It would not serve the Go client. |
| Keep the connection until it is replaced | It mends only link outages under 30 s, and the relay would have to keep its end as long. The rule above covers them with no change to the clients' timers. It would save one handshake. |

Three open bugs are one kind: the member's client is off the list, or may be. [One left before `isolated`](bugs/early-outage-cannot-return.md), [one's `leave` was lost](bugs/reload-while-reconnecting-stays-out.md), and [one was dropped earlier](bugs/dropped-before-the-quorum.md).
One rule for all would let such a member in, and give them media only with clients that are listed. It fails on paper: a removed member who is listed, and falsely says `switched`, gets their media after the acknowledgement. So they stay open until an owner has a lease.

Our first guess was that reloads could not be made safe at all. What changed that was seeing that the new client need not be listed, as long as the old one stays so.

## The cost

A `leave` that only the owner has is lost if the owner dies during the outage. That room's changes are then pending until the relay is back or forgotten, as after any client that vanishes.
The same holds for an owner that is only cut off, even once every member is at the new one. A model-run test on three nodes had the change pending until the cut ended, and acknowledged within 0.4 s of that.

A member still waits for the quorum if their page crashed, if they open a second device without leaving, or if they left before `isolated` reached them.

## Checks

The model's first run failed, by its own fault: it gave a new page the old one's place on the lists of other relays.
It is safe at four writes with a liar. A search that added restarts and deletions was stopped unfinished.

The outside test then had sound back 0.17 s after a link's return at the median, and 0.28 s at worst, in two runs. Reloads took 0.03 s at the median.
But one reload of 45 still waited 54 s. Its token did not name the owner, and a member with no leader refused every call, even a read of its own copy. Most tokens do name the owner, which hid that.
With that mended, all 23 reloads of one more run took 0.04 s or less.

That read then came with every dial of those who wait for a lesson to begin, and 1,000 of them cost 3.1 cores. Reading an empty room only once gave 1.8. Each is one run, on different machines.
A model reviewer saw that one stale answer would then last for the whole outage, so it now lasts 10 s. That was not timed.
