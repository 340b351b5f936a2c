# One relay that nodes could reach made all the others unfit

**State.** Fixed. It came with [another fix](unfit-node-takes-lessons.md), and was never released.

**Found by.** A model-run tester of this round's fixes.

**How it showed.** No node could reach another's media port, which the manual allows, until one of three was given a private address. The two sound relays then drained, though clients reached them.

**Cause.** Each of the two was a witness against the other, since it reached half of its controls: that one relay.

**Fix.** A witness is believed only if its own ports were reached in its last round.

**Test.** `TestOneRelayThatNodesCanReachMakesNoOtherUnfit` in `internal/node`.

**Cost.** With two faulty ports of three, neither is found. Where only a private address is advertised, [that relay still takes lessons](wrong-public-address.md).

**What failed.** Nothing.
