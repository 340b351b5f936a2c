# A model tester's check of the fixes to the store, backups and versions

## Found

- [A restore lengthened finished visits](bugs/own-restore-lengthens-a-visit.md). a952c4fe did not.
- [The rig's cuts leaked](bugs/cuts-of-the-rig-leak.md), and [three tests expected the first standby](bugs/tests-expect-the-first-standby.md).

## What held, once each, on real processes

- Whole restarts on an external etcd, with a952c4fe and this program mixed, in either order, before and after the raise.
- Reads of a node through 22 restarts all had their permissions.
- A mixed cluster's backup, and the disk of its older node, each restored every visit and all 14 undelivered events.
- Six rooms of 25,000 visits came back whole after three killed restores, a lesson in a half-restored room, and two restores at once while a node was killed.
- Backups from throughout an exact lesson changed nothing when restored over it.
- Five commands passed over a paused, a dead and a starting node.
- An idle room expired, and a used one stayed, while nodes were killed in turn.

The new real-time tests passed in six copies under `-race`, while their processes were stopped for 2 s every 1 to 7 s.
`TestOnlyAnEmptyStoreStartsAtTheNewestVersion` is as strict as before: its old answer was the bug, and 9cdb8be's nodes stay in the registry when they stop.

## Leads

- `backup` with several URLs fails at an older node, though a later one is upgraded. Its message says what to do.
- The `backup` command of a952c4fe still drops the backlog when it asks an upgraded node, and exits 0.
- From reading: a damaged `versions/` key beside an empty registry lowers the version.
- From reading: a store's own backup does not name a room whose ID a new room has taken.
- Wrong clocks, snapshots' bills and failing disks were checked only by reading and by their tests.
