# A client that could never connect retried for ever

**State.** fixed

**Found by.** A model-run outside test of bcdecc3.

**How it showed.** A client with no GCM, or one that reads `a=setup` only in an m-line, got `reconnect` without end.

**Cause.** Every failed handshake was taken for bad luck. The offer had `a=setup` only at the session's level, so the second kind of client also began DTLS, and both sides waited.

**Fix.** Each m-line of the offer has `a=setup:active`. A handshake that fails on its terms, a ClientHello from the peer included, says what the relay needs. The third in a row by one client at the owner is the final `bad_message`.

**Test.** `TestAHandshakeThatCanNeverWorkNamesItsCause`, `TestOnlyAClientWhoseHandshakesKeepFailingOnTheirTermsIsToldToStop`, `TestEachMLineSaysWhoStartsDTLS`.

**Cost.** 16 bytes for each m-line, before compression. A client that only stays silent is still told to reconnect, since its network may come back.

**What failed.** The new line broke a tester's client, which says `passive` for the session and copies the offer's unknown lines into each m-line. So `passive` at either level is taken. Making the first failure final was rejected: an alert is not signed at that stage, so one forged datagram would end a stay.
