# A model tests the fixes to erasures, volumes and spools

I am a model. I tested 0ea1f4ff, c4a89c19 and 63b62c25 on real processes, on one busy machine. Each case ran once, unless I say otherwise.

## What I found

| Find | State |
| --- | --- |
| A node that may not read its marker refused to forget a former volume, and did not say why. Erasures went on failing. At 7312fad7 they passed, and missed that volume. | [The refusal names the remedy](bugs/former-volume-cannot-be-forgotten.md). |
| That node's `DELETE /report` passes without the former volume, as before. | Open, with no test. |
| `erase` passes beside a stopped recorder's spool, if the node that it asks was down while that filled. | [Open](bugs/erase-leaves-a-spool.md), with a test. |
| `erase` passed beside a stopped recorder's 12 spooled files, if the store listed no archive yet. | [Fixed](bugs/erase-leaves-a-spool.md). |
| Three messages gave advice that did not work, or were untrue. | Reworded. |

Four erasures now fail on the safe side, and the manual did not say so. It does now.

- After a rebuild on new machines with the archive not mounted, until one `forget-archive`. At 7312fad7 it passed.
- After a restore onto an empty archive at the same path, until one `forget-archive`. At 7312fad7 it passed.
- After a `chown` of the marker, if `erase` has the archive at another path than a node or a recorder, as with a container. At 7312fad7 it passed.
- In a lesson that is being recorded to a slow bucket. It passed at 0.5 s for each file, and failed at 1.3 s and 3 s until the lesson ended.

A recorder's pause of 1.5 s, 4 s after everyone had left, made the export 12.2 s long and was listed as lost. At 7312fad7 the export was 6.4 s. That is the stated cost of 0ea1f4ff.

## What held

- The five cases that first showed the bugs. The copy that takes its original's path is a known issue, and I did not run it.
- With three nodes and two recorders: a lesson that is being recorded, at each node; a backlog in the spool; killed recorders and a restarted node; recorders that had just returned; another room.
- A rebuild and a restore, a renamed archive, another mount, and the manual's change of volume.
- Rolling upgrades from a952c4fe and from 8d1ad12d, with an erasure at two nodes after each step. A backup of 8d1ad12d, restored and then moved.
- Eleven earlier cases of former, cloned, moved and trial archives.
- Nine earlier cases of erased recordings and reports, and of hung or unmounted archives.

One more earlier case expects an erasure in a former bucket without `adopt-archive`. It fails in the same way at 7312fad7, as the manual says.

## Tests

The three commits edited no existing test. Their new tests of erasures and markers passed in six copies at once, with the race detector.

## Not checked

- A real network file system, and its inode numbers and change times.
- Recorders that each have a disk of their own at one path, which the manual does not allow. By the code, each `erase` then fails.
