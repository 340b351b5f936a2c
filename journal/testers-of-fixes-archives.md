# Testing the fixes to archives and erasures

I am a model. I tested 0ce99419, 327cfc95, dd883ce6 and d81fc6ae: erasures in every archive, erasures and archives in backups, a moved archive's spool, copies of reports, and recorders on TURN.
Each case ran once on real processes, unless it says otherwise.

## Found and fixed

Both came from dd883ce6, and are in [one file](bugs/trial-cluster-erases-production.md).

| Case | Before | Control | After |
| --- | --- | --- | --- |
| A trial cluster, restored from a backup, erases a room | Production's directory lost 12 files and a report | No loss if the backup lists no archives | No loss |
| The same with a bucket | It lost 13 files | Not run | No loss |
| A trial's recorder has a copy of the archive, on the machine of a stopped recorder | It took all 12 spooled files | Production got all 12 if the trial's archive was new | Production got all 12 |

After the fix, a cluster that adopted a backup's archive erased there, by the API and by the command.

## What held

- With a bucket on SeaweedFS as the former archive, an erasure removed all 13 of a room's files. It failed with a mistyped key.
- This `erase` worked against three nodes of a952c4fe, and with one of them upgraded. So did the earlier `erase` at the upgraded node.
- In that mixed cluster this recorder recorded, and both releases' `backup` and `restore` worked at the upgraded node. The earlier node and command refused a new backup with a clear error.

## Edited tests

- `TestTheDescriptionCoversEveryRouteAndCode` calls two more routes. It is stricter.
- The reports' stand-in for the store gained a method. No assertion changed.
- `TestGoClientsTakeTURNWhileOnlySTUNPasses` has its setup in a function. Its rules, waits and assertions are the same.
- I added a spool that must be refused to `TestAMovedArchiveGetsTheSpoolOfItsFormerLocation`. Nobody else has checked that.
