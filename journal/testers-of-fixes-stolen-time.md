# Testing the tests that allow for stolen time

A model that wrote none of them read every edit of an existing test since 7312fad7. They were made because CI's host steals up to 70% of the CPU.
Several of them passed a run that had missed its bound, and some gave their excuse on a host that steals nothing. The model mended both kinds. No fault of the product was found.

The rule is now in `web/test/lib/verdict.js` and `internal/lab/steal`. A check passes only by the wall's clock. A miss that steal can explain is a skipped test with its reason, and any other miss fails.
`web/test/verdict.test.js` guards that for the browsers' tests.

## Verdicts

| Edit | As it was found | Now |
| --- | --- | --- |
| `until` leaves steal out | Weaker. It also stretched the short limits of seven files, and such a wait passed. | A wait that needed the extra time has no verdict. |
| The 3 s in `failover`, `moves` and `still-screen` | Weaker. A resume of 5.1 s passed as 1.7 s. | No verdict. |
| `moves` times the sound on TURN in the page | Weaker on any host, since the eleven packets had no limit. | They have their 3 s again. With any steal, that miss has no verdict. |
| `still-screen` waits for two standbys, and turns its page at the move | Right for its bug, since a takeover after the hold shows nothing. Its clock is stricter. | Kept. It no longer has a fault just after a relay wakes. `moves` has that, with cameras. |
| `pages` allows a full link after 150 ms of steal | Weaker. Two checks were switched off, and passed. The new check of the cut's incidents is stricter. | Both are always made. After that much steal, a miss has no verdict. |
| `pages` has a token of 40 s in place of 15 | Weaker on any host. A renewal could take 40 s. | The page must hold a renewed token after 15 s. The token may still be valid in the outage, which the test never ruled out. |
| `silence` excuses a `reconnecting` beside a stop | Weaker. That passed, and so did a needless `connected` on any host. | Any event fails, or has no verdict beside a stop. The wait for six calm seconds is gone, since it only served that pass. |
| `clocks` takes off what the device lost | Weaker on any host. | The plain slip must hold. If only the corrected one does, and the steal covers the miss, there is no verdict. |
| `clocks` compares with the first connections | Weaker on any host, since a replaced one passed. | That fails, or has no verdict with steal. |
| `cover` allows thin rates in AV1 | Weaker on any host. | Only with steal, and with no verdict. |
| `cover` plays a stall again if the room moved | Weaker on any host. | Only with steal. The next stall is judged in full. |
| `cover` adds up its twins' readings, reads the active sender, and waits for a cover and a receiver | As strict about the 4 ms, and stricter about the sound's rate. The two encodings need not come within one second, which no doc promises. | Kept. |
| `standin` leaves out late frames, and counts audio by its own clock | Weaker on any host. An SDK that stutters would pass. | All frames are compared too, and a miss there has no verdict with steal. The lower bound on the gaps is judged only there, since the chosen frames came to 7.1 ms of the 8.0 allowed. |
| `withRunningTimeout` in `reach_test.go` | Weaker on any host. Beside goroutines that spin, 1 s lasted 2.4 s. | It adds no more than was stolen, and the same case lasts 1.03 s with no steal. A late join has no verdict. |
| The test of full disks | Weaker. Any late timer excused a move or a write, and refusals could come before their cause. | Each needs 80 ms of steal too, and has no verdict. |
| The test of years of attendance repeats its calls | Weaker on any host. It is stricter in reading every page. | A second try fails, or has no verdict after 0.5 s of steal. |
| The school's link skips if it was never calm and a tenth was stolen | It follows the rule. Its record of stalls only moved. | Kept. |
| `backlog_test.go`, `export_test.go`, `joins_test.go` | Stricter, the same, and the same. | Kept. |
| `tools/runtests` holds jobs back, and starts them in another order | It changes no verdict, and a job's timeout starts after the wait. | Kept. |
| Lip sync in `recording` (176cb0b2) † | As strict with no steal, and no miss passes. Once a third of one core's time is stolen, no miss has a verdict. Its reason is too few flashes, but it also excuses sound that is out of step by any amount, and a freeze that the manifest leaves out. | Unchanged. It is wider than its reason. |
| The 5 s in `recording` (f3d3d68f) † | As strict with no steal, and no miss passes. It takes off the steal of all ten seconds, also of those outside the gap. With 30% stolen, a loss of 8 s has no verdict. With half, nor has a track that is missing throughout. The manifest must still list the gap. | Unchanged. |
| A resume with over half stolen (35bf7fad) † | As strict with no steal, and no miss passes. One core's steal is enough. A resume of any length then has no verdict in `failover`, `moves` and `still-screen`. One that never comes still fails. | Unchanged. |
| The bench's set-up (35bf7fad) † | As strict with no steal, and no miss passes. With a third of all cores stolen, a start or a room's creation that hangs for good is skipped. Other errors fail, and so does a run that judges none of the twelve faults. The school's link only computes its share elsewhere. | Unchanged. `docs/testing.md` names only the half, and not this third or that of lip sync. |
| `standin` as mended, against 7312fad7 † | Not exactly as strict with no steal. The bounds are the same, but one recording became two or more. The audio's rate and the keyframe's size are medians, and of two the larger counts. So a recording with too little audio, which failed, can pass beside a good one. The wait is 180 s in place of 60. It is stricter in making two comparisons. | Unchanged. After 10 ms of steal on any core, an SDK that stutters or drops time from its audio has no verdict. Nor has a stand-in whose gaps are too even. |

† A second model gave these verdicts by reading, and changed no test. It ran only the linter and `verdict.test.js`, which passed.

The same model then gave the 5 s that a death may cost in `recording.test.js` this rule, with the steal of the ten seconds that it measures.
It ran twice. Beside a linter and other browsers on its six cores it failed: a relay's death cost 5.9 s of video with 0.45 s stolen, and too few flashes were left to judge. That was not traced. Alone, with half of the CPU stolen, neither death had a verdict.

## Spoiled products

Steal was hidden from the test where the table says "none". Each case ran once.

| Spoiled | Steal | Result |
| --- | --- | --- |
| A death is noticed after 3.3 s | None | `moves` on TURN fails all three faults. |
| The same | The host's, 30 to 45% | No verdict on any of the three. They would have passed before. |
| A token is renewed only in its last 15 s | None | `pages` fails, at 27 s. |
| The SDK says `reconnecting` once, for no reason | None | `silence` fails. |
| The SDK's noticeable silence is 90 ms in place of 600 | None | **`silence` passed.** Why was not traced. |

`clocks`, `cover`, `standin`, `still-screen`, `failover`, `recording` and the two tests of the store were judged by reading, and run only on the sound product. Nothing was run six times at once.

## What stays weaker

- On a host that always steals, a product that is a little too slow gets no verdict in run after run, and CI passes. Only a quiet machine judges it.
- A full link, a thin cover, a replaced connection or a move has no length to set against the steal. Little steal takes their verdict away.
- Go's tests and some of the browsers' checks add up the steal of all cores, which is more than one thread can lose.

After the second model's reading, `standin` again compares its first whole recording alone, and the manual names each share that takes a verdict away. Nobody checked those two changes.
