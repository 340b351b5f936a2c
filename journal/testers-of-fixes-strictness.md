# A test of the fixes to capture times, eased checks and the test runner

A model tester, who had written none of them, read the changes since a952c4fe and ran them on four cores.

## Found and fixed

- [Sound was held back from Go programs, and could be lost](bugs/live-sound-held-back.md).
- [A fast microphone was exported early](bugs/fast-microphone-exported-early.md).
- A test in `moves.test.js` had switched preparing off after a failure. The product was right: a join closes a lobby's connection that is not yet up. Lobbies prepare again, and only such a connection is left out of the count. The test passed with the click forced before that connection was up, and after.

The first two were shown by tests of their packages, not with separate processes.

## What held

- Speech from a stall or a queue is exported whole, and a lost slide is repaired, with a real browser.
- `tools/runtests` fails a job that fails, panics, hangs, exits early or cannot be built.
- The restored checks of a region's bursts, the longest freeze, lost reports and the audit's excuses pass.
- The new cases of `class`, `report`, `example`, `access` and `check` passed 2 to 6 runs each, while all their processes were paused for 0.3 to 2 s every few seconds.
- Browser tests that are marked as known bugs failed without failing their file.

## Leads

- The strict forms [that may fail](bugs/checks-not-proven-steady.md) guard nothing until their marks come off.
- `client/promptness_test.go` covers less than the tests that it replaces. It times the request for a ticket, and an unmute only where there is a control channel.
- In Node 20, a failed subtest of a test marked `knownBug` fails the run unless it is marked too. `Tolerate` excuses no panic and no data race.
- In a search, a late report counts for its whole gap, and those that queued behind it count again if they come 10 ms apart. So a proof can come a few turns early.
- A publisher whose send times stop with its timestamps, as in a short sleep, may be dated early for up to 40 s.
- With the cores overloaded so that a load test fell 7 s behind, three older tests in `client/moves_test.go` failed. So did the failover in `access.test.js`, which was also being paused, and saw no new picture for a minute. All passed without that load. The last one's cause was not traced.
