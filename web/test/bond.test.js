// A bond of TURN connections, with no browser. classroom.test.js has one in Chromium, and tools/viewer/firewalls grows them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Bond } from "../sdk/connections/bond.js";

const FULL = "v=0\r\na=ice-ufrag:relay\r\na=candidate:1 1 udp 1 192.0.2.1 7450 typ host\r\n";
const sdp = FULL.replace("a=", "a=ice-lite\r\na=");
const urls = ["turn:relay.test:3478?transport=tcp", "turns:relay.test:443?transport=tcp"];
const server = { urls, bond: { connections: 17, username: "u", credential: "c" } };

/**
 * What the browser is given for an offer.
 * @param {object} offer
 */
async function callsFor(offer) {
  /** @type {unknown[]} */
  const calls = [];
  await new Bond(server).offer(/** @type {RTCPeerConnection} */ (/** @type {Partial<RTCPeerConnection>} */ ({
    getStats: async () => new Map([["a", { type: "local-candidate", url: "turns:192.0.2.1:443?transport=tcp" }]]),
    getConfiguration: () => ({ iceTransportPolicy: "relay" }),
    setConfiguration: (configuration) => calls.push(configuration),
    setRemoteDescription: async (description) => void calls.push(description.sdp),
  })), offer);
  return calls;
}

test("a bond has one connection until the owner asks for more", async () => {
  assert.deepEqual(new Bond(server).iceServers, [{ urls, username: "u", credential: "c" }]);
  assert.deepEqual(await callsFor({ type: "offer", sdp }), [FULL]);
  assert.deepEqual(await callsFor({ relay: "standby", sdp, ice_servers: [server] }), [FULL]);
});

test("it grows by the URL that works, and ends with the relay's own credentials", async () => {
  assert.deepEqual(await callsFor({ type: "offer", sdp, ice_servers: [server] }), [
    { iceTransportPolicy: "relay", iceServers: Array(17).fill({ urls: urls[1], username: "u", credential: "c" }) }, "v=0\r\na=ice-ufrag:+relay\r\n", FULL,
  ]);
});
