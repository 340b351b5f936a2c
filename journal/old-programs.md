# Serving from cluster version 3

**Problem:** about 300 lines ran only beside programs of 0.5 or earlier, in 20 files that other work had to change. Four lines of the known issues described only those programs. A model's review counted them.

**Options:**

| Option | Result |
| --- | --- |
| Raise `compat.Oldest` to 3 | Ruled out by reading. It is also the `"v"` of a plain room, and 0.6 refuses a room above 2. Every room would be unreadable in a rolling upgrade, and every old disk here. |
| Have a starting node call `RaiseVersion(3)` | Ruled out by reading. That refuses while any entry is of an older program, which after a full stop is all of them. Forcing it would leave a cut-off old relay serving on, unable to read its entry. |
| A floor (chosen) | `Store.Version` is never below `compat.Floor`, so every gate up to 3 is dead code. The rule that was already there does the rest: it raises the entries of 0.6, and evicts older ones. |

Eviction would end a running 0.5 cluster, one relay after another. So a node first asks each older entry's `/healthz`, and refuses to start if that very process answers.
A relay that is cut off from that check is evicted once it reaches the store, and says why it exits.

**Cost:** after a full stop of 0.5, the first node logs an eviction for each relay that has yet to start. Starting this release in a cluster of version 2 ends the way back to 0.5.

**Kept:** two bugs that the review would have dropped also hit a client of someone's own that leaves out `first` or `seen`. They stay listed, with their tests.

**Test:** `TestANodeRaisesAStoreOfRelease05UnlessOneOfItsRelaysRuns` in `internal/node`, and the tests that open the disks of earlier releases.
With the real 0.5, three nodes started on its disks after a full stop, and a rolling upgrade was refused by name. From the real 0.6, a rolling upgrade and a roll back passed. Each ran once.

## Presets, and direct sessions with a standby

Only the first release's clients used these, and after it only the audit did. A relay now ignores `presets=1`, and a standby sends a client without `standbys=1` on to the owner.
The smallest client, which has one session with the owner, stays.

The audit's direct members became plain clients with standby connections, which is the Go client's default. They are now judged more strictly: their feeds with latecomers are timed, a hurried fault excuses nothing, and they send messages.
The audit draws the same random numbers as before, so a seed keeps its links and faults.

The fault tests in `internal/node` had used direct sessions with a standby too, and now attach to standby connections. Their members answer and never connect, which held one drain for 8 s, so that test's leave the standbys unanswered.

**Cost:** no member of the audit has a session that ends with its socket. Tests in `internal/node` and `internal/lab/interop` still do.
