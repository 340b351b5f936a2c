# An export ended with 15 s of black

**State:** fixed.

**Found by:** two model testers of the example.

**How it showed:** a lesson of 32 s gave an export of 47.5 s. One of 11 s had a recording of 26.7 s, whether its members pressed Leave or closed their pages.

**Cause:** a lesson waits 15 s for its members to return, and its recorder stays. The export was as long as the recording.

**Fix:** an export leaves out the end in which every track is `absent`. A mute, a still screen or lost time at the end stays in.

**Test:** `TestAnExportEndsWhenTheLastMemberHasLeft`.

**Cost:** an export can be shorter than the manifest's `length_ms`. If the recorder loses its relay or dies in those 15 s, the time before that stays in.

**What failed:** a shorter manifest was ruled out by reading. It must span the whole take.
