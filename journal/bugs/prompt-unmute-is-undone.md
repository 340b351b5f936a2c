# A Go program that switched on right after a mute's end was switched off again

**State.** Fixed for a roster that is up to 1 s late. After a longer outage the source is switched off, since the call may have been made in the mute.

**Found by.** A model tester, on three nodes, beside the last release.

**How it showed.** A program called `SetTrackState` once the lifting was acknowledged. With 0.1 s of loss on its downlink it stayed silent in 3 of 3 tries. The last release was heard in all.

**Cause.** The client [switches off when the permission returns](missed-mute-leaves-devices-on.md), and did so whenever that roster came.

**Fix.** The roster says which sources the relay knew to be on. One that it does not list, and that was switched on in the last second, stays on.

**Test.** `TestASourceStaysOnOnlyIfItWasSwitchedOnAsItsDenialEnded` in `client`.

**Cost.** A call in a mute's last second counts as made after it, if it reaches the relay only then.

**What failed.** Going by time alone was rejected: on a clean link, a share that began just before the lifting would put the microphone on the air.
