# The backlog's limit never applied, and refused events could fill its share

**State:** Fixed.

**Found by:** a model-run outside test.

**How it showed:** `brightrelay_webhook_stored_batches` never passed 1,001, and 1,020,875 batches were kept. Once 125,000 refused events waited, no deleted room's bill was sent.

**Cause:** the count came from a page's `Count`, which an embedded member leaves out. A full share sent the round back to the start.

**Fix:** the backlog is counted by itself each 5 s, and trimmed then. A round always goes to the end. When the share is full, a batch gives way after 30 s to one that has had no turn, and after ten minutes to any. A second round covers the last two minutes of a long backlog.

**Test:** `TestTheBacklogIsCountedWholeAndOutlastsAFlippedBit` in `internal/store`, and `TestMoreRefusedEventsThanTheSenderTakesHoldUpNoOthers` in `internal/egress/events`.

**Cost:** each count visits every key of the backlog. A batch that gives way repeats its delivered events in its next turn.

**What failed:** a round that had to wait read its whole page again. It took back the batches that had just given way, and never got further.
