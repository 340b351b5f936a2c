# An overload on twenty-one nodes

Do the rules for [full networks](bugs/full-network-moves-rooms.md) hold beyond five relays, and through a zone's loss?

Twenty-one nodes in three zones shared three cores of one machine, each in a network namespace. They carried 126 pairs with thin media, and an application made two rooms a second.
Each node could then send 1.4 times its packets, behind a queue of 0.2 s that the store shared. Another 150 pairs came over 15 s, and the seven nodes of the leader's zone were killed. Later the crowd left, and the zone started again.

| Stage | First run |
| --- | --- |
| The crowd comes | 122 people got in, and 178 were told `full`. Every change was stored, no room moved as `dead`, and the longest silence was 1.4 s. |
| The zone is lost | Of the first 252 people, 86 were silent for over 3 s, and the last 12 for 16 s. The others kept their sound, and lost their video for about 20 s. |
| The load falls, and the zone returns | All had sound and video again. The store took no change in the remaining 37 s, and the seven nodes were not ready. |
| Afterwards | All 69 acknowledged rooms were there. |

So refusing works, and the store's recovery [does not](bugs/full-links-stall-the-log.md). Three more runs, with attempts at a fix, had silences of 33 to 48 s. That file has the later runs, in which it recovers late.
The cores were 80 to 100% busy, and thin media makes the store a far larger share of a link than it is in service. Both make this harsher than real machines.
