# `members token --ttl 0s` gave six hours

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** as in the title, with exit status 0.

**Cause:** zero stood for a flag that was not given.

**Fix:** the command refuses a time that is not above zero, as the API does.

**Test:** `TestATokenOfNoTimeIsRefused` in `cmd/brightrelay`.

**Cost:** a script that passes `--ttl 0` must leave the flag out.

**What failed:** nothing.
