# One busy room in a takeover

**Problem.** An outside test put the nodes 20 ms apart, changed one room 150 times a second, and restarted its relay. Other lessons were silent for 3 to 20 s.
A takeover wrote 25 rooms under one compare-and-swap, so the busy room failed it for all of them, round after round.

| Option | |
| --- | --- |
| One transaction for each room | Each is an entry in the log and a call of its own. An early trial moved 750 keys in 74 ms that way, 64 at a time, against 15 ms in six transactions. Not built. |
| After a conflict, try again without the rooms that changed | The others pay a round trip for each busy room that shows itself, which is 0.4 s on a slow disk. Not built. |
| **One transaction, with a nested compare-and-swap for each room (kept)** | The others pay nothing. A loser gets its present record in the same answer, so its next try needs no read. |

A nested transaction always succeeds, so its [receipt](store-writes.md) now guards it: only the first copy to arrive tries the rooms. If that copy's answer is lost, a later one finds the
receipt's revision, and reading the rooms at that revision shows which of them won. Results are handed over after each transaction, so the others do not wait for the loser's next try either.

**The busy room itself still starved.** The node beside the leader starts its next change as soon as the last is committed. A farther node hears of that one only after the next has begun, so it loses every
swap, and not just most. A node now rests for the time of six changes after twelve in a row to one room. That costs a room at its limit a third of its changes, and a class of eight never gets that far.

The outside test is a race that bcdecc3 often passes, so each cure has a test that leaves nothing to luck. In one, the busy room is changed before every write: 19 of 20 rooms are done after the first transaction, and none with
a shared comparison. In the other, a node 50 ms from the store competes with one at 20 ms: with the rest it gets in three times of three, and without it the call runs out its 2.5 s.

The outside test itself ran three times on each build, on eight cores, with 60 lessons and six restarts in a run. The later build also has the new hand-over through the store, so the gain is not these two changes' alone.

| | bcdecc3 | After |
| --- | --- | --- |
| The longest silence of another lesson, in each run | 2.0, 2.8 and 1.2 s | 0.7, 0.8 and 0.8 s |
| Draining the busy room's relay, nine times | 5 to 32 s; four ran out their 30 s | 2 to 4 s |
