# Rationing shows a false "Reconnecting"

A model tester forced rationing on in a scratch build, and ran `dev` with real browsers on four busy cores. These are the times that the SDK's state became `reconnecting` with no fault.

| Case | Rationed | Normal |
| --- | --- | --- |
| Chromium alone, clean link, 35 s | 1 | not run |
| Chromium alone, `wifi8` | 7 in 22 s, and 1 in 35 s | 0 in 35 s, and 0 in 22 s |
| Two in Chromium with all devices off, `mobile15`, 60 s | 4 | 0 |
| The same pair while the second joined | 1 | 1 |
| Two with all devices off, clean link, 30 s | 1 in Chromium, 2 in Firefox | not run |

Each lasted 0.1 to 1.1 s. None came while media was arriving, and no room moved.

One comes about a second after a join to an empty room, or after the others' media stops, even with no loss. Its cause was not traced. A rationed relay sends keepalives 220 ms apart, and the SDK reports 600 ms of silence, so two lost in a row would explain some of the rest.
