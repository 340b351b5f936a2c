# A clean stop of a cluster with further relays leaves lessons unbilled

**State.** Open at a952c4fe. It did not repeat at 0c340462.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** 7 and 5 of 14 lessons had no `lesson.ended` 150 s after the restart. 2 of 2 runs. One run at 0c340462 billed all 14.

**To repeat it.** Run three store members and four further relays, with `webhook-url`. Send SIGTERM to all during 14 lessons, let the people leave, and start the nodes again.

**Cause.** Probably that of the lessons which an external etcd never billed: a relay that leaves the list releases rooms with unfinished visits, in `plan.Forget`.
