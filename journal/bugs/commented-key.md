# A key that was commented out still worked

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** An API key was retired by putting `#` before it. The leaked key with a `#` in front got 200.

**Cause.** Every word of a key file was a key.

**Fix.** In all three key files, a word that begins with `#` starts a comment, which runs to the end of its line.

**Test.** `TestACommentIsNoKey` in `internal/platform/pki`.

**Cost.** A hand-made key that begins with `#` must be replaced before the upgrade. Generated keys never do.

**What failed.** Nothing.
