# A restore drill erases production's recordings

**State.** Fixed, in two steps.

**Found by.** The author of [the change that caused it](rebuild-forgets-archives-and-erasures.md) noted it as a cost. A model tester showed it on real processes: [its report](../testers-of-fixes-archives.md). No release had it.

**How it showed.** A trial cluster with its own archive was restored from production's backup, as the manual says. `recordings erase` there removed the room's 12 files from production's directory, and in another run from its bucket. `DELETE /report` removed production's report.
A trial whose archive was a copy of production's also took the spool of production's stopped recorder on the same machine.
After the first fix, a trial on a copy of the store itself still did all that. On a copy of a running etcd, it took production's relays for its own, and had them erase their disks too. Version 0.5 has that last part, by reading.

**Cause.** A backup's archives counted as the restored cluster's own. Nothing tells a drill from a rebuild, since the same commands make both. A copy of an archive has the same ID, so it passed for a move.

**Fix.** The store says where an erasure is needed, and only a setting allows it. Files are removed in the archives of running nodes and recorders, in `--archive`, and in a location whose use names one of those as its heir.
A recorder's use and `recordings adopt-archive` name the node's archive so. A trial has another archive, so a copied adoption means nothing there. Any other location fails the erasure, and nothing there is changed.
A relay erases, and names its archive, only for a process that its own registry lists. A recorder takes another location's spool only if that has its own `--url`, or the location is adopted. Expiry never left the archive that its process was given.

**Test.** Since [jobs and holders](../erasures.md), a process erases only in the archive that it was given: `TestEraseWaitsForAnotherArchiveAndTouchesItOnlyIfGivenIt`, `TestAnErasureWaitsForAnArchiveThatOnlyAnotherNodeHas`, `TestAMoveTakesOnlyTheClustersArchiveUnlessItIsNew`, `TestAMovedArchiveGetsTheSpoolOfItsFormerLocation`. `TestATrialOfABackupLeavesProductionsArchiveAlone` runs a trial from a backup. None runs one from a copy of the store.
Each case below ran once on real processes, before and after the second fix. Afterwards the trial's erasure failed, and production's own succeeded.

| The trial's store | Production lost before | After |
| --- | --- | --- |
| A lone node's cloned disk, with the same name and URL | 12 of 40 files, net of the erasure's notes | Nothing |
| A copy of a running etcd | 8 recorded files and a report | Nothing |
| The same, with no archive in production | The report on both relays' disks | Nothing |

**Cost.** After a change of `archive` or a rebuild, erasures fail until each former archive is adopted or forgotten. If the nodes have no archive and no recorder runs, `erase` needs the recorders' as `--archive`.
A node that has just restarted can get `unavailable` for an erasure, until the others have seen its entry. A recorder asks a relay once a second while it sees a spool with its archive's ID that it may not take.
A trial that is given production's `archive`, or the same path on another machine, counts as production. One that lists running relays can still use them in other ways, as its recorder can. That is why no store may be copied while its relays run.

**What failed.** Skipping a backup's archives would let an erasure after a real rebuild succeed and leave files. `--earlier-nodes-stopped` proves nothing, since a drill gives it too.
The first fix trusted each use that no restore had marked, and a copy has no mark. Tying a use to its node's URL was ruled out: a clone can have that URL, and is then just a node whose `archive` was changed.
Passing if a former archive has no files of the room was ruled out too, since a spool can bring some later.
