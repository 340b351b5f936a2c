# The SDK stays on TURN after UDP is no longer throttled

**State:** open.

**Found by:** a model that listed the manual's promises.

**How it showed:** the manual says that the SDK returns to UDP when it can. After any fault but a block, it does so only if TURN goes badly too.

**Cause:** throttled UDP passes a path test, so only the lesson's own media can show that the throttle has gone.

**Fix:** none. Each try under a throttle that is still there would spoil about 12 s of a lesson that works. It needs a speed test over UDP beside the lesson. That was reasoned, and not tried.

**Test:** `web/test/transport.test.js`: "UDP is used again once it is no longer throttled" is expected to fail.
