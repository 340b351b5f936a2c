# A client with no standby connections can miss the 3 s

**State:** open at 15% loss. Fixed for an owner that sends and does not hear.

**Found by:** [`bench resume --cold`](../warm-and-cold.md). `bench`'s test excused it, which a model-run review of loosened checks listed.

**How it showed:** with both people at 15% loss, a crash left 10 people late in two runs of twelve pairs, by up to 4.5 s. Those runs shared one core. Earlier runs on 16 cores had 48 late returns of about 700, and a worst of 7.4 s.

**Cause:** such a client joins afresh. Its socket, offer and answer go over TCP, where each lost segment waits for a timer, and the join waits for any election in the store.

**Fix:** in part. [Tickets cover the search](../tickets.md#dials-that-had-no-ticket), which leaves one resume in ten late. The SDK and the Go client always keep standby connections.
An owner that still sent, but heard no client, had no witness, since its clients search only once it has gone quiet. One of eight such faults was not over after 10 s. An owner whose first standby is not warm now says `isolated` to a room in which it has heard nobody for 250 ms. Clients already search on that word, and their dials are the standby's proof.

**Test:** `TestClientsWithNoStandbysResumeInTimeOnLossyLinks` in `internal/lab/bench`, expected to fail. On good links, `TestEveryFaultKeepsThePromises` reports a late cold resume as this bug, and fails on one of 8 s. `TestClientsWithNoStandbysLeaveAnOwnerThatSendsAndDoesNotHear` in `client` holds the fixed part.

**Cost:** up to eight short messages and a dial for each member, after an outage that such a room's members share. One who leaves within 2 s of those tells only the owner.

**What failed:** in browsers at 15% loss, the first tickets cut the late resumes only [from 53 of 168 to 35](../two-carriers.md#resumes).
