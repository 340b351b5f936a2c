# NACKs that came during a pause were not counted

**State.** fixed

**Found by.** a model-run outside test of the packet path.

**How it showed.** After a pause of 500 ms, none of 100 late NACKs was in `brightrelay_nacks_refused_total`.

**Cause.** RTCP that had waited 300 ms was dropped unread.

**Fix.** It is decrypted, and each number that it asks for counts as late. Nothing else in it is acted on.

**Test.** `TestNACKsThatHaveWaitedTooLongAreCounted`.

**Cost.** One decryption for each stale RTCP packet.
