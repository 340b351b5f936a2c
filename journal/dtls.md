# DTLS: the relay as client, and nothing kept

**Problem.** A cold connection on a link with 15% loss must fit in the 3 s of the resume promise.
Before any code, Chromium was timed from the switch to its first decoded frame, at 15% loss each way
and a 70 ms round trip, 100 tries each. "Tuned" is a 100 ms retransmission timer without back-off,
and three copies of each handshake datagram.

| The relay is | Median | Worst | Over 3 s |
| --- | --- | --- | --- |
| DTLS 1.2 server, default timers | 1.0–1.3 s | 10.2 s | 19 |
| 1.2 server, tuned | 0.8 s | 3.8 s | 4 |
| 1.3 server, tuned | 0.8–0.9 s | 5.2 s | 2 |
| 1.2 client, tuned | 0.9 s | 2.98 s | 0 |
| **1.3 client, tuned** | 0.6–0.7 s | 1.8 s | 0 |

The client owns the timer that restarts a stalled handshake, and a browser's cannot be tuned. So the
offer says `a=setup:active`, and the relay offers 1.3 and 1.2 (stock pion has only 1.2). It offers
no post-quantum key share, which would spread a flight over two datagrams that must both arrive.

**Keeping the connection or not.** A live pion connection costs three goroutines and 33 KB, which is
63 MB on a full relay, and as much again for its standbys. The early advice was to keep it, since
nothing else can answer a retransmission. But that is needed only until the peer has finished, and
its first SRTP packet proves so. The state is freed then, or after 10 s on a standby, which is sent
no media. What is lost: a browser's `close_notify` goes unread. Its WebSocket closing says the same.

**A wrong guess.** We expected a 1.3 client to report success once its last flight is acknowledged.
pion reports it on sending that flight, and repeats the flight only while the connection is kept.
Freeing it at "done" would have stranded every client that lost that one flight. Media starts at
"done" all the same: waiting for the acknowledgement would add a round trip to every join.

**Off the packet path.** A handshake is about a millisecond of CPU, a fifth of a tick. Each has its
own goroutine, at most a quarter of the cores compute them at once, and a shard has at most 256
unfinished. Further ones queue.

## One hung handshake stopped them all

In one `odd-faults` run of fourteen, a relay that had been starved took 90 rooms and played none of them, while it looked healthy. The packet rate showed that
nobody could connect to it. Its handshakes share a quarter of the cores, which was one worker, so one call that never returns would do that.

Starving three relays in turn, under 44 joins a second, wedged one for good in four runs of seven, with 216 to 458 failed joins where the others had 11 to 19. Goroutine dumps
showed the worker inside pion's `HandleDatagram` (dtls v4.0.3). In one dump its retransmission timer was waiting for a state machine that never answered, with the connection's lock
held. We take it for a race between a late timer and the handshake's end, but did not trace it further.

The first remedy let a step keep its worker for 500 ms at most. The same seven runs then had 9 to 19 failed joins each, but two still showed a hung call, and each leaked about 60 KB.

The guess about the timer was wrong. We gave pion the context that `Close` cancels. Cancelled just as the handshake completes, pion stops its loops but reports success, and never marks the
connection as ended, so its next call blocks for ever. Unaided, 4 of 137,000 handshakes hung. With the race widened by delays 1,316 of 2,926 did, and none of 2,720 once pion had a context
that nothing cancels. It is now stopped only by its own `Close`, and the 500 ms guard is gone.

**Joint gains.** These were measured only together, so no part's own share is known: the changes that make up "tuned".

## A client of our own

**It was built, and [is kept only as a patch](variants/own-dtls-client.patch).** It gained about 1.3 ms of a join's 18, which is less than runs differ by. That does not pay for 1,000 lines of our own that guard children's lessons, in place of a library that others keep and attack. It also offered fewer ciphers than 0.7, and had not met Safari.

**Problem.** pion's handshake was the largest part of a join: 4.6 ms of 24 for the three, where their public keys need 1.1. It parses and hashes each message several times, and each handshake made three goroutines or more.

| Option | |
| --- | --- |
| `crypto/tls` by its interface for QUIC | DTLS has another ClientHello, and other labels in its key schedule. |
| Ours for 1.3, and a handover to pion when the ServerHello says 1.2 | This was the plan. But pion must then believe that it sent our ClientHello. It takes 28 bytes of the random from a hook, and four from the clock, so the keys would be wrong whenever a second had passed between the two. |
| Choose beforehand | Neither the SDP nor a page says which versions a browser has. |
| **Ours for both versions** | 1.2 is 130 lines more, and the relay then has one handshake and not two. |
| Ours in the Go client too | It would spare a load generator as much. But every test with that client now checks our side against another's reading of the standard, which is worth more. |

Only the fourth was built. `dtlsclient` has what RFC 8827 demands of every peer, and the other kinds of certificate that pion took. It has no resumption, renegotiation, key update or connection IDs, and seals nothing with the keys of application data.
It shares its records of 1.3 with the control channel. The primitives are the standard library's.

**What guards it.** Each version is one function that reads the server's messages in their order, so there is no table of states in which a check could be passed by. A message counts only under the keys that are in use, and what came before a change of keys is dropped.
The tests put pion's server behind a link that has its keys, and so can lie with them: a changed byte in any message, a message left out, one sent in the clear, a wrong Finished, a certificate without its key, and a downgrade. We took six checks out in turn, and a test failed each time.
Nobody but its author had read it when this was written.

**Browsers.** These are ms from ICE to a connection on `mobile15`, as median, p90 and worst, on the same seeds. Each cell is 80 handshakes, or 30 with RSA. None failed.

| | pion | Ours |
| --- | --- | --- |
| Chromium, 1.3 | 102, 279, 694 | 101, 282, 696 |
| With an RSA certificate | 117, 282, 424 | 107, 274, 428 |
| Firefox, 1.3 | 96, 205, 459 | 96, 196, 497 |
| With RSA | 101, 162, 339 | 103, 199, 394 |
| Firefox, 1.2 | 96, 196, 500 | 95, 198, 493 |
| With RSA | 100, 192, 391 | 98, 196, 348 |

This Chromium could not be made to speak 1.2, so BoringSSL's 1.2 was tried only as the Node.js client has it. OpenSSL's `s_server` agreed on the keys in 1.2, with a cookie and small fragments, by ECDSA and by RSA. Safari was not tried. The gain is in [join-cost.md](join-cost.md#the-fourth-attempt-a-handshake-of-our-own).

**What it costs.** There are 1,000 more lines that guard the media. A client with no control channel was also offered AES-256, ChaCha20 and CBC, and now gets AES-128-GCM like the rest.
A flight is repeated only by the timer, and no longer in reply to the server's repeat. A session ticket, which it does not ask for, is not acknowledged. In return a standby's handshake is freed at the server's ACK, and not after 10 s.
