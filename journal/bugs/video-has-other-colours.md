# A video had other colours than its lesson

**State:** fixed.

**Found by:** a model tester.

**How it showed:** they differed by up to 20 of 255.

**Cause:** the export named no matrix. Players take 900 lines for BT.709, and the pixels were BT.601.

**Fix:** each source is converted to BT.601 in limited range, by its own tags, and the file says so.

**Test:** `TestAnExportHasTheColoursOfEachSource` in `internal/egress/recording`.

**Cost:** a source that is tagged otherwise takes a conversion. That was not timed.
