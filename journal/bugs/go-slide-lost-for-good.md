# A Go member's slide that is lost on the uplink is not repaired

**State:** fixed.

**Found by:** A model tester, at a952c4fe.

**How it showed:** The viewer still had the earlier slide 20 s later (2 runs of 2). With the same loss a second sooner, the slide came in 0.3 s. With a single student it came in 1.8 s, by a request for a keyframe.

**To repeat it:** In a lesson of three Go clients, share one frame as a screen, and answer each request for a keyframe. After 30 s, drop the publisher's UDP for 150 ms, and write the next slide meanwhile.

**Cause,** by reading: Only a later packet shows the relay a gap, and `internal/client/endpoint/send.go` sends none after a video's last frame. Viewers stop asking for keyframes after 5 s of silence (`checkStall`). Browsers repeat a still picture. The Go client does not, and its manual does not ask the program to.

**Fix:** once a video has sent nothing for 400 ms, the Go client resends its last packet at that interval until a receiver report covers it. The relay then sees the gap, and asks for the packets or for a keyframe.

**Test:** `TestAStillPicturesLastPacketIsResentUntilTheRelayReportsIt` in `internal/client/endpoint`.

**Cost:** up to three needless packets for each still picture. The stand-ins for browsers do not probe, so what is measured with them is unchanged.

**What failed:** nothing.
