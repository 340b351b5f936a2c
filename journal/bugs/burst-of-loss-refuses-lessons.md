# A short burst of loss makes a sound cluster refuse lessons

**State.** Fixed for one burst, and for any number between the relays. Open, but rarer, for bursts that keep coming and meet the clients too.

**Found by.** A model, testing the fix for [full networks with short queues](full-network-moves-rooms.md).

**How it showed.** Five real nodes carried 50 pairs, and 60 more came over 24 s. For 2 s, a tenth of the packets between the nodes were dropped. Of the 120 newcomers, 98 were told `full`: all who came in the next 20 s. At 2ed203ca all got in.

**Cause.** Loss that ended under rationing counted as proof of a full network. A burst ends by itself. Each relay then admitted only 85% of the load that it already had.

**Fix.** Loss that ends with no queue seen proves nothing, however often it comes. If most clients lose packets too, it adds to the relay's [strain](../intake.md), which slows its intake and fades.
A full network with no queue overflows again at each pace, so its strain stays high, and after 8 s of that it is believed.

**Cost.** Such a network says `full` later than one with a queue. Joins still wait while a burst lasts. One of 5 s held some for 9 s.

**What stays open.** Bursts that meet the clients too, and keep coming for a third of the time, pass for a full network. On five real nodes, four of 2 s in 14 s refused 6 newcomers of 120, at a tenth of the capacity.
A lesson now [waits 9 s for space](../here-or-not-now.md), and mostly gets in between two bursts.

A model played that again on six real nodes with 60 pairs, while 72 more came over 24 s. A tenth of all their packets were dropped for 2 s in every 4. Each figure is one run.

| Bursts | Newcomers refused, of 144 | At 57ca6be4 |
| --- | --- | --- |
| None | 0 | |
| 4 | 0, and 2 | |
| 5 | 2 | 40 |
| 8 | 0, and 22 beside a load generator that fell 0.2 s behind | |

Every relay's strain reaches 6 and stays there between the bursts. Both single lessons were refused after under 7 s, perhaps because each hop between relays counts as a second of the wait. That was not traced.

**Test.** `TestABurstOfLossRefusesNobody`, the two of a second burst, `TestAnyNumberOfBurstsBetweenRelaysRefusesNobody` and `TestNetworksWithNoQueueRefuseACrowdInTime` in `internal/control/cluster/sim`.
`TestManyBurstsOfLossThatMeetTheClientsTooRefuseNobody` is for those that meet the clients. It passes, and so did eight bursts in 16 worlds: no test shows what stays open.

**What failed.** Taking the second overflow within a minute as proof, if half of the clients had lost packets too. A burst that met the clients as well then refused up to 16 lessons.
Demanding a queue would have cured that, but a network that drops its excess at once would never be found full.
