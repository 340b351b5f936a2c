# Replacing the API key stopped all recording

**State:** fixed.

**Found by:** a model-run outside test of the runbooks.

**How it showed:** after the manual's steps, lessons left no file, and the recorder ran on.

**Cause:** it read its key and its authority once.

**Fix:** it reads them again when a relay refuses it. An idle one that no relay has accepted for 10 s exits with an error.

**Test:** `TestARecorderOutlivesTheRelayAndTheKeyThatItWasGiven` in `internal/egress/recording`.

**Cost:** none.

**What failed:** nothing.
