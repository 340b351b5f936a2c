# A client with no standby connections can miss the 3 s

**State:** open.

**Found by:** [`bench resume --cold`](../warm-and-cold.md). `bench`'s test excused it, which a model-run review of loosened checks listed.

**How it showed:** with both people at 15% loss, a crash left 10 people late in two runs of twelve pairs, by up to 4.5 s. Those runs shared one core. Earlier runs on 16 cores had 48 late returns of about 700, and a worst of 7.4 s.

**Cause:** such a client joins afresh. Its socket, offer and answer go over TCP, where each lost segment waits for a timer, and the join waits for any election in the store.

**Fix:** in part. [Tickets now cover the search](../tickets.md#dials-that-had-no-ticket), which leaves one resume in ten late. The SDK and the Go client keep standby connections unless they are told not to.
An owner that still sends, but hears no client, has no witness. Its clients search only once it has gone quiet. One of eight such faults was not over after 10 s.

**Test:** `TestClientsWithNoStandbysResumeInTimeOnLossyLinks` in `internal/lab/bench`, expected to fail. On good links, `TestEveryFaultKeepsThePromises` reports a late cold resume as this bug, and fails on one of 8 s.

**Cost:** none.

**What failed:** in browsers at 15% loss, the first tickets cut the late resumes only [from 53 of 168 to 35](../two-carriers.md#resumes).
