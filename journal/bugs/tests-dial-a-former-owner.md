# Tests of faults failed in their set-up on a crowded machine

**State.** Fixed, in the tests.

**Found by.** A full run of the tests beside other load, and once more in a model's own run.

**How it showed.** Two tests in `internal/node` gave up after 45 s with "this member joins too often".

**Cause.** In the run whose logs were kept, a standby had found the owner dead 3 s after a dozen clusters had started at once, and took the room. The set-up went on dialling the former owner every 20 ms, and the limit on joins hid that node's real answer. The machine's load was about twice its cores. What the owner waited for was not traced.

**Fix.** The set-up reads the room again after any refusal, and logs the refusal. No assertion changed. The package now runs one cluster for three cores, where it ran one for each. It had also nearly used up the blocks of ports, taking 32 ports for each address.

**Test.** The tests that use `startLesson`.

**Cost.** None.

In one run on starved cores, a removal was acknowledged just after the test had sent its owner SIGSTOP. A model-run tester could not repeat that in 344 removals. It measured up to 124 ms until all of a process's threads had stopped, so the owner may well have applied the removal. That is a guess.
