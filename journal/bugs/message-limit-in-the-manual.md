# The manual gave two limits for a message, and two ends for a session

**State.** fixed

**Found by.** A model-run reading of the manual.

**How it showed.** docs/settings.md said 64 KiB, and docs/protocol.md 192 KiB. docs/standards.md said that a WebSocket's end closes a session, which holds only for a client with no standby connections.

**Cause.** Both pages were behind the code. A browser's answer to three relays in a full room needs the larger limit.

**Fix.** The pages say what the code does.

**Test.** None: only text changed.

**Cost.** None.

**What failed.** Nothing was tried before this fix.
