# The runbook asked for a list of members that no node accepts

**State:** fixed.

**Found by:** a model-run outside test of 5cfdcbc.

**How it showed:** for a rebuild with one machine gone, it said to leave that one out of `--store-members`. Every node refused the four or two names that were left.

**Cause:** the sentence overlooked that the list must have 1, 3 or 5 names.

**Fix:** the runbook says so: put another node in its place, or leave out a second one too.

**Test:** none, as only the manual changed. The outside test started nodes with lists of three and of one.

**Cost:** none.

**What failed:** nothing else was tried.
