# A member lacked a voice 25 s after the faults had ended

**State:** fixed.

**Found by:** the audit, in seed 740122 on 4f52032 and seed 750003 on 028fd79.

**How it showed:** `room4/m2 (lacks a voice; the owner last spoke at 64.8s)`, at 66.7 s. No record was kept, and replays passed.
Seed 2 of `nodes 3 3; whole; side R ffbb; cut R *; w 18; unside; heal; whole` showed it at once. In its record, two voices reach the tap for 44 s and are never played.

**Cause:** a new owner sent a voice to members who were cut from it, and its sequence numbers wrapped during the cut. A receiver takes the first packet that it gets for one from before any wrap, so it could decrypt none.
Only a new connection cures that, and two mistakes kept the relay from asking for one:

1. **The audit's tap** sits ahead of the link, and so had the rollover count. It reported those packets as arrived, which no receiver would. This is what the audit saw.
2. **The relay** noticed only from transport-wide reports on other streams. A member who can decrypt nothing sends none, and none covers the audio of a client that declines those numbers. Such a member stayed silent for good.
   It takes a cut or an outage from a stream's first packet on that connection until its wrap.

**Fix:** the relay also goes by receiver reports. If a stream has wrapped, and they leave it out for 2 s with no other sign that it was ever decrypted, the client is told to reconnect.
For audio without transport-wide numbers that is 10 s. Firefox and Chromium named each voice within 5 s. The tap reports only what pion can decrypt.

**Test:** `TestALessonPlaysAfterACutThatTookEveryPacketBeforeTheWrap` in `internal/lab/edgecases`, and `TestAListenerWhoseReportsNeverNameAVoiceThatHasWrappedIsToldToReconnect` in `internal/media`.
With both fixes, seeds 2 and 3 of that script had four members lose the count. Each left that connection within 4 s of the cut's end.

**Cost:** a client that sends RTCP reports, but never names a stream in them, NACKs it or reports its arrival, is told to reconnect when that stream wraps. One that sends no RTCP is not helped.

**What failed:** the first guesses were an offer that TCP held up, which is [another bug](offer-waits-out-back-off.md), and packets that came ahead of their offer. The relay sends no stream before its answer.
