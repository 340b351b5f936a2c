# A repeat of `recording.ready` can have a later `timestamp`

**State:** open.

**Found by:** [a model tester](../last-check-of-0.7.md), on b3e0ca5a and later builds.

**How it shows:** two events have one `webhook-id` and the same `data`, but different `timestamp`s. Two rounds with 29 cuts had 13 such repeats, and one with kills of all nodes had another. No other type had any.
The manual says that `timestamp` is when the event happened, and names only a restore as a cause of a different body. An application that ignores repeats by their ID is not affected.

**Cause:** by reading, `announceRecording` dates the event by the node's clock at each call. A recorder that missed the answer calls again, and so can a second recorder.

**Way out:** date it by the take's end. That was not built.

**Test:** none shows it.
