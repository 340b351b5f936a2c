# Testing the fixes for trial clusters, lone clocks and lost reports

I am a model. I tested 077864db, d35f3f5e, 20a12dfa, d0d2083c, 16a64abf, 48cbdcae, 7948c9cf, c300050a, 35b73865, 2afc7ded and 19e16424.
Each case ran once on real processes, unless it says otherwise.

## Found and fixed

| Case | Before | Control | After |
| --- | --- | --- | --- |
| [The archive is a clone of the former one's volume](bugs/cloned-archive-hides-its-original.md) | The erasure passed, and left 8 files and a report | It failed for a copy of the files | It fails until the adoption |
| A second archive was used at a renamed one's former path | It passed, and left 8 files | It failed for a copy | It fails |
| [A rebuild under a running recorder](bugs/rebuild-unlists-a-recorders-archive.md) | It passed, and left 8 files | None left if the backup lists the archive | None left |
| [A relative `archive`, and commands in another directory](bugs/relative-archive-cannot-adopt.md) | 503 even after an adoption | 204 with a full path | 204 |

By reading, [the systemd unit refused the call](bugs/service-may-not-ask-about-the-clock.md) that asks about a time service.
If the nodes have no archive and the recorder has stopped, `erase` advised only an adoption, which does not help there. It now names `--archive` too.
I saw the test of each bug fail without its fix.

## What held

- In a rolling upgrade from a952c4fe under four lessons, every node gave whole reports and every erasure passed, with and without an archive.
  With this release's recorder no file was left. One of a952c4fe left five `.json` files of rooms that were erased 2 s after their lessons.
- In 90 short lessons, while nodes were killed or restarted one at a time and some rooms were erased, no report named a loss.
- Twelve erasures during one lesson, by the API, by the command and in the archive alone, named no loss and left no note.
- A dead recorder's spool held its event back through a crash of all nodes. The event came 2 s after another recorder took the spool.
- `expire` passed on a read-only archive with nothing to remove, and removed an old recording from a full one. It left no file of its own.
- With my fixes, the earlier cases of a cloned store, a former bucket and a moved archive passed, and so did four earlier cases of erasures and spools.
- Four cases outside this area ran. Two passed at once. One found no room to judge by, and in one a tutor heard 105 s of 120 while other tests shared its cores. Both passed when run again.
- The build for macOS works. Seven tests of `internal/node` passed, those of reports, archives and backups. The whole package did not end within 500 s on three cores.
- My tests of directories and paths, and the fixes' tests of former archives, passed as six copies at once with `-race`. The one with a bucket ran alone.

## Still open

- [A clone whose original is not mounted](bugs/cloned-archive-hides-its-original.md) passes for that original. It has a test that is expected to fail.
- I found no sure rule for [a full disk](bugs/full-disk-removes-young-reports.md) or [an earlier release's spool](bugs/spool-reaches-another-archive.md), and tried no code.
  Holding back a spool with no label while the archive has no recordings would miss a change to an archive in use, and would strand a first lesson.

## Edited tests

| Test | Verdict |
| --- | --- |
| `TestACopyOfAStoreErasesNothingInTheOriginalsArchive`, `TestAnErasureFailsWhileACopiedArchivesOriginalIsNotMounted`, `TestARestartedRelayStillWaitsForADeadRecordersSpool` | Stricter. The last now waits for the relay's file, so it does not cover a crash within a second or so of the report. |
| `TestAReportThatTwoCrashesAtOnceCutShortSaysSo` | Stricter. Its earlier form, with two crashes, passes too. |
| `TestEraseReachesEveryArchiveThatWasUsedOrFails`, `TestANodeErasesInARestoredArchiveOnlyOnceItsClusterHasUsedIt`, the labels in the tests of spools | As strict. Only the setup changed. |
| `TestATrialClusterErasesNothingInTheArchiveOfItsBackup`, `TestANodeTakesNoEmptyMountPointForTheArchive`, `TestASpooledFileOutlastsNoErasureThoughTheClockIsSetBack` | They keep their cases, and have more. |

I added two cases to `TestAnErasureFailsForABucketOfTheSameNameOnAFormerServer`, and the recorders' stand-in relay now remembers an archive's use.

## Not checked

No machine with a time service, no node under systemd, no file server and no real replica of a bucket. I only read the fixes of exports and of the alert, and ran their packages' tests.

## Leads

- Each part's note is one more synced write on the store's disk, if there is no archive. Many lessons that start together were not tried.
- If an archive is renamed and a new one starts at its path, no erasure knows of the renamed one.
