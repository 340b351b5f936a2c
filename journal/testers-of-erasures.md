# A model tested erasures as jobs

It did not write [them](erasures.md). It ran adf54f82 as separate processes on four shared cores of one machine, and began from the manual. Each case ran once, unless a count is given.

## A term in one room

Three nodes, two recorders, SeaweedFS with versions, and Chromium, in which each person had their own colour and tone. There were five lessons of 7 to 23 s, with a tutor and three children. One child's ID began with another's.
The owner was killed in three lessons, and recorders in three. In the last, a child was removed and erased, and the owner and a recorder were killed at once.

| Check | Result |
| --- | --- |
| Her ID or name, in any version in the bucket, any spool, or any relay's reports | In 54 files before, and none after. The erasure waited for the dead recorder. A relay's book had her ID for some seconds more, as attendance. |
| Classmates | All 128 segments were the same, byte for byte. So were their manifests, and their seconds in each report. |
| Links | Three that had a member or followed the erasure showed and played only the right people. Two earlier ones gave 404. |
| 13 visits' bills | Each was 0.1 to 1.3 s longer than from the end of the page's `join` to its leaving. |

It ran to its end twice, the second time with the fixes below. The bills are from the second, since the first had a fault in its checker. A third run was stopped to free the cores.

Go clients found nothing in these cases:

- A paused owner, or a paused recorder, during a member's erasure.
- Seven lessons back to back with different endings, each erased in turn, and one that began in the waiting room.
- A recorder that was killed while it made a video, with a restart or with a neighbour on its spool.
- An upgrade from 0.6, with no recorder running at the erasure.
- A rebuild of the store while an erasure waited, then `holders forget`, and the spool's return.
- An archive that was replaced by its backup.
- The expiry of a lesson that a member's erasure had split, aged by renaming its folders.

Four runs under random kills and pauses made 70 erasures of members and lessons, through 36 faults. Two had no archive for reports. One erasure left a name.

## The finds

That one [was fixed later](bugs/successor-names-an-erased-member.md): a recorder that took over named an erased member who was still on the roster. These are fixed too, each with a test that fails without its fix.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A cluster was set up, and later took over from 0.6 by a restore. The erasure of a lesson of 0.6 was `done`, and every file stayed. | The date from which files name their lesson was the earliest that any store gave. | A restore sets it to the backup's, or to the present if that has none. Every page of a backup now has it. |
| Two recorders' machines came from one image. One died with the lesson in its spool, and the other confirmed the erasure. With separate spools it waited. | A spool's ID is a file, and was copied. | The file has the host's name too. An empty spool from another host is taken over, as a neighbour's is, under a new ID. |
| After `recordings erase` with no keys, the lesson's report arrived with the child's name. With 0.6 it did not. | Only recordings got a note. The branch of a test that covered this had been dropped. | A note names each lesson that may have more in memory, and the time up to which it is erased. |
| Files were copied back from a backup of the archive, and the manifest had the child again. | Only writers read the notes. | Readers do too. `archive move BACKUP PRESENT` also removes the files, which the manual now says. |
| A misspelt ID was "done", where 0.6 said that it had found nothing. | | The command says that the archive had no such recording. |

Two other fixes for the command with no keys were reasoned and dropped. A numbered note voids later lessons whose writers have yet to read it. A request that the cluster turns into a job does so too, and would carry an erasure from a copy into its original.
For files that are copied back, a returning cursor file could have rewound the holder. But a copy may write that before the recordings, so the erasure would run too early.

## The assumptions

[The arguments](assumptions.md#a-place-that-the-cluster-does-not-know) hold for a copy that was never used, an archive of 0.5, a forgotten holder, a clone in its original's place, and full disks.
"A clone passes for its original" was too wide. Spools on two running machines can be told apart, as above. So can a clone of an archive whose original is still mounted, and [0.6 did that](bugs/cloned-archive-hides-its-original.md). This tester only read that in the code, and e59e14d7 closes it again.

## The breaks with 0.6's manual

| Break | Verdict |
| --- | --- |
| A stopped recorder or relay holds erasures until it is forgotten. | Users gain: the success was untrue. |
| `holders forget` and `archive move` replace `adopt-archive` and `forget-archive`. | Users gain: a former archive's files can be read again. |
| No erasure during the upgrade. | Nobody gains, but it fails and says what to do. Avoiding it would keep all of the dated rules. |
| With no keys, `erase` binds no spool or relay. | Nobody gained, and the common case could be avoided. A lesson of which the archive has nothing yet still arrives, since only a clock could say that it came first. |

## The edited tests

`TestNothingComesBackAfterAnErasure` had become weaker, and has its branch again. The recorders' model is stricter: it now demands every frame from when the erasure was asked for.
The diffs of the tests of the command, the notes, the store's list and the recorders' holdings were read too. Those that went were of dates, stamps and adoption, which went with them.
Three lines of the erasures were spoiled in turn, and a test failed for each. The tester edited `TestTheLatestLessonIsReadWithoutTheOthers`, which now expects the listing of the notes too.

## Leads

- Object Lock and keys that may not read were not run.
- A spool with files, or one under the same host name, still shares its ID with its copy. A copy's first start also unlists a running original for up to 20 s.
- A job that keeps failing holds every later one `pending`, and an archive of reports applies only the next 500.
- A member's erasure ends classmates' links to lessons that the member was never in.
- A recorder that was listed after the backup is unknown to the restored store until it returns.
