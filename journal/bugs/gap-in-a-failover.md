# A gap of nearly 15 s in a failover can split a visit in three

**State:** open.

**Found by:** [a model tester](../testers-of-books.md), with a link that was down for 14 to 14.4 s.

**How it shows:** a member falls silent, and their relay fails within 3 s. The bill has three adjoining visits in place of one. All of the time is billed, once, when that relay's book comes.
[A later check](../last-check-of-0.7.md) saw the same once when the relay was cut off from its peers 12 s into the gap.

**Cause:** a standby hears only a check in each 2.5 s. So the heir takes a gap of over 12.5 s for one of over 15 s, and sends `member.left`.

**What is fixed:** the heir now reads the earlier owners' books first. That closes it if the last packet had reached the store. In 1,500 of the model's failovers beside such a silence, the splits fell only from 80 to 76.

**What stays open:** the one relay that knows the gap's length may be away for any time, and to the heir, gaps of 14 s and 16 s look alike. [Each way out](../books.md#gaps-near-the-limit) bills an absence or holds an event back without limit.

**Why no fix exists:** take two histories in which the standby hears a check at 100 s, and the owner dies for good at 102.4 s. In one the member's link fails at 100.1 s, and in the other at 102.3 s. They are back at 116 s.
The first gap is a leave and the second is none, and every surviving byte is the same. So the heir must give one answer to both. Splitting misleads nobody about money, and joining would bill an absence. More frequent checks would only narrow the case.

**Test:** `TestAGapOfUnder15SecondsInAFailoverEndsNoVisit` in `internal/store/room`. Its first half guards the fix.
