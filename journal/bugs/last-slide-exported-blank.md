# A Go member's last slide is listed as lost, and is blank in the export

**State:** open

**Found by:** A model tester, at a952c4fe.

**How it showed:** With no fault, a slide stood for 45 s. The export showed it for 12.5 s, and the manifest listed 38 s as `loss` (2 runs of 2). With one more slide just before the end, both were right. With a single student it did not show, as repeated requests for keyframes kept frames coming.

**To repeat it:** In a recorded lesson of three Go clients, share one frame as a screen, and send it again only when a keyframe is asked for. End the lesson after 45 s, and export.

**Cause,** by reading: `history.gaps` in `recording/gaps.go` takes a time without frames for a still picture only if a segment follows it. `canvas.advance` hides a picture 5 s into a loss.
