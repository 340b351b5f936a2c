# Writes that take effect once

**Problem.** A paused member never answers, so a call must be sent to another before the first has failed. Then
the copy that is answered need not be the one that won. In early trials a timed-out put overwrote a newer value
4 times in 20, so every write is a compare-and-swap. But a failed comparison does not say whether the caller's
own first copy caused it.

**Recognising your own value** was the plan. It is wrong if another write lands in between: add a pupil, someone
removes them, the second copy fails, the caller sees no pupil and adds them again. One call has then had two
effects, and undone an acknowledged removal. We reasoned this out and did not build it; the test
`TestAWriteWhoseAnswerIsLostIsNotMadeAgainOverALaterOne` plays it.

**Receipts (kept).** Each transaction also puts a random key, and its other copies read that key when they fail.
Receipts are named by revision and swept with the history. At first each write had a new one; since
[fences](late-writes.md), a node uses the same few again.

**What we got wrong.** We believed that once a comparison has failed, it fails for good. That holds for "still at
revision 7", but not for "does not exist". A creation could fail because someone else had made the room, while its
other copy sat in a cut connection. The room was deleted, the cut healed, and the copy made the room again, with its
old members. Eight minutes of faults on one machine never showed it. Five minutes on three machines showed it in 1 room
of 461, and a run with partitions alone in 1 of 301. In that history a write acknowledged over a second before
reappeared just after a deletion. A failed creation then left a mark too (9a32027), until fences replaced that.

**Pending is a 503.** A 202 is the textbook answer, but most HTTP clients treat any 2xx as done, and here that would
mean believing that a child has been removed from a lesson when they have not.

**Deleting takes two steps.** If the record went at once, a repeat after `pending` would find nothing and answer 204
while a relay still carried the lesson. So the room is first closed, and removed once its relays have applied that.

**Backups are lists of rooms,** not etcd snapshots. That works with an external etcd and on a running cluster,
and restores without touching rooms that exist. A restore voids earlier tokens, because removals after the backup
are unknown, and sets the epoch from the clock in milliseconds: a fixed jump would repeat epochs if the same
backup were restored twice. Recovery from a lost quorum reuses it (`backup --from-disk`), so there is no second mechanism.

**A record that cannot be read** used to cost more than itself. A backup named it, wrote the rest over the last complete file, and exited with 0, so a nightly job destroyed the only
sound copy. Failing without writing anything would stop all backups for one bad record, so the rest goes to a second file. A restore does not overwrite such a record, since it may be of a later
version and newer than the backup. Deleting it is the way out: a relay's own copy of the record says whom that deletion must wait for.
A later version writes all of a record's copies too, and the deletion then knew no relay and waited for none. With no sound copy, it now lists every relay that holds one as a former owner.

**Found by using it.** `members remove ROOM ..` deleted the room: the path was cleaned and redirected, and the client
followed. And a 30-day token could outlive its room, which expires after a week unused.

## Against etcd's documented guarantees

The store's code was read beside etcd's "API guarantees" page for 3.6, and the source of 3.7.4. No mismatch was found.

| etcd says | The code |
| --- | --- |
| A call that times out may have completed, and none is aborted in an election. | Every write is a compare-and-swap, and `unavailable` promises nothing. |
| Serializable reads may be stale. | One plans an API change, but decides no answer: the commit checks it, and a refusal is read again through the quorum. |
| Watches are not linearizable, and have no bound on their delay. | Records carry revisions. A change waits for the relay's own word, and hands it the record if its watch lags. |
| A revision's events come in one response, and a progress notice follows all before it. | Streams from several members are merged by revision. Progress is asked only of embedded members. |
| A watch resumes only within the history. | It reads everything again. |

One thing was missing from the docs: at its quota etcd raises an alarm that stays, and an embedded store has no tool to clear it.
