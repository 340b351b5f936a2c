# A model tested rollbacks, erasures and parents' links

It did not write them. It ran b272ed46 as separate processes, on four cores of a busy machine. Each case ran once, unless a count is given.

## What held

| Case | Result |
| --- | --- |
| A term of four lessons in one room: three nodes, two recorders, SeaweedFS, and a Chromium with its own colour and tone for each of four people. Three owners and two recorders were killed, and three laptops shut. | All 12 visits were billed within 0.4 s at each end. The five links showed and played only their child and the tutor, and ended with the child's last packet. |
| In its last lesson a child was erased, and the owner and the recorder died a second later. | She was in 42 files before, and in none after. All 93 of the others' segments were the same. Her three links said `none`. The store still had her as a member, as the manual says. |
| An upgrade from 0.6, twice, with a past lesson's room erased in it. After the raise a member was erased, and the recorder killed. | Both erasures were whole, and spared the next lesson and the classmates. Every bill was right. |
| A return to a snapshot 45 s after four lessons, one of whose relays had died. A rebuild from a disk and books, and one from an earlier backup. | No second was billed twice. The first rebuild also billed the lessons that still ran. |
| "End lesson": with someone waiting, a student asleep for 40 s, a paused owner, and no quorum | It ended for all three, and the sleeper did not enter the next lesson. With no quorum it said so after 30 s, and did not land later. |
| Five microphones in Chromium: beeps, hiss, silence, muted, and unmuted later | Each report was right, but for the first lead below. |
| Six viewers at 10% loss. One, two and then three were put in a class of 8 to 60 kbit/s. | The lesson with no such viewer missed no video in any phase. The checker could not count the throttled lessons' loss. |

## The finds

| How it showed | Cause | Outcome |
| --- | --- | --- |
| A snapshot was taken 6 s before the next lesson began in the same room, and put back during that. The receiver got no bill for it, in eight rooms of eight. Without the snapshot it did. | The book's spans continued the snapshot's open visits. So they were billed under the first lesson's ID, which passed for a repeat. | [Fixed](rollbacks.md#the-design-before). All four rooms then had a bill of its own, 2 to 3 s short. |
| A room was erased in mid-lesson, during the upgrade. The next 23 s were gone too, up to the recorder's upgrade. The manual says that they are recorded. | A recorder of 0.6 goes on in a folder that the job voids. | That one case is refused. Cutting the folder by time would bring back the dated rules. |
| Lessons that were ended 5 s before all nodes stopped were billed twice. | A book was believed if it reached the last 15 s. | [Fixed](bugs/ended-just-before-a-snapshots-return.md). |
| A student left 5 s after the snapshot, in a lesson that ran until the stop. Those 5 s were not billed. | A book drops a span once the store has its visit. | The assumption now says so. |

## The edited tests

None had become weaker, by their diffs. Those of claims' jobs went with that code, and the two tests of a takeover now need no such job. `effects.test.js` ignores only frames that are wholly black.
The ceiling in `recording.test.js` ran and passed, with all 66 flashes of the stricter check within 38 ms.

The code was spoiled in 22 places, in turn, and the tests that were written for each caught 21. None noticed a recorder that ignores `unheard_ms`, so `TestARecorderNamesOnlyThoseWhomItsRelayHasHeard` is new.

## Leads

- A working microphone that was open for 8 s before the join was reported as unproven for 4 s. The 6 s of grace run from its opening, but the page listens only once it has joined.
- If no store's disk survives, the relays' books are dropped when the nodes start, since their rooms are not restored yet. Two lessons that began after the backup and ran to the stop were not billed.
- Overlapping sound and capture times under an effect were checked only by their tests.
