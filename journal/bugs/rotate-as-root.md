# Rotating the token key as root kept the node from starting

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** `token.key` then belonged to root, with mode 600.

**Cause.** The new file took the old one's mode, but not its owner.

**Fix.** `internal/platform/durable` writes every backup and key. Run as root, it keeps the owner and the group.

**Test.** `TestAFileThatRootReplacesKeepsItsOwner`, which needs root.

**Cost.** None.
