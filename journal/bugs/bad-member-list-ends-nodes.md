# One bit in a disk's list of members ended sound nodes

**State.** Fixed.

**Found by.** The model that fixed the store, while looking for the same mistake elsewhere.

**How it showed.** Every node that copied that disk took its own `--store-members` for wrong, and exited.

**Cause.** A copy's list was believed.

**Fix.** In a restart of all, such a disk is passed over if a quorum of disks fits. A running donor is passed over and checks itself, and it takes two of them
to end the node.

**Test.** `TestABadListOfMembersOnOneDiskEndsNoNode`, `TestARunningMemberFindsDamageThatNoCallReads`.

**Cost.** A node with a wrong list may wait, and log the other list, where it would have exited.
