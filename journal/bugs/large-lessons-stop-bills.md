# Large lessons that close together stop a relay's bills

**State:** open.

**Found by:** a model tester of the core, at a952c4fe.

**How it showed:** with no fault, twelve lessons of 190 visits closed at once on one relay. Neither they nor a later pair got `lesson.ended` in 100 s, while `/readyz` answered 200. Once the relay was killed, the pair's 5 s were billed as 107 s, estimated. That was 2 of 2. With 28 lessons of 60 visits, 24 and the pair had no bill after 60 s.

**To repeat it:** start three nodes, and put twelve rooms on one by giving it a region of its own. Connect three members to each, two of them with IDs of 63 characters. Send those two to the waiting room and admit them, 95 times. Give the rooms the same `closes`. After it, hold a short lesson on that relay. With 10 visits a room, every bill comes.

**Cause:** as in [the failover of large records](large-records-stop-failover.md), a batch of rooms passes etcd's limit of 1.5 MiB. The owner's upkeep makes that transaction again in every round, and other rooms' writes join it. A lesson's end doubles its record, since `lesson.ended` repeats the visits.
