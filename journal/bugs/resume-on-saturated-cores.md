# The browsers' failover test misses its 3 s on two busy cores

**State:** open

**Found by:** The project's browser tests, held to two cores of a loaded machine.

**How it showed:** In "failover in Chromium on mobile15", 5 of 14 resumes took over 3 s, and up to 9.6 s. A later `make test` on two cores, on 1fc6ab4, saw 6.5 to 15.4 s. On five cores of that machine, or on all 32, they took 0.5 to 0.75 s.

**Cause:** Two tabs, three nodes and the link emulator leave two such cores no idle time, even before the fault. The browser takes about two thirds. Which step of the resume then waits was not traced.

**Fix:** None. The test's bound and load are unchanged.

**Test:** `web/test/resume.test.js`, under `taskset` with two cores. Its bound is marked as expected to fail on fewer than four cores, and must hold on more.

**Cost:** None.

**What failed:** Chromium's still camera at 5 frames a second was no help: 11 of 12 resumes missed, while the machine was busier still.
