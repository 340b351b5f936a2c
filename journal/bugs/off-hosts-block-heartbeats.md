# Machines that were switched off blocked the heartbeat socket

**State:** fixed.

**Found by:** a model-run outside test that followed users' reports.

**How it showed:** with sixteen registered relays switched off on the same subnet, the three that ran took each other for dead, and a real crash left people silent for up to 11.5 s. A hundred pending calls for one relay without power did the same.

**Cause:** the kernel holds a datagram for 3 s while it asks for a neighbour's address, and charges it to the socket. `send` was a blocking write, so the tick and the loop that answers pings both stood still once 212,992 bytes were held.

**Fix:** `outlet` reads the socket's queue before each write, and never writes to a full one. Once 16 KB are held, a peer that has sent nothing for a second gets one datagram a second, and the last quarter of the socket is kept for peers that are heard.

**Test:** `TestMachinesThatAreOffNeitherFillTheSocketNorHideAPeerThatReturns` and `TestNothingIsWrittenToAFullSocket` in `internal/control/cluster`.

**Cost:** two more system calls for each heartbeat. While machines are off, a peer that returns from a cut may be noticed up to a second later. With an empty queue nothing changes.

**What failed:** a second socket for silent peers was considered and not built. Replies would come to another port, which a firewall for 7441 drops, and the dead would still fill that socket and hide a peer that returns.
