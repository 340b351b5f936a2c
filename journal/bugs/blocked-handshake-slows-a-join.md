# Behind a firewall that stops only the DTLS handshake, a join takes 7 s

**State:** open.

**Found by:** a model, in [the work on firewalls](../choosing-a-transport.md#left-open).

**How it showed:** where STUN and a small DTLS record pass, and the handshake does not, a join takes about 7 s.

**Cause:** the path test passes, so the SDK waits out two timeouts on UDP before it turns to TURN.

**Fix:** none.

**Test:** `web/test/transport.test.js`: "where only the handshake is stopped" is expected to fail.
