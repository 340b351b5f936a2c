# The rig's cuts let a connection through now and then

**State:** fixed. It was in the test rig, and in no release's programs.

**Found by:** a developer's run of `internal/node`. A model tester traced it.

**How it showed:** `TestEveryWayToReplaceARoomWaitsForItsCutOffRelay` failed once in about 100 runs: a restore was acknowledged beside an owner that was cut off. With only 151 outgoing ports it failed 4 runs of 10, at other steps too. Any test that cuts nodes apart could fail in this way.

**Cause:** the rig's proxies find who dialled by the connection's source port. Linux gives one such port to several connections if their destinations differ. So a call to the cut-off node could count as that node's own, which no cut holds. The node then really had applied the change.

**Fix:** a stream is known by both of its ports.

**Test:** `TestTwoNodesThatDialFromOnePortAreToldApart` in `internal/lab/harness`.

**Cost:** none.

**What failed:** looking in the backup and the restore, because the restore was the step that failed. The first failure's log does not show the ports, so only its symptom ties it to this cause.
Reading `/proc/net/tcp` again for a socket that it does not list, in case it had skipped a row, was taken out. With 11,000 rows it raised the median takeover after a cut from 0.4 s to 2.2 s.
