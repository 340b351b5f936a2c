// What needs no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { baseURL } from "../sdk/protocol.js";
import { Voice } from "../sdk/people/voice.js";

test("a node's URL has one spelling", () => {
  assert.equal(baseURL("HTTPS://Relay.example:443/"), "wss://relay.example");
  assert.equal(baseURL("ws://[::1]:7880/relay/"), "ws://[::1]:7880/relay");
  assert.throws(() => baseURL("relay.example:7880"), /not an http or https URL/);
});

test("someone whose packets stop in mid-word is not speaking a second later", () => {
  const [voice, last] = [new Voice(), { rtpTimestamp: 0, audioLevel: 0.5 }];
  const receiver = /** @type {RTCRtpReceiver} */ (/** @type {unknown} */ ({ getSynchronizationSources: () => [last] }));
  for (let now = 0; now <= 2000; now += 100) {
    if (now <= 1000) last.rtpTimestamp += 4800;
    voice.listen(receiver, now);
    assert.equal(voice.speaking, now < 1600, `at ${now} ms`);
  }
});

test("a run of sound outdates a mute however close together the looks come, and lone packets do not", () => {
  for (const [packetEveryMs, unmuted] of /** @type {const} */ ([[100, true], [1000, true], [80_000, false]])) {
    const [voice, last] = [new Voice(), { rtpTimestamp: 0, audioLevel: 0.5 }];
    const receiver = /** @type {RTCRtpReceiver} */ (/** @type {unknown} */ ({ getSynchronizationSources: () => [last] }));
    for (let now = 0; now <= 30 * packetEveryMs; now += 100) {
      if (now % packetEveryMs === 0) last.rtpTimestamp++;
      for (const ms of [0, 1]) voice.listen(receiver, now + ms); // a tick, and the reading that it starts
    }
    assert.equal(voice.heardSince(0), unmuted, `with a packet every ${packetEveryMs} ms`);
  }
});

test("a page's polyfill does not pass for the ability to process tracks", async (t) => {
  Object.assign(globalThis, { MediaStreamTrackGenerator: class {} });
  t.after(() => Reflect.deleteProperty(globalThis, "MediaStreamTrackGenerator"));
  const afresh = "../sdk/abilities.js?polyfilled";
  assert.equal((await import(afresh)).PROCESSES_TRACKS, false);
});
