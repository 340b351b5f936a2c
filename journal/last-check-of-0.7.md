# A model made the last check of 0.7, on a4fe2285

The tester was a model that had not written the code, and changed none. It ran unchanged nodes and two recorders as processes, recorded what Go clients, a backend and a webhook receiver sent and got back, and judged that record.
The load and checker are [an earlier tester's](testers-of-7afc7e1c-promises.md). New are recorded rooms, erasures, ended lessons, `metadata` and messages' bytes. Frames carry a mark, so the checker finds each in the archive's and spools' files without the product's help.

**It found four bugs, and one is a double bill, which has been fixed since.** No acknowledged change or confirmed message was lost, and the five promises held in every round that counts.

| Find | Seen | State |
| --- | --- | --- |
| [A room that is made again bills its former lesson once more](bugs/remade-room-bills-the-former-lesson.md) | Once, and not repeated | Fixed after this check |
| [The next lesson was recorded as the one before](bugs/stale-claim-records-the-next-lesson.md) | Once, and not repeated | Fixed by a4fe2285 |
| [A reload during a short stop of all nodes splits the lesson](bugs/reload-in-a-short-stop-splits-a-lesson.md) | 4 of 6, and 0 of 6 with no reload | Open |
| [A repeat of `recording.ready` has a later time](bugs/recording-ready-repeats-with-a-later-time.md) | In five rounds | Open |

## The rounds

Media was thin, at up to 10 or 15% loss. A recorder was also killed or paused about every 25 s. The host stole 6% at most.

| Build | Nodes | Faults | Clients |
| --- | --- | --- | --- |
| b3e0ca5a | 3 | 13: kills, a pause, cuts, old and empty disks | 1,367 |
| b3e0ca5a | 6 in 3 zones | 16, many of a whole zone, with forgets and drains | 1,137 |
| b3e0ca5a | 3 | 13, of which four took all nodes or the quorum | 1,222 |
| b3e0ca5a | 5 | 9, most of two nodes at once | 1,110 |
| 71988638, twice | 3 | 29 cuts, with ten recorded lessons at a time | 2,111 |
| ac4f5863 | 3 | 14: kills, pauses, a cut, empty disks, forgets, drains | 1,252 |
| **a4fe2285** | 3 | 15: kills, a pause, cuts, old and empty disks | 1,148 |
| **a4fe2285** | 4 | 10: kills, stops, a pause, cuts, a flap, an empty disk | 761 |

Two more rounds, on ac4f5863, have no verdict and are not counted. The tester ran other scripts on their cores, and the host stole 17 and 19%. They had 82 refusals as `full`, 33 streams with a gap over 3 s, and a recorded voice with one.
One resend there was 8 bytes over the checker's budget. That client's link had been down while it earned tokens, where the checker cannot see what the relay sends.

## The promises

| Promise | Cases on earlier builds | Wrong | On a4fe2285 | Wrong |
| --- | --- | --- | --- | --- |
| 1: frames are identical | 3,992,285 | 0 | 947,868 | 0 |
| 2: budget, for each resend on UDP | 17,838 | 0 | 6,880 | 0 |
| 3: age, on UDP | 14,784 | 0 | 5,118 | 0 |
| 4: calls are linearizable; reads show acknowledged changes | 94,558; 66,596 | 0 | 29,074; 20,000 | 0 |
| 4: a change ends soon after its fault | 10,095 | 0 | 2,719 | 0 |
| 4: removals; revoked tokens | 6,072; 386 | 0 | 1,282; 94 | 0 |
| 5: no gap over 3 s in a stream | 16,638 | 0 | 3,925 | 0 |
| 5: a keyframe first; nothing stale | 18,063; 3,992,285 | 0 | 4,188; 947,868 | 0 |
| Nobody is wrongly refused; a node is ready again | 6,738; 94 | 0 | 1,488; 25 | 0 |
| Mutes; waiting; hours and ends; `needs_tutor` | 7,542; 12,598; 15,508; 32 | 0 | 1,735; 2,894; 3,260; 12 | 0 |
| A tutor's controls; rosters | 700; 3,209 | 0 | 185; 915 | 0 |
| Messages: once and in order; same bytes, for those named; none for the barred | 285,929; 285,929; 285,929 | 0 | 66,510; 66,510; 66,510 | 0 |
| Messages: a confirmed one has come; none is lost | 235,681; 27,748 | 0 | 55,685; 9,054 | 0 |
| Bills: presence is billed; absence is not; waiting is not | 6,738; 3,855; 3,912 | 0 | 1,488; 925; 925 | 0 |
| Bills: no visits overlap, and a short gap ends none | 1,824 | 24 | 410 | 0 |
| Events, attendance and the list of lessons match the bills | 2,355; 2,027; 680 | 0 | 560; 483; 166 | 0 |
| Events have their `metadata`; an ID has one body | 3,654; 18,122 | 14 | 770; 4,686 | 2 |
| Recordings: files have whole frames; a track has no long gap | 54,149; 1,892 | 0 | 8,779; 370 | 0 |
| Recordings: a track is under its room, member and lesson | 2,084 | 5 | 414 | 0 |
| Recordings: nothing before the notice; nor muted, waiting or switched off | 2,084; 2,304 | 0 | 414; 480 | 0 |
| `recording.ready` comes; the take is then whole; the manifest lists real files | 289; 345; 179 | 0 | 57; 69; 33 | 0 |
| Erasures end; frames are gone; so are reports; so is the name | 143; 962; 658; 48 | 0 | 32; 110; 62; 2 | 15 |
| Those who were not erased keep their reports | 964 | 0 | 188 | 0 |

The 24 wrong visits are three of the double bill, and 21 splits at two stops of all nodes. The five wrong tracks are the one stale claim, and the wrong bodies are the repeats of `recording.ready`.
The erasures that did not end waited for a relay's disk that the round had emptied. [The manual](../docs/erasures.md#holders) says to forget such a holder, which the load does not do. So their files were not judged.
A gauge of stored events was once above zero 3 s after the last deletion. The store had none.

A trial round had [a gap of 15 s split a visit in three](bugs/gap-in-a-failover.md). There the relay failed near the gap's end, and not at its start.

A record with planted faults tripped 59 of the 62 checks. It left two with no cases: that someone who waits is hidden, and is not recorded.
It did not trip the check that a visit is `estimated` only near a fault.

## The audit

Each new seed ran once, on three cores. No round had a violation but those of two open bugs, and no inconclusive one had any. Those were stalls of the audit itself.

| Build | Seeds | Passed | Inconclusive | Failed |
| --- | --- | --- | --- | --- |
| ac4f5863 | 880701 to 880707 | 2 | 2 | 880704 by [`freezes`](bugs/long-freeze-on-a-sound-relay.md); 880705 and 880706 by [`unrepaired`](bugs/small-budget-resumes-late.md) |
| **a4fe2285** | 880721 to 880726 | 3 | 2 | 880726 by `unrepaired` |

On a4fe2285 it judged 2,008,046 packets, 237,138 resends, 36,153 reads and 1,682 feeds. The next seed of each row was stopped for lack of time.

## Not checked

- The exact count of late NACKs, and budget and age on TURN.
- A recorder's takeover within 2 s. A recorded gap could be 3 s long, or 8 s beside a recorder's fault.
- A client that withholds the notice of a recording, since the Go client always confirms it.
- Exports, links, expiry, S3, a move of the archive, webhooks' signatures, and the limits and most error codes of messages.
- Assistants, screens, browsers, WHIP, upgrades, regions, an external etcd, wrong clocks and a loss of power. Only the audit has restores.
- Full bit rates, links with a cap, pacing, a storm of 600 subscribers, and scale.
