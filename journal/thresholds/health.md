# How a relay is found unfit

An [unfit](../../docs/monitoring.md#health) relay drains until the cause has gone. A relay is unfit only if another is better off, so a fault that all nodes share makes none unfit.
A fault that only clients can see delays the first lessons on that relay by 3 to 5 s.

## A media port that other nodes cannot reach

This check needs three nodes. Every 2 s a peer sends a signed check to each advertised port, and up to 8 peers do if that one fails.
The relay is unfit after about 8 s in which one shard answers none of them at any of its addresses, while they reach other relays' ports and are reached themselves.
It remains so while any peer finds the shard silent. A client that connects to that shard meanwhile overrules them.

## A media port that only clients cannot reach

This check also covers a cluster of two. The clients of three rooms have reached a standby and not this owner, and no client has connected to those shards since.
The relay is then the last choice for every duty. It is also unfit while it forwards nothing, unless too many others are for this cause: one may be, or a quarter of a larger cluster.

For 6 s in every 15 it is the last standby of one room of each neighbour, and a client that connects there clears it.
After a minute with no client to try it, it is ready again, but still the last choice.

## A `url` that clients cannot reach

A room's clients signal with another relay and not with this one, although it is their owner or first standby, and it hears no other client.
It is then the last choice for every duty, and takes a lesson in a drain only from a relay that must stop. After three such rooms it is unfit, as above.

For 4 s in every 30 it is the first standby of one room of each neighbour, and any client that connects clears it.

## A different `token.key`

Heartbeats name each node's keys. A relay is unfit at once if more nodes share other keys than its own, and remains so if some of those fall silent.
In a tie, as between two nodes, the keys that the cluster has been using win. The store remembers them, and adopts others once all nodes agree, or after those have led for a minute.

An unfit relay has a peer sign the tokens that it is asked for. It answers a token that it cannot verify with `unavailable`, and so do both sides of an undecided tie.
