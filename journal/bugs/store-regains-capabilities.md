# The store's process regained capabilities that its node had dropped

**State:** fixed. a952c4fe has it.

**Found by:** a model tester.

**How it showed:** under root, as in the manual's Docker command, the store's process had `CAP_BPF`, `CAP_NET_ADMIN` and `CAP_NET_RAW`.

**Cause:** the node dropped them from its own sets, and Linux gives them back to any program that root starts.

**Fix:** the node sets `no_new_privs` as it drops them, so no child gets more than it has.

**Test:** `TestBuiltRelay` in `tools/rig`.

**Cost:** none.

**What failed:** on paper, narrowing the bounding set. That takes `CAP_SETPCAP`, which a container may lack.
