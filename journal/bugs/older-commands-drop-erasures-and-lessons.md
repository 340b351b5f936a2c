# The commands of 0.6 dropped erasures and lessons, and exited 0

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** Its `backup` replaced a whole file with one that had no erasures or holders, and an erased report came back. Its `restore` made two lessons one, and billed an assistant.

**Cause.** The node served any caller. A file's version rose only for jobs or a backlog.

**Fix.** This release's client names its version. A caller with the commands' agent and no version gets pages of version 2 once there is a job or the cluster has version 4. 0.6 then fails and keeps the earlier file, and 0.7 reads no version. This release's command refuses a node of 0.6 while any relay is newer. A file has version 3 once its cluster has had version 4.

**Test.** `TestTheBackupCommandOfVersion06FailsOnceItWouldLoseAnything`, `TestNoBackupComesFromANodeThatIsOlderThanAnother` and `TestVersion06RefusesTheBackupOfAClusterThatHasLessons`.

**Cost.** 0.6's message blames the node. A refusal with a true message would also stop 0.7's command, which sends the same request. No node takes part in 0.6's `backup --from-disk`, so that is not refused.
