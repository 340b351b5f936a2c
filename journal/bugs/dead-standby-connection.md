# A client that had lost all its connections kept the dead ones with its standbys

**State:** fixed.

**Found by:** a model-run outside test of the clients.

**How it showed:** a browser's UDP flows all died, or Firefox on TURN had an outage of 3 s. It got a new connection with the owner. The owner's next fault then cost it 5.4 to 7.1 s.

**Cause:** a client gives up only the connection whose silence it can see. An idle one is found dead only by its consent checks, 15 s or more later.

**Fix:** the owner names each client's session to the standbys. When that changes within an epoch, a standby probes its own connection, and ends it after a second with no reply, so that a new one is offered (`lesson.followOwner`). Released clients gain by it too.

**Test:** `TestAClientWhoseFlowsHaveAllDiedGetsNewConnectionsWithItsStandbysToo` in `client`. Without the fix it plays 206 frames beside the dead connections, and with it 20.

**Cost:** up to 25 probes from each standby. A fault within about 2 s of the client's return still meets a cold standby.

**What failed:** closing every connection along with the owner's was considered. When it is the owner that has failed and the takeover is slow, that would throw away the warm ones.
