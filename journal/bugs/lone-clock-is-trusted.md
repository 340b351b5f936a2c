# A wrong clock that ran alone deleted reports and recordings early

**State:** fixed for a cluster's reports, takes and recordings. Open for tokens, and for `recordings expire` on its machine's own disk with no cluster.

**Found by:** a model, while it fixed [the expiry of rooms](fast-clock-deletes-rooms.md).

**How it showed:** in virtual time, a node whose clock jumped by a year deleted a fresh report. By reading, `recordings expire` did the same to recordings, as did a recorder on a lone node's machine.
The store's sweep also dropped the ends of takes by the time of day.
A lone node signs tokens by a clock that is ahead, or behind by less than the cluster was down. The only node that a cluster has ever had does so by any clock. Those tokens work at that node.

**Cause:** a cluster of one has no second clock to ask, and `recordings expire` asked no cluster.

**Fix:** each mark of the store's running time has the time of day. A node with no second clock deletes by `Store.ProvenTime`, which leaves out what its clock has gained on the running time.
It believes a jump after `report-days` of running, or 30 days for recordings. Recorders go by that time, and so does `expire` if it has `--url` and `--keys`. A take's end is dropped by its revision's age.
`expire` also dates an empty file in the archive, since a bucket or a file server has a clock of its own.

**Test:** `TestALoneNodeWhoseClockJumpsKeepsItsReports` in `internal/egress/report`. `TestAClockThatWasSetForwardProvesNothingForASpan` and `TestATakeThatIsOldOnlyByTheClockOutlastsASweep` in `internal/store`.
`TestAnExpiryGoesByItsArchivesClockToo` in `cmd/brightrelay`. `TestAnExpiryOnItsOwnDiskWithNoClusterIgnoresAFastClock` is expected to fail.

**Cost:** a cluster of one [can keep reports and recordings too long](lone-node-keeps-too-long.md).

**What cannot be fixed:** a process that starts with one clock reads the same files and the same time, whether a year has passed or the clock is a year ahead. Deleting can wait for running time to tell.
A token cannot, and neither can a command that runs for a second. No test can want both answers from one input.
Going by the archive's newest file was ruled out: a school's last recordings would never expire. So was refusing to run without a time service, which would stop existing jobs and keep recordings for ever.

**How it ended.** What stays open is now [an assumption](../assumptions.md#one-clock-that-is-ahead) of the promises, and no longer a known issue.
