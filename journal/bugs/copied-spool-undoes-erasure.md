# A spool that is copied brings back an erased recording

**State:** open

**Found by:** A model tester, at a952c4fe.

**How it showed:** `erase` exited 0, and the archive then got 22 or 23 of the room's files (2 runs of 2). After `cp -rp` it got none.

**To repeat it:** Take the archive away during a recorded lesson, end the lesson and stop the recorder. Bring the archive back, and erase the room. Copy the spool with `cp -r`, and start a recorder on the copy.

**Cause,** by reading: `Spool.move` in `archive/spool.go` compares the erasure's time with each file's time of modification. The time of capture is in the name.
