# A member of another room could take the SSRC by which a client is followed

**State.** fixed

**Found by.** A lead of a model-run outside test of the guards, from reading the code.

**How it showed.** In a test, a client whose address changed was not followed by its media once another room had the same SSRCs.

**Cause.** The shard's map from SSRC to session gave each to its latest holder.

**Fix.** The earlier session keeps it. The later one is followed by its checks, as the earlier was.

**Test.** `TestAnotherRoomsSSRCsKeepNobodyFromBeingFollowed`.

**Cost.** Of clients that all use one fixed SSRC, only one is followed before its next check.

**What failed.** Trying each holder's key was rejected: one forged packet would cost as many decryptions.
