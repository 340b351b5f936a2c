# A resend on TURN was seen at 410 ms

**State:** open, and not traced.

**How it showed:** `TestThePromisesHoldOnTURN` failed in one of five full runs of the tests. One of its 119 resends had an age of 409.8 ms, against 400. The relays counted none that expired in a system call.

**Likely cause:** on TURN the tap dates a packet when the load generator has read it from TCP, and not when it left the node. The generator's lag was 13 ms at p99 in that run. A pause of the node could do the same, which the promise allows for on TURN.

**To try:** date those packets by the kernel, as the witness does for UDP. The bound should not be widened.
