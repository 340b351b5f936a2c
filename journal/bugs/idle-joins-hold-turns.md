# Joins that never connected slowed all others

**State.** fixed

**Found by.** journal/join-crowds.md reasoned it, and a model-run outside test showed it.

**How it showed.** 240 members who joined every 3 s and never connected their media made an ordinary join take 2 s, on a relay that was 20% busy.

**Cause.** Each held one of a core's 128 turns for 3 s, though the relay was doing nothing for it.

**Fix.** A turn is for sharing the processors. So an admitted join keeps it only while the relay is crowded: handshakes wait for a worker, or under an eighth of the time is spare. That is looked at every 250 ms, which frees turns faster than the door lets joins in.

**Test.** `TestAJoinThatWaitsForItsClientKeepsItsTurnOnlyInACrowd`.

**Cost.** None seen in a rush. 600 people joined one core within a second, on links with 15% loss, in `bench` on a shared machine. On three seeds no join failed, before or after. The join's p99 was 5.7, 7.7 and 8.1 s, against 5.7, 8.4 and 10.3 s on ce391a4. In its slow spells the core refused 0, 112 and 2 people as `full`, against 0, 164 and 52, and `bench` failed those runs on both builds. With 2,000 people on clean links, which is more than the core carries, it admitted 1,308 against 1,584 (one run each, so noise is not ruled out). The script's ordinary joins take 18 ms.

**What failed.** A shorter turn for all was rejected: in a real crowd the relay would again take in more than it finishes.
