# A needless resend cost a student on TURN their connection

**State:** fixed for streams that the client reports on. No release had it.

**Found by:** a model that tested [the fix for late resends](resends-leave-late.md).

**How it showed:** Firefox was on one TURN connection, at a round trip of 60 ms, and the tutor's uplink lost 8%. In one run, 3 of 24 outages of 0.3 to 0.8 s ended the student's session. The longest silence was 2.0 s, against 1.3 s on 2ed203ca, which kept the session. Two more runs of 24, one with no filter, had no reset.

**Cause:** a viewer asks for each packet that the uplink has lost, until the repaired one arrives. The relay believed any NACK that came a round trip after its send. TCP stalls the packet and the NACK for longer, so the relay resent what was ahead in the same stream.
That used to waste only bytes. But now a connection is reset if an outage holds a resend past its age limit.

**Fix:** on one connection, only a report shows that a packet sent out of order, or a resend, was lost. A NACK for a packet that was sent in order is believed as before.
Side by side for two minutes, Firefox was sent 1 resend for 22, and its picture froze no more than without the fix. Neither run had a reset, so this shows fewer chances for one, and no rate.

**Cost:** a client that loses such a packet beyond TCP waits for its next report. A resend that is needed, or one to a client that sends no reports, can still cost the connection.

**Rejected:** no resends at all on one connection. Clients can lose packets beyond TCP, and a long age limit lets the relay repair what its TURN service has dropped.

**Test:** `TestOnOneTCPConnectionOnlyAReportShowsARepairToBeLost` in `internal/media/repair`.
