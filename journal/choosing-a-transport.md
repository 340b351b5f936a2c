# Choosing between UDP and TURN

**Problem.** The SDK had two special cases: TURN if ICE got no answer in 2 s, and TURN if large checks got none. It never came back.
A firewall that passed only STUN failed the join after 20 s. One that cut each flow after 300 packets made it reconnect without end. A blocked join took 2.7 s.
TURN was off by default, and needed a second port, where many schools allow only 443.

**The rule.** Leave a transport when it does not deliver, and the other shows that it would. `web/sdk/connections/transport.js` has it, and [the manual](../docs/firewalls.md) its numbers.
Each connection uses one transport, so the SDK always knows which.

| Option | Why not |
| --- | --- |
| Give every connection both, and let ICE choose | ICE goes by STUN, which is just what these firewalls pass. And each of 74,000 people would hold three TLS connections that nearly none use. |
| Add TURN to a connection whose checks go unanswered | A browser gathers again only at an ICE restart, which needs a new offer. That costs as much as a new connection. |
| Switch on silence alone | An outage is silent too, and on a lossy radio TURN is far worse than UDP. |
| Try UDP again on a timer | Each try costs 0.3 s if it works and 1 to 10 s if not, in a lesson that was going well. |
| Test UDP with the session's own ICE credentials | It needs nothing new in the relay, but a nominated check moves the path of a session that is still in its handshake. |
| **A path test that needs no session, with pings by TCP as its control** | Chosen. |

The path test is a PeerConnection whose remote description the SDK writes itself. The relay answers its ClientHello with an alert of 15 bytes, straight from the shard.
So it tells a firewall that passes only STUN from a relay whose handshakes are queued, which must not send a whole rush of joins to TURN.
It tries the standbys' ports too: if one of them answers, the cluster will move the room, and needs the connections that a switch would close.

A trickle cannot be told from a thin link without trying TCP. Sixteen pings come first, since they cost nothing and few rows of them survive a lossy radio.
Only then does a speed test load the link, for about a second. Without the pings, BBR would now and then pass the speed test at 15% loss (reasoned), where TURN is unusable.

**One port.** ALPN cannot tell TURN from HTTPS, since Chromium's TURN client names no protocol and nor do some HTTP clients. `portmux` ends TLS and reads one byte.
TURN's own layer, which dates arrivals and watches what the kernel holds, must lie under TLS, so it is slipped in there after the handshake.

**Results,** from `tools/viewer/firewalls`, with no delay on the links. Each case ran once in Chromium 156, and those marked * once in Firefox too.

| Firewall | Result |
| --- | --- |
| UDP dropped*, rejected, or dropped downwards; only TCP 443; only STUN*; a proxy with CONNECT alone*; only IPv6* | Joins by TURN in 1.0 to 1.4 s. The slower runs shared their cores. |
| UDP cut in the lesson*, both ways; downwards; upwards | Silent for 2.9 to 3.2 s; 3.4 s; 4.3 s |
| UDP restored* | Back at the next test, with a gap of 0.3 s |
| Policed to 160* or 400 kbit/s, or closed to large packets, in either direction | Moves to TURN with a gap of 0.4 s |
| Each flow cut after 1,000 packets | Two silences of 4 s, then TURN |
| Outages of 2, 3 and 8 s | Stays on UDP |
| The relay is killed while on TURN* | Silent for 0.4 to 0.9 s |

## What went wrong on the way

- **Firefox had never worked through TURN** on a node that listens on every address. A check through TURN reaches the shard from 127.0.0.1, the reply said so, and Firefox discards a reply that maps to loopback. Only Chromium had been tested. The reply now names the relayed address.
- **The end of an outage looked like a dead flow.** After 3.8 s of outage the path test passed a tick before the media came back, and two such outages moved the client. The test in virtual time found it. A silence must now outlast the test's success by a second.
- **The last report's loss was too jumpy.** Behind a policer of 400 kbit/s the estimate fell, the loss swung between 0 and 36%, and three bad reports never came in a row. The mean counts too, and so does a low estimate with 10% loss.
- **A low estimate passed for a trickle.** The estimate follows the media, so a tutor whose student had no camera moved to TURN after 10 s, on a clean link. Every firewall case had two cameras. It showed as stray reconnects in a test that passed. The relay now says when the estimate is a limit.
- **Two faults were the test network's.** Chromium looks a TURN server up with a dot after its name, which missed `/etc/hosts` and waited 8 s for a name server. A real network whose name server drops queries will delay TURN as long. And nftables on a veth sees a batch of datagrams as one large one.

## Left open

- A firewall that cuts flows makes the standby take the room once, since it hears the client and the owner does not.
- Where STUN and a small DTLS record pass and the handshake does not, a join takes two timeouts, about 7 s.
- A policer that is lifted goes unnoticed while TURN delivers well.

## What a model tester found

It saw no false move to TURN in 40 joins at 15% loss, or in 20 beside busy loops. These are open:

- With UDP policed to 25 packets a second, Chromium left a working TURN a second after reaching it, and had no picture for 9 s (2 of 2 runs; Firefox 0 of 1). Apparently the lesson filled the policer, so UDP was left as blocked, and the first test after that passed. UDP that had been losing half is now left as starved, which a path test does not undo. That is shown in virtual time only: one browser run before the change did not meet the fault.
- One student's firewall that cuts flow by flow moved the room once or twice (3 of 3). It does so in 9cdb8be too.
- Where TURN is offered and unreachable, and UDP is poor, trying TURN cost 2.5 to 2.8 s of silence (3 of 3).

## Path tests in the browser tests

`clocks.test.js` failed in one full run, with a fourth connection that was closed. The tests' rig recorded every `RTCPeerConnection`, and a join that takes over 100 ms now makes one for a path test.
With a path test forced, it failed that way in 3 of 3 runs. The rig now records only the lesson's connections, and the forced runs passed 3 of 3. Three other files count connections in the same way.

## The Go client

`internal/client/choice` has the same rule, with two HTTP requests as its control in place of pings. It waits a second before it doubts a setup, since no person is watching.
It has no speed test, so it stays on policed UDP, and does not return to UDP that was cut or narrow. Cut and narrow flows are shown in virtual time only.

## A check that counts packets of sound

An outside check of cut flows wants 45 packets of sound a second from Chromium's beeping microphone. [With DTX](dtx.md) it gets 27, with 30 frames a second on TURN. Its control, which never tries UDP, gets 35. With an unbroken tone for a microphone, it gets 50.
Two rules would give 45, and we built neither. Pairs could go without DTX, but a thin link needs that room in a pair too. Or the first second of each pause could be filled with empty frames, which on a clean link serves only the count.
