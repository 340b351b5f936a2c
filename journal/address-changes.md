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
