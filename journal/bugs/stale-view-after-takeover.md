# After a takeover, a view that had been turned on again stayed off for good

**State:** fixed.

**Found by:** a model-run outside test of the clients, and a model-run outside test of the core under faults.

**How it showed:** a Go client turned its only `off` view on again while it had no socket, or while the owner and the first standby were dying. It said `Connected`, and never got that track from the new owner.

**Cause:** a client leaves out an empty list after `welcome`, as the protocol asks. Only an owner took that silence for an empty list, and a standby that took over kept the old one. The state had the same hole.

**Fix:** a takeover empties what the standby's socket has left unsaid for a second, unless the old owner was told something after that socket's welcome (`internal/control/signal/said.go`).

**Test:** `TestATakeoverEmptiesWhatANewChannelLeftOutUnlessTheOwnerWasToldSince` in `internal/control/lesson`.

**Cost:** such a track returns up to a second after the welcome.

**What failed:** emptying it on the standby a second after each welcome was considered. The owner's next list would put the old one back.
