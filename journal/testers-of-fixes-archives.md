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
- The seven cases behind these fixes passed with my fix in. So did eleven earlier cases of erasures, spools and archives.
- A report kept its 30 s when all three nodes were killed 9 s apart after its lesson, and when its relay was killed beside two of a952c4fe. I did not run these on the unfixed code.
- After a rebuild onto an empty archive at the same path, files waited in the spool, and arrived once it was marked. The page on backups lacked that step, and has it now.
- Six tests in real time, five of the fixes' and one of mine, passed as six copies at once with `-race`.

## Still open

Three open bugs stood only as costs in the journal. Each now has a known issue and a test that is expected to fail. I tried no fix for them, and did not show them on real processes.

- [Files beneath a missing mount after a rebuild](bugs/rebuild-forgets-archives-and-erasures.md).
- [Former archives that an erasure misses](bugs/erasure-misses-an-archive.md). One of its three ways has a test.
- [Two crashes within 7 s](bugs/second-crash-cuts-a-report.md).

The same goes for [a trial on a copy of the store itself](bugs/trial-cluster-erases-production.md), which dd883ce6 also caused.

## Edited tests

- `TestTheDescriptionCoversEveryRouteAndCode` calls two more routes. It is stricter.
- The reports' stand-in for the store gained a method. No assertion changed.
- `TestGoClientsTakeTURNWhileOnlySTUNPasses` has its setup in a function. Its rules, waits and assertions are the same.
- I added a spool that must be refused to `TestAMovedArchiveGetsTheSpoolOfItsFormerLocation`. Nobody else has checked that.

## Not checked, and leads

- No browser and no external etcd was used.
- Restoring another cluster's backup that names the same path may take the marker from a live archive that has only reports.
- Restoring a trial's backup into production would bring the trial's erasures of reports.
- A recorder on TURN through a failover, and its cost in CPU.
