# A short test of the fixes to joins and TURN

A model tester had only about three minutes of runs, and found no bug.

## What held

- `web/test/delay.test.js` passed six copies at once on four busy cores. Sound started with a buffer of 80 ms in all 24 moves.
- All 66 joins in Chromium and Firefox used UDP, at up to 15% loss and with a page that stalled for 1.5 s. The links had no added delay, and each member was alone.
- By reading, the edited tests are as strict as before.

## Not checked

- A room that returns to its relay after 0.45 to 0.7 s, which broke [an earlier form of one fix](bugs/reuse-brings-back-delay.md).
- Keyframes for still slides and newcomers, plain TURN by address, old clients and a rolling upgrade.

## Leads, by reading

- `delay.test.js` does not wait for the sound's renewal. That came after 0.5 to 0.7 s, and the room's return after 3.6 s or more.
- The SDK's test of TURN needs `/v1/check`. A crowded relay or an expired token would look like unreachable TURN, and keep the member on poor UDP.
