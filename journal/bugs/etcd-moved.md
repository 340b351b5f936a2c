# Running nodes refused a sound etcd after two of its three members had moved

**State:** fixed. The fix of [a member that ran alone](one-endpoint-from-a-snapshot.md) had brought it in, and no release has it.

**Found by:** a model-run outside test of recent changes.

**How it showed:** two members of an external etcd were replaced, one by one, on new addresses. At the next election every node answered 503 for good, and said "no quorum" (3 of 3).

**Cause:** only a majority of the endpoints renewed the known list of members, and one endpoint was left.

**Fix:** a node reads each endpoint's list twice a second. It adopts one that holds most of the known list, if that member has just answered for the known store through the log.
A forced member lists only itself, and stays refused. A call that fails after such a refusal names that cause.

**Test:** `TestANodeFollowsMembersThatMoveOneByOneAndNamesOneThatIsForced` in `internal/store`.

**Cost:** two small calls a second for each endpoint. A node that was paused or cut off through both replacements refuses the etcd, and says why, until it is restarted with the new endpoints.

**What failed:** on paper, a rule that needs no watching. The sound etcd then has the same list as a forced member that was given two new fellows.
