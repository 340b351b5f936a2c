# A repeat of `recording.ready` had a later `timestamp`

**State:** fixed.

**Found by:** [a model tester](../last-check-of-0.7.md), on b3e0ca5a and later builds.

**How it showed:** two events have one `webhook-id` and the same `data`, but different `timestamp`s. Two rounds with 29 cuts had 13 such repeats, and one with kills of all nodes had another. No other type had any.
The manual says that `timestamp` is when the event happened, and names only a restore as a cause of a different body. An application that ignores repeats by their ID is not affected.

**Cause:** `announceRecording` dates the event by the node's clock at each call. A recorder that missed the answer calls again, and so can a second recorder.

**Fix:** the write that stores the event also leaves a mark beside the take's key, and does nothing if that is there. So a repeated call makes no second event.

**What was weighed:** dating it by the take's end. The take is forgotten at the first call, and its room may be gone at the second, which would also lack the lesson and the metadata. Keeping the take would keep that metadata for a week.

**Cost:** a key of about 80 bytes for each recording, which the sweep of takes drops after seven days.

**Test:** `TestARecordingsEventHasOneTimeHoweverOftenItIsAnnounced` in `internal/egress/events`.
