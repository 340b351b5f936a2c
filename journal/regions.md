# Regions

## The problem

Placement went by a hash and by load. With three regions 40, 110 and 150 ms apart, and each lesson's people in one, 201 of 263 people used another region's relay, which added a median 111 ms to their sound.
In a real browser, a relay by the student gave 0.3% frozen at 41.6 dB, and one across an ocean 3.6% at 37.6.

## Decisions

**A region is a preference, and any name is accepted.** Refusing a name that no relay has would catch typing errors, but would also refuse new rooms just when their region is down.

**The next region is measured.** Heartbeats already carry a round trip. Each relay reports its nearest other region, and the others remember that, so it is known after the region has gone. A setting would be one more list to keep right on every node.
Another region must be a fifth nearer to replace it, so that two at the same distance do not take turns.

**Standbys follow the owner's region, and not the room's.** A lesson that has spilt over then stays where it is, and the choice of standbys needs no state for each room.

**A region of one zone** sets two rules against each other: standbys belong in the region, and in another zone.

| Standbys | One relay's death | The zone's loss |
| --- | --- | --- |
| Both near | Stays near | A cold resume through the token's URLs |
| Both in the next region | Sends the lesson abroad for good | Warm |
| The first near, the second in the next region | Stays near | Warm |

The last is built. Its cost is in the choice of standbys: a relay becomes a first standby only by way of the second place, so a guard must give that place up for a moment whenever the first standbys are uneven, as after a relay's return.

With this, none of the 263 people used another region's relay.

## Not built

A room that names no region should go near its lossiest member. Nobody knows a member's loss, or their distance to other regions, before they have connected. It would take standbys in several regions, a comparison of the
round trips on those idle connections, and a move. For now such a room stays in the region of the node that its first member reaches, and its token begins with the cluster's URL, so that a balancer that knows locations decides.
