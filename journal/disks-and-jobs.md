# Only a disk speaks for itself, and each job is confirmed by itself

Model testers made an erasure say `done` beside a full spool in three ways, and made it wait for good in five. All came from two ideas in [the first design](erasures.md): that a disk's ID lasts only while it is listed, and that a holder has one cursor.

## A disk's ID

An empty disk still leaves the list, or each machine that an autoscaler stops would block all erasures. But it keeps its ID, so a backup's list can always end. That makes images matter more, since every image of a used machine now has an ID.

| The folder | It keeps the ID | The old ID is forgotten |
| --- | --- | --- |
| Same host, same inode and birth | Yes | |
| Another birth | No | Never, since the original is another disk |
| Another host, same birth, with files | No | Unless a relay hears its recorder |
| Another host, same birth, empty | No | Unless it is heard, or had files by the store or by its last report |

The last two rows are a container that restarts under a new host name, or an image of a whole volume. Nothing on the disk tells those apart. Never forgetting there would leave a holder behind at each crash of a container.

The plan was to go by the store's `spooled` alone. That is stale if the store was down while the spool filled, and it let each new machine unlist an original that was running. The first build also let a certain copy forget its original by the last row's rule. That gained nothing but the same risk, and was dropped.

A restore cannot know the disks that came after its backup. Markers in the archive find most of them, but not in a cluster with no archive. So `unknown-holders` stands for them until the operator forgets it.

### Generations

[A clone of a volume](bugs/clone-passes-for-its-disk.md) passes every row above. Only what its original did afterwards tells them apart. So a disk raises a count when it lists itself, when a spool begins or ceases to fill, and each 20 s while it has files or lessons. It notes the count on itself first, and then in the store.

| Option | Verdict |
| --- | --- |
| Go by the record's revision, which needs no new field | By reasoning: a restore or another holder's leave changes it too, so plain restarts would pass for clones. |
| Count only when a spool fills | This was the earlier objection: the store may be down just then. A count that runs with the lesson has passed the clone by that time. |
| A new ID for each process, which forgets the last | By reasoning: a crash loop outruns the list of former IDs, and a backup's list could then never end. |
| Add one each time | Two running twins would count in step. The count is therefore the time, and at least one more. |
| **The ID stays, and a disk that is behind takes another** | Chosen. |

The count goes in a call's header, since a node of 0.7 refuses an unknown field, [and an unknown query too](bugs/recorder-refused-by-earlier-nodes.md). Such a node drops it from the record, which hides a clone until the next raise, and accuses no disk.

### Markers of spools

If [every node's disk goes back with the store](bugs/unnoticed-snapshot-forgets-a-spool.md), only the archive is left to remember a later spool.

| Option | Verdict |
| --- | --- |
| `unknown-holders` whenever a node starts alone on a new disk | By reasoning: it misses disks that went back, and stops all erasures after each restart of nodes that have no disk. |
| One count of all listings, in the store and in the archive | By reasoning: a recorder that starts after the return overtakes it. |
| **A marker for each spool, and a note in the store of each that it has listed** | Chosen. The operator's `holders forget` reaches no archive, so the note tells a spent marker from a lost spool. Any recorder removes that marker within a minute, since a rebuild loses the note. |

## Jobs

| Option | Verdict |
| --- | --- |
| A record for each job and holder | By reasoning: 300 holders and 10,000 kept jobs make 3 million. |
| A list of the failed numbers | By reasoning: under Object Lock every job fails for weeks, and the list outgrows a call. |
| Ranges of failed jobs, retried from a random place | Built first, since it needs no write. In 2 of 1,000 seeds the model left a job pending that had long been free. Numbers are times, so a job that closely follows stuck ones is seldom drawn. |
| **Ranges, retried in turn from a stored place** | Chosen. A test of 40 jobs with pages of 1 to 5 needed a bound of 5,000 rounds before, and now has one of 3. |

Each retry comes with a range that has no other job, so that its success leaves no empty range behind. Past 1,000 ranges the earliest are joined, which only repeats work.
Setting a cursor back cuts the ranges, and does not clear them. Clearing would make done jobs pending again whenever a recorder stopped.
An archive notes the last job that it has tried, so one that is put back behind a stuck job is found. That misses a return to a state in which only a job that has since been mended was different.

## The models

`TestErasuresOfReportsMatchAModelThroughFaults` and `TestErasuresOfRecordingsMatchAModelThroughFaults` run real keepers and recorders in virtual time, in three rooms, with pages of three jobs and two kept. They draw kills, outages, a locked room, lost answers, copies of spools, and stale and repeated restores. Each sample and frame has a tag, and only those bytes are judged. `-holder-seeds N` plays more.

| Taken out | First seed that failed |
| --- | --- |
| Confirming each job by itself | 5 for reports, and 1 for recordings |
| `unknown-holders` | 2 and 16 |
| A copy's own ID | 15 |
| A relay's lasting ID | 0 |
| Going by the disk's own cursor for dropped jobs | 48 |
| The draft as a holder | 0 |
| Reading the counter before a spool registers | 0 |
| A stamp that never changes | 1 |

The last two passed at first. A call took no virtual time, so a new spool had caught up before anyone looked. And an archive that is wholly down also refuses its own cursor, so the jobs stayed in order: it takes one that refuses only some files.

The first 1,000 seeds for recordings failed six times. One was [a real bug](bugs/locked-file-after-the-archives-word.md). In the others a new recorder lost its first seconds to the note of a job that a rebuild had forgotten, because the model did not raise the counter to the time, as each relay does at its start. After both changes, each model passed 1,000 new seeds.

The store's part is a stand-in that shares the pure methods of `room.Holder` and `room.Progress`. The models have no links, no moves of the archive, no hidden versions, no image of a whole volume and no files of earlier releases. Those have only their own tests.
