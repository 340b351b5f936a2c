# A slip in an edited backup was restored without a word

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** `restore` exited 0 with a `ratio` or `burst_bytes` of 0 where the field was misspelt, with one of two rooms that had one ID, with no rooms where `rooms` was misspelt, and with no members where `members` was (3 of 3).

**Cause:** the decoder takes a missing field for zero, and a node keeps the first room of an ID.

**Fix:** the command needs the three fields that every release writes, and names a second, different room of one ID. It also names a room that has no `members`, and a list of members under another name. It restores the others, and fails.

**Test:** `TestASlipInAnEditedBackupIsNamed` and `TestMisspeltMembersAreNamedAndOtherUnknownFieldsPass` in `cmd/brightrelay`.

**Cost:** the command decodes each room once more. If a later release adds a second list of members, this command restores an empty room that has one only once `"members": []` is added.

**What failed:** needing `members`, or refusing unknown fields. An empty room is written without it, and a later release may add any other. So the slip shows only by what the field holds.

## A budget of `null`

**State:** fixed. A later model-run outside test restored `"ratio": null` with exit 0, and got another budget. `null` now counts as left out, and `TestASlipInAnEditedBackupIsNamed` plays it.
