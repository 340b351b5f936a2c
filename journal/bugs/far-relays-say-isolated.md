# Between far regions, sound owners said that they had lost the store

**State:** fixed.

**Found by:** a model, by reading. A model tester showed it on real nodes.

**How it showed:** three nodes were 220 ms apart, with no fault. Two of them told their members `isolated` 8 and 10 times in 40 s. Joins there took up to 4.6 s. 2ed203ca does the same.

**Cause:** a relay was isolated after 800 ms with no answer from the store. It waits 400 ms between probes, and a read through a follower takes up to four round trips.

**Fix:** that time follows the distance between the regions, up to 1.5 s. It can be no longer, since a message's audience is fixed after 2 s.
Where one read may outlast that, from round trips of 250 ms, the next probe leaves after 400 ms whether or not the last has been answered.

**Test:** `TestARelayIsNotIsolatedWhileItReadsThroughAFarFollower` in `internal/control/cluster/plan`. `TestOnlyAFarStoreIsProbedAgainBeforeItHasAnswered` in `internal/control/cluster`.
At 220 ms, in one run on real nodes nobody was told, and joins took 2.4 s at most. One of two runs of 2ed203ca was as quiet, so that run alone proves little.
At 340 ms, with each node making a room a second, the longest time without an answer fell from 1.06 s to 0.67 s when probes overlapped. Neither of those two runs said `isolated`.

**Cost:** between regions over 75 ms apart, an owner notices a lost quorum up to 0.7 s later. Past 250 ms, a relay has up to five probes under way.

**What failed:** nothing. A new store took 20 to 30 s to start at 340 ms, and 45 s or more at 400 ms, with and without the overlap.
