# A model tester of the core, at 8d1ad12d

A model ran unchanged nodes as separate processes, for about an hour on four shared cores. The clients were in Go, and sent thin media.

## What it found

Each repeated, and passed with its trigger left out. Others fixed them, and the same cases were then run again.

| What happens | Rate | After the fix |
| --- | --- | --- |
| [The cluster stops, and the store's nodes start before a room's relays.](bugs/staged-start-bills-the-stop.md) The downtime is billed: 198 s for 11. | 5 of 5 | 2 of 2 right |
| [The owner and a second node of three die.](bugs/standby-bills-lost-quorum.md) The first standby runs on, and bills the outage: 91 s for 30. | 5 of 5 | 1 of 1 right |
| The same, but a restarted node gets the room. The survivor's pulse for its own lessons hides the stop. | 2 of 4 | 3 of 3 right |
| [A Go client closes with no open socket,](bugs/go-close-keeps-removal-pending.md) after its owner has died. The room's changes stay pending. | 4 of 6 | 3 of 3 right |

The fix for the survivor's pulse [billed too little](bugs/standby-bills-lost-quorum.md) if all relays restarted soon after an outage: 21 s for 136, in 2 of 2. The tester mended most of that, and nobody else has checked the change.

## The rounds

Thirteen rounds of 150 to 300 s had 9,464 clients and 108 faults, on three to six nodes. They used an earlier tester's load and checker.

- Two had an external etcd of three. Version 3.7 dropped its history while a node was paused or cut off. Version 3.4 was killed, paused, cut off and given its alarm.
- One had three regions, 60 to 160 ms apart. One had zones, five members of the store, and two shards. In some, nodes came back on other ports.
- One cut the power of one node or all, also while they started. One took two of three members away for 9 to 60 s.
- Three had 30 to 40 rooms whose clients always left in the proper way, while a node was away for about 25 s.
- Two had 1,500 packets a second on each track, so that numbers wrapped while it was muted or hidden. One had nearly all clients on TURN.

| Promise | Cases | Wrong |
| --- | --- | --- |
| Calls are linearizable; reads show acknowledged changes | 32,742; 40,016 | 0 |
| Removals; revoked tokens | 7,632; 418 | 0 |
| Mutes; waiting; hours; no tutor | 4,188; 9,112; 2,720; 68 | 0 |
| Frames are identical, and none is stale | 6,126,018 | 0 |
| A keyframe comes first | 17,203 | 0 |
| Budget; age (on UDP) | 19,336; 16,551 | 0 |
| Messages come once and in order; a confirmed one has come | 243,796; 159,935 | 0 |
| Absence is not billed as exact; events agree with the bills | 4,151; 1,940 | 0 |
| No change waits long for a dead relay | 11,864 | 109 |
| An estimate is near the truth | 179 | 19 |
| Presence is billed; a running visit is shown | 8,650; 18,044 | 4; 9 |
| No lesson ends with someone in it | 1,418 | 1 |
| No message is lost in an outage of under 15 s | 35,337 | 189 |
| No gap is over 3 s | 10,764 | 106 |
| Rosters | 7,200 | 4 |
| A join takes under 6 s; no wrong refusal | 2,639; 8,650 | 17; 14 |
| A change ends soon after its fault; a node is ready again | 18,035; 109 | 7; 1 |

- Two of the 109 waits were real: the Go client's leave above, and the first lead below. The others were in two rounds that sent calls to the absent node, and did not tell its silence from `pending`.
- Most of the 19 estimates ran to the end of a stop of under 15 s, some from a silent leave just before it. They led to the first find.
- The rosters came at one point in both rounds of fast packets. By reading, a client that sends while muted is then made to reconnect.
- Nearly all else came in rounds in which the clients' own process stalled for lack of CPU. They prove nothing either way. The 189 messages were reported as `undelivered` where they were looked at, and were not traced.
- The search for an order of calls gave up in the round with the alarm.

## What else held

- **Loss of power.** Each node had a loop device that dropped all unsynced data. In 33 cycles on ext4, XFS and Btrfs, with three members or one, all nodes lost power during writes, and often again while they started. No room went back behind any of 43,739 acknowledged writes.
- **IPv6,** with one client on TURN: a kill, a pause, a drain and a blocked media port each cost 0.9 s or less. Losing all UDP cost 4.7 s.
- A lesson that had outlasted a lost quorum was billed whole after all nodes restarted a minute later, 3 of 3.
- One round on the fixes had 1,077 clients and nine faults, six of which took the quorum. No presence went unbilled, and no absence was billed as exact.

## Leads

- Once, a client left 90 ms before its owner died, two seconds after it had joined. The room's changes stayed pending until that node was back.
- In the round on the fixes, one viewer got about 440 bytes more in resends than a bucket that starts empty allows. That is far within the burst, and the clients had stalled.
- In that round, a student whose link failed 9 s before the quorum did could not return until it was back.
- With two pairs of nodes cut apart at once, one room was silent for 3.2 s, just after a stall of the clients.
- Not checked: budget and age on TURN, rounds on IPv6, torn writes, a recorder's loss of power, browsers and TLS.
