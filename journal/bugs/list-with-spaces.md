# `store-endpoints` with a space after each comma reached only the first member

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** Every node was ready. When that one member of three died, all changes and joins were refused, though etcd had its quorum.

**Cause.** Two lists trimmed their own entries, and the other two did not. The check of an address passed a host with a space in it.

**Fix.** Every list is trimmed in one place, and a host with white space stops the start.

**Test.** `TestAListMayHaveASpaceAfterEachComma` and `TestAWrongSettingStopsTheStartAndIsNamed`.

**Cost.** None.
