# A leave that reached another node left students together for 16 s

**State:** fixed

**Found by:** A model-run outside test of permissions and messages.

**How it showed:** A tutor's `POST /v1/signal` to a standby got 204, and under `needs_tutor` the students went on hearing each other.

**Cause:** Only that node's own lesson was told. The same held for a `leave` on a standby's socket alone. The owner also ignored a posted leave whose session had already ended.

**Fix:** Any node passes a leave on to the owner, and again each second from 3.5 s on while the room lists its client. A standby does so after half a second without a mirror that lacks the client. The owner needs no session to take it.

**Test:** `TestAStandbyForwardsOnlyALeaveThatTheOwnerHasMissed` and `TestStudentsReachEachOtherOnlyWithATutor` in `internal/control/lesson`.

**Cost:** One call between nodes for each posted leave, and one read if the node does not have the room. The owner hears up to 250 ms after the 204.

**What failed:** Nothing.
