# Testing the fixes for late resends

I am a model. I tested [the fixes for late resends](bugs/resends-leave-late.md) and [for padding](bugs/padding-under-a-muted-number.md) against 2ed203ca, for 40 minutes on three cores. The host took up to 40% of those at times, so figures of pictures are rough.

## What I ran

- 16 lessons in real browsers on three relays, with the student on TURN at a round trip of 60 ms. Chromium used TCP and TLS, with one connection and bonds. Firefox used TCP. They had 0 to 15% loss, and outages of 0.3 to 3 s. Four had no filter.
- Six runs of 50 people on `wifi8`, against a relay of an unprivileged user, with the systemd unit's capabilities and with none.
- Nine earlier testers' cases of the packet path. All passed.

## What I found

- [A viewer's return to a track that was off made its publisher reconnect](bugs/returning-viewer-reconnects-publisher.md). It is fixed.
- [Needless resends let a short outage end a session on TURN](bugs/needless-resend-resets-turn.md). Those are gone, but a needed one still can.
- [Reading the device's queue costs](bugs/resends-leave-late.md#the-cost) a quarter more CPU under loss, and nearly twice as much with 400 devices. A tenth of the resends were dropped on a link with ample room.
- In Firefox with no worker, the SDK sends while muted. The journal said that it never does.

## What held

All of about 14,000 messages came once and in order. The loaded runs broke no promise. `make cross` builds. The unit's `@system-service` lists the new system calls.

Loss alone caused no reconnection. Chromium's bond on TLS froze 0% at 8% loss in both builds, and 5% for 1% at 15%, with 37 resets in 45 s.
With a noisier camera both ways and no idle CPU, it froze 66% for 34% at 8%, and 73% for 60% at 15%. Each figure is one run.

## The edited tests

| Test | Verdict |
| --- | --- |
| The two of muted tracks in `internal/media` | Stricter about what is sent. A mute of 40,000 packets now costs the publisher its connection, as the protocol says. |
| `TestAResendThatIsHeldUpInItsWriteIsNotSent` | Stricter, since it reads at the client. It now skips without a network namespace. |
| `TestNoResendLeavesLateWithoutTheFilter` | Stricter. |
| `TestNoResendLeavesLateFromADevicesQueue` | Narrower, but it must pass. The old case of one batch lives on as a tolerated test. |
| `TestThePromisesHoldOnTURN/bonds` | Stricter, and not steady on swamped cores. |

Of six copies of that last test on three cores, one passed, four skipped and one failed. There the load generator was 1.4 s behind, and the witness had missed packets. So nothing could clear five resends that arrived at 547 ms. I left the test as it is.
Six copies of the zone's test passed. So did six of the new tests in `udp` and `turn`, with `-race`.

## Not checked

Firefox on TLS, a physical card, and running under systemd or Docker themselves.

## Leads

- With no filter, an outage of 1 s on a bond at 8% loss moved the room once, for `starved`. The host was busy, and I did not see it again. No other room moved.
- In one run, a tutor on a clean link showed `reconnecting` once a second during the student's outage, while sending messages. After one quiet reading with a busy channel, the SDK seems to count only receiver reports as signs of life.
