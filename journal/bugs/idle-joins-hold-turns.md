# Joins that never connected slowed all others

**State.** fixed

**Found by.** journal/join-crowds.md reasoned it, and a model-run outside test showed it.

**How it showed.** 240 members who joined every 3 s and never connected their media made an ordinary join take 2 s, on a relay that was 20% busy.

**Cause.** Each held one of a core's 128 turns for 3 s, though the relay was doing nothing for it.

**Fix.** A turn is for sharing the processors. So an admitted join keeps it only while the relay is crowded: handshakes wait for a worker, or under an eighth of the time is spare. That is looked at every 250 ms, which frees turns faster than the door lets joins in.

**Test.** `TestAJoinThatWaitsForItsClientKeepsItsTurnOnlyInACrowd`.

**Cost.** See journal/bugs/strangers-fill-a-port.md for the rush.

**What failed.** A shorter turn for all was rejected: in a real crowd the relay would again take in more than it finishes.
