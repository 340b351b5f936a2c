# After a change of `archive`, earlier lessons' reports say that nobody was there

**State:** fixed by [one archive](../one-archive.md). A node refuses another archive, `archive move` copies the reports, and a place that no move has copied is in `missing`. The rest of this entry is from before that.

**Found by:** a model tester of the operator's tools, on real processes.

**How it showed:** the nodes got a new `archive`, and the former one was adopted. The path from an earlier `report.ready` then answered 200 with no members, no lessons and no `missing`, in 3 of 3 runs.
A lesson that ran through the change had 98 s of its 113, in one run. No file is lost: with `reports/` copied to the new archive, the report was whole.

**Cause:** `Keeper.report` reads the relays and the node's present archive. Only erasures use the store's list of archives.

**Fix:** none. The manual says to copy the folder. Two were weighed by reading:

- Name each listed archive in `missing`. The list has no dates, so every report would have that entry until the archive is forgotten, which also ends erasures there. One archive at two mount paths would be named too.
- Read the adopted archives as well. That is the one to try. It adds a read of the store to each report, and must not open a location that is not mounted.

**Test:** `TestAReportInAFormerArchiveIsNamedAsMissing` in `internal/egress/report`, which passes since the fix.
