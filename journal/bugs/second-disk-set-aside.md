# A second disk that was set aside deleted the first

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools, from the code alone.

**How it showed:** only in a test. The manual says that `store/earlier` is kept until the operator deletes it, and the next disk of another store replaced it. So did `store/later`.

**Cause:** there was one name for each.

**Fix:** a name that is taken gets a number, as in `store/earlier.2`.

**Test:** `TestEachDiskThatIsSetAsideIsKept` in `internal/store/member`.

**Cost:** each takes space until it is deleted.

**What failed:** nothing.
