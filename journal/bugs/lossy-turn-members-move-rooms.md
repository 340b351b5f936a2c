# Lossy members on TURN moved a room off a sound relay

**State:** fixed, but for a rarer move in the first seconds of heavy loss. It came with [the rule for flaps on TURN](short-flaps.md#where-every-member-is-on-turn), and was in no release.

**Found by:** a model tester of that rule.

**How it showed:** three classes of four Go clients on TURN lost 15%, in bursts of 60 ms, at a round trip of 120 ms. No relay had a fault. Rooms moved 3 times in 150 s. A class of four Chromiums moved once in 40 s, at 8% and 200 ms.

**Cause:** a lossy link stalls each of its TCP connections often. Now and then two members' stalls all miss the standby's connection for a second, which was the proof. The rule forgot a stall of the standby's connection at once.

**Fix:** a standby remembers such a stall for a minute. Meanwhile that member needs two seconds of stalls with the owner alone.

**Test:** `TestLossyMembersOnTURNMustStallForLongerToMoveARoom` in `internal/control/lesson`. Its case of a loss that has just begun is expected to fail: a standby probes only in the owner's silences, so it has seen no stall of its own yet. On real nodes the three classes did not move in 150 s.

**Cost:** a flap is proven about 1.3 s later, by the rule's arithmetic, for members on TURN whose own links have stalled within a minute. That misses the 3 s.

**What failed:** the standbys' inputs from 15 minutes of lossy rooms were recorded and replayed. The first rule made 11 false proofs, and this one makes 1. Asking that the owner miss all four members left 8. A memory of 10 s left 5, and one of 30 s left 2. Counting replies that come in a bunch as a stall lost 6 of 14 true proofs. This rule delays none of those.

No rule on a standby's present inputs can pass the open case. It begins with the very inputs for which `TestShortStallsOnTURNAddUpOnlyIfTwoMembersHaveThemWithTheOwnerAlone` demands a complaint. So the standby needs more evidence.

Four rules were compared on the real `Witness` with a rough model of TCP: 2,000 classes of four for 20 s, at 15% loss in bursts of 60 ms, or with a flap of 160 and 100 ms at the owner.

| Rule | False proofs under loss | Flaps proven in 2.5 s | The same, under loss |
| --- | --- | --- | --- |
| The present one | 378 | 800 | 967 |
| Three stalls, not two | 297 | 0 | 44 |
| Always two seconds | 12 | 0 | 0 |
| The two members' stalls begin within 100 ms | 91 | 800 | 623 |
| The standby goes on probing for 5 s after a silence, one probe at a time | 25 | 800 | 660 |

The last is the one to try on real nodes. None was kept: the model makes far more false proofs than real nodes did, and misses flaps that they proved, so it only ranks the rules.
