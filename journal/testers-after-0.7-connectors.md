# Tester 3: clients and connectors

This is a model's report on [the unlanded work](saved-and-shelved.md), before any fix. Its scripts are not in the project, and the promises' IDs are those of its own list. [The record of the fixes](fixes-after-0.7.md) says what became of each find.

A model ran these on commit d1aaae46, with `brightrelay dev` and extra gateways as unchanged, separate processes, each run in network and process namespaces of its own.
Run a script as root from a checkout, with `lib/` beside it. It builds the checkout unless `BRIGHTRELAY` names a program. It exits 0 if right, 1 if wrong and 3 with no verdict. `CONTROL=1` leaves the trigger out.
Causes come from reading, and no cure was tried.

## Finds

Each has a page and a script of its name. Each repeated, its control passed, and f56a07b1 has it too. In the Go client's finds, that means the release's nodes with the checkout's client.

| Name | What happens | Promise |
| --- | --- | --- |
| `go-cancelled-call-undoes-the-next` | In Go, a cancelled unmute lands after the same client's next change, and undoes an acknowledged mute. | A20, P14, G6 |
| `paused-gateway-ousts-an-assistant` | A paused gateway later joins for a socket that was given up. The live assistant gets a final `replaced`, and nobody takes its place. | N12, W7, W8 |
| `slow-receiver-drowns-in-repeats` | After one burst, a receiver with three times the needed capacity never catches up. Bills come up to four minutes late, and the backlog grows. Nothing was lost. | E20, loosely |
| `go-path-that-narrows-loses-all-video` | A Go member whose path stops passing large packets during a lesson loses all video, and never moves to TURN. | N23, W10 |
| `synthesizer-loses-words` | Speech that comes slowly and then fast loses 0.9 s of 4 s, and the program is told `spoken`. | W3 |
| `go-cancelled-join-leaves-a-ghost` | A cancelled Go `Join` makes the room's next message wait 20 s and fail. It is the Go twin of a known bug of the SDK. | M3, M7 |
| `metadata-grows-in-go` | The command refuses 1.6 KB of metadata as over 4 KiB, since it escapes HTML. Minor. | E13 |

## What held

- `held-go-storm.mjs`: eight Go members, a third on TURN, with stamped frames. Locks, the waiting room, mutes, views and reloads changed at random, and in the later runs roles and the tutor's presence too. Eight finished runs had about 600,000 frames and 1,000 confirmed messages, six of them with faults: kills, pauses, drains, cuts, resets, blocked or narrow UDP and 8% loss.
  No frame was broken, misnamed, undecodable or given to someone who may not have it. No confirmed message was lost or repeated. The narrow path led to the find above. Wrong dates are under the leads. Two complaints of order matched a flaw of the checker at a rejoin, which was mended.
- `held-api-clients.mjs`: 96 workers on both API clients, through proxies that lose answers, hold requests and copy them, while nodes were killed and paused. With 9,914 acknowledged changes, 410 failed ones and 6,579 reads, no read was wrong. A first run was wrong, and is the first lead.
- `held-paging.mjs`: 2,300 rooms were listed during changes. 130 lessons were paged, cut by period and compared with their bills. `verifyWebhook` accepted every request.
- `held-go-away.mjs`: after cuts of 6 and 100 s, Go members came back, or got the right error after an end, a removal or a deletion. A mute that came and went meanwhile left the microphone off. It prints its results for a reader to judge.
- `held-go-case.mjs`: keyframes of up to 1.2 MB arrived whole. A video came back after up to 66,000 packets of being off, small, hidden by the waiting room or without a tutor.
- `held-opus-kinds.mjs`: the gateway decoded 14 kinds of Opus, from 2.5 to 120 ms and in mono and stereo, with the right length and pitch. It too prints its results.
- `held-unmuted-assistant.mjs`: an answer given at the acknowledgement of an unmute was always heard.
- `held-path-that-narrows-in-chromium.mjs`: the SDK moved to TURN when it needed to.
- A listener's `captured` stayed right through pauses of its gateway of 3 and 14 s, a cut and a kill.
- About 85 odd values and URLs for the commands gave the right result or an error, but for the metadata and two leads below.

## Leads

Seen, but not followed up:

- With `waitMs: 0` or a negative `Wait`, a change has no name. A proxy's late copy on a new connection then undid later acknowledged changes, 30 times in one run. The manual's rule for duplicates excludes that case, and few proxies would do it. Sending the name always would close it. The held run copies only named calls.
- A Go member's `Captured` for video was 1.2 s late for about a second after a failover on a lossy link, and 3.5 s late behind a backlog. It was also wrong after the whole test process was frozen (W14).
- A video's `Follows` is true at the first keyframe after a mute.
- An assistant that speaks at the acknowledgement of an unmute loses its first 60 to 140 ms.
- `--may-publish` given twice keeps only the last. `rooms create --record off`, with no room, makes a recorded room named `off`.

From reading only:

- The Node.js client's 7 s cover a whole answer, so a large report or page of rooms never arrives over a slow link. Go goes on while bytes come.
- Neither API client tries another node after a proxy's 520 to 524 or its plain 429.
- A program that uploads a long answer over a slow link has its pongs stuck behind it, and would get `too_slow`.
- The gateway replaces half of a surrogate pair in a message's text in silence, where the SDK refuses it.

## Not run

Firefox, TURN over TLS or through a proxy, webhooks over HTTP/2 or with a failing type, the tutor's controls from a browser, Go's `VerifyWebhook`, and the `variants` tool on key and settings files.
