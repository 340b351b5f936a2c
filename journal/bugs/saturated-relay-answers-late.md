# A saturated relay answers a crowd late

**State.** Open.

**Found by.** Models, with `bench on-the-hour` and `bench overload`, and the relay on one core.

**How it shows.** On a quiet machine, everyone is answered, but the last refusal takes 11 to 14.3 s. On a crowded one, where the load generator also fell behind, 225 of a thousand had no answer in 15 s, and a refusal in `overload` took 34 s. [The testers' notes](../testers-of-the-line.md) have the runs.

**Cause.** A saturated relay gives each of its queues 3% of a core. That is 60 dials a second at the door, so the last of a thousand passes after 16.6 s. It is also 120 connections a second,
and the thousand hold about 5,000, since a client whose WebSocket is slow asks for tickets. So some dials were read only after 8 s.

**What is mended.** Those then waited 9 s more for space. A connection's time in the queues for accepting and for TLS now counts towards that wait. Its own gain was not measured apart.

**Not tried.** A larger share for refusals, which the running lessons would pay for. Clients that ask for fewer tickets.

**Test.** `TestAThousandNewcomersPassTheDoorOfASaturatedCoreInTime` in `internal/control/signal` is expected to fail. `TestADialsWaitBeginsWithItsConnections` and `TestAConnectionsTimeInLineIsToldOnce` guard the mended part.
