# Testing the fixes to recordings

A model tester, who had not written them, read the changes to recordings since a952c4fe and tried them on real processes.

## Found and fixed

Each showed once on real processes, passed with its trigger left out, and passed after its fix. Each has a test that failed with the fix undone.

| Bug | On a952c4fe |
| --- | --- |
| [Last year's archive was taken for a spool](bugs/spool-adopts-a-numbered-folder.md) | Right |
| [A bucket that had lost its marker was refused its spool](bugs/expired-marker-strands-spool.md) | Right |
| [The first files missed a distant bucket](bugs/first-files-miss-a-distant-bucket.md) | Right |
| [An unrecorded take was listed as a pause](bugs/unrecorded-take-passes-for-pause.md) | Right |
| [A key that could not read announced nothing](bugs/keys-that-cannot-read.md) | Right |
| [A silent start lost its event in an upgrade](bugs/silent-start-loses-its-mark.md) | Right |
| [A lesson was recorded as part of the take before](bugs/next-lesson-joins-last-take.md) | Wrong too |

## What held

- In two runs, four rooms had 53 takes in all, amid random kills and pauses of nodes and recorders. Each take had one event, and no file came after it.
- An upgrade in mid-lesson, and an older recorder on new nodes, gave the right events. The older command lists the new files.
- Twelve cases that first showed the bugs, and two that had always held, passed on the final code.
- The model test passed 100 seeds. The tests of the service passed with the race detector, in three or six copies at once.
- The edits to existing tests follow new signatures or add checks. None is looser.

## Leads

All but the last are from reading alone.

- While every recorder is at `--max-lessons`, none claims a room's next take. One that has stayed records it as the last. [Since fixed](bugs/next-lesson-joins-last-take.md).
- If a bucket refuses a recorder's removals, as under Object Lock, an erasure in mid-take holds back that take's event. [Since fixed](bugs/object-lock-holds-back-a-take.md).
- `expire` goes by a take's start, so a take that outlasts `--keep-days` loses its fresh files too.
- A take that spans a change of archive has one event, which names one of the two.
- A full directory archive takes no marker, and so counts as down, also for `--keep-days`.
- A Go client that joins a recorded lesson lacks its first 1.1 s of picture, as on a952c4fe.
