# A room whose webhooks hung held up other rooms' for 15 s and more

**State:** fixed. It came with [the window](../webhook-window.md), and was never released. No event was lost.

**Found by:** a model tester, with the real sender in virtual time.

**How it showed:** five hanging `member.joined` of one room kept every other room's waiting until they timed out. With a lesson a second, of which 30% hung, the others' events took up to 25 s. Before the window it was 20 ms.

**Cause:** the window starts at four, and one event of each type could pass it. The hanging room took that pass too, and kept it even after a later answer had shown that it only hung.

**Fix:** an event that passes behind others of its room leaves the pass to another room. A pass is free once its request is overtaken. For a minute after a quick answer has overtaken a request by 1 s, eight of each type may pass, failures or not. The 25 s is now 20 ms.

**Test:** `TestARoomWhoseRequestsHaveJustBegunToHangHoldsUpNoOther` and `TestOnceSomeRoomsAreSeenToHangARowOfThemHoldsUpNoOther` in `internal/egress/webhook`.

**Cost:** in `BenchmarkTurnOfTheHour` with 40 nodes, one worker takes 2.4 to 2.5 times the limit for a burst of 500, where it took 2.0. The smallest backends' queues are up to 30% longer. Other times changed by 6% at most. These are single runs.

**What failed:** more passes alone made the 25 s into 75, since a type whose last try had failed still got none.

**What is left:** [rooms that begin to hang at once](rooms-that-hang-at-once-pass-for-a-queue.md).
