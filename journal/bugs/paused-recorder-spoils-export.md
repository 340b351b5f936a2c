# A paused recorder's old roster blanks what its successor recorded

**State:** open

**Found by:** A model tester, at a952c4fe.

**How it showed:** The archive had every slide of a share of 26 s. The manifest called 14 s of it `muted`, and the export showed it for 9 to 12.5 s (2 runs of 2). If the paused recorder was killed, the export showed 26 s. The slides came from the Go client.

**To repeat it:** Run two recorders. Stop the one that has the lesson with SIGSTOP. Once the other has taken over, start to share still slides. Let the first go on after 30 s, and export.

**Cause,** by reading: `causeIn` in `recording/gaps.go` believes a state's roster before it looks at [`Paused`](paused-recorder-gap-cause.md), and `causeAt` ranks `muted` and `absent` highest. So each interval between two segments becomes a mute, in which the canvas hides the tile.
