# Several TCP connections as one path

**Problem.** After [the rules for one connection](tcp-media.md), a student at 8% loss was still heard a second late, at 32 dB. Their own computer runs that TCP, and on bare TCP a voice is late 19% of the time over one connection and 0.06% over eight.

## The options

| Option | Why not |
| --- | --- |
| The page takes its Opus frames out of the PeerConnection and sends them on WebSockets | It was the plan. It needs a second way into the shard, with its own authentication and limits, and leaves video and feedback on the stalling connection. |
| Deal only the way down over several allocations | Tried earlier: 9 to 14% frozen, since the feedback still stalled. |
| **Make the browser ICE's controlled agent, and steer it** | Chosen. |

The earlier entry said that a browser sends on one pair, and that nothing in the relay can alter that. **That was wrong.** It holds for the controlling agent, which a browser is against a lite one.
Among pairs that nobody has nominated, Chromium's controlled agent takes the one that last brought it data, at once. So the SDK removes `a=ice-lite`, lists the server twelve times, and the relay's choice for the way down is the browser's for the way up.
All media stays SRTP in one PeerConnection. If a later Chromium stops following, its way up is one connection again. Firefox and Safari were not tried, and get no bond.

The allocations share one socket to the shard. So the shard sees one address and one leg, and removal, the budget's accounts and the age limits needed no change.
The first run, with the media core treating the bond as UDP, gave the tutor 1.8% frozen, 41.3 dB and 295 ms.
