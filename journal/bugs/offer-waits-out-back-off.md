# After a long cut, a direct client's offer waits for TCP's back-off

**State:** fixed for a relay on Linux 6.15 or later, and open before that.

**Found by:** the audit, in seed 740301 of `nodes 3 3; whole; budget; w 1; whole; side R bbbb; cut R *; w 6; rejoin; w 12; heal; unside; ready`,
and in seed 4 of `nodes 3 3; whole; side R ffbb; cut R *; w 18; unside; heal; whole`.

**How it showed:** after a cut of 18 s, a [direct client](../../docs/protocol.md#direct-sessions-with-the-standby) played nothing of a member's new connection in the 11 s until the round ended. The relay sent it none of those packets.

**Cause:** the relay had written to that socket during the cut, and TCP then waits about as long again as the cut has lasted. The offer waited behind that.
The audit's direct clients follow the first release, which did not yet tell a client to replace a socket that is silent for 5 s.

**Fix:** the relay's sockets wait 2 s at most between tries. An older kernel has no such limit, and there the client must follow that rule, as the SDK and the Go client do.

**Test:** `TestWhatWasSentIntoALongCutArrivesSoonAfterIt` in `internal/node`. `TestWhatWasSentIntoACutArrivesSoonAfterItBeforeLinux615` takes the limit off the socket, and is expected to fail: after a cut of 5 s, the tries are 3.2 s apart.

**Cost:** a segment every 2 s to a client that is cut off. Such a socket is given up after 150 s, as an idle one was, where it took 15 minutes.

**What failed:** no safe way was found for an older kernel. What the relay writes later, its close included, waits behind the same timer, and a reset is sent once, into the cut.
Nothing was tried for the other direction. A direct client that wrote during the cut has its answer wait for its own kernel.
Ending its session for that would also end the voices that it hears, while it may have no TCP to dial again.
