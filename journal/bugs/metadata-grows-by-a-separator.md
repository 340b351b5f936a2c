# Metadata that 0.7 takes was refused for its line separators

**State:** fixed. A model found it. It came with [the fix for needless escapes](metadata-counts-its-escapes.md), and no release has it.

**How it showed:** 4,096 bytes from `JSON.stringify`, with U+2028 in a pasted note, got `invalid`.

**Cause:** the node wrote each string again with Go's encoder, which always escapes U+2028 and U+2029, in six bytes for three. A string with U+FFFD also kept all its escapes.

**Fix:** the node shortens each escape by itself, and touches nothing else. So metadata never grows.

**Test:** `TestMetadataIsMeasuredWithoutNeedlessEscapes` has three more cases.

**Cost:** none that was measured.
