# A relay that is forgotten during a restore is awaited again

**State:** open. No answer is wrong, and a second `relays forget` ends the wait.

**Found by:** a model-run outside test of 5cfdcbc.

**How it showed:** `relays forget` exited 0 while `restore` ran. The rooms of later pages listed the relay again, and changes to them stayed `pending` (2 of 2).

**Cause:** `Room.AwaitCarriers` is told only whether a relay is registered, not whether it was awaited and forgotten.

**Fix:** none. A page of rooms does not say which store it is of, and a relay that was forgotten for one store may still run on another.

**Test:** `TestARelayThatIsForgottenDuringARestoreStaysForgotten` in `internal/node`, which is expected to fail.

**Cost:** none.

**What failed:** nothing was tried.
