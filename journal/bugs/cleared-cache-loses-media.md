# After the cache directory is cleared, a recorder has no spool

**State:** open

**Found by:** A model tester, at a952c4fe.

**How it showed:** An archive's outage of 4 s cost 17 s of every track (2 runs of 2). With the cache left alone, it cost nothing.

**To repeat it:** Start a recorder with its default spool. Remove `brightrelay` from the user's cache directory while the spool is empty. In a recorded lesson, rename the archive's directory, and rename it back after 4 s.

**Cause,** by reading: `NewSpool` in `archive/spool.go` makes its folder once. `Put` then fails in `directory.check`, and the recorder leaves its lesson for 15 s. The log calls the missing spool "the archive".
