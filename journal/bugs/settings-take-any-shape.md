# A list passed for one setting, and a newline spoiled a key

**State:** fixed.

**Found by:** a model tester.

**How it showed:** a node joined two `webhook-url`s into one, ignored a setting that was indented under `zone:`, and panicked at a `data-dir` with `://`. A newline after an S3 key or the API key gave an error of headers or signatures.

**Cause:** the file's reader joined any list or map. `archive.Open` returned a nil pointer with its error. No key from the environment was trimmed.

**Fix:** only lists take several values, and only `store-members` takes pairs. That `data-dir` is refused. Keys are trimmed, and one of two lines is refused by its name.

**Test:** `TestAWrongSettingStopsTheStartAndIsNamed` in `internal/node`, `TestAKeyMayEndInANewlineButMustBeOneLine` in `cmd/brightrelay`, and `TestABucketsKeyMayEndInANewlineButMustBeOneLine` in `internal/egress/archive`.

**Cost:** a file of such a shape now stops the start.
