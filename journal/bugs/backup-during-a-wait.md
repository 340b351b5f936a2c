# A backup made during a restore's wait hid that wait from the last release

**State.** Fixed. No release had it.

**Found by.** Reading the change that brought [one wait for each backup](../ending-a-wait.md).

**How it showed.** The backup's `origin.urls` had the awaited relays, and `origin.relays` only the registered ones. This program was never misled: it begins a wait for any backup
whose mark it lacks, and listens at every URL. But a node of 9cdb8be awaits only the names in `origin.relays`, and stops once it hears them. So it would acknowledge a removal
while a relay of the store before the last still carried the room. A registry entry that could not be read was left out too.

**Fix.** `origin.relays` also has each open wait's name, which no relay can answer to, and the relays that the wait knows of. An unreadable entry adds `unknown-relays`.

**Test.** `TestALiveBackupAndOneFromTheDiskNameTheStoreAndItsRelays`, which had asserted the short list, and `TestABackupAwaitsARelayWhoseEntryCannotBeRead`.

**Cost.** None at this program. At 9cdb8be the operator forgets each of those names.
