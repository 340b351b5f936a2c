# The bench blamed a relay for packets that it had forgotten

**State:** fixed. A model found it at f56a07b1, with a capture that refuted each listed violation.

**How it showed:** behind a long queue beyond the relay, `bench` exited 1 with thousands of violations of identical and age. Four runs of the peak counted from 2,667 to 98,300.

**Cause:** the checker's memory is bounded. A packet that was older than that counted as never published, and a resend whose origins were forgotten as one that no witness saw.

**Fix:** both count as `unjudged`, which makes the run inconclusive. A number that the checker would still remember, and has not seen, is a violation as before.

**Tests:** `TestAForgottenPacketIsUnjudgedAndAnUnpublishedOneWrong`, and `TestAResendThatTheNetworkHeldForLongIsClearedOnlyIfItsOriginsAreRemembered`, which had expected the violation.

**Not shown:** that this explains the peak's counts. Only another run can.
