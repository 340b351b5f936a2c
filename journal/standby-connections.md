# Standby connections, negotiated through the owner

## Problem

An outside stress test broke the 3 s with single faults and default settings, at 15% loss:

| Input | Late viewers at 38a3309 |
| --- | --- |
| A kill or pause 0 to 3 s after the join | 21 in 782 moves |
| A pause, and 1.2 to 3.5 s later a kill of the new owner | 71 in 821, worst 7.5 s |
| Kills of settled lessons with a 200 ms round trip | 4 in 913 |

All three are one cause. Somebody was playing on the owner while their session with the standby, or one of its later offers, was still in TCP's back-off.
Each relay negotiated on a socket of its own, and nothing tied the two together. [Presets](presets.md) had removed most later offers, but they need an edit of
the local description that Firefox ignores and Chromium plans to block.

## Options

Only the last was built. The others fell to argument, not to measurement.

| Option | Why not |
| --- | --- |
| Hold a viewer's picture back until the standby is ready | It keeps the promise by making every join as slow as the worse of two TCP connections. |
| Give the standby the owner's SRTP keys, and move one PeerConnection by an ICE restart | Two relays would encrypt different bytes under one key, SSRC and index, which with GCM leaks the key. |
| Signal over an unreliable data channel | SCTP and about 60 KB of live DTLS state for every idle connection: 150 MB more on a full relay. |
| Let browsers sort streams by a MID element that the relay appends | Retransmissions need a signalled pair of SSRCs in Firefox, and a negotiated MID lost early packets in Chromium. |
| Keep the old owner's session as the next standby's | It helps after a pause, and not after a kill. |
| **Negotiate the standbys in the owner's own messages, and keep two** | |

## The design

Before the owner makes an offer, it gives each standby the answers so far and fetches that standby's offer. All go to the client in one message, and come back in one.
So there is an invariant in place of a race: **whatever a viewer can play on the owner, it has been told of for the standbys.** TCP may be as slow as it likes, because it
then delays the owner's picture too.
Publishers keep their own SSRCs, so the SDK edits nothing, and the number of tracks does not matter.

A new standby still needs TCP, so a room has two. After a takeover the second is warm already. A relay joins a room as its second standby and moves up only when every client
is connected to it, so evening out never leaves a gap. The old owner becomes the last standby, which in a cluster of three means that a relay is a standby again as soon as it returns.

The owner's call is a whole list of its clients, not a stream of changes. A lost call, a restarted standby and a new owner then need no code of their own: the next list puts things right.

A connection no longer ends with its socket. That was needed, since a standby's has none at first, and it also lets a client replace a socket that is deep in back-off without touching the media.

**The price** is a third PeerConnection and handshake for each person, one more copy of each room in the store, and an offer that is larger before compression.

## Relays judge each other over UDP

With the owner's packets to its clients dropped, 396 of 1,871 moves were late, by up to 10 s. Each room waited for its own complaint, which took half a second of pings over TCP.
A hidden tab, whose timers tick once a second, was late even on a clean link.

Every ICE agent answers a binding request by itself, whatever the page's timers do. So the owner lists the clients whose transport feedback has stopped, and it and the standby
probe them in step. An outage of the client silences both. Seven replies to the standby and none to the owner are a complaint. The clients' suspicion, pings, `unheard` and `heard` are gone.

Going by feedback, and not by any packet, is what covers both directions: the old rule saw nothing when only the owner's own packets were lost.

In a traced cut of 100 pairs at 15% loss, the first complaint came 0.65 s after the fault, all 51 rooms had moved 0.02 to 0.09 s later, and the median first video packet arrived at 0.83 s.

The same probe replaced a special case. The owner used to tell the standby that a client's packets came from a new address, so that its complaints would be ignored for the 2.5 s until
Chromium's next check. It now probes that address, and the reply is the consent that it was waiting for.

## What went wrong

- **I had a standby take its offers as accepted,** since the answer comes by way of a relay that may die first. That was needless: a viewer whose answer has not come is not playing that stream on the owner either.
  And it did harm. One viewer in 13,000 was sent two streams that it did not know, so it reported them lost, and the estimate paused the one that it did know for 6 s.
- **A paused owner woke and welcomed a dial from before the takeover.** The client made a connection for that welcome, took its media for a second takeover, and was gone for 6 s. Only the present owner's welcome makes a connection now.
- **An answer sat in TCP's back-off for 16 s while the other direction flowed,** so the client saw nothing wrong, and its requests for new standby connections waited behind it. The owner now closes such a socket.
  The Go client had also lost a sound standby: six consent checks in a row, 2.5 s apart, are all lost once in 2,000 times on that link. It now repeats an unanswered one after 0.9 s.
- **An owner that was cut from its clients went on balancing its standbys,** and swapped them under the takeover, because the first rooms to leave had made the rest uneven.
- **Evening out moved lessons that were a second old,** with offers still under way. A room must now be 5 s into its epoch, and negotiated in full on the standby.
- **A joiner's complaint still moved sound rooms,** twice in about 1,700 joins at 15% loss. A client that has no connection yet can only go by TCP, and the owner's welcome had been lost three times in a row.
  The owner had seen each of those dials, so it now tells the standby when the last one came, and the standby ignores the complaint.
- **A run in which 130 viewers were late** looked like a fault of the new store process. A relay had not restarted, because that machine hands out ephemeral ports in the range that the harness takes its own from.

## An offer that stalls

One generated round in about 500 resumed in 3.7 s, at a fault that came 6 s after a move. The offer for the next standby had lain in TCP all that time, and the standby had then ended that connection.

The second part was ours. A client asks for a connection again after 5 s without one, and the owner had the standby replace it at once, though the stalled offer was about to bring it. The owner now holds a `reopen` until the outstanding offer is answered, and drops it if that answer has the connection.

For the first, we timed offers of 2 kB and their answers over the kernel's TCP, at 15% loss each way and round trips of 70 to 200 ms. The client dials again as the SDK does. Each row has 6,000 to 14,000 offers, with cubic.

| Change, by itself | Over 2 s | Over 3 s | Over 5 s |
| --- | --- | --- | --- |
| None | 2.8% | 1.2% | 0.32% |
| **Linear timeouts for thin streams** | 1.9% | 0.6% | 0.12% |
| A timeout of 1 s at most | 2.5% | 0.7% | 0.30% |
| Pings while an offer is outstanding, to prompt a fast retransmit | 2.5% | 1.2% | 0.42% |
| A reset after 3 s, in place of a close that queues behind the offer | 2.6% | 1.0% | 0.27% |
| A reset after 1.5 s | 4.1% | 2.0% | 0.76% |

We had expected the early reset to win. But a new socket needs three round trips on the same link, and stalls more often than the old one does. Nothing added clearly to the linear timeouts. With BBR they took the offers over 3 s from 1.0 to 0.7%.
[An earlier trial](presets.md#first-guess-tcp-can-be-tuned) found no gain in them, for a class of eight's many offers. The option must be set on each accepted connection: on Go's listener it had no effect.
The client's half cannot be tuned, so some offers still stall. Only connections that outlive a move would end that.
