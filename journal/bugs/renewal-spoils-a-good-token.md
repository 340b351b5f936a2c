# A renewal traded a good token for one that other relays refuse

**State.** Fixed. It came with the renewal of tokens for a new key, and was never released.

**Found by.** A model-run tester of this round's fixes.

**How it showed.** One node of three had missed a rotation of the token key. During the next, people were put out of running lessons with `bad_token`, though every node accepted their own tokens.

**Cause.** An owner signed anew with its own key, whether that was older than the token's or unknown to a peer.

**Fix.** A token of the next key is left alone. No token is renewed for its key's sake while a fit peer has keys that do not suit, and a token that cannot be verified then gets `unavailable`.

**Test.** `TestNoTokenIsTradedForOneThatAnotherRelayRefuses` in `internal/node`.

**Cost.** While keys are disputed, a bad token is not told so. A token that is about to expire is still renewed with the owner's key.

**What failed.** Counting the next key as current at the owner alone still put out 2 of 18: a standby renews every token when it takes over.
