# Each new recorder repeated every erasure

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** After 200 erasures a second recorder started. They were all `pending` again, and a new one outlasted its command's minute.

**Cause.** An empty spool registered with the last number that it had heard, which was 0 until a relay had answered.

**Fix.** It asks a relay first.

**Test.** The model of recordings' holders fails if a new spool owes a job.

**Cost.** One call at the start. A relay that has yet to read the counter says 0, and the next is asked.
