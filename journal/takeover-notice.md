# Telling clients of a takeover

**Problem.** The standby's WebSocket is idle until the moment that it matters. One lost segment waits
200 ms or more, the next twice that, and on a link with 15% loss each way that can use up the 3 s.

**First attempt: repeat the route every 25 ms** until the client says `switched`, so that TCP's fast
retransmit carries it. I expected that to be enough, and wrote the protocol so. It is not. With
60 pairs on `wifi8` and `mobile15` and 10 groups, five faults and two seeds, I logged at each client the
time from the old relay's last packet to the new route:

| | moves | over 1.4 s | worst |
| --- | --- | --- | --- |
| repeated route (`a8a472a`) | 1,177 | 20 | 3.9 s |
| and the standby's first packet (`2fef0c7`) | 1,169 | 1 | 2.7 s |

My reading is that loss keeps the congestion window so small that the repeats wait behind the lost
segment and cannot trigger its repair. I did not confirm that. What the log did show: in 16 of the 20,
the new owner's UDP had arrived before the route. The one that is left had no media path to the standby yet.

**Kept: both.** A standby never sends SRTP or SRTCP, and an owner sends some every 100 ms. So the
first such packet is the notice, and it needs no new packet type. A client infers the epoch as its own
plus one, and takes that back if the session ends unconfirmed. The repeats stay, because a browser
sees a WebSocket message sooner than a change in `getStats`, and only the route names the next standby.

Not built: a data channel (it needs SCTP in the relay, for one message), and a beacon track (an m-line
and a decoder for every standby session).

**The repeats can do harm.** One viewer in `resume --cold` took 19 s. The trace showed routes still trickling in 12 s after the
takeover, with the offer of their partner's stream behind them: up to 120 repeats had queued on a connection that was backing off. (The
emulator makes a segment of each write, where Linux would merge them, so it overstates this.) After 300 ms they now go every 250 ms.
On two seeds, cold resumes over 3 s fell from 66 and 57 to 42 and 45, and the worst from 10.1 to 6.3 s. With a standby session the medians
were 636 and 660 ms before, and 736 and 650 ms after.

**The same lesson, four more times.**

- *The owner cannot tell a client that it is unheard.* I first sent `unheard` on the owner's socket.
  But where a client's packets are lost, so are TCP's acknowledgements. It now goes through the
  standby. That also orders `heard` before any later `pong`, so a stale warning cannot cause a complaint.
  I found this by reasoning, before any run.
- *An answer can sit in TCP's back-off.* Traces had an offer at 0.2 s and DTLS at 9 s, so some clients
  had no standby at the next fault, 10 s on. A session that is not up 2 s after its welcome is now dialled
  again. Over all sessions on those links, dial to DTLS had been 0.44 s at the median and 3.0 s at p99.
- *So can a later offer.* Of 7,055 later offers on those links, 22 went unanswered for over 2 s, and 2 for
  over 8 s. A stream is then missing at the takeover, which fits one viewer's 3.9 s in six runs of `failover`
  (the simulator puts the media's own start over 2 s once in 24,000). For a while clients pinged the standby after
  such an answer, and replaced the session if no pong came in 2 s. [Presets](presets.md) took the place of that.
- *A relay that is cut from the cluster looks healthy to its clients.* One with no standby session stayed
  on it for 5.7 s, until the cut healed, while its partner had moved. The relay now says `isolated`.

**Probing the owner.** The design had the client probe both relays. It pings only the standby, and
judges the owner by its UDP. A ping to the owner would be answered late whenever that one TCP connection
is backing off after the client's own outage, which is just when a wrong complaint must not be made.
