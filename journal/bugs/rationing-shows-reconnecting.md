# Rationing shows a false "Reconnecting"

**State:** fixed

**Found by:** A model tester forced rationing on in a scratch build, and ran `dev` with real browsers on four busy cores. These are the times that the SDK's state became `reconnecting` with no fault.

| Case | Rationed | Normal |
| --- | --- | --- |
| Chromium alone, clean link, 35 s | 1 | not run |
| Chromium alone, `wifi8` | 7 in 22 s, and 1 in 35 s | 0 in 35 s, and 0 in 22 s |
| Two in Chromium with all devices off, `mobile15`, 60 s | 4 | 0 |
| The same pair while the second joined | 1 | 1 |
| Two with all devices off, clean link, 30 s | 1 in Chromium, 2 in Firefox | not run |

Each lasted 0.1 to 1.1 s. None came while media was arriving, and no room moved.

**Cause:** A rationed relay sends keepalives 220 ms apart, and the SDK reported 600 ms of silence, so two lost in a row were enough. By the code, the SDK also discounts bytes that follow a quiet reading within 500 ms of the control channel's use. With sparse keepalives that is all of them, which explains the cases with no loss.

**Fix:** While the roster shows nobody else sending, the state changes only after 2 s of silence. Failover itself keeps its times.

**Test:** `web/test/relays.test.js`: "a short silence interrupts only a lesson in which someone else sends". The table was not measured again.

**Cost:** Such a member learns of a real outage 1.4 s later.

**What failed:** Nothing.
