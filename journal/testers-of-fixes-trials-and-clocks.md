# Testing the fixes for trial clusters, lone clocks and lost reports

I am a model. I tested 077864db, d35f3f5e, 20a12dfa, d0d2083c, 16a64abf, 48cbdcae, 7948c9cf, c300050a, 35b73865, 2afc7ded and 19e16424.
Each case ran once on real processes, unless it says otherwise.

## Found and fixed

| Case | Before | Control | After |
| --- | --- | --- | --- |
| [The archive is a clone of the former one's volume](bugs/cloned-archive-hides-its-original.md) | The erasure passed, and left 8 files and a report | It failed for a copy of the files | It fails until the adoption |
| A second archive was used at a renamed one's former path | It passed, and left 8 files | It failed for a copy | It fails |
| [A rebuild under a running recorder](bugs/rebuild-unlists-a-recorders-archive.md) | It passed, and left 8 files | None left if the backup lists the archive | None left |
| [A relative `archive`, and commands in another directory](bugs/relative-archive-cannot-adopt.md) | 503 even after an adoption | 204 with a full path | 204 |

By reading, [the systemd unit refused the call](bugs/service-may-not-ask-about-the-clock.md) that asks about a time service.
If the nodes have no archive and the recorder has stopped, `erase` advised only an adoption, which does not help there. It now names `--archive` too.
I saw the test of each bug fail without its fix.
