# A closed log pipe turned one crash into the whole cluster's

**State.** Fixed.

**Found by.** A model-run outside test that started from public bug reports.

**How it showed.** The logs' readers had gone. One relay crashed, and both others died of SIGPIPE as they logged the takeover. 18 of 18 people were silent 25 s later.

**Cause.** Go ends a program that writes to a broken pipe on descriptor 2.

**Fix.** `internal/platform/logqueue` ignores SIGPIPE, and counts the lines that cannot be written.

**Test.** `TestANodeStartsAndEndsWhateverItsLogsReaderDoes` in `internal/lab/control`.

**Cost.** None.
