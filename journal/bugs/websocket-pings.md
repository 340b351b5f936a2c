# WebSocket pings had no limit

**State.** fixed

**Found by.** A lead of a model-run outside test of the guards, from reading the code.

**How it showed.** It was not shown to harm anyone. One socket could keep a core answering.

**Cause.** The library answers them below the limit on messages.

**Fix.** Past 100 a second, the socket's reader waits.

**Test.** `TestAFloodOfWebSocketPingsIsSlowed`.

**Cost.** None.

**What failed.** Nothing was tried before this fix.
