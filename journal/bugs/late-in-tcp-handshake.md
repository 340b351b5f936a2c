# A change sent into a cut just after the SYN-ACK was taken for new

**State.** Fixed.

**Found by.** A model-run outside test of the store and the API.

**How it showed.** A cut of 24 s began half a round trip into the connection. The kernel kept the half-made connection, and 10 of 10 additions then undid a removal.

**Cause.** No timer of the node's runs before `Accept`.

**Fix.** The date goes back by the handshake's round trip, or by the most that its repeats can have taken. [One date for each call](late-after-another-path.md#one-date-for-each-call).

**Test.** `TestARepeatedHandshakeAgesItsConnection` has the reckoning. The cut itself needs root, and was played outside the suite.

**Cost.** A first change with no deadline is refused once if the SYN-ACK had to be repeated.
