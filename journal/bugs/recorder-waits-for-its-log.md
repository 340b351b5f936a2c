# A recorder whose log is not read takes lessons and records none

**State:** open

**Found by:** A model tester, at a952c4fe.

**How it showed:** It recorded none of six new lessons. Twenty seconds after a sound recorder had started, none had a file (3 runs of 3). `brightrelay_lessons_unrecorded` rightly showed 6. With room in the pipe, all six were recorded.

**To repeat it:** Start `record` with its standard error on a pipe. Fill the pipe, and do not read it. Start recorded lessons, and then a second recorder.

**Cause,** by reading: `cmd/brightrelay/record.go` logs straight to standard error, without the `logqueue` that [nodes have](stalled-log.md). `Service.record` blocks on its first line, with the lesson noted as its own. `keepAsking` goes on claiming that lesson, and `start` drops each claim. By reading, a closed log ends the recorder with SIGPIPE.
