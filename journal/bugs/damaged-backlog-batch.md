# A damaged batch of the backlog was lost

**State:** Fixed, unless the damage hits both of a batch's copies, or an earlier release stored it. A store with one copy on one disk cannot outlast every fault of that disk.

What remains is [an assumption](../assumptions.md#bills-once-every-copy-is-gone).

**Found by:** a model tester.

**How it showed:** a batch that did not match its checksum was never delivered, and `WebhooksLost` did not fire.

**Cause:** the reader passed over it. With an external etcd or a store of one, no other member answers for it.

**Fix:** each batch carries a compressed copy of itself, and each of the two has its own sum, which leaves out the key. Either is enough, whatever has become of the other. Earlier releases pass over the extra field.
In a batch without one, a single flipped bit is found by the checksum and corrected. A batch that is past repair is logged in full, counted as dropped, and deleted. Unless the room was deleted, its bills from a day before that batch onwards are first made anew from its visits, each of which names its bill. They keep their IDs. Other events stay lost.

**Test:** `TestABatchOutlastsTheLossOfEitherEndAndOfItsKey` and `TestTheBacklogIsCountedWholeAndOutlastsAFlippedBit` in `internal/store`, and `TestABatchThatIsPastRepairCountsAsLost` and `TestALostBatchsBillsAreSentAgainAsTheyWere` in `internal/egress/events`.
`TestASpareOutlastsDamageAnywhere` in `internal/store/checksum` wipes every run of a record's bytes. It also shows what stays lost.

**Cost:** the backlog takes more of the store, by the compressed copy in base64.

**What failed:** on paper, searching for a whole byte as for a bit. A batch of 64 KiB has 2^24 such repairs, so worse damage would pass a sum of 32 bits once in 256 times, as a wrong bill.
