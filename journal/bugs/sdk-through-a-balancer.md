# During a rolling upgrade, the SDK did not load from the cluster's URL

**State:** fixed. A model found it. The upgrade from 0.6 to 0.7 has it too.

**How it showed:** with one node of three upgraded, a page imported `/sdk/index.js` through a round-robin balancer. It failed 20 times of 20, with a 404 or a missing export. The classroom page loads the same modules.

**Cause:** the SDK is over a hundred modules with no version in their names, and each has its own request.

**Fix:** each relay's entry has a digest of its files, and every node serves those of the living relay with the lowest. It fetches them from that one's `url`. Releases with no digest count as lowest, and serve only their own.

| Not chosen | Why, by reasoning |
| --- | --- |
| One bundled file | A page that got 0.7's `index.js` would still ask this release for its modules. The classroom's page and styles would still be mixed. |
| A version in each module's path | A node of the other release does not have it. |
| Redirect `index.js` to the node's own URL | A page's content policy may allow only the cluster's. |

**Cost:** until the last node is upgraded, pages get the earlier SDK, and each module takes one more hop. A page that loads just as that node stops can still fail, and a reload mends it. A node that cannot reach the others' URLs, or does not trust their certificates, serves its own files as before, [after one wait](page-waits-for-unreachable-nodes.md).

**Test:** `TestInAnUpgradeANodeServesTheFilesOfTheOtherRelease` and `TestAllNodesServeThePagesOfOneLivingRelease`.
