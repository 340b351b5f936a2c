# Reading the code against the specifications

The first audit did this from memory. This time the text lay beside `wire`, `transport`, `srtp`, `udp`, `turn`, `media`,
`shard` and `endpoint`. The departures that remain are in [docs/standards.md](../docs/standards.md).

## What was opened

Sections, not whole documents. A star means only that section's paragraphs with a MUST, SHALL or REQUIRED.

| Text | Sections |
| --- | --- |
| RFC 3550, 3551 | 5.1\*, 6.1, 6.4, 6.5, 7.2; the start of 2\* |
| RFC 8285, 6464 | 4.1.2, 4.2, 4.3, 6, 7; 3\* |
| RFC 4585, 5104, 5506, 3611 | 3.1, 4.2, 6.1\*, 6.2.1\*, 6.3.1\*; 4.3.1; 4\*, 5\*; 4.5\* |
| RFC 4588 | 4, 5.3, 6.1, 6.3, 8.1, 8.8 |
| RFC 7741, 7587 | 4.2\*; 4.1\*, 7\* |
| RFC 3711, 7714 | 3.3, 3.4, 9.2; 6, 8.1, 8.4, 9.1, 9.4, 10 to 12, and the vectors in 16 and 17 |
| RFC 5764, 7983, 5761, 8122, 6347 | 4.2\*, 4.4\*, 5.2\*; 7; 4\*, 5.1.1; 5.1; 4.2.4.1 |
| RFC 8445, 8489, 7675 | 5.2, 6.2, 7.1.1, 7.1.3, 7.2.2, 7.3 but for full agents, 8.2, 10, 11, 12.1; 6.3, 9.1.3, 14.5; 1, 5 |
| RFC 3264 | 6.1\*, 7\* |
| RFC 5766, 6156 | 4\*, 6.2\*, 11.5\*; 4.2\*, 5.2\*, 6.2\* |
| Their authors' drafts of RFC 8843, 8842 and 8829 | The rules for offers in bundle-negotiation-54, dtls-sdp-31 and rfc8829bis-05 |
| transport-wide-cc-extensions-01; rmcat-remb | 2 and 3, in the author's copy of October 2015; 2 and 3, in a bilingual copy |
| Linux man-pages 6.03 | Parts of sendmmsg(2), recvmmsg(2), poll(2), clock_getres(2) and socket(7) |
| Linux 6.1.197 | `__sys_sendmmsg`, `udp_send_skb`, `udpv6_sendmsg`, `udpv6_recvmsg`, `ip_cmsg_send`, the timestamp code |
| libwebrtc (Signal's fork, bd635df347) | Writing and reading transport feedback and REMB; the wait for a frame |

Only the abstract of RFC 8656 could be had, so TURN was read against the two RFCs that it replaces, and pion's source.

## Mismatches

Each but the last row was seen to fail a test on the old code.

| Mismatch | What it cost | Outcome |
| --- | --- | --- |
| A TURN allocation took the family that the client came by, not IPv4 (6156, 4.2). | **Over IPv6, a client could not reach IPv4 media:** each permission got 443. A fallback in our code was meant for this case, and did not work. | IPv4 if the node has it. A family or port that was asked for is honoured or refused. |
| A stream that the answer declined was sent (3264, 7). | A listener who wanted only audio got all the video. | It starts when an answer accepts it. |
| A first packet could have the rollover count one (3711, 3.3.1), if the pacer put its start off across the wrap. | An unplayable stream until the reconnect. Rare. | The count is fixed at the real start. |
| The 24-bit reference time of feedback was not unwrapped. | Once in 12.4 days of a client's clock, a standing queue of 80 ms showed as none. | Read as the time nearest to that client's clock. |
| Of 64 RTCP senders the stalest is forgotten, so its recording passed for new (3711, 3.3.2). | With a recorded check, that could move the path. It needs a client with over 64 SSRCs. | A sender that took another's place never moves the path. Its replay is still decrypted. |
| The SRTCP index began at 1, and went past 2^31 (3711, 3.4; 7714, 9.4). | Nothing in under months. | It begins at 0, and a spent key ends the session. |
| Reduced-size RTCP came before any compound, and without `rtcp-rsize` (5506, 4 and 5). A sign of life was a bare report. | A strict client would drop NACKs. | Compounds in those cases. |
| Publishers' reports, and the Go client's, had no CNAME (3550, 6.1 and 7.2). | Nothing in browsers, which have it from the offer. | Sent. Member ids as names could overflow a class's packet, so the name is the first SSRC in hex. |
| Only a FIR's first entry was read (5104, 4.3.1). | A lost keyframe request. | All are read. |
| A check with a wrong fingerprint, an unknown required attribute or the controlled role got a yes (8489, 6.3; 8445, 7.3). | A client in the wrong role would wait for a nomination for ever. | Dropped; 420; 487. |
| Only the first DTLS fingerprint was read (8122, 5.1), and `setup` had no default. | Valid answers were refused. | Any of the best hash may match. |
| Answers without BUNDLE or `rtcp-mux`, with `ice-lite`, or with mid 0 rejected were accepted. | A timeout, where an error was due. | Refused with the cause. |
| The offer lacked `tls-id`, `ice2` and `end-of-candidates`. | Nothing seen. | Added. |
| A keepalive counted as malformed. The Go client's checks had a host's priority and a zero tiebreaker, and its fraction lost was in 255ths. | Nothing seen. | Mended. |

Over 5 seeds of `sim lossy`, late frames went from 1.13% to 1.11% in all (15% down: 1.67% to 1.57%), which is within the
noise: any changed packet reshuffles a run. The 48 browser tests pass, with Firefox and TURN among them.

## What matched

Both vectors of RFC 7714, the nonces, the RTP replay window, the key layout, the demultiplexing ranges, VP8's descriptor,
NACK, PLI, REMB, the extended reports, and the feedback's chunks. The draft's prose on one-bit symbols contradicts its own
example; the code follows the example.

`udp` needed no change. A partial `sendmmsg` is retried from the first unsent message, which also recovers the lost error.
A refused GSO message is sent singly. An oversized datagram shows by its extra byte. Control messages come in the order
that the struct assumes, and an IPv6 socket takes an IPv4 address with `IP_PKTINFO`. Drops are read from `SO_MEMINFO`, which
is the counter behind `SO_RXQ_OVFL`. Three limits remain:

- Without `IP_RECVERR`, the kernel reports success for a packet that a full device queue dropped. It earns tokens, as any
  packet lost beyond the socket does.
- The monotonic clock stops during a suspend, so that time does not count as age.
- A link-local sender's scope is not kept, so replies to it can fail.

## The old departures

| Was | Now |
| --- | --- |
| `setup:active`; no `close_notify` | Kept: [dtls.md](dtls.md) has the measurements. |
| Reduced-size RTCP whatever the answer says; only the relay's CNAME | Removed. |
| RTX whatever the answer says | Kept, after a try; see below. |
| Loss counted after repair | Kept: [uplink.md](uplink.md). |
| No jitter | Built, then left out: it adds work to each packet while the cost per packet is a missed target. It was not timed. |
| No error for a bad check | Signed checks get errors. Unsigned ones still get none, or a flood would cost a send for each packet. |
| RTX keeps the original's padding | No departure. RFC 4588 lets a resend be padded anew, and the bytes on the wire are the same. |

**A wrong guess.** Repeating video plainly for a client whose answer has no RTX took six lines. The interop test then got
no RTX packet in 90 s. pion finds RTX only by the exact text `apt=96`, so our `rtx-time` makes it leave RTX out of its answer,
and it reads RTX all the same. Obeying the answer would have changed repair for every pion client, so it was taken out again
before it landed. `rtx-time` stays, since it cuts Chromium's wait for a frame from 3 s to 1.2 s.

After that, pion's answers were printed over nine offers that filled, emptied and reused a pair of m-lines. It never
declined a stream that the offer carried.

## Fuzzing

Nine fuzzers ran for 110 s each with no failure: `wire` (2), `transport` (4), `endpoint`, `srtp`, and 5,441 hostile
scenarios in `lab/edgecases`. Checking STUN's fingerprint stops nearly all of `FuzzResponder`'s inputs early, so
`FuzzSignedCheck` signs its own.
