# Firefox could not use TURN over TLS at an IP address

**State:** fixed.

**Found by:** a model tester.

**How it showed:** with a node whose `url` was `https` and an IP address, Firefox could not join through TURN.

**Cause:** Firefox ignores such a server. Against a bare listener, it sent a ClientHello for `turns:localhost`, and opened no connection for `turns:127.0.0.1`.

**Fix:** a node that is named by address also takes TURN without TLS on its HTTPS port, and the SDK in Firefox uses that. So does a port of `turn-tls-listen` that is advertised by address, where Firefox failed to join and now took 0.9 s. Other clients, and nodes with a name, keep TLS.

**Test:** `TestOnlyTURNMayDoWithoutTLSAndOnlyIfAllowed` in `internal/platform/portmux`, `TestTheTLSPortTakesPlainTURNOnlyIfItIsAdvertisedByAddress` in `internal/dataplane/turn`, `web/test/servers.test.js`, and the case `turn-by-address` of `tools/viewer/firewalls`.

**Cost:** on that hop, TURN's own messages and the RTP headers can be read, as those headers can on UDP. The media is still SRTP. A firewall that admits only TLS on that port still blocks it.

**What failed:** other spellings of the address, `127.0.0.1.` and `127.1`, made no connection either.
