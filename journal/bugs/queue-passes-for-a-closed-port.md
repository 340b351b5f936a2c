# A relay behind a deep queue lost all of its rooms

**State.** Fixed.

**Found by.** [The peak](../where-the-time-goes.md) on 40 machines, and a model that read its samples and then made it on `tools/rig/deep-queue`.

**How it showed.** A relay that got 130% of what it could receive was drained after 10 s, which filled the other five. In a rush, two of six went so, and 135 more rooms then moved as `deaf`.

**Cause.** Peers' knocks at its media port waited in the queue, so it took the port for closed. And a report that came over 10 s after its packets confirmed nothing, so its clients seemed silent. That ended its congestion, and with it the rationing and the pace of relief.

**Fix.** A relay whose clients report a queue does not blame its ports. A report that comes too late shows a queue of 10 s. [The relay gives away only its excess.](../relief.md)

**Test.** `TestARelayBehindAQueueDoesNotBlameItsPorts` in `plan`, `TestAReportThatComesTooLateForItsPacketsShowsAQueueAndNoSilence` in `internal/media`, and `TestARelayWithMoreThanItsNetworkCarriesLosesOnlyTheExcess` in the cluster's simulator.

**Cost.** A port that really closes while its relay is congested is found by the clients' complaints alone, until the congestion ends.
