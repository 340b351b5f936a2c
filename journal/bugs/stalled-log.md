# A stalled log stopped restarts, drains and SIGTERM

**State.** Fixed.

**Found by.** A model-run outside test that started from public bug reports.

**How it showed.** With the pipe full, the store's member was not started again, and the node still had its rooms 45 s after SIGTERM.

**Cause.** The logger wrote in its caller's goroutine, at times under a lock.

**Fix.** Lines go through a queue of 8,192 that drops and counts. The program's last error does too, or a failed node could not end.

**Test.** `TestANodeStartsAndEndsWhateverItsLogsReaderDoes` in `internal/lab/control`, and `internal/platform/logqueue`.

**Cost.** Lines that are still queued at a crash are lost. A stalled log adds up to 2 s to the end.

**What failed.** The first test put a FIFO in place of the harness's log, and hung with the fix: the harness copies through a pipe of its own, and waits for that.
