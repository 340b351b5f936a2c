# A publisher whose numbering restarted went silent, and was told nothing

**State.** Fixed.

**Found by.** A model-run outside test of the packet path.

**How it showed.** Its packets were dropped as replayed or unauthenticated, for up to 11 minutes. The manual says that it is told to reconnect.

**Cause.** SRTP dropped them before the check for a jump could see them.

**Fix.** The receiver keeps a digest of every 128th packet. An authentic packet under an old index with other content, or one that opens only in a cycle ahead, ends the session, and the client reconnects. A bystander's recording has the old content, and ends nothing.

**Test.** `TestARestartedNumberingIsToldFromARecording` in `internal/dataplane/srtp`, and `TestAPublisherWhoseNumberingRestartsIsToldToReconnect` in `internal/dataplane/shard`.

**Cost.** 2 KB for each stream that sends, and up to two more decryptions for a packet that fails. A restart within the numbers already used is noticed after up to 128 packets, 2.6 s of audio.

**What failed.** Counting a run of replayed packets would have let anyone who can record a stream end its session.
