# Without a quorum, a member who drops out cannot return to a running lesson

**State:** open.

**Found by:** a model-run outside test, with 12 nodes and no quorum for 60 s.

**How it showed:** after a 6 s outage of their own link, 23 of 23 members stayed silent for 46 s more. All 22 reloads took about 52 s. Their relays were healthy.

**Cause:** a client gives up its connection after 4 s of silence, and an owner admits nobody without a write, even a client that the record lists.

**Fix:** none yet. A client could keep its connection until it is replaced. For a reload, the owner would have to admit without the store, and a cut-off former owner cannot tell that it is one. That needs the model of ownership first.

**Test:** `TestAMemberWhoseLinkDropsWhileTheStoreIsDownComesBack` in `internal/control/cluster/sim`, which is expected to fail.
