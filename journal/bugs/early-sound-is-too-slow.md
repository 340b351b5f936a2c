# A gateway blamed a program for its own slow join

**State:** fixed. A model found it. It came with [the ping before a join](abandoned-dial-ousts-an-assistant.md), and no release has it.

**How it showed:** a program sent sound as soon as its socket was open, while no relay answered. After 10 s it got `too_slow`, where 0.7 says `unavailable`.

**Cause:** the gateway holds a first frame until it has joined, and reads nothing behind it. The first ping's answer was behind it, and that ping's 10 s ran out just before the join's.

**Fix:** a program's lag is measured only while the gateway reads: before its first answer, and after the join.

**Test:** `TestAProgramThatSpeaksAtOnceIsNotBlamedForASlowJoin`.

**Cost:** none.
