# Thresholds: the store

These are the exact rules behind [the manual's page](../../docs/store.md), with their reasons, as of cluster version 4. The code has the last word.

## The member's process

The member is a child process of `serve`, which `ps` shows as `brightrelay: store member`. It dies with its parent, and ignores
SIGINT and SIGTERM so that the node can drain. When it crashes, or is silent for 10 s, calls go on and the node starts it again, after
a pause that doubles from 0.1 to 5 s. The log says why, under `store member is starting again`. On Linux it is the first process that
the kernel ends when memory runs out. Members reach each other directly, whatever `HTTPS_PROXY` says. Count both processes when you measure a node.
In a rush of joins the member lets its heap grow to five times what is live, in place of twice, unless `GOGC` is set. Allow it 3 GB for 300,000 rooms.
Once a batch of writes has timed out, a member holds further batches back until its log has caught up, so that repeats cannot keep a full network full. Members compress the changes that they stream to each other, but not a copy of the database.

Members confirm a read by [asking each other](../read-index.md) for their terms, and by raft's own messages if that takes over 50 ms. A node's second watch gets its events every 0.1 s at most.

## The store's identity

A store gets a random identity when it is founded, or at its first start after an upgrade from version 0.2 or earlier. A store that you
rebuild is another store, even with the same keys and addresses, and its revisions are never compared with those of the earlier one.
Which store is the later goes by the median of its members' clocks at the founding.
A node goes by the store that most of the listed members or endpoints answer for, so it must reach most of them to start. It takes an answer of any other store for a refusal.

Disks and nodes that are left over from another store are handled as follows.

- **One disk of three, or two of five.** It is replaced with a copy of the present store. If it has an identity, it is kept as `store/earlier` in the data directory until you delete it. A name that is taken gets a number, as in `store/earlier.2`.
- **Most disks, and they are of an earlier store than the rest.** No member starts, and the log names the later disk. Restore from that disk, or empty it to go on with the earlier store.
- **A disk of a later store, while a quorum runs on an earlier one.** It yields, and is kept as `store/later` in the data directory. To salvage it, move it to `store/etcd` in an empty directory.
- **A running node.** Members and relays ignore it. When it reaches the new store, or a relay that does, it exits with `it was rebuilt`. Its lessons end, and it rejoins when it is restarted. If the new store's members have other names, that takes most of its listed members, or two relays. If its own store still answers, it exits only if it embeds the only member, hears no peer, and most of the relays that it lists have the new store. So [forget relays](../../docs/backups.md#a-relay-is-gone-for-good) before you reuse their machines.
- **A node that runs a store of its own in the place of a member or a relay, as when it lacks `--store-members`.** The others ignore it. It exits and names that setting as soon as one of them, with a store that answers, calls it. It listens for 0.4 s before it serves. If its store holds rooms, it may be the rebuilt one: it then goes on, and logs `two stores are running` when a relay calls it.

Until such a node reaches one of them, it cannot know of the rebuild, and carries its lessons by the earlier records. Changes wait
for it only after [a restore](../../docs/backups.md#restore-into-another-store), so stop or switch off every node before you rebuild.

Stores that version 0.2 or earlier founded are told apart by their first call and their first sweep until they have an identity. If neither shows
whose the most complete disk is, and the others lack its changes, no member starts, and the log names that disk. Delete the disks from before a rebuild once you no longer need them.

Each backup leaves a mark in the store, which remembers the last 1,000. That write, like any other, can stop a store whose disks are full.
`backup` keeps an earlier file if the store lacks its mark. If neither backup has one, it keeps the file whenever one of its rooms is gone.
A restored room's epoch is above any that it has had. In a rebuilt store that rests on the nodes' clocks, of which any one in three may be wrong.

## Slow disks

When changes come faster than the store applies them for more than a second, it refuses the excess as `unavailable`. Joins [wait in line](../../docs/cluster.md#a-rush-of-joins). Takeovers and reads go ahead of them.
A node then sends fewer changes at once, and refuses those that wait for over 1.25 s. With an external etcd, it sends only as many as are answered quickly. With embedded members it also sends fewer while changes take over 0.7 s, whether for lack of CPU or for slow disks.

The leader sends a heartbeat every 50 ms, and an election begins after 0.8 to 1.6 s without one. It begins after 0.3 s if the leader's whole
node has failed, since the nodes' own heartbeats show that. An external etcd gets no such notice, so keep it on other machines than the relays.
A leader whose own reads keep taking over 200 ms hands over the lead, if the others can do without it.

The table gives the time that Raft takes by itself, as when only the member's process fails.

| Disks | Fault | New rooms, at 10 a second or more |
| --- | --- | --- |
| Fast | The leader is killed. | Are back after 0.8 to 1.5 s, with a median of 1.0 s (16 kills). |
| All take 200 ms to sync. | None | Take 1 s, and 2% are refused. |
| All take 200 ms to sync. | The leader is killed. | Are back after 1.9 to 2.7 s (3 kills). |
| The leader's takes 380 ms. | None | Are slow for 4 s, until it hands over. |
| One takes 380 ms. | Another node is killed. | Are back after 3 s, and then take 0.7 s. |
| One takes 690 ms. | Another node is killed. | Over half are refused. |

These are three nodes on one machine, each with an ext4 loop device whose writes a second are capped.

## Damaged disks

etcd's log has checksums, but its database has none, so each room and relay record carries a CRC-32 of its key and its fields.

- One check covers those sums, the structure of the file, the deletions, etcd's own records and the log. A member makes it when it starts,
  and on any database that it is sent. A short-lived process does this, since a bad file can crash its reader.
- A running member checks each record that it reads or compares, and makes the whole check on a copy of its database each minute. That waits, for up to ten minutes, while it takes over 100 writes a second.
  After a long check it rests 100 times as long. With 150,000 rooms (450 MB), and three busy members on four cores, a check took 4 to 7 s.
- A member that finds damage logs it, and lets another answer for a bad record. Once the others have a quorum without it, it starts again
  and copies one of them.
- With an external etcd or a store of one, there is no other copy. While it runs, only the calls for that room fail, and they name the record.
- A store of one does not start on a damaged disk. So when it logs damage, take a backup before you stop it. Deleting the room repairs the disk
  only once that history is dropped, up to 9 minutes later. If it has stopped, recover as from [a lost quorum](../../docs/backups.md#the-quorum-is-lost).
- The checks are made for one flipped bit or one bad sector. A file system or device with checksums finds more.

## Starting

| The others | When `serve` starts | When only the member starts again |
| --- | --- | --- |
| have a quorum | It copies one of them, whatever its own disk holds. | The same. If the copy fails, it uses its own disk. |
| have no quorum | It waits until every member runs, and then copies the most complete disk of the store that most disks belong to. | It uses its own disk, unless that is damaged, has gone back, or is of another store. |
| are enough for a quorum, but elect no leader in 3 s, as when the link between them is cut | It copies the most complete disk. If a member is absent, that quorum first begins a new term. | As with no quorum. |
| have no quorum, and all disks that answer are empty | It waits until every member runs, since an absent one may hold the rooms. If all are empty, they found a new store. | The same. |
| have no quorum, and no store has most of the disks, or one disk is of a later store than the rest | It waits for you: see [a lost quorum](../../docs/backups.md#the-quorum-is-lost). | The same as in the row above. |

## An external etcd

With `--store-endpoints`, the nodes use an etcd of your own, 3.4 or later, under the key prefix `brightrelay/`.
They compact its history every few minutes, so do not share it with a program that needs more. Guarding it against
old disks is then up to you, and listing a very large number of rooms is slower. Some releases of etcd can answer a read from the past after a pause, so reads go through
its log, and take as long as writes. The nodes go by the etcd cluster that most endpoints belong to, and take no answer from a member that was restored into a cluster of its own, or started with `--force-new-cluster`.
They tell the latter by its list of members, so let them read that list. Running nodes follow it while members are replaced or removed one by one. A node that has missed the replacement of most members refuses the etcd, and says so.
If etcd has authentication on, run `etcdctl user grant-role USER root` for the nodes' user. etcd 3.7 lets no other role compact, so its history would grow, and the log would say `the store was not swept` with `permission denied`.
A node starts only if most of its endpoints answer, so keep `--store-endpoints` up to date.
They exit if most endpoints show an etcd that was emptied, that has another cluster ID, or whose revision has gone
back. A snapshot may show none of these, so **stop every node before you restore one**. Running lessons then reconnect, by the members and tokens of the snapshot.
