# One room filled the memory of every store member

**State.** Fixed.

**Found by.** A model-run outside test of 0.6.

**How it showed.** A lesson with 190 visits had a record of 22 KB. After 8,000 changes a member held 1,339 MB, and after 13,711 it held 2,226 MB and still grew.

**Cause.** etcd keeps 40,000 entries in memory for a member that was away, whatever their size. A change has a copy of the record for each of the room's relays.

**Fix.** Every 100 ms a member measures the new entries of raft's log, and drops the oldest beyond 96 MB. It allows eight times that while it sends its database, since the receiver needs all entries from then on.

**Test.** `TestTheLogInMemoryIsBoundedInBytes` in `internal/store/member`. With the trimming off, the log held 16.8 MB against its limit of 8.4.

**Cost.** Behind large records, a member that was away for a few seconds is sent the whole database. The peak's 40,000 entries take about 60 MB, so they still fit.

**What failed.** Both on paper. Counting the bytes that are stored, as the snapshots do, misses a write that loses its comparison, and one busy room makes many. Fewer entries would shorten the peak's 20 s and still bound nothing.
