# One archive

## The problem

Nodes and recorders each worked out for themselves which archive they had. The store kept a list of every use of every location, with the marker's ID, a stamp of its inode and change time, and an heir.
Rules on top of that list took markers back from mount points, adopted former archives, and told copies from originals. Each round of model testers found another input that they got wrong:

- [A rebuild on new machines recorded beneath a mount point](bugs/rebuild-forgets-archives-and-erasures.md), and went on doing so.
- [A copy at its original's path hid the original](bugs/new-volume-hides-the-former.md) from erasures.
- [After a change of `archive`, earlier reports said that nobody was there.](bugs/former-archives-reports-vanish.md)
- [A take in two archives was announced for one.](bugs/split-take-has-one-event.md)

All four come from letting a setting change the archive, and then guessing what had happened.

## The rule

The store names one ID for reports and one for recordings. `archive.Bound` wraps the archive of every node and recorder, and fails each call that would not reach an archive with that ID.
A failed call was already safe: files wait on the local disk, and an alert fires. Only three things write the name: the first user, `archive move`, and a restore into a store with no rooms.

An archive has an ID for each of its markers, and markers are only ever added. Each copy of an archive is a *place*, and a holder of erasures. A directory's place is its marker's inode and birth time.

## Options

Nothing here was chosen by speed, so the options have arguments and tests, and few numbers.

| Question | Chosen | What lost, and why |
| --- | --- | --- |
| Where is the marker? | A directory's are at its top, and a bucket's in `reports/archive/`. | The first design had `reports/archive/` for both. But `reports/` is private to the nodes' user, and a recorder may be another. |
| What does a move do to the ID? | It adds a new one to the target, and the former ones only after the switch. | With one ID for each archive and the former ones in the store, a target that was first filled by `rsync` has the source's marker, which could only be replaced. With the former IDs given before the switch, a process that is set to the target early splits a take. |
| How does a process hear of a change? | Nodes watch the key. Claims carry it as a hint, and a recorder then asks the store. | A poll each second is about 70 quorum reads a second at the peak's size, by computation. Believing a claim outright lets one cut-off relay switch a recorder back and forth. |
| May a recorder go to the location in the name? | No, only to a setting. | A trial's store names production's archive. |
| What happens during the second copy? | The target takes files, and `recording.ready` waits. | Stopping all writers was simpler. But that copy lists the whole archive, and a default spool holds 17 minutes of 50 lessons. Announcing at once would send the event before the take's first half had come. |
| How are late writes to the source stopped? | A call fails if the name has changed by its end. The move waits 3 s, and can be repeated. | A note in the source would be exact for a directory. But a trial that copies production's archive would then stop production. A lease would stop all archiving whenever the store has no quorum. |
| Can a repeated move bring back what was erased? | No sound or picture, since it skips the folders that the target's notes void. Reports and rosters can return until its end, which sets the target's cursor to zero, so that every kept job runs again. | At first it relied on the cursor alone. But a long copy would then have left an erased child's video there for hours. |
| Do spools follow `--new`? | Only a running recorder's own. | A trial on production's machine would take the files of production's dead recorder. |

The recorder used to start a second service when the nodes named another location, after they had agreed for 3 s. Now the one service looks at each location that a node has, and uses the one with the ID. So that timer has gone too.

## What it assumes

- A process that is cut off from the cluster during a move goes on writing to the source. The source stays a holder, so no erasure misses those files, and a repeat of the move brings them.
- A block clone has its original's inode and birth time. While the original is away, they are one place.
- A file system with no birth times gives the marker's modification time instead, which `cp -a` keeps. A copy there differs only by its inode.
- A bucket with no marker at the very server, name and prefix that the store has is the archive, whose lifecycle rule has removed them.

## Upgrades

The marker of version 0.6 gives an archive's first ID, so its spools' labels and its backups still match, and no file is rewritten. The raise to cluster version 4, or a restore of such a backup, makes a holder of each listed archive that no process has registered.
`testdata/f80b0d0b` in `internal/egress/recording` has an archive, a spool and a backup that the release really wrote.

One run on real processes went from three nodes of 0.6 through a rolling upgrade, the raise, and a move from a directory to SeaweedFS in mid-lesson with a rolling restart. It was played twice. The second lesson's manifest listed 0.1 and 0.3 s as lost, and both reports had every member and no `missing`.
