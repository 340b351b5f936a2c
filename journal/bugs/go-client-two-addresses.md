# The Go client took 4.7 s to join a node with two addresses

**State.** fixed

**Found by.** A model-run outside test of the signalling protocol and the Go client.

**How it showed.** 38 of 40 joins, against 0.14 s with one address.

**Cause.** It nominated every address, and kept the one that replied first. The relay followed the last nomination, and sent DTLS to a closed socket. The reply also put the next check off for 2.5 s.

**Fix.** It nominates only the address that it has chosen, at once, and keeps the quick pace of checks until the handshake ends.

**Test.** `TestOnlyTheChosenAddressIsNominatedAndAgainUntilTheHandshakeEnds`.

**Cost.** A few more checks in a join, only where there are several addresses.

**What failed.** Nothing was tried before this fix.
