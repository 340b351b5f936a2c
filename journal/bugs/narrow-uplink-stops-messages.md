# A Go client stayed on an uplink that drops large packets, and one message then stopped all its messages

**State:** fixed.

**Found by:** a model tester of the clients, on real processes.

**How it showed:** a member's uplink dropped UDP of over 1,000 bytes. It stayed on UDP, though TURN was open. After one message of 8 kB, each of its sends ended as `timeout`, and each message to it as `undelivered`.
That held for 3 of 3 Go members. Chromium delivered the same message in 3 s. With the downlink narrow too, the Go client moved to TURN.

**Cause:** the relay's large probes got small replies, so they tested only the downlink. The SDK also leaves UDP that is starved, and the Go client has no such rule. The channel repeated a full frame for ever, and receipts waited behind it.

**Fix:** the Go client pads its reply to a large probe to that probe's size. The relay is unchanged, and says `narrow_path` if only small replies arrive.

**Test:** `TestAPathIsNarrowOnlyIfItDropsLargePacketsAlone/an_uplink` in `internal/dataplane/shard`.

**Cost:** about 1.2 kB on the uplink for each large probe. One for each path is usually enough.

**Rerun:** the member moved to TURN, and all three messages were delivered, in one run.

**What is left:** a path is probed only until it has proved wide, so one that narrows later is not noticed. Go clients of earlier releases still send small replies.
