# The rig's cuts let a connection through now and then

**State:** fixed. It was in the test rig, and in no release's programs.

**Found by:** a developer's run of `internal/node`. A model tester traced it.

**How it showed:** `TestEveryWayToReplaceARoomWaitsForItsCutOffRelay` failed once in about 100 runs: a restore was acknowledged beside an owner that was cut off. With only 151 outgoing ports it failed 2 runs of 5, on deletions too. Any test that cuts nodes apart could fail in this way.

**Cause:** the rig's proxies find who dialled by the connection's source port. Linux gives one such port to several connections if their destinations differ. So a call to the cut-off node could count as that node's own, which no cut holds. The node then really had applied the change.

**Fix:** a stream is known by both of its ports. A socket that `/proc/net/tcp` does not list is looked for twice more, since that table can skip a row while others close. That second fault was not seen.

**Test:** `TestTwoNodesThatDialFromOnePortAreToldApart` in `internal/lab/harness`.

**Cost:** none.

**What failed:** looking in the backup and the restore, because the restore was the step that failed. The first failure's log does not show the ports, so only its symptom ties it to this cause.
