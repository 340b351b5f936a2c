# The manual contradicted itself on a damaged record in a store of one

**State.** Fixed in the manual.

**Found by.** A model-run reading of the promises.

**How it showed.** It said that the record costs only itself, and also that the store will not start on it.

**Cause.** The first is true while the store runs, and the second of its next start.

**Fix.** The manual says which holds when, and what to do. The running store finds and logs the damage within its next check, so a backup can be taken first.

**Test.** `TestAStoreOfOneAnswersNothingFromABadRecordAndCanBeSalvaged`.

**Cost.** None.

**What failed.** Starting on such a disk is unsafe. A sum cannot tell a bad value from a bad key, and a bad key brings back the record before it.
