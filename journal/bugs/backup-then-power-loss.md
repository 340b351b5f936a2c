# A backup or a key that was reported as saved was lost with the power

**State.** Fixed.

**Found by.** A model-run outside test that followed earlier leads.

**How it showed.** A disk lost power 2 s after "saved 10 rooms". The file was the earlier backup again.

**Cause.** The file was synced, but not its rename.

**Fix.** `internal/platform/durable` writes every backup and key. It syncs the directory, and each new directory's parent.

**Test.** `TestAFileOutlastsAPowerLoss`, which needs root and a loop device.

**Cost.** One more sync for each file.
