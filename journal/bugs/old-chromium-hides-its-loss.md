# Old Chromium hid its loss, and its link was called good

**State.** Fixed.

**Found by.** A model's trial of other clients with 0.6.

**How it showed.** With Chromium 110 on a link that lost 15%, the relay measured 0% and said `good`. It sent no redundant audio, and 2.7% of the sound was concealed.

**Cause.** Older libwebrtc stops its regular reports once it accepts [requests for them](../reports-on-request.md). The relay asks only after it has seen loss. And it took no reports for no loss.

**Fix.** The SDK offers the feature only where `RTCRtpReceiver` has `jitterBufferTarget`, which came in Chromium 124. With Chromium 110 the relay then measured 15.9%, said `fair`, and 0.34% was concealed, in one run.
With the feature forced on, as in an older SDK, one run said `unknown`. For any client, a sample with media sent and none reported makes the level `unknown`, and is `loss_unknown`. A diagnosis then says so.

**Test.** `TestLossThatNoReportCoversIsUnknownAndNeverGood` in `internal/control/lesson`. No test in the project runs an old browser.

**Cost.** Chromium 123, and any Safari without that property, lose the gain of reports on request.

**What failed.** On paper: offering again without the extension would also cure an old SDK, but costs a renegotiation with each standby. A version from the user agent is wrong in embedded browsers.
