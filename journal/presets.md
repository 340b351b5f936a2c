# Presets: naming streams before they exist

## Problem

The audit missed the 3 s in 2 runs of 26. Each person who connected to a standby made it send the others a new offer. One of those, or its
answer, sat in TCP's back-off, and the owner died meanwhile. Clients pinged to find such a stall, but that took 2 to 3 s.

To see it at will, the audit got a fault that kills the owner just as the last person reaches a new standby. By chance alone it was never
late in 262 tries. With one viewer's TCP to that standby cut for 4 s, 30 of 40 were late, by up to 9.2 s.

## First guess: TCP can be tuned

I expected the kernel's options for thin streams to cure it. The test used real kernel TCP through a TUN device, with 15% loss each way in
40 ms bursts and a round trip of 70 to 90 ms. Each row has about 3,800 trials of a class of eight that connects to a standby.

| Option | The last offer and answer took over 2 s |
| --- | --- |
| As it was, with cubic; p99 over 15 s | 23.6% |
| With BBR | 14.1% |
| Linear timeouts for thin streams | 23.4% |
| And a timeout of 1 s at most | 22.4% |
| And offers batched | 10.6% |
| **`permessage-deflate`** | 5.5% |
| With linear timeouts | 5.6% |
| With both bounds on the timeout | 4.6% |
| With offers that do not wait for the last answer | 5.0% |
| With offers batched | 2.7% |
| And small writes that prompt a fast retransmit | 2.2% |

A pair, with its one small offer, had 3.4%. So size mattered and timers did not: eight segments are not a thin stream, and the client's
half of the connection is not ours to tune. Compression was kept. It also took slow first exchanges from 3.8 to 2.4%.
But no row is near zero, and a promise cannot fail one time in fifty.

## Options that need no later offer

These were weighed, and only the last was built.

| Option | Why not |
| --- | --- |
| Send the stream before the answer | The offer stalls as often as the answer, and a browser drops an SSRC that it was not told of. |
| Send the standby's offers through the owner too | A second TCP connection on the same link, and relays that must talk about sessions. |
| Signal over a data channel | SCTP and a live DTLS state for every idle standby session. |
| Let the browser sort streams by payload type, or by the MID extension | The relay would have to change the packet, against the first promise. |
| **The relay picks each member's SSRCs, and names them all in the first offer** | |

The publisher sends under the SSRCs that it is given, so packets stay identical. A preset is replaced once it has carried media, since a second
stream under it would repeat SRTP indexes. A standby's has carried none, so connecting to it again costs the others nothing.

## Result

With the forced stall, 0 of 55 faults were late, and the worst resume was 1.22 s (895c810). Joins gained too, since nobody waits for the others'
answers. Three seeds of lossy classes, before and after:

| | Before | After |
| --- | --- | --- |
| Join to first frame, p99 | 4.5, 4.8, 4.9 s | 3.9, 3.8, 3.5 s |
| The same for pairs on clean links | 383 to 433 ms | about 318 ms |
| Late frames | 6.6 to 7.7% | 4.9 to 5.9% |
| `rush`, p99, two runs | 5.7, 7.1 s | 5.8, 4.9 s |
| **On saturated relays,** p99, two runs | 3.0, 5.4 s | 6.7, 13.0 s |

A relay needs about 12 MB more. I blamed the loss under saturation on compression, but four more seeds gave 6.2 to 16 s before and 6.3 to 7.0 s after.
The spread came from [rooms that moved between overloaded relays](failure-detection.md#starved-in-turn). At the edge of saturation it was 2.1 to 2.7 s before, and 2.4 to 3.2 s after.

## What went wrong

- **Firefox accepts an edited answer and ignores the edit.** Viewers then wait for SSRCs that never come. The SDK now asks `createOffer` which are
  in use, and Firefox publishes under its own. Its streams still need the later offer, as do those of a member who was just added.
- **I wrote that pion takes all three SSRCs from `SendEncodings`,** without trying. It picks its own for RTX, so the audit's client, which followed
  the manual, got `ssrc_conflict` for ever. A publisher's RTX ends at the relay, so any SSRC now does.
- **The ping that found stalls did harm.** In one audit run it made a viewer replace its standby session just before the fault, and all eight of its feeds took up to
  3.7 s. It had risked every stream to save one. With presets there is seldom one to save, so it is gone (a16a711).
