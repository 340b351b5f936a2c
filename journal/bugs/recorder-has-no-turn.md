# A recorder whose UDP is blocked records nothing

**State.** Fixed.

**Found by.** A model tester, at 2ed203ca, on real processes: [its report](../testers-of-2ed203ca-operator.md).

**How it showed.** No media of a 45 s lesson was stored, while its members were told that it was recorded. Go clients under the same rule used TURN.

**Cause.** The client chose between UDP and TURN only on its own network. A recorder has another, which reads in batches.

**Fix.** It chooses for a recorder too, whose sockets are also the system's.

**Test.** `TestARecorderTakesTURNWhileItsUDPIsBlocked`.

**Cost.** On TURN a recorder wakes for each packet, so it records fewer lessons on a core. That was not measured.
