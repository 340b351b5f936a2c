// A bond of TURN connections, with no browser. classroom.test.js has one in Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Bond } from "../sdk/connections/bond.js";

const CANDIDATE = "candidate:1 1 udp 1 192.0.2.1 7450 typ host";
const FULL = `v=0\r\na=${CANDIDATE}\r\na=end-of-candidates\r\n`;
const OFFER = FULL.replace("\n", "\na=ice-lite\r\n");

const bondOf = (urls = ["turn:a"]) => new Bond(urls, { connections: 12, username: "u", credential: "c" });

for (const [opening, waitMs] of [[12, 0], [11, 600]]) {
  test(`with ${opening} of 12 connections open, ICE begins after ${waitMs} ms`, (t) => {
    t.mock.timers.enable({ apis: ["setTimeout"] });
    /** @type {string[]} */
    const given = [];
    /** @type {any} */
    const peer = Object.assign(new EventTarget(), { addIceCandidate: async (/** @type {any} */ { candidate }) => given.push(candidate) });
    const bond = bondOf();
    bond.open(peer);
    assert.equal(bond.adapt(OFFER), "v=0\r\n");
    for (let i = 0; i < opening; i++) {
      assert.equal(given.length, 0);
      peer.dispatchEvent(Object.assign(new Event("icecandidate"), { candidate: {} }));
    }
    assert.equal(given.length, waitMs ? 0 : 1);
    t.mock.timers.tick(waitMs);
    assert.deepEqual([given, bond.adapt(OFFER)], [[CANDIDATE], FULL]);
  });
}

test("a bond lists no more URLs than a browser takes", () => {
  assert.equal(bondOf(["turn:a", "turn:b", "turns:c"]).iceServers.length, 10);
});

test("a bond is worn when few connections are left and media still comes", () => {
  const worn = (/** @type {number} */ left, /** @type {number} */ heardAt) => {
    const [bond, pairs] = [bondOf(), Array(12).fill({ type: "candidate-pair", state: "succeeded" })];
    bond.observe(pairs, 1000, 1000);
    bond.observe(pairs.slice(0, left), 9000, heardAt);
    return bond.worn;
  };
  assert.deepEqual([worn(5, 9000), worn(4, 9000), worn(4, 1100)], [false, true, false]);
});
