# Erasures in any order, and one filter into an archive

Testers, who were models, showed four ways in which an erasure was `done` and left a child: [an overtaken job](bugs/erasure-overtaken-keeps-a-child.md), [a failed restore](bugs/failed-restore-undoes-an-erasure.md), [an erasure with no keys](bugs/keyless-erase-misses-a-session.md) and [a wait with the wrong lesson](bugs/lesson-erasure-leaves-a-wait.md).
The first two share a cause. What a job took depended on what had happened to the file before, or on a later step that might never come.

The rule is now that **a file's stamp never changes, and every way into an archive passes that archive's notes.** So jobs may be applied in any order, any number of times.

## Choices

These were reasoned, and only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does a rewritten part get another name? | A hash of what is left. Any order of jobs ends at the same name, so two processes write one file. | The job's number was the bug. Holding back a room's later jobs would not cover two processes, or `erase` on a backup. |
| What about a job that comes while a move copies? | The move is two holders: a relay's disk for reports, and a spool for recordings. Forgetting such a holder already has the archive apply what it owed. | A second look at the notes after each folder leaves the window of a kill. A sweep at the end costs a listing for each erased room, and a killed move never reaches it. |
| Does a move copy videos? | Only of rooms with no note. | Copying none would make every link wait. Judging each needs its lesson, which may not have been copied yet. |
| What does an erasure with no keys note? | The last lesson that it saw, and its time. | A note for each lesson is hundreds for a weekly room. A time alone lets a wrong clock void later lessons. |

## Repairing what 0.7 left

`recordings erase --again` applies each room's notes to all its files. That finds what a failed restore brought back. An overtaken part needs more, since its stamp is false.

Such a part's stamp is the number of a narrower job of its own room. An earlier job may have missed it if the part began before that job, and a job's number is at least its time. That trusts clocks, so it is fenced three times:

- Only jobs below the stamp count. The first design also counted the stamp's own job, so one second of skew would have taken a part that rightly began after it.
- A job's time is the earlier of its number and when it was asked for or noted, since one wrong clock can raise the counter for good.
- New parts say `"lasting": true`, and are never doubted. Version 0.7 drops the field when it rewrites one, which is just when doubt is due.

The clause is in the filter, so readers hide such a child as soon as their node is upgraded. A relay purges its own disk at its start, and each hour.
The test's archive was written by 0.7's own code. A child who returned after her erasure keeps that later lesson.

Version 0.7's notes of an erasure with no keys name only sessions. The repair takes the note's own time for the erasure's, if that is within four hours of the session and the archive's first marker is older than the session. Any other may be a move's copy, and would void what was rightly recorded afterwards. The four hours alone [were not enough](bugs/again-after-a-move.md).

## What it cannot do

- A part that began after a job was made, and before its relay had heard of it, is not doubted.
- An erasure with no keys is no job, so nothing waits for a move. [The move applies it](bugs/keyless-erasures-and-moves.md) if it came before the switch. After that, `FROM` is a former archive.
