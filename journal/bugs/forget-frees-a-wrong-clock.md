# Forgetting a dead node let a wrong clock decide

**State:** Fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** one node of three was 7 h fast, and another was dead. After `relays forget`, the fast one refused fresh tokens as expired: 10 of 16 people, in 3 of 3 runs.

**Cause:** the forgotten node's vote was dropped. Of two votes, a node takes its own.

**Fix:** if just one peer is left, the latest forgotten vote stays until another peer votes.

**Test:** `TestAForgottenPeerBreaksATieUntilAnotherVotes` in `internal/control/wallclock`.

**Cost:** none known. A node whose peers are all forgotten goes by its own clock, as before.

**What failed:** nothing was tried in vain.
