# Growing a bond

**Problem.** [Bonds](bonded-turn.md) opened twelve connections to the owner and to each standby, on a clean link too. A model tester put Chromium behind tinyproxy.
At its default of 100 connections, the fourth student could not join, where eight had before. With a limit of 12, one student did not resume after their relay's death.
We had shipped a switch, `turn-bonds`, which only moved the problem to the operator.

## The options

| Option | Verdict |
| --- | --- |
| Bond only the owner, always | 17 connections for 39, but a clean link still pays. Not built. |
| Reconnect with a bond once TCP stalls | The gap falls on a link that is lossy already, and again after each failover unless the standbys are bonded too. A full proxy could leave the student with nothing. Not built. |
| **Add connections by an ICE restart, while the first carries on** | Chosen. It also refills a worn bond, which used to need a reconnect. |
| The same, with the browser's old ICE credentials written back into its answer | The relay would need no change, but it rests on Chromium allowing that edit. Not built. |

The relay decides, since only it sees stalls in both directions, and the Go client then needs no rule of its own. It asks with an offer, which brings new TURN credentials and whose answer brings the browser's new ICE credentials.
The SDK first sets that offer with another ufrag, and then as it is. Chromium remembers the restart, so the relay's credentials never change. No pair is nominated, so it prunes none.

The sign is a jump of 80 ms in the media's delay, and not TCP's count of repeats. That count is blind beyond a proxy, and rises each second at 0.3% loss, which needs no bond.

## Leaving room

Nobody can ask a proxy how many connections it has left. So the client opens 17, and the relay holds their requests until all have come, or for 3 s. It then closes six, and keeps the rest.
Those that waited in the proxy's line get the freed places, and are closed at once. On a lossy link the slow ones count as missing, so the bond is smaller there.
Answering them together also replaced the SDK's trick of withholding candidates, since Chromium gives up connections that are still opening once one works.

## What remains

- A page cannot withdraw connections that wait in a full proxy's line. Later ones wait behind them, until each has been let through and closed.
- A bond does not shrink when its link recovers.
- A node serves the SDK by HTTP/1.1, so Chromium holds six more connections for minutes. HTTP/2 would make that one.
