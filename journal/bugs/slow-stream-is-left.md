# A follower left a slow stream that still delivered, and never caught up

**State:** fixed. No release had it. Nothing was lost.

**Found by:** a model that tested [the fix for dead streams](full-links-stall-the-log.md#a-lost-reset-left-a-dead-stream).

**How it showed:** each connection to one follower was limited to 48 or 64 kbit/s, and a restore of 120 or 200 rooms made large entries. The follower had not caught up after 80 to 130 s (3 of 3). At 8d1ad12d it took 36 to 75 s (3 of 3).

**Cause:** the reader left a stream after 3 s without a *decoded* byte. Go's gzip gives nothing until it has 32 kB or the end of a message, and TLS gives nothing until a record of up to 16 kB is whole. So a large append on a slow link passed for silence, and began again on the next stream.

**Fix:** the 3 s are a deadline on each read of the TCP connection (`silence.go`). The follower then caught up in 21 to 40 s, at 48 to 80 kbit/s (3 of 3). With a reset dropped, the leader left its dead stream after 2.9 s.
The deadline also covers the wait for a stream's headers, which had no limit.

**Cost:** a stream's TLS handshake is given up after 3 s of silence, in place of 10 s in all.

**Test:** `TestAReaderLeavesAStreamOnlyOnceItHasFallenSilent` in `internal/store/member`. Two of its three cases fail without the fix.

**What failed:** a limit on the whole link does not show it. At 64 and 160 kbit/s for all connections together, a follower that had missed 300 rooms did not catch up in 100 s, at 8d1ad12d either.
