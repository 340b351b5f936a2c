// What needs no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { diagnose } from "../pages/diagnosis.js";
import { baseURL } from "../sdk/protocol.js";
import { Voice } from "../sdk/rendering/voice.js";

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

/** @typedef {import("../pages/diagnosis.js").Sample} Sample */

/**
 * Someone with a healthy link, but for the given changes to each 2 s sample.
 * @param {string} id
 * @param {Partial<Sample>[]} changes
 */
function person(id, changes) {
  let now = 0;
  const samples = changes.map((change) => ({
    time: new Date((now += change.duration_ms ?? 2000)).toISOString(), duration_ms: 2000,
    estimate_bps: 3e6, uplink_estimate_bps: 2e6, media_bps: 1.6e6,
    resent_bps: 0, loss: 0, uplink_loss: 0, rtt_ms: 40, queue_delay_ms: 0, pacer_delay_ms: 0, token_bytes: 100_000,
    resends: 0, refusals: 0, keyframe_requests: 0, paused_streams: 0, silent_ms: 0, sends_video: true, ...change,
  }));
  return { id, name: id, role: "student", connected: true, samples };
}

test("a freeze is put down to its cause, and a join's keyframe is none", () => {
  /** @type {[Partial<Sample>, Partial<Sample>, string[]][]} the student, the tutor, the causes */
  const cases = [
    [{ loss: 0.15, resends: 40 }, {}, []],
    [{ keyframe_requests: 1 }, {}, []],
    [{ paused_streams: 1 }, {}, ["paused"]],
    [{ queue_delay_ms: 300 }, {}, ["queue"]],
    [{ keyframe_requests: 1, loss: 0.2, refusals: 9, token_bytes: 0 }, {}, ["budget"]],
    [{ keyframe_requests: 1, loss: 0.02, rtt_ms: 350 }, {}, ["far"]],
    [{ keyframe_requests: 1, loss: 0.3 }, {}, ["loss"]],
    [{ keyframe_requests: 1 }, { uplink_loss: 0.3 }, ["from tutor"]],
    [{ uplink_estimate_bps: 300_000 }, {}, ["uplink"]],
    [{ uplink_estimate_bps: 300_000, sends_video: false }, {}, []],
    [{ silent_ms: 1500, queue_delay_ms: 900, uplink_estimate_bps: 300_000 }, {}, ["silent"]],
    [{}, { silent_ms: 1500 }, ["silent tutor"]],
    [{ keyframe_requests: 1, loss: 0.2, refusals: 9, token_bytes: 0, duration_ms: 60_000 }, {}, ["merged"]],
  ];
  for (const [theirs, tutors, causes] of cases) {
    const everyone = [person("student", [{ keyframe_requests: 1, loss: 0.3 }, {}, {}, theirs, theirs, {}]), person("tutor", [{}, {}, {}, tutors, tutors, {}])];
    assert.deepEqual(diagnose(everyone[0], everyone, 400).map(({ cause }) => cause), causes);
  }
});

test("the merged samples of a long lesson are no absence, and a gap between samples is one", () => {
  const minute = { duration_ms: 60_000 };
  const student = person("student", [{}, minute, { ...minute, paused_streams: 1 }, { ...minute, paused_streams: 1 }, minute, {}, {}]);
  const spans = () => diagnose(student, [student], 400).map(({ cause, from, to }) => [cause, from, to]);
  assert.deepEqual(spans(), [["paused", 62_000, 182_000]]);
  student.samples.splice(4, 1);
  assert.deepEqual(spans(), [["away", 182_000, 242_000], ["paused", 62_000, 182_000]]);
});

test("an incident gives its worst loss, and claims no freeze for a keyframe", () => {
  const failed = { keyframe_requests: 1, refusals: 9, token_bytes: 0 };
  const student = person("student", [{}, {}, {}, { ...failed, loss: 0.015 }, { ...failed, loss: 0.15 }, { ...failed, loss: 0.1 }]);
  const [{ text }, ...others] = diagnose(student, [student], 400);
  assert.deepEqual(others, []);
  assert.match(text, /may have blurred or paused: 15(\.0)?% loss/);
});

test("an outage that begins at the end of a sample is no full link", () => {
  const student = person("student", [{}, {}, { pacer_delay_ms: 400 }, { silent_ms: 2478, pacer_delay_ms: 321 }, { silent_ms: 500 }, {}]);
  assert.deepEqual(diagnose(student, [student], 400).map(({ cause }) => cause), ["silent"]);
});

test("the wait of a join's first keyframe is no full link, but one that lasts is", () => {
  const causes = (/** @type {Partial<Sample>[]} */ ...changes) => {
    const student = person("sam", changes);
    return diagnose(student, [student], 400).map(({ cause }) => cause);
  };
  assert.deepEqual(causes({ pacer_delay_ms: 201 }, {}), []);
  assert.deepEqual(causes(...Array(3).fill({ pacer_delay_ms: 201 })), ["queue"]);
});

test("a page's polyfill does not make its browser pass for Chromium", async (t) => {
  Object.assign(globalThis, { MediaStreamTrackGenerator: class {} });
  t.after(() => Reflect.deleteProperty(globalThis, "MediaStreamTrackGenerator"));
  const afresh = "../sdk/worker.js?polyfilled";
  assert.equal((await import(afresh)).IS_CHROMIUM, false);
});
