# Firefox's covered picture stood still after a drain

**Seen once,** in six runs of `web/test/cover.test.js` on four cores of a busy machine. Firefox was on a lossy link with a cover, and its room was drained to a warm standby. For the next 60 s
its tile presented no frame. The run kept no state, so we do not know whether frames arrived.

**Not reproduced** in about 55 more runs of that subtest, with over 120 drains, each set to print the elements, the receivers' counts and the transport if it stuck.

**The cause is unknown,** and so is whether 9cdb8be has it. The rule for [the order of frames](../frame-order.md) and [the choice of a transport](../choosing-a-transport.md) were both new. The first has a wait with no bound, for a cover that never shows.
