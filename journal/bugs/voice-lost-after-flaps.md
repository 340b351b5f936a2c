# A direct client lacked a voice 25 s after the faults had ended

**State:** open, and not traced. It was seen twice and no record was kept, so no test plays it.

**Found by:** the audit, in seed 740122 on 4f52032.

**How it showed:** `room4/m2 (lacks a voice; the owner last spoke at 64.8s)`, at 66.7 s. The wait had begun after a flapping `drop * R` with `chg`, or after the `remake` that follows it.
One replay passed, and so did the first half of the script on 30 seeds. On 028fd79, seed 750003 had the same message for room1/m2 and room1/m3. Whether those are direct clients was not checked.

**Cause:** unknown. In that lesson m1 and m2 are [direct clients](../../docs/protocol.md#direct-sessions-with-the-standby). The message says that m2 had media connections with the owner and the standby,
that its socket was alive 1.9 s before, and that nobody else lacked anything at that look. There are two guesses:

1. **An offer was held up by TCP's back-off.** A direct client has one socket to get it on. Seed 740301 of `nodes 3 3; whole; budget; w 1; whole; side R bbbb; cut R *; w 6; rejoin; w 12; heal; unside; ready` looks like that:
   after a cut of 18 s, both direct clients played nothing of m3's new connection in the 11 s until the round ended. But `whole` excuses a socket that is silent for 3 s, and m2's was not.
2. **SRTP's rollover count was lost in the audit's tap.** The tap reports a packet as arrived, and then hides it from pion if no offer has named its SSRC. The audit's sound wraps its numbers after 6 to 46 s.
   If that passed before the offer came, pion could decrypt nothing more, and the relay would take all for delivered. But in eight kept records, no sound came a second before it was first played.

A record tells them apart: only in the second does the voice reach the tap.

**Fix:** none.

**Test:** the audit's `recovery` check. Play it with `--keep`, or keep the directory that a failed round names.

**Cost:** none.

**What failed:** one round in which everyone lost TCP for 22 s while someone joined. It became whole.
