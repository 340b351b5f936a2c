# A damaged key hid an event from a watch that was catching up

**State.** Fixed.

**Found by.** The model that fixed the store, while looking for the same mistake elsewhere.

**How it showed.** A relay kept a room that had been taken from it, once a bit had flipped in the deletion of its copy.

**Cause.** etcd filters history by key. The watch checked only the events that reached it.

**Fix.** The guard checks history as it is read, and remembers a sum for each deletion. After a bad record the member cancels its watches as compacted, so they
read everything again.

**Test.** `TestAWatchMissesNoEventWhoseKeyIsDamaged`.

**Cost.** About 100 bytes of memory for each deletion in the history.

**What failed.** The first guard passed deletions, which have no checksum, and the test showed it. The first tests flipped bits that etcd never saw: bbolt reads
a copy of a bucket that is small enough to lie inline.
