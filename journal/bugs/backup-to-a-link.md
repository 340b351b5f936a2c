# `backup` replaced a symbolic link, and left its target old

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** The command said "saved". The file on the backup volume stayed as it was. As root, `backup /dev/stdout` replaced that link.

**Cause.** The check followed the link, and the rename did not. `token.key` was rotated in the same way.

**Fix.** `internal/platform/durable` writes every backup and key. It resolves the link first, and refuses one that leads nowhere, since that is how a volume that is not mounted looks.

**Test.** `TestAFileIsWrittenThroughItsLink`.

**Cost.** A link's target must exist before the first backup.
