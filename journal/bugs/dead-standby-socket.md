# A socket with the standby that had died in silence spoilt the next failover

**State:** fixed.

**Found by:** a model-run outside test of the clients.

**How it showed:** a NAT dropped a client's TCP connections. The owner's was replaced, and the lesson went on. At the next crash a video came back only after 5.3 s, a share showed as an empty tile for 5.7 s, and `OnPeople` named a removed member for 5 s.

**Cause:** only the owner's socket was checked for silence. The standby ignored the owner's word on the client's state and views once its own socket had said any, however long ago. The Go client showed that socket's last roster.

**Fix:** on a standby the word that arrived last holds, by whichever way (`internal/control/signal/said.go`). That serves released clients too. A client replaces the standby's socket along with a silent owner's, and after a minute of its own silence. A new owner's socket gets 2 s to bring the route, and the Go client shows its roster only after that route.

**Test:** `TestOnAStandbyTheReportThatArrivedLastHolds` in `internal/control/lesson`, and `sockets.txt` in `internal/client/failover/testdata`.

**Cost:** one more dial, and one read of the store, for each owner's socket that falls silent.

**What failed:** taking the owner's word whenever it changes was considered. The owner's word can be the older one, and would hold for good if the owner died just then.
