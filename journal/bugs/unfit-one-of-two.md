# In a cluster of two, a relay that could not carry lessons stayed ready, and took them

**State.** Fixed. A node of 4f52032 or earlier with another `token.key` stays ready until it is upgraded.

**Found by.** The model that built [the check of media ports](unfit-node-takes-lessons.md), as a gap in it.

**How it showed.** With its media port blocked, one relay of two stayed fit. 6 of 8 joins, which asked it first, had no media after 10 s. With another `token.key`, a join failed if its room was on the relay that had not signed its token: 1 of 8 did in one run.

**Cause.** A witness is believed only if it reaches a third relay's port, and keys went by the majority alone.

**Fix.** For the port, [clients are the witnesses](port-closed-to-clients.md), which needs no third node. For the key, the registry names the keys that the cluster has been using, and they win a tie.
That word follows each rotation. Other keys replace it once they lead and every node is heard, or after a minute of leading. If it names nobody's, the node that has run longest decides.

**Test.** `TestTheUnfitOneOfTwoRelaysTakesNoLessons`, `TestTheOneOfTwoRelaysWithAnotherTokenKeyTakesNoLessons`, `TestTheKeysInUseWinThroughARestartUntilAllNodesHaveOthers` and `TestOfNodesThatAllHaveDifferentKeysTheFirstStaysReady` in `internal/node`, and `keys_in_use_test.go` in `internal/control/cluster/plan`.
On two real nodes with one's port closed, no join of 160 failed, and that relay was unfit within 14 s. With other keys, only the odd one was unready, through a restart of either and beside a sound 4f52032. Through three rotations both were ready, also beside 4f52032 and bcdecc3.

**Cost.** For the port, as for that rule. For the key, one field in a relay's entry, written once for each rotation. The loser of a tie stays unfit while the winner is down, until it is restarted or that one is forgotten.
If it is restarted and runs alone for a minute, its keys become the cluster's. So do those of an upgraded node beside one whose release names no keys.

**What failed.** Nothing was built in vain. Letting the node that started later always yield would make the sound one yield after its own restart, and then refuse for good the tokens that it had signed. Letting the oldest keys win would let a node that was off for weeks bring back a leaked one.
