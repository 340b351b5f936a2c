# A slip in an edited backup was restored without a word

**State:** fixed, except for a misspelt `members`.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** `restore` exited 0 with a `ratio` or `burst_bytes` of 0 where the field was misspelt, with one of two rooms that had one ID, with no rooms where `rooms` was misspelt, and with no members where `members` was (3 of 3).

**Cause:** the decoder takes a missing field for zero, and a node keeps the first room of an ID.

**Fix:** the command needs the three fields that every release writes, and names a second, different room of one ID. It restores the others, and fails.

**Test:** `TestASlipInAnEditedBackupIsNamed` in `cmd/brightrelay`.

**Cost:** the command decodes each room once more.

**What failed:** a room with no members is written without the field, and a later release may add any other. So a misspelt `members` is a valid backup of an empty room.
