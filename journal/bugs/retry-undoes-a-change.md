# A retried or late call undid an acknowledged change

**State.** Fixed for the API clients, a tutor's controls and the commands. [A held call with no deadline](held-call-without-deadline.md) is open.

**Found by.** Model-run outside tests of the clients.

**How it showed.** A `putRoom` whose answer was lost ran again after 7 s, and brought back a student whom another backend had removed. One `remove` threw a student out twice. An `allow` was carried out when a laptop woke, a minute after it was made.

**Cause.** Each retry was a new call with a new deadline. The clients looked at their time limit only after a failure, by a clock that stands still in a sleep.

**Fix.** All tries bear one name, which the room remembers with its last 16 changes. A try whose name is stored only waits for the relays. Each also bears the date of the first try that may be stored, so a node can tell when the room may have forgotten it, and then refuses to change anything. Clients check their time before each try, and count sleep.

**Test.** `TestACallTakesEffectAtMostOnceWhateverBecomesOfItsTries` in `internal/control/api` checks seeded lost answers, held copies and bursts against a model. Also `TestAChangeIsNotSentAfterAPauseThatOutlastsItsPatience` in `internal/client/apiclient`, and `web/test/calls.test.js`.

**Cost.** No new write. A call whose answer is lost, in a room that then takes 16 changes, fails as `unavailable`. While older nodes run, a try at one of them is still a new call.

**What failed.** By reasoning, a name alone is forgotten after 16 changes, and a date alone fails every burst of more than 16 calls that meets a slow store. So a refusal says whether its try stored nothing.
