# One handshake stopped a node from connecting anybody

**State.** fixed

**Found by.** A model-run outside test of what the code assumes of its libraries.

**How it showed.** A client of DTLS 1.2 sent its Finished first, and then a repeated ServerHelloDone beside its ChangeCipherSpec. That held a handshake worker for good. With standbys, one join closed a cluster of three, and `/healthz` stayed at 200.

**Cause.** pion's `DetachedConn` counts signals between its goroutines, and one datagram could signal twice. `HandleDatagram` then never returned. It holds the lock that `Close` needs, so nothing outside could end it, and `Workers` lent its places with no limit.

**Fix.** The handshake uses pion's ordinary `Conn` over a socket in memory (`link`), which has no such signals and ends with its context. That order of records now connects. A worker is lent for 100 ms at most, the outcome is reported from outside pion, and `/healthz` fails when handshakes have waited 5 s with none beginning. pion/dtls went to v4.0.5, which bounds what a DTLS 1.3 peer can make it keep.

**Test.** `TestALastFlightOutOfOrderBesideARepeatedRecordConnects` hangs on ce391a4. `TestNoOrderOfRecordsHangsAHandshake` plays 150 seeded orders in both versions, and fails on any goroutine that is left. From seed 0 on, ce391a4 hangs at 2,322, and the fix passed all 12,000. `TestAStepThatNeverEndsHoldsUpNoOther` and `TestWorkersAreStalledOnlyWhileNoHandshakeBegins` cover the workers.

**Cost.** None measured: both sides of a handshake take 2.65 ms and 312 kB, against 2.73 ms and 299 kB (one run each, on shared cores). The relay sends a datagram's three copies together, where it repeated whole flights.

**What failed.** Lending the worker alone frees the node, but leaks the stuck goroutines at each such join. v4.0.5 has the same `DetachedConn`. Handing it one record at a time would cure this order, and leave the kind.
