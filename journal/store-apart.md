# The store apart

## Problem

On 40 machines with default settings, the three nodes that embed the store also held 4,000 to 7,400 client connections each, and their relays took 3 of 8 cores. A call to the store took 170 to 300 ms in the rush.
With those three drained by hand it took 120 ms, and twice as many people got in. So an operator had to know a trick, and lost three relays' capacity by it.

## Decision

Every planner works it out from the registry and `store-members` (`plan/store_apart.go`). Nothing is stored, and no report has a new field, so old and new nodes mix.

| Question | Answer | Why |
| --- | --- | --- |
| What is large? | Five other relays for each member in a region, and 15 at least. | The others then carry a fifth more at most, which is inside the autoscaler's headroom of a quarter. |
| New lessons | A member takes one only if no relay as near has space. It takes none while another's network is full. | The store's packets never wait behind media. At first it took up to 85% of the load that had filled one. [On 40 machines](where-the-time-goes.md) members then got up to 1,800 people, and a call to the store took 0.5 s. |
| Standbys | The others use a member only if nobody else in that tier is usable. Members stand by for each other. | See below. |
| Dials | A token names a member only last, as the entrance that outlives every relay. | A client that is told `queued` never gets that far. |
| Running lessons | They end there. Their standbys leave at the usual pace, and evening out brings none. | A move costs a keyframe, and the next rush comes when they have ended. |
| A lost zone, an upgrade | Relays that are silent, draining, or gone for under 10 minutes still count. | The store has a bare quorum just then. |
| A cluster that shrinks | Ten minutes later the members are ordinary relays again. | |
| A member alone in its zone | It is an ordinary relay. | Rooms need that zone. |
| `relays_needed` | It adds the members once the rest would be large. | Or the autoscaler's 80% would be 96% at 18 relays. |

The list of members is fixed, so nothing here can spread them over zones. `StoreMajorityInOneZone` still says when they are not.
A balancer still sends a member its share of first dials and API calls, since `/readyz` also paces upgrades. Those are redirected, and hold no connection.

## What failed

All of these ran in the simulator. The test fills a cluster of three zones, loses one, and allows a relay of 600 streams 654.

| Tried | Result |
| --- | --- |
| Large from 12 relays | The others carry a third more. Networks with 30% to spare then overflowed beside three idle machines. |
| A member stands by again once it has a sixth of its capacity in lessons | 658 streams in one seed of three. The others had filled up first, and evening out of standbys tolerates two of the largest rooms, which is more than a member's share. |
| An owner uses members as standbys for the last share of its own limit | 656 and 658 in two seeds of three, where the plain cluster passed four of four. After a zone's loss every survivor is near its limit, so the members also got the repairs. |
| Keep slack on the others for a member's lessons | Rejected on paper: 3% less capacity at 40 relays, and 6% at 18. |
| Members in two zones stand by for each other | The lone one was first standby for twice the mean. They now use the other relays. |
| **Members in three zones stand by for each other** | Four seeds of four. They are a cluster of three with its own slack, so no arithmetic is shared. |

The price: in a full cluster a member's death gives each other member half of its lessons. And with two heirs a member admits two thirds of 58% of its cores, where others admit two thirds of 75%. That is 1.7% of a cluster of 40 (computed), and it goes to the store.

## Monitors

A scrape took the planner's lock six times, the hub's once, and that of every recorded room. `/readyz` took the planner's twice, outside its deadline.
Both now wait for those only briefly, and then go by the last reading (`platform/latest`). A first call from the node's own machine passes the pacers too. The rig's first scrape came 14 s into the rush, and so waited with the crowd.
