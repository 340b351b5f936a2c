# A test call with no token

## The problem

`Lesson.check` needs a member's token, and sends no media. A school that has no lesson yet, or anyone with an iPad, had no way to tell us what works.

| Option | Cost |
| --- | --- |
| Ask for a token | Only those who already have a lesson could run it, and a call needs two members. |
| A room in the store for each call | Strangers would cause writes, placement and standbys. Events, bills, reports, lists and backups would each need an exception. |
| Two connections within the page | No relay, so it shows nothing of the network or of our signalling. |
| A second `signal.Hub` on each node, whose directory is a map | Chosen. The others were not built. |

The page is both members, with the real SDK, lesson code, TURN and packet path. The Hub has a random token key, so no token works in both Hubs. It has no standby, so the page cannot test a failover.

## What a stranger can take

A node holds 20 calls, each for two minutes, and starts none while its cores are crowded. So strangers can keep others from testing on that node, and can hold short calls through it. They cannot reach the store.
Their dials share the pace of new lessons' dials, at up to four a second for each of the 40 members. That was not measured under load.
Tokens that take no place until they are used would have been simpler, but each can hold a socket and TURN credentials, so nothing would bound those.

The first version freed a place when the directory was told of a departure. An owner tells of none: the cluster reads its `Presence`. So a full node now does that too.

## Runs

On loopback, with fake devices. With the devices denied, the page sends a canvas and a tone, so the network is still tested.

| | Both joined, ms |
| --- | --- |
| Chromium, Firefox | 325, 221 |
| Chromium, with no UDP and no devices | 1,036 |
| Firefox, likewise | Once never, and once 9,450. After the fix, 616. |

The last row was a fault of the SDK. A Firefox that may use no UDP has no candidate, and fails before its answer is ready. The SDK took only a negotiated connection for pathless, so it tried UDP again and again.
Safari was not run, which is why the page exists.
