# Names in another encoding were silently changed, and a backup with a byte order mark was refused

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools. It was a lead; the backup in Windows-1252 came from looking for the same mistake.

**How it showed.** `members add --name` stored bytes that are not UTF-8 as U+FFFD, and exited 0. So did `restore`.

**Cause.** Go's JSON replaces such bytes in both directions.

**Fix.** Both refuse them, and say why. `restore` reads UTF-8 and UTF-16 with a byte order mark.

**Test.** `TestANameThatIsNotUTF8IsRefused` and `TestABackupThatAnEditorSavedGivesTheSameRoomsOrNamesTheCause`.

**Cost.** None.

**What failed.** `textfile.Decode` was the obvious call, but it turns no-break spaces into plain ones, which would change names.
