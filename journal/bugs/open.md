# Further open bugs

[Known issues](../../docs/known-issues.md) has those that give a wrong answer or change what a user should do. These are all the others, worst first. A † marks one that `make test` does not reproduce.

## Bugs that break a promise

### Lessons that stall, or resume after more than 3 s

- [If most relays' networks suddenly carry far less, and drop their excess at once](full-network-moves-rooms.md), the first 300 ms can pass for a relay's death.
- [If a relay pauses for half a second while all networks are full](short-pause-among-full-networks.md), its lessons move to relays that have no room, and some stall for 20 s or more. Set `bandwidth` or `capacity` below what the network carries.
- [While a crowd fills the networks](full-network-moves-rooms.md), a few running lessons can be silent for over 3 s behind queues of 20 ms. Behind queues of 1 s, its dials can stall the store for 9 s. Set `bandwidth` or `capacity` below what the network carries. †
- [If the store's leader dies amid a crowd](rush-keeps-the-store-down.md), on nodes that are starved of CPU, some running lessons are silent for 3 to 10 s.
- [If those nodes also lose half of their core's time](rush-keeps-the-store-down.md#when-the-core-slows-further), running lessons can be silent for over a minute, even after the crowd has left. Give relays their own cores. †
- [Five cases of overload and faults went wrong](../cost-of-correctness-fixes.md#the-scripts-on-335e89cd) on a crowded machine. Three [have been right since](../earlier-bugs-again.md#the-scripts-of-overload-on-518e45d0), and are not traced. A full network moved rooms or left sound late. A newcomer without UDP stood still for up to 6.5 s. Pictures stopped behind changing firewalls. †
- [On TURN, on a machine short of CPU](resume-on-turn-never-came.md), five of 540 resumes were late, and one of those never came. Join again. †
- [A member who reloads within 1.3 s of the store losing its quorum](early-outage-cannot-return.md) cannot return until it is back. Between far regions that is up to 2 s.
- [A member whose socket and media had both been gone for 3 s when the store lost its quorum](dropped-before-the-quorum.md) cannot return until it is back.
- [A member who reloads while reconnecting, or just after](reload-while-reconnecting-stays-out.md), cannot return while the store has no quorum. Wait for the page to reconnect.
- [If losing a zone fills the other relays to `capacity`](zone-faults-resume-late.md), a resume can take 3.4 s. Set `capacity` further below what their networks carry. †
- [With a zone that loses many packets](zone-faults-resume-late.md), one viewer had a gap of over 3 s, and the slowest joins took 6 s. Drain that zone. †
- [With slides and 15% loss on both links](slides-on-lossy-links-resume-late.md), about one resume in 50 takes 3 to 5 s.
- [A still screen](first-frame-before-the-move.md) can reappear 0.4 s after the other videos in a failover.
- [At 15% loss and a round trip of 200 ms](far-lossy-links-resume-late.md), a resume is late now and then. On machines short of CPU, from 1% to half were.
- [When a relay's outgoing packets were cut](late-after-an-outward-cut.md) at 15% loss, one resume of 8,344 took 3.01 s. †
- [Sound once stopped for 3.8 s with no known fault](untraced-gap-in-sound.md), in an audit round that eleven replays did not repeat. It is not traced. †
- [A burst of a few packets, with an age limit under three round trips](small-burst-and-short-age.md), freezes pictures for 3 s or more on a lossy link. Use the default budget or more.
- [A client with no standby connections](cold-resume-is-late.md) takes over 3 s for one resume in ten at 15% loss. Keep them on, as the SDK and the Go client do.
- [On a machine with no idle CPU](resume-on-saturated-cores.md), a resume can take 16 s. Close other programs.

### Packets

- When a zone's loss overfilled the other machines' networks, [831 and 46,598 retransmissions arrived too old](resends-leave-late.md#where-the-old-resends-of-the-zone-runs-were-held) in two runs. A replay on one machine points to the network beyond the relays, but nothing timed those packets. †

## Bugs in the store and the cluster

- [A gap of 12.5 to 15 s can split a visit in three](gap-in-a-failover.md), if its relay fails during the gap. All of its time is billed, once.
- [If a member reloads while all nodes are down for a few seconds](reload-in-a-short-stop-splits-a-lesson.md), the lesson can get two bills, and neither has the stop. †
- [A repeat of `recording.ready` can have a later `timestamp`](recording-ready-repeats-with-a-later-time.md). Ignore repeats by their ID. †
- [A new store does not start](first-disk-read-only.md) while an empty disk is read-only. Repair that disk.
- [After the store returns to a snapshot](store-gone-back-strands-lessons.md), a client of your own that does not send `seen` can remain silent. Send it.
- [Once its tutor joins](waiting-tutors-close-cluster.md), a room reserves audio capacity for every member, so about 25 rooms of eight fill a core. If more of those classes arrive than fit, some get no video.
- [A relay can forward up to 56 streams more than `capacity`](capacity-is-exceeded-after-a-death.md) after a neighbour's death. Set it that much lower.

## Bugs in joining

- [On a machine with no idle CPU](join-on-saturated-cores.md), a newcomer can go unheard for a minute. Close other programs. †
- [After its link has been down for 45 s or more](firefox-after-silent-outage.md), Firefox can take 12 s to reconnect. †
- [After a long outage, with relays on Linux before 6.15](offer-waits-out-back-off.md), a client that keeps its silent WebSocket can miss a newcomer for as long again. Replace such a socket, as the SDK and the Go client do.
- [If two clients of your own that do not send `first` join at once](older-joining-device-stays.md) as one member, the older may stay. Send it.
- [On a lossy link behind a firewall that stops only the DTLS handshake](blocked-handshake-slows-a-join.md), a join takes about 7 s.
- [Bursts of loss that keep coming](burst-of-loss-refuses-lessons.md), between most relays and to their clients too, pass for a full network. New lessons can then get `full`. Join again.
- [If every relay carries only one school's clients](relays-of-one-school-refuse-others.md), that school's full link passes for the relays' own, and outsiders get `full`.
- [In an overload, a refusal as `full`](../where-the-time-goes.md#what-stands-in-the-way) takes from 7 s to a minute, and a lesson is now and then refused only in part. †

## Bugs in audio and video

- [On lossy TURN, Chromium misses 2 to 6% of the speech](../stale-sound.md#a-buffer-for-overtaken-frames), where it missed up to 3% at more delay. †
- [On TURN at 15% loss, a student reconnects every few minutes](lossy-bond-ends-the-session.md), with up to 6 s of silence. Allow UDP. †
- [Behind a policer of 100 kbit/s on a lossy link](voice-behind-a-policer.md), 6% of the sound is late.
- [Two of a student's videos were once paused for 4 to 6 s just after an admission](../testers-of-7afc7e1c-promises.md#what-was-flagged), at 10% loss. †
- [If the delay in one direction grows by over 400 ms in small steps](longer-route.md), video can stop for the 8 s that the relay takes to rule out a queue.
- [A picture can freeze for over 3 s with no fault](long-freeze-on-a-sound-relay.md), at up to 15% loss. That happens in a few audit rounds out of a hundred, and it recovers by itself.
- [Slides at 15% loss freeze for about a second every two minutes](slides-freeze-under-loss.md), and more often just after a link turns lossy. They go on by themselves. †
- [A lossless link's first sharp fall in rate](fall-stops-the-picture.md) stops the picture for 1 to 2 s.
- [A tight school now and then has 3% of its frames late](groups-miss-on-some-seeds.md), or rarely a fifth of its sound. A lossy link at its address can lose a tenth of its rate.
- [An uplink that loses over a third of its packets one by one](scattered-loss-taken-for-a-crowd.md) sends only the small camera, though repair could carry the large. †
- [Behind a proxy at its connection limit](full-proxy-allows-one-connection.md), a student on a lossy link gets only one TURN connection, and their attempts at more delay other connections. Raise the limit. †
- [A slide can take over 4 s](slow-first-page.md) to reach a student on a slow link. Share a smaller window.
- [Single runs on hard links](untraced-freezes.md) were worse than this manual's figures: slides froze 5% of the time, and one voice had 8% concealed. †
- [If a room returns within seconds to a relay](reuse-brings-back-delay.md) where its links were congested, the picture is about half a second late for a while. †
- [A lesson may not move near its lossy member](lessons-stay-far.md): 50 of 126 people stayed in another region. Give the room a region. †
- [The SDK stays on TURN](stays-on-turn-after-throttling.md) after UDP is no longer throttled. Join again.
- [Chromium's AV1 encoder can leave a block of a flat, drawn picture stale](av1-wrong-blocks.md) for a frame. Setting the track's `contentHint` to `detail` makes that rarer.

## Bugs in messages

- [If someone reloads or is let in just as their relay fails](newcomer-is-named-undelivered.md), a pending message of the last second or so can fail as `undelivered` and name them. All others have it.
- [At 15% loss, messages can take over 600 ms](messages-miss-600-ms.md) in the first 2 s of a stream of them, or at 12 kB a second. Send less.
- [On a link of 300 kbit/s or less](messages-on-thin-links.md), many messages can cost 3 to 6% of the audio.

## Needless failovers

Each of these moves a room off a healthy relay, at the cost of one keyframe.

- [A student's only TURN connection stalls for over 2 s](own-trouble-moves-a-room.md).
- [Two members on TURN have just begun to lose 8% or more](lossy-turn-members-move-rooms.md), in long bursts.
- [A firewall cuts each UDP flow](own-trouble-moves-a-room.md), which moves the room once or twice before its student is on TURN.
- [A student has a slow uplink behind a router that queues by flow](router-that-queues-by-flow.md), with a queue of under about 150 ms. Use `limitCamera`.
- [The links between zones drop briefly](blip-moves-a-cold-lesson.md) just after a lesson has begun.
- [A member falsely reports that the relay has failed](false-complaint.md), which works once a minute. Remove that member.
- [A room moved off a healthy relay](untraced-needless-move.md) in one audit round of 100. The cause is not traced. †

## Bugs in the tests

- [The check of Firefox with a wrong offset](checks-not-proven-steady.md) may fail without failing the run.
- [Several tests of real nodes and browsers](../ci.md) fail on cores that have no idle time. †
- A test's [wait for a join or a store](tests-count-the-hosts-time.md) can run out while the host takes over half of the CPU. †
- On a busy machine, `web/test/recording.test.js` [leaves out flashes](../loosened-checks.md) that are out of step beside a page's stall. Those are judged by a part that may fail.
- If nodes fill the audit's cores so that nobody can join, the audit [gives no verdict](audit-blames-its-own-backlog.md) on those joins. That round does not pass. †
- `bench own-queue` [once missed a bound](../cost-of-correctness-fixes.md#after-the-fixes-to-rafts-streams-and-to-last-copies) on a busy host. †
- Under four cores, the test of eight tabs in `web/test/classroom.test.js` [may fail](join-on-saturated-cores.md) without failing the run.
