# During a rolling upgrade, the SDK does not load from the cluster's URL

**State:** open. A model found it. The upgrade from 0.6 to 0.7 has it too.

**How it showed:** with one node of three upgraded, a page imported `/sdk/index.js` through a round-robin balancer. It failed 20 times of 20, with a 404 or a missing export. The classroom page loads the same modules.

**Cause:** the SDK is over a hundred modules with no version in their names, and each has its own request.

**Next:** serve it as one file. That cannot mend an upgrade from a release whose `index.js` has imports, so the changelog has a step for that. No fix has been tried.

**Test:** `TestTheSDKLoadsNoModuleThatAnotherReleaseHasTooUnderThatName` is expected to fail.
