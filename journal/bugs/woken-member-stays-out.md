# After one pause, a member of a quiet store stayed out of the quorum

**State:** fixed. No release had it. Nothing was lost.

**Found by:** a model that paused the store's leader for 3.5 to 7 s.

**How it showed:** that node's `/readyz` failed for 24 to 76 s, until something wrote to the store (6 of 7 pauses, and 2 of 3 in a second run).

**Cause:** a leader [repeats an append without its entries](full-links-stall-the-log.md) until the follower has answered for that place. etcd's peers keep the receiver that they were added with, and ours was set after that.
So an answer that came by a stream was not seen, and entries that were lost once were not sent again until there were new ones. The test of that rule had passed the answers in by hand.

**Fix:** the peers are added with a receiver that notes answers (`streamedRaft` in `internal/store/member/appends.go`). All were then ready within 1.2 s of 8 pauses in 8.

**Test:** `TestAnAnswerByAStreamLetsTheEntriesGoAgain` in `internal/store/member`, on etcd's real transport.

**Cost:** none.

**What failed:** nothing. Giving the streams the receiver of posted messages would be shorter, but that one drops a proposal after 200 ms, which a slow machine would feel.
