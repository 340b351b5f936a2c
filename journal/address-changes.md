# Following a client's address without following a replay

**Problem.** Media must follow a client whose address changes, but only after an authenticated
check, and never a replayed one. A STUN check is signed, yet carries no counter and no source
address, so a recording is valid from anywhere for as long as the session lives. On school Wi-Fi
that would let a bystander divert a lesson. This came from reading the protocol, not from a failure.

**Options.** Only the last was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| Follow any valid check, or any nominating one | Replayable. Browsers also check their spare interfaces, and Firefox and pion do not nominate again after a NAT rebinding. |
| Remember transaction ids | Must cover the whole session: about 1,400 an hour, on 74,000 standby sessions that should be tiny. A check that was overheard but lost on its way is not in the list at all. |
| Challenge the new address | An ICE-lite agent sends no checks, so a client need not answer one. It also adds a round trip. |
| **A check admits the address; media moves with the first newest SRTP packet from it** | Chosen. |

SRTP already has the counter that STUN lacks, so the rule needs no memory beyond the list of up to
eight admitted addresses. It also tells a spare interface from a real move, because the client's
media shows which path it uses. If someone wins a race with a live packet, the client's next packet
takes the path back.

The price: a client that sends a check and then nothing at all is not followed. Every WebRTC client
sends feedback or reports at least once a second. Before the keys exist there is no media to divert,
and a nominating check alone sets the path.

**A second hole, found while writing the first fix.** Packets are matched to sessions by source
address. A member of one lesson could send a valid check of their own with a victim's address
spoofed, and take over that entry. So an address stays with its session until it has been silent for
a second (ten on a standby, which sends only checks). The cost is that two connections to one media
port cannot share a source port, which no browser does.

## Standbys, and clients that send only checks

A standby dropped SRTP unread, so it never followed. After a NAT's change its probes went to the old port, and it could not tell that the owner was cut from the client.
With six pairs whose ports changed a second before such a cut, six people resumed after 10.3 s. Now none takes over 3 s.

| Option | Result |
| --- | --- |
| Follow any signed check on a standby | It cured the scenario, but a recording would move the path. |
| Read SRTP on standbys too | Built. It costs a standby its two receive keys. It also closed a hole: what was recorded on a standby counted as new after the takeover. But the Go client sends a standby only checks, and a browser only a report a second. |
| Challenge the new address | Built, though the table above rejects it: every client has turned out to answer the relay's checks. |

A challenge is a probe of the new address, and the path moves if the reply comes from there while the old address stays silent. Its id is marked as a challenge's, so no overheard reply to another probe fits.
A bystander could pass the probe on to the client and repeat the answer, so the first reply from anywhere ends the challenge.
The owner uses it too, which saves a viewer who sends nothing the wait for a second report. It also learns the SSRCs of authentic reports, since Firefox uses some that it never signals.
With all ports changed, five times each, such a viewer's sound stopped for 0.1 s in Chromium and at most 0.5 s in Firefox, against 1.3 and 4.4 s before.

A standby that follows may now do so before the owner, and would take that for the owner's fault. So it gives the owner until a browser's next report is due, 1.5 s after the change.
If only the owner's port changes, and the viewer's last report is lost, the room can still move: for a second, that looks just like a cut.
