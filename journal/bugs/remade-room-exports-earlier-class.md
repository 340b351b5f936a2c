# A room's export shows the people of a deleted room with the same ID

**State:** open

**Found by:** A model tester, at a952c4fe.

**How it showed:** Each room had its own `recording.ready`, but the archive listed one recording. The export for the second child showed the first for 6 to 9.5 s (2 runs of 2). With another ID it did not. The manual does say that ten minutes separate recordings, but not that this spans a deletion.

**To repeat it:** Record a lesson, delete its room, and wait for `recording.ready`. Within ten minutes, do the same under that ID with other members. Export the latest recording.

**Cause,** by reading: `ReadManifest` in `recording/manifest.go` groups sessions by time alone. A session does not hold its room's identity.
