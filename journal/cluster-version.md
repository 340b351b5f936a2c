# One cluster version

**Problem.** Each upgrade had its own switch: `TwoStandbys`, `StoreOnly`, `MayClaim` and `HandoversAreRead`, and both clients could talk to relays without tracks.
Permissions and observers would each have needed another, and a node of 9cdb8be would ignore a mute. The hard part is that 9cdb8be knows nothing
of versions, so it must be kept out by something that it already obeys.

## What 9cdb8be obeys

These come from reading its code. Only the chosen ones were built and run.

| Lever | Verdict |
| --- | --- |
| A key that holds the version, as in etcd | It never reads it. |
| A new label for the store | That fences running processes, but one that starts adopts any label. |
| New keys for rooms | It would see an empty store, and answer that rooms do not exist. |
| Ignoring its heartbeats | It would find all peers dead, and claim their rooms as orphans. |
| Making it unfit through `keys_in_use` | That only breaks ties, and needs a live peer. |
| `"v":2` in its relay's entry | It cannot register, and logs why. Chosen. It covers only names that have an entry. |
| Another `started` in its entry | It exits, and prints the entry's address, which can hold the reason. Chosen for new names. It needs a newer node that reaches the store. |
| `"v":2` in every room | It could take no room that was written since the rise. But its `backup` would fail, and no backup could go back, though nothing in it is new. |
| `"v":2` in a room that uses a new feature | Chosen. This is the one that safety rests on: it is atomic with the feature, whatever the names and the races. |

## The design

The version is the highest `v` in the registry, which every node watches already. A note under `versions/` [keeps it when the last entry goes](bugs/restart-lowers-version.md).

- **The rise** is a transaction that rewrites the entries, if no key under `relays/` was written since they were checked. So an older node registers before it and refuses it, or after it and is evicted.
- **A relay that is down or cut off** is judged by its entry. The entry's `supports` names the process, because 9cdb8be writes unknown fields back after a roll back.
- **A node that has not heard of the rise** reads the registry before it refuses a feature. So the rise holds at every node once it is acknowledged.
- **It rises on command.** etcd rises by itself once all members are upgraded, which ends the roll back at the moment when the new release first carries everything.
- **An evicted entry stays at version 1.** The first plan was to raise it afterwards, to end a loop of restarts. But a paused process would then miss its eviction, and run on unlisted.

## How it was checked

A room's region is the first feature behind it: an older node would place such a room anywhere, and drop the region in a restore.

- Real processes of 9cdb8be, with a lesson running: an upgrade, a roll back of one node, a refused rise, a rise with one relay cut off, and then the old program under its own name and under a new one. This is `-run Previous` in `internal/lab/control`.
- The disks and the backup of each of the four releases open in a cluster of three.
- A test fails for each safeguard that was taken out: the comparison over `relays/` (5 runs of 5), the read before a refusal, the process in `supports`, and the eviction.

## What is left

With an external etcd or a store of one, an older program under a new name needs no peer to start. Until it is evicted it can serve rooms that use no new feature, and it serves those correctly.

The first node to register in an empty store decides that the cluster is new. A store that is rebuilt in the middle of an upgrade therefore evicts the older nodes, or stays at version 1, by who comes first.
