# Metadata of 1.6 KB was refused as over 4 KiB

**State:** fixed. A model found it, and 0.7 has it.

**Cause:** Go writes each `<`, `>` and `&` as six bytes, and Python each accent. The node counted those.

**Fix:** the node stores and measures each string without needless escapes. Changing only our Go client would have left other libraries, and metadata that is read and written back.

**Test:** `TestMetadataIsMeasuredWithoutNeedlessEscapes`.

**Cost:** none that was measured. The JSON's value is the same, but its bytes may differ from those sent.
