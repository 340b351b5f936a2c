# Permissions, the waiting room, observers and hours

A model built a tutoring application from the manual, and would not choose Brightrelay. A mute was only a request, and the child unmuted herself.
A parent took a seat and could broadcast. A child stayed connected after the tutor had left. A recorder made everyone's concealed sound several times worse.

## Where a rule is enforced

Every rule is in the room's record, so it is stored, acknowledged and taken over as a removal is. No new rule of the cluster was needed.

| Option | Why not, or why |
| --- | --- |
| Leave a track out of the offers | It binds only when each viewer has answered. One silent client would hold up the acknowledgement. |
| Reuse the client's own mute | It does not wait for the shard, and it still repairs the last 400 ms. |
| Withdraw every subscription to a muted track | A client that goes on sending runs half a cycle of numbers ahead, in 11 minutes of sound. Its unmute would then cost each listener a new connection. |
| **One `Access` for each peer, set before `Apply` returns** | Denied tracks are off, with their repairs cancelled. Hidden publishers are withdrawn. Offers and rosters only explain it. |

The first three were ruled out by reading the code, and were not built.

Only the owner says `closed`. The error is final, and a standby may have missed an extension, since no acknowledgement waits for a standby.
For the same reason a relay without the store ends its lesson on time, but answers a later dial with `unavailable`.

The owner counts the tutors and mirrors that list. Going by the stored clients alone is wrong both ways: a tutor in a short outage is no longer listed,
and one who has been silent for 20 s still is. That is now only the fallback for a takeover with no mirror.

The recorder is not among the members. The record answers for its id while `record` is set, so it needs no write, and no list can remove it by accident.

The relay does not keep a device off after a permission returns: the SDK and the Go client do. A latch in the relay would silence for good a plain client, which never sends its state. It [has since been added](bugs/missed-mute-leaves-devices-on.md) for all others.

## A tutor's calls

They could have been signalling messages. They would then need their own repeats through a failover, and their own defence against a late copy that undoes a later change.
The API has both, so the page calls the API with its join token. The token is judged inside the write, against the record that it changes. The price is that a proxy must let browsers reach three more routes.

From Chromium on loopback, in one run on two cores: 26 to 176 ms for eight calls, 4.1 s with the owner just killed, and 7.1 s with it just paused, which is one try's timeout.
In that run the last release's SDK waited, was admitted and was muted as it should be. With two of three nodes dead, three pages ended 43 to 60 ms after `closes`.

## What an observer costs

A viewer reaches a publisher in five ways: the vote on its rate, a screen's page limit, keyframes, the room's formats, and the links that `quality` lists for the page. A watcher has none but a ration of keyframes.

`tools/viewer`, with the observer on `mobile15` and 1.5 Mbit/s down. The figures are of the tutor as the student sees them. "Heeded" is a build that takes the observer for any viewer.

| Cell | Observer | Runs | Frozen % | PSNR | Keyframes a minute | kbit/s down |
| --- | --- | --- | --- | --- | --- | --- |
| `f` | none | 1 | 0 | 42.9 | 0 | 1,688 |
| | watcher | 2 | 0 | 42.8 | 0 | 1,582 |
| | heeded | 1 | 0 | 42.2 | 0 | 1,136 |
| `a` | none | 4 | 0 to 0.87 | 41.5 to 42.5 | 0 to 2.4 | 1,716 to 1,900 |
| | watcher | 4 | 0 to 0.97 | 40.8 to 41.7 | 1.2 to 6.0 | 1,728 to 1,852 |
| `fslide` | none | 2 | 0 | 45.1 | 0 | 299 |
| | heeded | 1 | 15.6 | 33.0 | 40 | 1,084 |
| | watcher, one keyframe in 10 s | 1 | 0 | 43.8 | 6.0 | 413 |
| | watcher, one in 30 s, as it is now | 2 | 0 | 44.5, 44.8 | 1.5 | 330, 349 |

In `a` the other direction had 42.2 to 42.5 dB without the observer, and 42.1 to 42.5 with one. Concealed sound was 0.03 to 0.47% in both. Four runs cannot tell whether the 0.4 dB of the first direction is real.

One cost remains. An observer whose link is too small for the large picture switches the small encoding on, and the page takes its 100 kbit/s from the large one. The alternative is no picture for that observer.
On an uplink under 2 Mbit/s a watcher does not switch it on. That rule has not been measured.

I guessed that one ration would do for all videos. Slides showed otherwise.

## The audit

Restricting members of the timed lessons would have taken them out of the timing. So further lessons are moderated, all through a round, and every drawn fault meets such changes.

| Build | Rounds | `muted` | `waiting` |
| --- | --- | --- | --- |
| The product | 40 drawn, from seeds 910000 and 920000 | 0 in 197,107 packets | 0 in 190,720 |
| Denied tracks are forwarded | 2 | fails both | passes |
| Hidden publishers are viewed | 2 | passes | fails both |
| A change that is `pending` is acknowledged | 14 drawn | passes | passes |
| The same | 1, with each of three nodes stranded in turn: `side 1 bbbb; cut 1 *; w 12; …` | passes | fails |
| The product | That one | passes | passes |

Of the product's 40 rounds, 33 passed. One failed the open bug `unrepaired`, in a lesson that was not moderated. Six were inconclusive; the doubts that were kept are stalls of the audit.
Seed 6, played once beside other tests on the same two cores, failed `recovery` with the audit stalled for 12.7 s. With the cores to itself, and a later build, it passed.
A build that still repairs a muted track was inconclusive in both of its rounds, so only a unit test covers that.

The early acknowledgement shows only if a moderated lesson is on the stranded relay, with two members who stay there. Few drawn rounds have that.
