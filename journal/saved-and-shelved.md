# What was saved of the work that never landed

## The problem

Two hand-ins after f56a07b1 were refused, each for one unsteady test. Their result was recovered as one tree, without its commits: 732 files, and 22,000 new lines.
Meanwhile f56a07b1 had been released as 0.7, and the next release was to add no feature. So the hashes that entries of that time name, such as 518e45d0, a4fe2285 and 282e6db1, are not in this history.

| Option | Verdict |
| --- | --- |
| Start from f56a07b1, and list what is lost | It throws away fixes of lost messages, double bills and false groups. |
| Pick the fixes out of the tree | Over 500 files, with no commits to say what belongs together. |
| **Commit the tree, and take the features out hunk by hunk** | Chosen. The features touch about 190 files, and the compiler finds what is left. |

## Saved

All of the fixes and the speed work, which the changelog lists. The larger ones have their entries: [a relay's intake](intake.md), [overloaded links](overload.md), [hitches](hitches.md), [lulls](lulls.md),
[late sound](late-sound.md), [exports](export-speed.md), [reads beside successions](reads-beside-successions.md) and [watches](resuming-a-watch.md).

## Shelved

The patches apply to 376620da, in this order. The later ones need the earlier ones.

| Patch | What it has | Its entries |
| --- | --- | --- |
| [feature-document-camera](variants/feature-document-camera.patch) | `setDocument`, and its permission | [Design](document-camera.md); its bugs [under loss](variants/paper-stalls-under-loss.md) and [in an upgrade](variants/paper-on-an-older-relay.md) |
| [feature-dedicated-cores](variants/feature-dedicated-cores.patch) | The setting `dedicated-cores` | [Design](dedicated-cores.md) |
| [feature-h264](variants/feature-h264.patch) | H.264 in the relay, both clients and recordings | [Design](h264.md) |
| [feature-test-call](variants/feature-test-call.patch) | `/check`, the operator's filter of rooms, and a chat that outlasts a reload | [Design](test-calls.md) |
| [feature-whip](variants/feature-whip.patch) | WHIP, and the Go client's `SkipPackets`, `SetCaptureTime` and `TrackState` | [Design](whip.md); its bugs [at the start](variants/gstreamer-never-nominates.md), [when behind](variants/source-that-fell-behind.md) and [far behind](variants/late-source-misdated.md) |

A few stray lines of each feature went out with a later one, so only all five together are sure to build.

## What the release had changed

That work had treated cluster version 4 as unreleased. One fault of that kind showed while the features came out: the SDK took a relay's silence to mean that it [cannot carry a tab's sound](bugs/tab-sound-before-version-4.md), and 0.7 is silent.
A model then tested the upgrade from 0.7 for an hour.
