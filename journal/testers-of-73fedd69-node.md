# A model tested the node's reloading, input, mutes and queues

A model that had not written them tested the fixes since 0.6, at 73fedd69. The nodes were unchanged processes with TLS, each in a network namespace, on four shared cores.

## What held

| Test | Cases | Result |
| --- | --- | --- |
| Two renewals of the nodes' authority under three lessons, then kills of the store's leader, one with an empty disk | 3 kills | Each node came back, and the longest silence was 0.32 s. |
| Unknown, misspelt and undecodable parameters on every route | 294 | All were refused. Three adjoining periods of attendance added up to the whole. |
| Failed changes of six kinds, with the store's leader and a follower paused, and then the Node.js client's read | 240 | None landed after the read. With a plain read, 4 of 24 did. |
| The same with `endLesson` | 32 | None landed. |
| A rolling upgrade from 0.6 under two lessons, and seven commands of 0.6 at a new node | 1 | The longest silence was 0.12 s. |
| A client with no `state`, muted around kills of each node and an upgrade | 6 rooms, twice | It stayed blocked, but for find 3. |
| Chat each 100 ms, a newcomer, and two deaths in a row among five nodes | 35 rooms | No earlier message reached it. The timing of the first bug was not shown on 0.6, so this is weak evidence. |
| Reports after the crash of a lone node, twice in a row, or of all three | 6 | Five were whole. One had another room's erasure just before the crash, and lost all 28 s. It said so, as the manual does. |
| 26,000 writes of 9 KB records, with one member away for 70 s | 1 | The members' heaps levelled at 245 to 310 MB, and the third caught up. |
| An upload in a throttled class, at 10% loss | 1 | No video packet was missing. Of 648 resends timed on the wire, the oldest was 238 ms. |
| The relay's own packets moved into that class and back | 1 | None of 283 resends was late. |
| A client whose RTCP is dropped, at 15% loss | 1 | Its loss was unknown from its second sample on. |

## Finds

Each fix has a test that failed without it.

| | What happened | Cause | Fix |
| --- | --- | --- | --- |
| 1 | `endLesson` lost its answer, and its repeat ended the *next* lesson. | Both API clients and the tutor's control took every `POST` for a token, and gave its tries no name. | They name it. By reading, a repeat that the room had forgotten also passed for one that changes nothing, if it ended a lesson or set `metadata`. It is now refused. |
| 2 | After one `putRoom` with an invalid ID, the Node.js client's `rooms()` failed for good. | Every refusal left a doubt, and the read that should settle it was refused too. | Only a try that may have reached the store leaves one. In both clients, `invalid` and `forbidden` end it. |
| 3 | A client with no `state` joined muted, the mute ended, and after its relay's restart it was heard. | The next relay dated a mute by its start alone. | It also counts one that ended in the stay. |
| 4 | A deleted line of `api.key` still worked while `recordings.key` had a bad line. | Three files were one value. | Each is loaded alone. |
| 5 | An expired `server.crt` replaced a valid one. | Nothing read its dates. | A valid certificate gives way only to another. |
| 6 | An authority after a byte order mark, or cut short, was left out, and the log said "reloaded". | Only chains were read with care. | One reader serves both. |
| 7 | By reading, nothing announced the end of a recorder's `link-cert`. | A recorder has no metrics. | Each node looks at `link-url` once a minute, which also covers a proxy's certificate. |
| 8 | A node of 0.6 answers 200 to `settle`, `from` and `until`, and ignores them. 2 of 24 removals landed after the read, and a month of 2020 had today's visits. | It is the older program. | An upgrade step. |

## The arguments for the assumptions

The model found no input in which [the twins](assumptions.md) differ, and each test that the page names exists. The five promises read as at 0.6.
Three assumptions about files and clocks stood under "Durability also needs", so that promise seems to rest on them, which it does not.
Of the four about bills, the one about snapshots is a choice, and no impossibility. Splitting every bill at a restart of all nodes would close it.

## The edited tests

Each is as strict as before, or stricter. The one for a client with no `state` was reversed on purpose. The deleted ones were expected to fail, and either pass now or needed a client of 0.5.
Six fixes were spoiled in a scratch copy, and five failed a test. Nothing noticed a class that stayed ignored while the socket's own packets waited, so that now has a test.
The audit's members now claim to have heeded every mute, so the audit does not check that a source stays blocked after one. It did not before either.

## Leads

- A class that holds one viewer's packets stops repair for everyone on that socket: 30 to 38% of the others' video was missing, against 37% on 0.6. Only evidence for each destination could cure it. The manual states the limit.
- A client without `denials` that is muted and unmuted within 2 s before its join stays blocked until it sends a `state`, since the counts have whole seconds.
- A session's first sample without reports still counts as 0% loss.
- By reading, the gauge of `store-ca` keeps a retired authority until the next handshake.
- Not run: old Chromium, a bucket, an external etcd beyond the earlier scripts, and `prio`, which this kernel refused.
