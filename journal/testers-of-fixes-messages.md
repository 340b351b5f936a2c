# Testing the fixes of messages, supervision and rosters

A model tester read these changes and tried them on real nodes, with the Go client, Chromium and Firefox. Each case ran once, unless a count is given. Several shared four cores.

## Found

Both were right in the last release, and are fixed.

- [A student who was let in during a short outage lost confirmed messages.](bugs/admission-in-outage-loses-messages.md)
- [A large message on a thin link cost the chat behind it.](bugs/slow-link-passes-for-deaf.md)

A built program had also been committed. It is removed, and git now ignores it.

## Traced

- An observer once got no messages for 22 s across a lost quorum. That run kept no record, but its times fit [a known bug](bugs/early-outage-cannot-return.md). A node's restart during an outage of 12 s ended the observers' sessions, and the quorum was lost before they were back. Six of six were then away for about 25 s, as in the last release. Without the restart, or with the quorum, all returned in time.
- A random round reported lost messages after a tutor was let in while offline. The relay rightly kept the students apart until the tutor was back. The checker was wrong.
- [A dead relay's last messages reached a newcomer](bugs/last-messages-reach-newcomers.md) on real processes.
- A program on the last release's Go client that switches a source on during a mute stays blocked after it, until it switches off and on. That is [the new rule](bugs/missed-mute-leaves-devices-on.md).

## What held

- 49 random steps of waiting, changes of role, locks, reloads and screens, beside drains, kills and outages: 19 in Chromium, 15 with the student in Firefox, and 15 on the last release's SDK. Both pages played after each. Firefox's sound was judged only by `speaking`.
- Two rolling upgrades from the last release, with clients of both releases and 38,000 deliveries. No confirmed message was lost or out of order. The first ran on saturated cores, and had gaps in media of up to 5 s that were not traced. The second had none.
- Outages of 2 to 14 s without a quorum, both ways and one way, on UDP and TURN, at 5% loss.
- Joins, reloads and admissions just before all nodes restarted.
- Audio beside a flood of messages, on five links of 120 to 400 kbit/s. Its added delay was at most 0.16 s, against 1.5 s in the last release.
- Eight Go clients with no TCP all learnt of their removal.
- The earlier testers' random rounds of faults and firewalls, and their odd input.

## Tests

One existing test was edited: the page that ignores its mute now ignores the counts of denials too. Either of two rules would then block it. With the first taken out, `TestAMuteBindsOnBothRelaysWhateverTheClientSays` fails, so that rule is still guarded.

The browser tests `access`, `messages`, `relays` and `forbidden` passed in two copies at once, but for the known miss of 600 ms.

## Leads

- By reading: a message that misses one named member, and waits for another in an outage, holds back its sender's later ones to the first.
- By reading: a member who waits has no stay. If all nodes restart, and they are let in before they return, messages may skip them.
- By reading: a late WebSocket gets a pong in place of an offer once its member waits. If the control channel has lost that offer too, nobody answers it.
- `cluster/leaves.go` has no test of its own.
- Not run: `reconnecting` while relays ration packets.
