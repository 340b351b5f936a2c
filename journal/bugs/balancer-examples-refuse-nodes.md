# Both balancer examples refused nodes that browsers can use

**State.** fixed

**Found by.** a model-run outside test.

**How it showed.** With nodes set up by the manual, every call got 502 from `deploy/nginx.conf`, and 503 from `deploy/haproxy.cfg`.

**Cause.** Both trusted only the cluster's own authority, and a node serves the public certificate that browsers need. They also dialled port 7440, where the example node serves 443.

**Fix.** Both trust the system's authorities and dial 443. HAProxy now checks each node's name, since any site has a public certificate. Real nginx and HAProxy then passed nine calls of nine.

**Test.** `TestTheBalancersFitTheExampleNode`. It compares the files, and runs no balancer.

**Cost.** For nodes that serve the certificate from `brightrelay keys`, the operator must name its `ca.crt` instead.
