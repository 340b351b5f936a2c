# A command with several nodes stopped at a lost one

**State:** fixed. a952c4fe has it.

**Found by:** a model tester.

**How it showed:** with a paused or unreachable node first in `--url`, commands failed after 12 s, though the others answered.

**Cause:** a try may take 12 s, and `--wait` ends the repeats after 10 s, so no second node was asked.

**Fix:** a command gives up only once every node has had a try. It also begins at the first node that tells the time within 2 s.

**Test:** `TestEveryNodeGetsATryHoweverLongTheOthersTake` in `internal/client/apiclient`.

**Cost:** if no node answers, a command can outlast `--wait` by 14 s for each.

**What failed:** nothing.
