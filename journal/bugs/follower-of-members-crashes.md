# A node with an external etcd could crash as it started

**State:** fixed. It came with [following an etcd's members](etcd-moved.md).

**Found by:** a model-run outside test, from the code.

**How it showed:** it was not seen on a real node. The window is a few instructions, once in a run.

**Cause:** `followMembership` read the known list, which is nil at first, and then used it if the store had an identity. The store could be identified in between.

**Fix:** it checks the list itself. The only other reader runs after the store is identified.

**Test:** `TestAFollowerThatFindsAnIdentityAndNoListWaits` in `internal/store` sets up what that moment sees, and crashes without the fix.

**Cost:** none.

**What failed:** nothing.
