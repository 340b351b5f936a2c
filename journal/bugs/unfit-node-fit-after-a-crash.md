# An unfit relay took lessons again when another node died, and was ready as it started

**State.** Fixed. It came with [another fix](unfit-node-takes-lessons.md), and was never released.

**Found by.** A model-run tester of this round's fixes.

**How it showed.** One node of three had another `token.key`, or a wrong media address. When a second was killed, it became ready and took lessons. After a restart with that key it was ready for a moment too.

**Cause.** Only live peers voted on keys, so one crash, or one pong that came first, made a tie. A port's fault was cleared once the witness had no third relay to try.

**Fix.** A peer's keys count until it is forgotten or names others, and the count binds at once. A port's fault stands while any witness finds the port silent. A starting node joins, and signs tokens, only once a peer shares its keys, all have answered, it is outvoted, or 0.5 s have passed.

**Test.** `TestARelayWithOddKeysStaysUnfitWhenOthersDie` and `TestOnePeerWithOtherKeysSettlesNothingAndTheSecondDoesAtOnce` in `internal/control/cluster/plan`, and the table in `internal/control/cluster/fitness_test.go`.

**Cost.** Nodes that start together may join 0.5 s later. A node that starts while one of three is down is judged as in [a cluster of two](unfit-one-of-two.md).

**What failed.** Nothing.
