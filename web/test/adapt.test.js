// The SDK's rules for loss, in virtual time.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { buffer, bufferFor, PageTimes } from "../sdk/rendering/buffer.js";
import { CanvasCover } from "../sdk/rendering/canvas-cover.js";
import { SOUNDS } from "../sdk/devices/copies.js";
import { Demand } from "../sdk/devices/demand.js";
import { Encodings } from "../sdk/rendering/encodings.js";
import { Paths } from "../sdk/connections/paths.js";
import { holdsWithdrawn, withdraw } from "../sdk/rendering/withdrawn.js";
import { copier } from "../sdk/worker/red.js";

/** @import { TestContext } from "node:test" */

/**
 * Steps that are also played to the SDK's stand-in.
 * @param {string} name
 */
const stepsOf = (name) => JSON.parse(readFileSync(new URL(`../../internal/lab/standin/testdata/${name}.json`, import.meta.url), "utf8"));

/** @param {TestContext} t */
function virtualClock(t) {
  const clock = { now: 0 };
  t.mock.method(performance, "now", () => clock.now);
  return clock;
}

test("a packet of sound has the frames from the chosen distances, in place of the browser's own copy", () => {
  const withCopies = copier();
  /** Frame n is n % 3 + 1 bytes of n. The timestamps wrap at frame 5. @type {(n: number, distances: number[]) => number[]} */
  const send = (n, distances) => [...withCopies(Uint8Array.of(0x80 | 111, 15, 0, 2, 111, 99, 99, ...Array((n % 3) + 1).fill(n)), ((n - 5) * 960) >>> 0, distances)];
  assert.deepEqual(send(0, []), [111, 0]);
  for (let n = 1; n < 9; n++) send(n, [40, 160]);
  assert.deepEqual(send(9, [40, 160]), [0xef, 120, 0, 2, 0xef, 30, 0, 2, 111, 1, 1, 7, 7, 9]);
  assert.deepEqual(send(60, [40, 160]), [111, 60], "after a pause there is nothing to copy");
});

test("the start of a pause is repeated twice where there are copies, with a copy of itself", () => {
  for (const { distancesMs } of Object.values(SOUNDS)) {
    const withCopies = copier();
    const [first, ...repeats] = Array.from({ length: 20 }, (_, n) => [...withCopies(n ? Uint8Array.of() : Uint8Array.of(111, 0xf8), 960 * n, distancesMs)]).filter(({ length }) => length);
    assert.deepEqual([first, repeats.map((packet) => packet.slice(-2))], [[111, 0xf8], Array(distancesMs.length && 2).fill([0xf8, 0xf8])]);
  }
});

test("a path is lossy after two bad reports and for longer the longer it lasts, and a full link gets no more bytes", () => {
  const paths = new Paths();
  /** @type {(down: number, limit_bps?: number) => unknown} */
  const report = (down, limit_bps) => {
    paths.update({ level: "good", recent: { up: 0.01 }, others: { ann: { recent: { down }, limit_bps }, bob: { recent: { up: down } } } });
    return paths.sound;
  };
  assert.deepEqual([0.3, 0, 0, 0.03, 0.03, 0.08].map((loss) => report(loss)), Array(6).fill(SOUNDS.plain));
  assert.equal(report(0.08), SOUNDS.full);
  assert.deepEqual([paths.lossFrom("ann"), paths.lossFrom("bob")], [0, 0.08]);
  assert.equal(report(0.08, 500_000), SOUNDS.lean);
  assert.ok(SOUNDS.lean.opusBps * (1 + SOUNDS.lean.distancesMs.length) <= SOUNDS.plain.opusBps);
  paths.update({ level: "good" }); // a new owner, which the others have yet to reach
  assert.ok(paths.lossFrom("bob") > 0.04);
  const reportsToClean = (/** @type {number} */ lossy) => {
    for (let i = 0; i < lossy; i++) report(0.3);
    return Array.from({ length: 20 }, () => report(0)).indexOf(SOUNDS.plain) + 1;
  };
  assert.deepEqual([reportsToClean(100), reportsToClean(2)], [10, 4]);
});

test("a voice waits no longer for two lossy links than for one, and its camera does", () => {
  const waits = (/** @type {number} */ up) => {
    const paths = new Paths();
    for (let i = 0; i < 3; i++) paths.update({ level: "good", recent: { down: 0.15 }, others: { ann: { recent: { up } } } });
    return [bufferFor("microphone", paths.voiceLossFrom("ann")), bufferFor("camera", paths.lossFrom("ann"))];
  };
  assert.deepEqual([waits(0), waits(0.15)], [[210, 210], [210, 250]]);
});

test("the SDK answers reports of loss as its stand-in does", () => {
  const paths = new Paths();
  for (const { why, times = 1, own = {}, theirs = {}, opus_bps, copies_ms, buffer_ms = null } of stepsOf("reports")) {
    const others = { ann: { recent: theirs, limit_bps: theirs.limit, rtt_ms: theirs.rtt } };
    for (let i = 0; i < times; i++) paths.update({ level: "good", recent: own, uplink_estimate_bps: own.limit, rtt_ms: own.rtt, others });
    assert.deepEqual([paths.sound, bufferFor("camera", paths.lossFrom("ann"))], [{ opusBps: opus_bps, distancesMs: copies_ms }, buffer_ms], why);
  }
});

test("a picture's buffer grows by less than a frame at a time, and not before its first frame", (t) => {
  const clock = virtualClock(t);
  const sources = /** @type {object[]} */ ([]);
  const receiver = /** @type {any} */ ({ jitterBufferTarget: null, track: { kind: "video" }, getSynchronizationSources: () => sources });
  /** @type {{at: number, by: number}[]} */
  const steps = [];
  for (; clock.now < 3000; clock.now += 20) {
    if (clock.now === 500) assert.deepEqual([sources.push({}), receiver.jitterBufferTarget], [1, null]);
    const before = receiver.jitterBufferTarget;
    buffer(receiver, bufferFor("screen", 0.15));
    if (receiver.jitterBufferTarget !== before) steps.push({ at: clock.now, by: receiver.jitterBufferTarget - before });
  }
  assert.equal(receiver.jitterBufferTarget, 400);
  assert.ok(steps.every(({ at, by }, i) => by < 33 && at - (steps[i - 1]?.at ?? 0) >= 90));
  assert.deepEqual([0, 0.05, 0.15, 0.5].map((loss) => bufferFor("camera", loss)), [null, 190, 210, 270]);
});

test("a screen's buffer follows its slowest recent page, but no keyframe and no run of small frames", (t) => {
  const [clock, pages, receiver] = [virtualClock(t), new PageTimes(), /** @type {any} */ ({ track: { id: "a" } })];
  const stats = { trackIdentifier: "a", totalAssemblyTime: 0, framesAssembledFromMultiplePackets: 0, keyFramesDecoded: 0 };
  const after = (ms = 0, frames = 1, keyframes = 0) => {
    stats.totalAssemblyTime += ms / 1000;
    stats.framesAssembledFromMultiplePackets += frames;
    stats.keyFramesDecoded += keyframes;
    pages.observe([{ ...stats }, { trackIdentifier: "a browser that counts none of this" }]);
    return bufferFor("screen", 0, pages.of(receiver));
  };
  assert.deepEqual([after(), after(600, 1, 1), after(750, 30), after(170), after(250), after(20), after(900)], [180, 180, 180, 180, 320, 320, 400]);
  clock.now += 121_000;
  assert.equal(after(20), 180);
});

test("an encoding is sent from a request for its keyframe, and through a failover, as its stand-in's is", (t) => {
  const [clock, demand] = [virtualClock(t), new Demand()];
  /** @type {[string, import("../sdk/protocol.js").TrackSource, number][]} */
  const encodings = [["large", "camera", 0], ["small", "camera", 1], ["screen", "screen", 0]];
  const among = (/** @type {string[]} */ names) => encodings.filter(([name]) => names.includes(name));
  for (const { why, after_ms = 0, moved, needs, requested = [], report, sends } of stepsOf("demand")) {
    clock.now += after_ms;
    if (moved) demand.moved();
    if (needs) demand.tell(among(needs).map(([, source, encoding]) => ({ source, encoding })));
    for (const [, source, rank] of among(requested)) demand.requested(source, rank);
    if (report) demand.settle();
    assert.deepEqual(encodings.filter(([, source, rank]) => demand.has(source, rank)).map(([name]) => name), sends, why);
  }
});

test("with no cover, the encoding that the relay sends is played, whichever was asked for, once it has passed the other", () => {
  /** When each had its latest frame, and when that was captured. @type {number[][]} */
  let latest = [];
  const sources = (/** @type {number} */ rank) => (latest[rank] ? [{ timestamp: latest[rank][0], rtpTimestamp: 90 * latest[rank][1] + 7000 * rank }] : []);
  const receivers = /** @type {any[]} */ ([0, 1].map((rank) => ({ track: {}, getSynchronizationSources: () => sources(rank) })));
  const encodings = new Encodings("camera");
  /** @type {(large?: number[], small?: number[]) => number} */
  const played = (...both) => {
    latest = /** @type {number[][]} */ (both);
    encodings.update(receivers, "large", { loss: 0, smallOffset: 7000 }, () => true);
    return receivers.indexOf(encodings.receiver);
  };
  const steps = [played(), played(undefined, [100, 60]), played([210, 170], [110, 70]), played([300, 260], [320, 280]), played([330, 290], [440, 400])];
  assert.deepEqual([...steps, played([330, 290], [540, 500])], [0, 1, 0, 0, 1, 1]);
  assert.deepEqual([played([800, 380], [640, 600]), played([900, 590], [640, 600]), played([1000, 900], [640, 600])], [1, 1, 0], "a large one that comes late");
});

/**
 * Returns how often a cover has been configured, in a page that never shows one.
 * @param {import("node:test").TestContext} t
 */
function inertCovers(t) {
  t.mock.getter(CanvasCover, "usable", () => true);
  const configure = t.mock.method(CanvasCover.prototype, "configure");
  /** A page in which every call works, and no frame is ever shown. @type {any} */
  const inert = new Proxy(function () {}, { get: (_, key) => (key === Symbol.toPrimitive ? () => 0 : inert), apply: () => inert, construct: () => inert });
  Object.assign(globalThis, { document: inert, MediaStream: inert });
  t.after(() => ["document", "MediaStream"].forEach((name) => Reflect.deleteProperty(globalThis, name)));
  return () => configure.mock.callCount();
}

/**
 * @param {number[]} latest when each encoding had its latest frame
 * @returns {any[]}
 */
function receiversOf(latest) {
  return [0, 1].map((rank) => ({
    track: Object.assign(new EventTarget(), { kind: "video" }),
    getSynchronizationSources: () => (latest[rank] ? [{ timestamp: latest[rank], rtpTimestamp: 90 * latest[rank] }] : []),
  }));
}

test("a cover is made when the relay sends both encodings unasked, but not for a handover", (t) => {
  const [configured, clock, encodings, latest] = [inertCovers(t), virtualClock(t), new Encodings("camera"), [0, 0]];
  const receivers = receiversOf(latest);
  t.after(() => encodings.close());
  for (clock.now = 100; clock.now < 7000; clock.now += 100) {
    latest.splice(0, 2, clock.now, clock.now < 5000 ? Math.min(clock.now, 600) : clock.now);
    encodings.update(receivers, "large", { loss: 0, smallOffset: 0 }, () => true);
    if (clock.now < 5000) assert.equal(configured(), 0, `at ${clock.now} ms`);
  }
  assert.ok(configured() > 0, "no cover was made");
});

test("a picture goes on with the small encoding, though the cover never shows, and then changes without it", (t) => {
  const [configured, clock, encodings, latest] = [inertCovers(t), virtualClock(t), new Encodings("camera"), [0, 0]];
  const receivers = receiversOf(latest);
  for (clock.now = 100; clock.now < 10_000; clock.now += 100) {
    latest.splice(0, 2, clock.now < 1000 ? 0 : clock.now, Math.min(clock.now, 4000));
    encodings.update(receivers, "large", { loss: 0.1, smallOffset: 0 }, () => true);
    assert.deepEqual([receivers.indexOf(encodings.receiver), encodings.covered], [clock.now <= 4000 ? 1 : 0, undefined], `at ${clock.now} ms`);
  }
  assert.ok(configured() > 0, "no cover was made");
});

test("the first picture to come is not withdrawn for being of the other encoding, and a later one is", () => {
  const latest = /** @type {number[]} */ ([]);
  const sources = (/** @type {number} */ rank) => (latest[rank] ? [{ timestamp: latest[rank], rtpTimestamp: latest[rank] }] : []);
  const receivers = /** @type {any[]} */ ([0, 1].map((rank) => ({ track: { kind: "video" }, getSynchronizationSources: () => sources(rank) })));
  const encodings = new Encodings("camera");
  /** @type {(large: number, small: number) => boolean[]} */
  const withdrawn = (large, small) => {
    latest.splice(0, 2, large, small);
    encodings.update(receivers, "large", { loss: 0 }, () => true);
    return receivers.map(holdsWithdrawn);
  };
  assert.deepEqual([withdrawn(0, 0), withdrawn(0, 100), withdrawn(50, 200)], [[false, false], [false, false], [true, false]]);
});

test("an empty element gets a picture, though the large encoding has so few frames that the two lead in turn", (t) => {
  const [clock, encodings, everyMs] = [virtualClock(t), new Encodings("camera"), [300, 50]];
  const latest = (/** @type {number} */ rank) => clock.now - (clock.now % everyMs[rank]);
  const receivers = /** @type {any[]} */ ([0, 1].map((rank) => ({
    track: { kind: "video" }, jitterBufferTarget: 190, getSynchronizationSources: () => [{ timestamp: latest(rank), rtpTimestamp: 90 * latest(rank) }],
  })));
  receivers.forEach(withdraw); // as on a connection that serves again
  for (clock.now = 100; !encodings.receiver || holdsWithdrawn(encodings.receiver); clock.now += 100) {
    assert.ok(clock.now < 1000, "the chosen encoding is always a withdrawn one");
    encodings.update(receivers, "large", { loss: 0.1 }, () => false);
  }
});
