# Drained relays handed lessons back to a relay that clients could not reach

**State:** Fixed.

**Found by:** a model-run outside test of [the fix that lets drained relays stand by](crash-beside-drained-relays.md).

**How it showed:** two of three relays were drained, and the third was cut from its clients. The lessons moved in 0.5 s, and 3.7 s later all 11 people fell silent until the cut ended (3 of 3 runs; 0 of 2 with one relay drained).

**Cause:** a standby took a room from a drained, unfit or starved owner after 3 s, whatever it knew of the clients. So any drain could hand a lesson to a relay with a closed port.

**Fix:** the standby waits for each client that has tried it in vain, until that one connects or leaves. If other rooms' clients have lately missed it, it first probes the room's own, as evening out does. Only a stopping owner's rooms move regardless, after 8 s. Meanwhile that owner lets drained relays stand by, if its clients reach no other.

**Test:** `TestADrainWaitsUntilTheClientsReachTheOtherRelay` in `internal/node`, and in `internal/control/cluster/plan` those of `unreached_test.go` and `TestDrainedRelaysStandByForAStoppingOwnerWhoseClientsReachNoOther`. In the outside test's script each room now moves once after the cut, and no promise is broken.

**Cost:** one member who reaches no standby keeps their room on a drained relay, and a stopping one for 8 s in place of 3. So does one whose link has died, until the owner gives them up. A starved owner's room still moves once two members are ready.

**What failed:** nothing was built in vain. Going only by the relay's last loss of rooms would have handed them back once that was a minute old. A cut that begins in the 8 s before a drain's move is still not known in time.
