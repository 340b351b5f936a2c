# A relay that had been starved for a moment left its peers no slack for a minute

**State:** fixed. The cluster's simulator found it, when a change to mirror calls shifted its draws.

**How it showed:** on disks that sync in 450 ms, a takeover's handshakes starved one of three relays briefly. It was then shunned, so each of the other two had all of its first standbys on the other, which could not have carried them.
One seed in 60 showed that before the change, and another after it.

**Fix:** a relay whose trouble is over is passed over as a standby only while the rest have space for all of the owner's rooms.

**Test:** `TestLoadEvensOutAfterARelayReturns`, with three relays and seed 1.

**Cost:** in a small, full cluster a room may fail over to a relay that was starved within the last minute.

**Seeds 11 and 18** of those 60 then ended with rooms that still moved after their time. No room moved twice: evening out only ended half a second late.
The returned relay's share of first standbys could fall a quarter short before it got another, so the last pairs came one at a time. An owner that is giving rooms away now bears half of that, and all 60 seeds pass.
