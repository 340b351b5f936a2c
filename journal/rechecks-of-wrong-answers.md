# Wrong answers, checked again

## A sample on the border of two reports

A report kept every sample that touched its period, so a lesson's two halves had 100.7% of its bytes. With calm samples of 10 s, two periods of 10 s had 30 to 40 s between them.
A report of a period now gets its share of such a sample, and the next gets exactly the rest. A freeze goes to the later one. A lesson's own report is not cut.

Cutting at first took 2 s off a report that was asked for by a period from `lessons`. That period begins with its first entry, which can be the end of a sample, so such a sample stays whole.

`TestTheReportsOfAdjoiningPeriodsAddUp` failed before.

## A student who came back after leaving

A tester saw that once, after a leave within a second of the join. A passed join also dials the owner, and hangs that up at the welcome. The owner refused such a dial only while the client had a session, so one that landed after the `leave` opened another.
A client's ID lasts for one stay, and `leave` is for good. So the owner now refuses every dial of a client for 15 s after its leave, also one that the store was still admitting.

`TestADialThatLandsAfterItsClientHasLeftBringsNobodyBack` failed before in both orders. It plays the pure lesson, and the race was not repeated in a browser.
Two cases of `TestWhoGetsAMessageAndWhatItsSenderIsTold` reloaded a page under the ID that had left. They now use a new one, as pages do.

## A backup through a node of 0.5

The check of a page's version went with the code for older programs. But a node that is started with 0.5's binary by mistake answers until it is evicted, and `backup` then replaced a complete file with 2 of its 6 visits, and exited 0.
It now refuses such an answer, and writes nothing. `TestAnAnswerOfRelease05ReplacesNoBackup` failed before.

## The reviews' scripts

Models that reviewed earlier releases wrote a script for each wrong answer that they found. All ran once on f56a07b1, on two to four cores of a crowded machine.

| Scripts | Right | Wrong | No verdict |
| --- | --- | --- | --- |
| 18, of what was open in 0.6 | 18 | 0 | 0 |
| 89, of what was fixed by then | 82 | 1 | 6 |

| Not right | Why | Afterwards |
| --- | --- | --- |
| `older-node-spoils-backup` | [A backup through a node of 0.5](#a-backup-through-a-node-of-05) | Right |
| `attendance-stops-backup` | It ran out of time. | Right, with more time |
| `busy-rooms-stop-restore` | It ran out of time, also with 640 s beside other work. | [Late time stalled its rooms](testers-of-the-ledger.md#finds). Right since that fix, in 216 s. |
| `restore-drops-attendance`, `upgrade-drops-messages` | Each upgrades a cluster of version 1 node by node, which [is refused now](old-programs.md). | `TestANodeRaisesAStoreOfRelease05UnlessOneOfItsRelaysRuns` has the refusal. |
| `backlog-is-never-counted` | It announces recordings under rooms that do not exist, which needs `/v1/takes` now. | Right with that path, at 12,526 batches |
| `refused-events-stop-bills` | The same | Right with that path and more time. |

These were right:

- `billing`: cut-node-stops-backlog, failed-joins-billed.
- `bounds`: answer-101-stops-webhooks, forbidden-calls-block-a-room, late-socket-gets-old-roster, leaves-pile-up-without-quorum, one-client-hides-others-refusals, one-deaf-member-blocks-messages, one-failing-type-stops-webhooks, receiver-of-500-is-never-down, recorder-gets-video-before-told, refused-dials-hold-memory, unawaited-leaves-fill-memory.
- `clients`: control-lands-after-sleep, go-second-join-is-nil, mute-missed-in-outage, removal-repeated, retry-restores-removed-member.
- `company`: blur-is-frozen-after-camera-off, export-holds-another-childs-lesson, months-attendance-is-all-time, observer-holds-back-the-bill, report-misses-a-denied-microphone, report-misses-freezes-of-a-track, tutor-stays-between-children.
- `field`: device-clock-an-hour-off, expire-forgets-locked, expired-certificate, headset-unplugged, renewed-store-cert, slow-class-stops-repair, webhook-host-moves.
- `outside`: erase-leaves-files, later-recordings-not-announced, recording-never-announced, second-screen-not-exported, spool-never-uploaded, webhooks-stuck-on-dead-connection.
- `permits`: a6-old-list-undoes-mute, admitted-member-gets-earlier-chat, mute-in-an-outage-leaves-microphone-on, one-member-without-media-fails-all-sends, posted-leave-keeps-tutor-present, recorder-hides-a-camera, removal-stops-all-chat, removal-stops-all-chat-in-chromium, removal-waits-behind-pending-mutes, rename-demotes-tutor, restart-loses-confirmed-messages.
- `record`: admitted-while-away, attendance-falls-in-a-move, attendance-guessed, estimated-with-no-fault, failover-hides-absence, leaver-billed-until-move, lesson-never-billed, outage-splits-lesson, read-lacks-permissions, restart-lowers-version, return-bills-absence.
- `recordings`: archive-in-data-dir-deletes-reports, deaf-recorder-keeps-lessons, erase-as-root-stops-spools, erase-leaves-last-seconds, erase-spoils-what-follows, erased-recording-announced, expire-cuts-a-recording, hung-archive-loses-reports, one-member-stops-recording, pause-listed-as-lost, ready-before-spool, ready-needs-first-relay, ready-with-nothing-stored, report-lost-after-two-crashes, report-shows-next-lesson, restarted-relay-voids-report, short-outages-cost-long-video, two-lessons-one-ready, unmounted-archive-takes-media, unrecorded-time-has-no-gap.
- `rooms`: export-grows, export-has-other-lessons, export-reads-every-lesson, one-room-fills-store-memory.
- `runbooks`: a2-backup-lacks-backlog, a3-salvage-drops-attendance, new-api-key-stops-recorder, restart-lowers-version.
- `term`: drain-bills-an-absence, empty-name-is-kept, erased-report-comes-back, listener-blamed-in-reports, new-link-bills-an-estimate, next-hours-invent-a-lesson, next-hours-merge-lessons, waiting-outage-not-reported.
- `ways`: let-in-again-stays-black, return-without-quorum-ends, screen-frozen-after-failover.
- `wire`: turn-sends-after-mute.

## The store's open bugs

Four were read again, and no new design was found or tried: [a read-only first disk](bugs/first-disk-read-only.md), [a leave that only an isolated owner has](bugs/leave-lost-with-isolated-owner.md), [a restart on a frozen disk](bugs/restart-on-a-frozen-disk.md), and [a client that sends no `seen`](bugs/store-gone-back-strands-lessons.md).
For the last, a node that notices a rollback could now raise each room's epoch. That would not help where the whole disk is old, as in its test.
