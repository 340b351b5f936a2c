# A machine's image spoke for its original's spool

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** A recorder died with a lesson in its spool, and its replacement started from an earlier image. The room's erasure was `done`.

**Cause.** An empty folder from another host was taken for the same disk on a renamed machine, so its ID was forgotten. One with files kept the ID, and confirmed for both. Relays' disks had no check at all.

**Fix.** A folder notes its lock's inode and birth. If those differ it is a copy, takes a new ID, and says nothing of the original. On another host with the same birth it may be the volume or an image of it. It takes a new ID, and the old one is forgotten only if no relay hears its recorder. If the folder is empty, the original must also have had no files, by the store and by its last report.
A relay's disk notes its relay's name and the birth. With [another birth](relay-image-under-the-same-name.md) it is a copy. Under another name it keeps its ID only if it is the very disk, has reports, and that relay is not running.

**Test.** `TestOnlyTheVeryFolderOnTheSameMachineKeepsItsID`, `TestACopyOfASpoolForgetsNoOriginalThatRunsOrHasFiles`, `TestOnlyTheVeryDiskSpeaksForARelayOfAnotherName`, and the model of recordings' holders.

**Cost.** After a crash, a spool that was copied elsewhere leaves its old ID to be forgotten by hand. A volume that comes back under a new host name holds erasures and its takes for 7 s more.
An image of a whole volume still cannot be told from the volume if it has the same host name, or if it has files and its original is dead.
