# A packet that came by a bond was resent late

**State.** fixed

**Found by.** a model-run outside test of the packet path.

**How it showed.** With a publisher on bonded TURN at 15% loss, 15 to 26 of about 7,400 resends left after the age limit, the oldest at 529 ms. The node counted none.

**Cause.** The packet waited in the kernel behind a lost segment. Another connection showed the gap, and the relay dated it from then. The publisher repaired it before the first copy was read, or SRTP dropped that copy as a replay, so nothing corrected the date.

**Fix.** Each packet of a bond says since when the other connections may have held bytes, in the kernel or in their readers. The numbers that it shows to be missing age from then, and so does the packet itself if it is a repeat. The same case then had none late of 6,419, and the oldest was 394 ms.

**Test.** `TestWhatMayWaitOnAnotherConnectionAgesFromThatStall` and `TestAPacketOnABondSaysHowLongTheOtherConnectionsHaveHeldTheirs`.

**Cost.** That viewer asks just before the limit, and got 13% fewer resends in one run. A bond makes up to one system call for each connection in 5 ms. A single connection makes none.

**What failed.** `Log.Backdate` ages every lower number too. On a lossy bond some connection is nearly always stalled, so by reasoning it would have ended most repair. Only the gap is aged.
