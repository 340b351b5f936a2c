# A student's own slow uplink moves the room, if their router queues by flow

**State.** Open. It is in 4f52032 too.

**Found by.** A model-run outside test, with fq_codel and sfq emulated in its rig.

**How it showed.** An uplink fell to 400 kbit/s behind such a queue, and 13 of 18 rooms with Go clients moved off a sound relay within about 2 s. Some moved at 700 kbit/s, and none at 1 Mbit/s. Chromium, sending 1.5 Mbit/s into a fall to 300 kbit/s, moved its room in 2 runs of 2, but not with only its small encoding. With one queue for all flows, 0 of 14 rooms moved, and 0 of 1 with Chromium.

**Cause.** `internal/control/signal/faint.go` and `hearing.go` take it that a client's own link treats the replies to the owner and to the standby alike. Those to the owner share the media's flow, and wait and are dropped with it. Those to the standby are a sparse flow, which such a router serves first. Which of the two proofs fires on real nodes was not traced.

**Fix.** None.

**Test.** `TestAClientsOwnFullQueueMakesNoProofIfItsRouterQueuesByFlow` in `internal/control/signal`, expected to fail. It models the queue's drops and not its delay, and makes a proof within 2.6 s for 10 seeds of 10. Its control, with one queue, is enforced.

**Cost.** The room makes a needless move.

**What failed.** No fix was tried. By the counts of replies alone, this is an owner with a lossy link, so a fix needs other evidence, and the model must then supply it.
