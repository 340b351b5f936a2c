# A relay whose network is too small for its video keeps every room

**State.** Open. 57ca6be4 has it too.

**Found by.** A model, testing [relief](../relief.md) on `tools/rig/deep-queue` with `BOTH=1`, the case `weak`, and video of 1.5 Mbit/s in place of thin media.

**How it shows.** One of six evenly loaded relays is offered 130% of what its network carries. For 30 s its strain stays near 6, and no room moves to the five others, which have none. 6 to 7% of all lessons' frames are late, in three runs of three, of which one was of 57ca6be4.

**Cause.** Each subscriber's estimate backs off at a queue of about 100 ms. So the queue peaks every 2 s, for under a second. An excess needs one that stands for 1.5 s, and shed video moves a room only after 5 s without a break.
Thin media has nothing to give up, so the rig had not shown this.

**Not tried.** A relay that stays spent for long could offer a tenth of its load. But its reports look like those of a host with hitches, whose rooms should stay, so that needs a run on many machines.

**Test.** `TestARelayWhoseVideoKeepsFillingItsNetworkOffersSomeOfIt` in `internal/control/cluster/plan` is expected to fail.
