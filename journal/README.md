# Journal

Each entry records one design decision: the problem, every option that was tried with its numbers, and the wrong guesses. Entries describe the code as it was then.
[The manual](../docs/README.md) describes it as it is. [The index of bugs](bugs/README.md) lists, by subject, the entries on single bugs.

## Where it began

- [The decisions made before any code](starting-design.md)
- [The first working version](first-working.md)
- [The releases, fix by fix](releases.md)
- [Reading the code against the specifications](specifications.md)
- [Switches that are off by default](switches.md)
- [What was saved of the work that never landed](saved-and-shelved.md)

## Thresholds

The exact rules behind the manual's pages on [the cluster](thresholds/cluster.md), [capacity](thresholds/capacity.md), [the store](thresholds/store.md), [repair](thresholds/repair-rules.md), [shards](thresholds/architecture.md), [TURN](thresholds/turn.md), [the SDK](thresholds/sdk-internals.md), [the kernel](thresholds/kernel.md), [unfit relays](thresholds/health.md) and [other features](thresholds/features.md).

## Repair and the two limits

- [The repair model: its equations, and the origin of each constant](repair-model.md)
- [Which packet to send next](repair-policy.md)
- [The roofline of late frames](repair-roofline.md)
- [What each mechanism of the media core is worth](mechanisms.md)
- [An outage that 600 subscribers share](outages.md)
- [Reordering is not loss](reordering.md)
- [Reports on request](reports-on-request.md)
- [Steering and repairing the publisher's link](uplink.md)
- [An uplink that answers loss, and its ladder](full-uplinks.md)
- [Finding who shares a link](shared-links.md)
- [One rule for an overloaded link, in both directions](overload.md)
- [Finding a policer on an uplink](policers.md)
- [Links whose rate moves](moving-links.md)
- [Stale sound](stale-sound.md)
- [A model tested traces, the uplink's cap and stale sound](links-tested.md)
- [Downloads under Cubic and BBR](downloads.md)
- [The first keyframe on an empty bucket](first-keyframe.md)
- [Why chains break, and what a break costs](broken-chains.md)
- [One budget on two relays](budget-across-a-move.md)
- [Streams that send nothing, and numbers that jump](muted-streams.md)
- [Keeping SRTP in step without renumbering](srtp-rollover.md)
- [The deadline filter](deadline-filter.md)
- [What a link has taught lapses, or is probed](lapsing-limits.md)

## Bandwidth, and what each viewer gets

- [The bandwidth estimator](estimator.md)
- [A link that swings](swinging-links.md)
- [Loss beyond the link's own](loss-beyond-the-link.md)
- [One ladder for every shortage](ladder.md)
- [The track as the unit](tracks.md)
- [Sending only what someone shows](tiles-and-needs.md)
- [Letting a frame's packets leave together](gathering.md)
- [Slides](slides.md)
- [Cameras in AV1](av1-cameras.md)
- [Screens in AV1](av1-screens.md)

## In the browser

- [The browser SDK](browser-sdk.md)
- [The SDK in an app](native-sdk.md)
- [A tab's sound, and each link's quality](further-sources.md)
- [The document camera](document-camera.md)
- [A test call with no token](test-calls.md)
- [The faults in the pages of 0.6](page-faults-of-0.6.md)
- [Effects, devices that come and go, and what a page cannot know by itself](effects-and-devices.md)
- [Distant copies of the sound](audio-copies.md)
- [Redundant audio in Firefox](copies-in-firefox.md)
- [Going by what a browser can do](browser-abilities.md)
- [A member who lacks a format](mixed-codecs.md)
- [Loss on both links](two-lossy-links.md)
- [Fewer broken chains: slides, and a link that swings](fewer-breaks.md)
- [Sending no silence](dtx.md)
- [The small encoding as a cover](cover.md)
- [What the relay does for a viewer who has a cover](cover-rules.md)
- [One rule for the order of a camera's frames](frame-order.md)
- [Pictures that must not be shown](withdrawn-pictures.md)
- [How the SDK's worker reaches a page](worker-as-a-string.md)
- [One wish for each device](one-wish-for-each-device.md)

## Joining and connections

- [A lesson as a pure state machine](pure-lesson.md)
- [A thin control channel](control-channel.md)
- [Lessons' messages, and the check before a lesson](messages.md)
- [DTLS: the relay as client, and nothing kept](dtls.md)
- [A crowd of joins](join-crowds.md)
- [A join that was given up](abandoned-joins.md)
- [The store orders a member's devices](device-order.md)
- [Presets: naming streams before they exist](presets.md)
- [Following a client's address without following a replay](address-changes.md)
- [Three faults that left a connected student without video](lost-paths.md)
- [TURN](turn.md)
- [Choosing between UDP and TURN](choosing-a-transport.md)
- [TCP as a way for media](tcp-media.md)
- [Seeing a queue on TCP in time](queues-on-tcp.md)
- [Several TCP connections as one path](bonded-turn.md)
- [Growing a bond](growing-a-bond.md)
- [Ages on TURN](ages-on-turn.md)
- [Signalling on two carriers](two-carriers.md)
- [Tickets, hellos and prepared connections](tickets.md)
- [Passing a dial on to the owner](passed-dials.md)
- [What a join costs, and what tickets let us delete](join-cost.md)

## Failover

- [Deciding that a relay has failed](failure-detection.md)
- [One failover machine for both clients](failover-machine.md)
- [Standby connections, negotiated through the owner](standby-connections.md)
- [A warm standby session against a cold reconnect](warm-and-cold.md)
- [Telling clients of a takeover](takeover-notice.md)
- [Rooms that moved with no fault](needless-moves.md)
- [One rule for "clients reach another relay better"](one-reach-rule.md)
- [A crowd that falls silent is probed a few rooms at a time](silent-crowds.md)
- [A link that loses nothing gets fewer signs of life and probes](lulls.md)
- [A watch never has the store replay a long history](resuming-a-watch.md)
- [An election as soon as the leader's node is found dead](early-election.md)
- [One busy room in a takeover](hot-room.md)
- [Waiting for a quorum](waiting-for-a-quorum.md)

## Acknowledged changes

- [When a removal may be acknowledged](acknowledgement.md)
- [Claims against the store](claims.md)
- [A room's identity, and deletions that wait](room-identity.md)
- [Changes that land late](late-writes.md)
- [Only the operator ends the wait for a relay that may still run](ending-a-wait.md)
- [What the promise assumes, and why no design can do without it](assumptions.md)
- [Two resends that left late on virtual machines](two-late-resends.md)
- [The scripts of earlier bugs, run again](earlier-bugs-again.md)
- [No room expires by default](room-expiry.md)
- [Whose clock a starting node believes](clocks.md)
- [Returning to a lesson while the store is down](return-without-the-store.md)

## The store

- [The store: etcd, and a guard that trusts no disk](store.md)
- [The store's member in a process of its own](store-process.md)
- [A store's identity](store-identity.md)
- [Why a store member stayed behind after a cut](store-rejoin.md)
- [Writes that take effect once](store-writes.md)
- [Ten times the control load: what broke, in order](store-load.md)
- [What a lesson costs the store in a rush](rush.md)
- [Taking work off etcd's applying thread](applying-thread.md)
- [Two limiters for an overloaded store, where there were three](store-limiters.md)
- [What the store is asked at the peak](what-the-store-is-asked.md)
- [The read index, by a question between members](read-index.md)

## Capacity, zones and upgrades

- [Names, certificates and keys that change under a running process](reloading.md)
- [Learning a relay's capacity](capacity.md)
- [A setting for dedicated cores](dedicated-cores.md)
- [Knowing that a lesson has begun](begun-lessons.md)
- [Meeting a shortage of CPU in place](shedding-in-place.md)
- [Why a survivor collapsed, and the cheaper harms before a pause](short-of-cpu.md)
- [Forty relays and 74,000 people](forty-relays.md)
- [The whole peak, and a zone lost in it](whole-peak.md)
- [Where the time goes at the peak](where-the-time-goes.md)
- [Waiting is free](waiting-is-free.md)
- [A room in three zones, and slow repairs](three-zones.md)
- [Succession](succession.md)
- [A read asks for its own succession alone](reads-beside-successions.md)
- [The store apart, and monitors in an overload](store-apart.md)
- [What one store carries, and cells](one-store.md)
- [A model tested the line and the three zones](model-test-of-the-line.md)
- [An overload that several relays share](common-overload.md)
- [A relay takes people as fast as its delay allows](intake.md)
- [A hitch is not a full network](hitches.md)
- [A zone as the unit of failure](zones.md)
- [Regions](regions.md)
- [Relays that come and go](cluster-url.md)
- [One cluster version](cluster-version.md)
- [Serving from cluster version 3](old-programs.md)
- [Running a lesson near its lossiest member](near-the-lossiest.md)
- [A full network gives away its excess](relief.md)
- [Placement says "here" or "not now", and the line says `full`](here-or-not-now.md)
- [The peak after 0.7](peak-after-0.7.md)

## What a stream costs

- [Measuring cost: the rig, and earlier figures](cost-figures.md)
- [The cost of a stream on plain sockets: 1.35 times was not reached](cost-on-sockets.md)
- [A dense core: the plan, and what was built instead](dense-core.md)
- [A full relay's memory: traced, and only 2% won back](relay-memory.md)
- [Cache misses: three attacks, none kept](cache-misses.md)
- [Room order and prefetching: 4% more streams a core](room-order.md)
- [Freeing packets once they are confirmed](early-release.md)
- [Huge pages for the heap: twice landed, and taken out](huge-pages.md)
- [Looking for a way around the kernel](kernel-cost.md)
- [A path past the kernel's IP stack](fast-path.md)
- [Shards and Go's runtime](shards-and-the-runtime.md)
- [How late a shard's ticks start](shard-lateness.md)
- [Splitting the media core](media-packages.md)
- [A cap by quality, hidden tabs, and the bill](quality-cap.md)
- [Reading the device's queue without Go's scheduler](queue-readings.md)
- [What a stream on TURN costs](cost-of-turn.md)

## Around a lesson

- [API clients](api-clients.md)
- [The sender of webhooks](webhooks.md)
- [Attendance and events](attendance.md)
- [Books of heard time](books.md)
- [Bills after the store has gone back](rollbacks.md)
- [Lesson reports](reports.md)
- [Recording](recording.md)
- [A recording is one lesson](one-lesson-one-recording.md)
- [The export's speed](export-speed.md)
- [One archive](one-archive.md)
- [Links to videos](links.md)
- [Erasures as jobs](erasures.md)
- [The recorder learns who is being heard](unheard-members.md)
- [Frames, AV1 and audio copies in the Go client](go-frames.md)
- [Dating sound that comes late](late-sound.md)
- [What the operator is shown](operator-figures.md)
- [Permissions, the waiting room, observers and hours](permissions.md)
- [H.264](h264.md)
- [WHIP](whip.md)
- [Programs in a lesson: a role, and a gateway](gateway.md)
- [The example application, and a last check of these features](example.md)
- [Only a disk speaks for itself, and each job is confirmed by itself](disks-and-jobs.md)
- [A disk with a draft is a holder](drafts-are-held.md)
- [A room's lives, and time in doubt](lives.md)
- [Erasures in any order, and one filter into an archive](one-filter.md)
- [Receipts for delivered events](receipts.md)
- [A link's video is a cache](videos-as-a-cache.md)
- [A visit's lesson, role and booking](visits.md)
- [How many webhooks are sent at once](webhook-window.md)
- [The speed of backups, downloads and erasures](commands-speed.md)
- [Speed and the peak, after 0.7](speed-after-0.7.md)

## Testing and measuring

- [Tests on a busy host](busy-hosts.md)
- [CI in lanes](ci.md)
- [The simulator](simulator.md)
- [Simulating the cluster's decisions](cluster-simulator.md)
- [The link emulator](link-emulator.md)
- [How closely the stand-ins follow Chromium](stand-ins.md)
- [Real Chromium against the stand-ins](chromium-against-stand-ins.md)
- [Making the lab play real lessons](real-lessons.md)
- [The load generator](load-generator.md)
- [The promise checker](promise-checker.md)
- [The outside audit](audit.md)
- [The audit's runs on earlier builds](audit-runs.md)
- [The final check](final-check.md)
- [A model tester on the clients and connectors](testers-of-0.5-clients.md)
- [A model tester on the promises and the last fixes](testers-of-fixes-promises.md)
- [Generated faults](generated-faults.md)
- [Checks that had been loosened](loosened-checks.md)
- [The builds behind the figures](figures-by-build.md)
- [Figures of earlier versions](earlier-figures.md)
- [Measuring against mediasoup and LiveKit](peers.md)
- [The viewer's cells beside 0.6](viewer-beside-0.6.md)
- [A newcomer's trial of the manual](newcomer-trial.md)
- [What the fixes after version 0.5 cost](cost-of-correctness-fixes.md)
- [A model tester of the core, at a952c4fe](testers-of-0.5-core.md)
- [A test of the operator's tools](testers-of-0.5-operator.md)
- [Testing the fixes of attendance and webhooks](testers-of-fixes-attendance.md)
- [A model tester's check of the fixes to calls, mutes and TURN's queues](testers-of-fixes-calls.md)
- [Testing the fixes of messages, supervision and rosters](testers-of-fixes-messages.md)
- [A test of the fixes to overload](testers-of-fixes-overload.md)
- [Testing the fixes to recordings](testers-of-fixes-recordings.md)
- [A model tester tries the fixes to reports and pages](testers-of-fixes-reports.md)
- [A model tester's check of the fixes to the store, backups and versions](testers-of-fixes-store.md)
- [A test of the fixes to capture times, eased checks and the test runner](testers-of-fixes-strictness.md)
- [The last check of the promises](last-check-of-the-promises.md)
- [Testing capture times, and the rule for a page's stalls](testers-of-fixes-capture-times.md)
- [A model tester on the fixes to the tutor's controls and to key files](testers-of-fixes-pages-and-keys.md)
- [A test of the fix for small budgets](testers-of-fixes-small-budgets.md)
- [A test of the fixes to margins and queues](testers-of-fixes-margins-and-queues.md)
- [A test of the fixes for raft's streams](testers-of-fixes-raft-streams.md)
- [A test of the fixes to receipts, and to bills after a store outage](testers-of-fixes-receipts-and-outages.md)
- [A model tester on the clients and the pages, at 8d1ad12d](testers-of-8d1ad12d-clients.md)
- [A model tester on the operator's tools, at 8d1ad12d](testers-of-8d1ad12d-operator.md)
- [A model tester of the core, at 8d1ad12d](testers-of-8d1ad12d-record.md)
- [Testing the fixes for trial clusters, lone clocks and lost reports](testers-of-fixes-trials-and-clocks.md)
- [A model tester on the clients and connectors, at 7312fad7](testers-of-7312fad7-clients.md)
- [A model tester on the operator's tools, at 7312fad7](testers-of-7312fad7-operator.md)
- [A model tester of the core, at 7312fad7](testers-of-7312fad7-record.md)
- [Testing the tests that allow for stolen time](testers-of-fixes-stolen-time.md)
- [One place excuses a noisy host](one-excuse.md)
- [A model tested the promises, and what a noisy host excuses](testers-of-promises-and-excuses.md)
- [A model tests the fixes to erasures, volumes and spools](testers-of-fixes-volumes-and-spools.md)
- [Testing the fixes for first packets and raft's streams](testers-of-fixes-first-packets-and-streams.md)
- [A short test of the fixes to joins and TURN](testers-of-fixes-joins.md)
- [A test of the fixes for starved relays and full networks](testers-of-fixes-starved-relays.md)
- [Testing the fixes of messages' ages and of erasures](testers-of-fixes-ages-and-erasures.md)
- [Testing the fixes to archives and erasures](testers-of-fixes-archives.md)
- [A model tested the node's reloading, input, mutes and queues](testers-of-73fedd69-node.md)
- [A model tested the promises under succession](testers-of-succession.md)
- [A model tested the reads beside successions](testers-of-reads-beside-successions.md)
- [A model checked the promises from outside, on 7afc7e1c](testers-of-7afc7e1c-promises.md)
- [A model tested erasures as jobs](testers-of-erasures.md)
- [A model tested rollbacks, erasures and parents' links](testers-of-rollbacks-and-erasures.md)
- [A model tested the notes of bills](testers-of-noted-bills.md)
- [A model tested the ledger](testers-of-the-ledger.md)
- [A model tested deleted rooms' bills, reads in a recovery, and messages](testers-of-remains-and-reloads.md)
- [A test of the fixes to bills, restores and held calls](testers-of-fixes-bills.md)
- [Wrong answers, checked again](rechecks-of-wrong-answers.md)
- [A model tested the books and the lessons' API](testers-of-books.md)
- [Testing the fixes to failover](testers-of-fixes-failover.md)
- [Testing the fixes for late resends](testers-of-fixes-late-resends.md)
- [A model tester on the clients and connectors, at 2ed203ca](testers-of-2ed203ca-clients.md)
- [A model tester of the core, at 2ed203ca](testers-of-2ed203ca-core.md)
- [A model tester on the operator's tools, at 2ed203ca](testers-of-2ed203ca-operator.md)
- [A model tested the SDK's entries and a screen's sound](testers-of-react-and-shared-sound.md)
- [A model tested effects, devices, the lobby and `sendBack`](testers-of-effects-and-lobby.md)
- [A model tested lessons' recordings, links and the one archive](testers-of-one-archive.md)
- [A model tested the cap, hidden tabs and the bill](testers-of-quality-cap.md)
- [A model tested assistants and the gateway](testers-of-the-gateway.md)
- [A model tested the document camera and the test call](testers-of-the-paper-and-the-test-call.md)
- [A model tested WHIP and H.264](testers-of-whip.md)
- [A model tested WHIP's dates and a program's mutes together](testers-of-sync.md)
- [A model tested further sources, programs' dates and WHIP's sessions](testers-of-sources.md)
- [A model tested the rules for links that move](testers-of-moving-links.md)
- [A model tested shared links](testers-of-shared-links.md)
- [A model tested the rule for an overload](testers-of-overload.md)
- [A model tested the cap on trial, and sound on TURN](testers-of-links.md)
- [An overload on twenty-one nodes](twenty-one-nodes.md)
- [A model tested passed dials, lines and silent crowds](testers-of-passed-dials.md)
- [A model tested the intake, lulls and takeovers that race changes](testers-of-the-intake.md)
- [A model tested watches, deferred commands and dedicated cores](testers-of-watches.md)
- [A model tested the rules for hitches](testers-of-hitches.md)
- [A model reviewed the last fixes and changed tests](testers-of-the-last-fixes.md)
- [A model made the last check of 0.7, on a4fe2285](last-check-of-0.7.md)
- [The first fixes after 0.7](fixes-after-0.7.md)
- [A model of bills with the whole API](model-of-bills.md)
- [Tester 3: clients and connectors](testers-after-0.7-connectors.md)
- [A record of clients against the promises, at d1aaae46](testers-after-0.7-promises.md)
- [The upgrade from f56a07b1, its rollback, and the operator's tools](testers-after-0.7-upgrade.md)
- [A tester of the one filter](testers-of-one-filter.md)
- [A test of the fixes for programs, and of the tests for a busy host](testers-of-programs-and-busy-hosts.md)
- [A test of dated messages, early leaves and narrowing paths](testers-of-dated-messages.md)
- [A tester's half hour on holders, drafts and restores](testers-of-holders.md)
- [Testing the limits that lapse](testers-of-lapsing-limits.md)
- [A tester of rooms' lives and stamps](testers-of-lives-and-stamps.md)
- [A tester's look at one wish for each device](testers-of-wishes.md)
- [A test of the fixes for clones, markers and pages](testers-of-clones-and-pages.md)
- [A tester's check of the fixes to pending calls, admissions and reloads](testers-of-pending-calls.md)
- [Testing relief, and the timing of WebSocket writes](testers-of-relief.md)
- [Testing the line](testers-of-the-line.md)
- [Testers of the packet path](testers-of-the-packet-path.md)
- [Testing the read index, and the changes to backups, webhooks and links](testers-of-the-read-index.md)
