# A reused TURN port was sent another room's packets

**State.** fixed

**Found by.** A model-run outside test of the packet path.

**How it showed.** Ann's TURN connection closed, and Bob, in another room, got the same port. He was sent 5 to 72 of her encrypted packets, and then no resend at all.

**Cause.** Her session went on sending to the port. His leg read her stamps as its own, and took all that she had been sent for his lost first sends.

**Fix.** A session withdraws the address of a leg that has closed, and a check from an allocation that has ended proves nothing. Each stamp also names its leg, and TURN forwards nothing else but STUN, so no race can pass media to the wrong client.

**Test.** `TestNothingGoesToThePortOfAnAllocationThatHasEnded`, `TestALegTakesNothingThatWasMeantForTheLastAtItsAddress`.

**Cost.** Four more bytes in a stamp, on loopback.

**What failed.** Withdrawing the address alone failed its own test: a check that was still in the socket proved it again, as a plain UDP address.
