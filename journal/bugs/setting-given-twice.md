# A settings file that spelled one setting in two ways silently got one of them

**State:** fixed.

**Found by:** a model-run outside test of ce391a4.

**How it showed:** with both `data-dir` and `data_dir`, the node started on either directory.

**Cause:** YAML refuses a repeated key, but the two spellings were merged after that, in a map's order.

**Fix:** the file is refused, and the error names both.

**Test:** `TestASettingThatAFileGivesTwiceIsRefused` in `internal/node`.

**Cost:** such a file no longer starts a node.

**What failed:** nothing.
