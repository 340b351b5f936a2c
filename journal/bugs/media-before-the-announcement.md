# After a takeover, streams seemed to start without a keyframe

**State.** Fixed.

**Found by.** `bench`, in 9 of 23 runs in which a full relay took over from a dead one. The one run with a witness had none, which suggested loss in the rig.

**Cause.** The protocol says that the announcement is the first packet of a takeover, and `bench` begins each stream's new start there. But the relay skipped its first announcement
if the client's sound had already come, and a busy shard reads that sound before it first ticks the room. The epoch then came with the next usual report,
16 to 66 ms into the video. Each stream had started on a keyframe. The relay broke the protocol, and not the promise to resume.

**How it was settled.** Three runs with a witness, at 494 to 600 streams on one core, with the tap's first packets logged. They had 0, 12 and 1 such streams, and the first two lost nothing in the rig.
In all 13 the keyframe came first, and the announcement after it. The witness cleared them as lost starts, which is why the earlier run showed none.

**Fix.** The first announcement always goes. The checker is unchanged. Three more such runs, at 524 to 600 streams, had none.

**Test.** `TestAnEpochIsAnnouncedAtOnceToAPeerWhoseSoundCameFirst` in `internal/media`.

**Wrong guesses.** That the pair's rings had lost the first packets, or that a full shard dropped a keyframe's first packet from its queue.
