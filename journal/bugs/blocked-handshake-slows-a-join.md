# Behind a firewall that stops only the DTLS handshake, a join takes 7 s

**State:** fixed where TCP loses nothing. On a lossy link it still takes two timeouts, since loss slows a handshake too.

**Found by:** a model, in [the work on firewalls](../choosing-a-transport.md#left-open).

**How it showed:** where STUN and a small DTLS record pass, and the handshake does not, a join takes about 7 s.

**Cause:** the path test passes, so the SDK waits out two timeouts on UDP before it turns to TURN.

**Fix:** it turns to TURN if no connection is up 1.2 s after a path test has passed, and 16 pings have come back evenly. Chromium then joined in 2.1 s and Firefox in 2.2 s, in one run each.

**Test:** `web/test/transport.test.js`: "where only the handshake is stopped, a join takes under 3 s" and "a handshake that is slow on a lossy link keeps UDP". "on a lossy link, such a join" is expected to fail. The case `tiny-packets` of `tools/viewer/firewalls` has real browsers.

**Cost:** if every relay of a room delays a handshake that long while the owner answers pings promptly, that member moves to TURN needlessly, and stays while it delivers.

**What failed:** the first rule applied only to a connection that had brought no packet. It passed in virtual time and did nothing in either browser, probably because the handshake's small records count as packets.
