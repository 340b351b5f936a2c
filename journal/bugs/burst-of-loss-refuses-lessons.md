# A short burst of loss makes a sound cluster refuse lessons

**State.** Fixed for any number of bursts between the relays. Open for a second within a minute that meets most of their clients too. No release had it.

**Found by.** A model, testing the fix for [full networks with short queues](full-network-moves-rooms.md).

**How it showed.** Five real nodes carried 50 pairs, and 60 more came over 24 s. For 2 s, a tenth of the packets between the nodes were dropped. Of the 120 newcomers, 98 were told `full`: all who came in the next 20 s. At 2ed203ca all got in.

**Cause.** Loss that ended under rationing counted as proof of a full network. A burst ends by itself. Each relay then admitted only 85% of the load that it already had.

**Fix.** Loss that ends with no queue seen is taken for a burst, and the relay admits lessons again. A full network overflows again, and the second time within a minute is proof.
It also drops media. So that proof holds only if at least half of the relay's clients missed a packet meanwhile.

**Cost.** A full network with no queue at all overflows once more before it refuses a crowd. Joins still wait while a burst lasts. Where half of the clients lose packets anyway, they cannot speak against a full network.

**Test.** `TestABurstOfLossRefusesNobody` and `TestASecondBurstOfLossRefusesNobody` in `internal/control/cluster/sim`, and `TestAPeerIsLosingForTwoSecondsAfterItHasMissedAPacket` in `internal/media`.
`TestASecondBurstOfLossThatMeetsTheClientsTooRefusesNobody` is expected to fail.

**What failed.** Two rules for what is left, on paper. Demanding a queue would cure it, but a network that drops its excess with no queue would then never be found full.
Having since carried more than at the first overflow proves nothing, since the relay rations its packets for 5 s after it.
