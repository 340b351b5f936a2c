# A damaged batch of the backlog was lost

**State:** Fixed for one flipped bit. Open for worse damage, where the store has only one copy.

**Found by:** a model tester.

**How it showed:** a batch that did not match its checksum was never delivered, and `WebhooksLost` did not fire.

**Cause:** the reader passed over it. With an external etcd or a store of one, no other member answers for it.

**Fix:** a single flipped bit in its value is found by the checksum and corrected, in batches of up to 64 KiB. Any other damaged batch is logged in full, counted as dropped, and deleted. `GET attendance` still has its visits, unless the room was deleted.

**Test:** `TestTheBacklogIsCountedWholeAndOutlastsAFlippedBit` in `internal/store`, and `TestABatchThatIsPastRepairCountsAsLost` in `internal/egress/events`.
`TestADamagedByteIsCorrected` in `internal/store/checksum` is expected to fail.

**Cost:** none for a sound batch.

**What failed:** nothing was tried in vain.
