# A relay that is cut from its clients while it has a queue fails over late

**State.** Open. 57ca6be4 has it too, and a little worse.

**Found by.** A model, testing [relief](../relief.md) on `tools/rig/deep-queue`.

**How it shows.** One of six relays is offered 140% of what it can receive. After 4 s, with a queue of 1.4 to 1.9 s, it is silently cut from its clients both ways. The worst resumes were 2.2, 2.6, 3.2 and 4.3 s, and at 57ca6be4 3.2, 3.6 and 3.7 s.
The load generator kept time only in the runs of 2.6 s and of 57ca6be4's 3.2 s. With no queue the worst was 1.8 s.

**Cause.** By the code, and not traced: the relay goes on hearing its clients until the queue has drained, and only then calls itself deaf. Meanwhile it rations its probes, so few rooms complain. The resume is then late by about the queue's length.

**Not tried.** Standbys could believe the clients' own searches here. Those also come from the queue alone, and would empty a relay that is only full.

**Test.** None. The same case in `internal/control/cluster/sim` moved every room within 3 s.
