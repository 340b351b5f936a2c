# A tester's half hour on holders, drafts and restores

A model tested [the holders](disks-and-jobs.md) and [drafts](drafts-are-held.md) on the real programs, as separate processes with Go clients, on four cores of a busy machine. Each find was shown at least twice, and did not show with its trigger left out.

## Finds

| Bug | State |
| --- | --- |
| [A torn draft, or one on a disk that takes no more, outlasted its erasure](bugs/draft-outlasts-its-erasure.md) | Fixed |
| [A copy of a relay's disk confirmed for its original under the same name](bugs/relay-image-under-the-same-name.md) | Fixed |
| [Object Lock kept a report's part that came late](bugs/locked-part-after-the-archives-word.md) | Fixed |
| [A clone of a volume passes for it, and a renamed relay's empty disk does not](bugs/clone-passes-for-its-disk.md) | Fixed later, but for a stopped volume |
| [A return to a snapshot that no node notices forgets a spool](bugs/unnoticed-snapshot-forgets-a-spool.md) | Fixed later, for a spool that has reached its archive |
| [0.6's `backup --from-disk` drops erasures](bugs/older-salvage-drops-erasures.md) | Open |
| [The version is raised beside a paused recorder of 0.6](bugs/raise-beside-a-paused-recorder.md) | Fixed later, but behind a proxy |
| [A rollback to 0.7 after two crashes loses a draft](bugs/rollback-loses-a-draft.md) | New with the fixed key, and fixed later |

## What held

- 141 members were erased in running lessons amid kills, pauses and restarts of five relays and two recorders, with and without an archive. At each `done`, and at the end, no report, draft or recording on any disk named them.
- Fifteen erasures in turn on one relay with fifteen lessons took 0.7 to 3.1 s each.
- Relays and a recorder that left by SIGTERM were no holders, also amid joins and erasures, and while the archive took no files.
- A recorder came back six times under new host names. A relay with a draft came back under a new name.
- Machines started from copies that had an erased child showed nothing of her, and kept nothing.
- Under Object Lock, through four changes of recorder, an erasure was pending until the retention ended, and held up no other.
- An etcd snapshot with a later spool waited for `unknown-holders`. Once forgotten, that stayed away through a new node and a restart.
- A rolling upgrade from 0.7 and back, with an erasure at each step, ended them all and left a running lesson's report with nothing missing.
- The manual's rebuild from one disk, and a repeat of its restore.
- After over 10,000 erasures, a new recorder and a new relay made none pending again, and the next took 1.0 s.

## The checks of changed tests

The two scripts that were ported differ from their originals only by `holders forget unknown-holders` after the restore. Their verdicts and waits are the same.

`TestAJobThatFailsHoldsUpNoOther`, `TestOnlyTheVeryFolderOnTheSameMachineKeepsItsID` and `TestTheErasuresInABackupOfVersion06AreRestored` are as strict as what they replace, or more.
`TestAnErasureWaitsForADraft` and `TestADraftOutlastsAnotherRoomsErasure` ask more of an erasure than the test that they replace. They no longer ask that a draft be unreadable without the store, since the design has dropped that.

## Leads

- A recorder that takes over a crashed one's volume under a new host name, and stops within 7 s, leaves the crashed one listed. That was shown once, and the manual has the autoscaler forget it.
- By reading, a crash leaves a temporary copy of the file `book` too, and nothing removes that after the three days.
- By reading, a draft's removal is not synced before its disk leaves the list, so a power cut can bring it back.
- An erased lesson's note of a begun part may be locked in the same way as a part. It has no member's name.
