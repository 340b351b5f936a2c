# Bonds fill a proxy that limits connections

**State:** open. `turn-bonds: off` avoids it, at the price of one connection's delay on lossy links.

**Found by:** a model tester, with Chromium behind Debian's tinyproxy, UDP blocked and no loss. Each figure is one run.

| The proxy's `MaxClients` | With bonds | Without |
| --- | --- | --- |
| 100, its default | The fourth student fails with `websocket_blocked`. | Eight of eight join, on 46 connections in all. |
| 12, with one student, whose relay is killed | No sound or picture in the 10 s that were left of the run. | No gap over 0.4 s. |

**Cause:** a student opens [twelve connections](../bonded-turn.md) to the owner and to each standby, on a clean link too. The proxy leaves those past its limit waiting. Nothing tells the students who hold spare ones that others wait.

**To try:** begin with one connection, and reconnect with a bond only once TCP has stalled a few times. A clean link would then cost what it did. Bonding only the owner's session would cut 39 connections to 17, but a lesson would need a second reconnect after each failover.
