# `RoomsWaitForARelay` advised a command that is refused

**State.** Fixed.

**Found by.** [A model tester](../testers-of-8d1ad12d-operator.md), in 2 runs of 2. Two earlier ones had read it in the rules.

**How it showed.** A relay was killed with its clients, and a removal stayed `pending`. The alert's `relays forget NAME` got `relay_awaited`. The refusal did print the right command.

**Cause.** The command needs `--started` whenever a room waits, which is just when the alert fires. The alert's text lacked it.

**Fix.** The text has the flag, and says where its value is listed.

**Test.** "changes wait for a relay" in `deploy/alerts_test.yaml`, which had expected the wrong text. It compares only text. The advised command was run on real nodes.

**Cost.** None.

**What failed.** Nothing.
