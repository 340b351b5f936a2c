// The SDK's rules for loss, in virtual time.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { buffer, bufferFor, PageTimes } from "../sdk/rendering/buffer.js";
import { CanvasCover } from "../sdk/rendering/canvas-cover.js";
import { copier, newestFrame, SOUNDS } from "../sdk/devices/copies.js";
import { Demand } from "../sdk/devices/demand.js";
import { Encodings } from "../sdk/rendering/encodings.js";
import { merger } from "../sdk/rendering/merge.js";
import { Paths } from "../sdk/connections/paths.js";
import { holdsWithdrawn } from "../sdk/rendering/withdrawn.js";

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
  const withCopies = copier(newestFrame);
  /** Frame n is n % 3 + 1 bytes of n. The timestamps wrap at frame 5. @type {(n: number, distances: number[]) => number[]} */
  const send = (n, distances) => [...withCopies(Uint8Array.of(0x80 | 111, 15, 0, 2, 111, 99, 99, ...Array((n % 3) + 1).fill(n)), ((n - 5) * 960) >>> 0, distances)];
  assert.deepEqual(send(0, []), [111, 0]);
  for (let n = 1; n < 9; n++) send(n, [40, 160]);
  assert.deepEqual(send(9, [40, 160]), [0xef, 120, 0, 2, 0xef, 30, 0, 2, 111, 1, 1, 7, 7, 9]);
  assert.deepEqual(send(60, [40, 160]), [111, 60], "after a pause there is nothing to copy");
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

test("the sound keeps its full rate for a lossy listener who cannot use copies", () => {
  const paths = new Paths();
  for (let i = 0; i < 3; i++) paths.update({ level: "good", others: { ann: { recent: { down: 0.2, up: 0.2 }, no_copies: true }, bob: {} } });
  assert.deepEqual([paths.sound, paths.lossFrom("ann") > 0], [SOUNDS.plain, true]);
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

test("the encoding that the relay sends is played, whichever was asked for", () => {
  const latest = /** @type {number[]} */ ([]);
  const receivers = /** @type {any[]} */ ([0, 1].map((rank) => ({ track: {}, getSynchronizationSources: () => (latest[rank] ? [{ timestamp: latest[rank] }] : []) })));
  const encodings = new Encodings("camera");
  /** @type {(large: number, small: number) => number} */
  const played = (large, small) => {
    latest.splice(0, 2, large, small);
    encodings.update(receivers, "large", { loss: 0 }, () => true);
    return receivers.indexOf(encodings.receiver);
  };
  assert.deepEqual([played(0, 0), played(0, 100), played(210, 200), played(300, 320), played(330, 440), played(330, 540)], [0, 1, 0, 0, 1, 1]);
});

test("on a lossy path, a large encoding that moves before the element has taken the small one is kept", (t) => {
  t.mock.getter(CanvasCover, "usable", () => true);
  for (const taken of [false, true]) {
    const latest = [0, 100];
    const receivers = /** @type {any[]} */ ([0, 1].map((rank) => ({
      track: { kind: "video" }, getSynchronizationSources: () => (latest[rank] ? [{ timestamp: latest[rank] }] : []),
    })));
    const encodings = new Encodings("camera");
    const played = () => {
      encodings.update(receivers, "large", { loss: 0.1 }, (track) => track === receivers[Number(taken)].track);
      return receivers.indexOf(encodings.receiver);
    };
    assert.deepEqual([played(), played()], [1, 1]);
    latest.splice(0, 2, 210, 220);
    assert.equal(played(), Number(taken));
  }
});

test("a picture waits for the large encoding for two seconds at most, though the cover never shows", (t) => {
  t.mock.getter(CanvasCover, "usable", () => true);
  /** A page in which every call works, and no frame is ever shown. @type {any} */
  const inert = new Proxy(function () {}, { get: (_, key) => (key === Symbol.toPrimitive ? () => 0 : inert), apply: () => inert, construct: () => inert });
  Object.assign(globalThis, { document: inert, MediaStream: inert });
  t.after(() => ["document", "MediaStream"].forEach((name) => Reflect.deleteProperty(globalThis, name)));
  const [clock, encodings, latest] = [virtualClock(t), new Encodings("camera"), [0, 0]];
  const receivers = /** @type {any[]} */ ([0, 1].map((rank) => ({
    track: Object.assign(new EventTarget(), { kind: "video" }),
    getSynchronizationSources: () => (latest[rank] ? [{ timestamp: latest[rank], rtpTimestamp: latest[rank] }] : []),
  })));
  let stillMs = 0;
  for (clock.now = 100; clock.now < 10_000; clock.now += 100) {
    latest.splice(0, 2, clock.now < 1000 ? 0 : clock.now, clock.now);
    encodings.update(receivers, "large", { loss: 0.1 }, () => true);
    if (encodings.catchingUp) stillMs += 100;
  }
  assert.ok(stillMs > 0 && stillMs <= 2000, `it stood still for ${stillMs} ms`);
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

/**
 * Plays a camera through a merger. The small encoding has every other one, 40 ms after its capture.
 * @param {(captured: number) => number} arrival of a large frame
 * @param {number} error in the offset, in milliseconds
 * @param {number} jump in the timestamps, from 1 s on
 * @param {number} [bufferMs] what a large frame waits after it is received. With it, the merger is told when frames were.
 * @param {number} [fps]
 */
function merge(arrival, error = 0, jump = 0, bufferMs = NaN, fps = 30) {
  const start = 2 ** 32 - 90 * 2100; // the timestamps wrap in the stall
  /** @type {{at: number, then: () => void}[]} */
  const events = [];
  /** @type {{at: number, captured: number, small: boolean}[]} */
  const shown = [];
  let now = 0;
  const { large, small } = merger({ now: () => now, wait: (then, ms) => void events.push({ at: now + ms, then }) });
  for (let n = 0; n < 5 * fps; n++) {
    const [captured, rtp] = [(n * 1000) / fps, start + (n * 90_000) / fps + (n < fps ? 0 : jump)];
    events.push({ at: arrival(captured), then: () => large(rtp >>> 0, now - bufferMs) && shown.push({ at: now, captured, small: false }) });
    if (n % 2) events.push({ at: captured + 40, then: () => small(rtp - 90 * error, () => shown.push({ at: now, captured, small: true }), bufferMs ? now : NaN) });
  }
  for (let next; (next = events.sort((a, b) => a.at - b.at).shift()) && next.at < 5000; next.then()) now = next.at;
  return shown;
}

test("a cover plays on, and covers again, when its sender comes back with another clock", () => {
  for (const jump of [-(2 ** 30), -(2 ** 21), 2 ** 21, 2 ** 30]) {
    const shown = merge((captured) => (captured > 3000 && captured < 3700 ? Infinity : captured + 250), 0, jump);
    assert.ok(shown.slice(1).every(({ at, captured }, i) => at - shown[i].at < 200 && captured > shown[i].captured), `a jump of ${jump}`);
    assert.deepEqual([shown.some(({ small }) => small), shown.at(-1)?.captured], [true, 14_200 / 3], `a jump of ${jump}`);
  }
});

test("a cover goes on with the small encoding alone, however late the last large frames were", () => {
  const shown = merge((captured) => (captured < 1000 ? captured + 1500 : Infinity)).filter(({ at }) => at > 3700);
  assert.ok(shown.length > 15 && shown.every(({ at, captured }) => at - captured < 300), JSON.stringify(shown));
});

test("the picture does not step back, however far out the offset is", () => {
  for (const error of [-400, -250, -130, -60, 60, 130, 250, 400]) {
    for (const stallMs of [200, 330, 700, 1500]) {
      for (const late of [2250 + stallMs, Infinity]) {
        const shown = merge((captured) => (captured > 2000 && captured < 2000 + stallMs ? late : captured + 250), error, 0, 200);
        const what = `a stall of ${stallMs} ms until ${late}, with the offset ${error} ms out`;
        assert.deepEqual(shown.filter(({ captured }, i) => captured < shown[i - 1]?.captured), [], what);
        assert.deepEqual([stallMs < 700 || shown.some(({ small }) => small), shown.at(-1)?.small], [true, false], what);
      }
    }
  }
});

test("nor does it between frames that are close together, as a busy camera's are, however long the large ones take to send", () => {
  for (const error of [-350, -25, 25, 350]) {
    for (const slowerMs of [0, 30]) {
      for (let from = 2000; from < 2040; from += 10) {
        for (const late of [from + 950, from + 960, Infinity]) {
          const shown = merge((captured) => (captured > from && captured < from + 700 ? late : captured + 250), error, 0, 210 - slowerMs, 100);
          const what = `a stall from ${from} until ${late}, with the offset ${error} ms out and large frames ${slowerMs} ms slower`;
          assert.deepEqual(shown.filter(({ captured }, i) => captured < shown[i - 1]?.captured), [], what);
          assert.deepEqual([shown.some(({ small }) => small), shown.at(-1)?.small], [true, false], what);
        }
      }
    }
  }
});

test("the small encoding covers a stall in step with the sound, and the picture never steps back", () => {
  const LAG = 250;
  assert.ok(!merge((captured) => Math.max(captured + LAG, captured > 2000 ? 2400 : 0)).some(({ small }) => small), "a short stall is left alone");
  for (const error of [0, -20, 20]) {
    for (const stallMs of [200, 330, 700, 1500]) {
      // The stalled frames come in a rush, or never.
      for (const late of [2000 + LAG + stallMs, Infinity]) {
        const shown = merge((captured) => (captured > 2000 && captured < 2000 + stallMs ? late : captured + LAG), error);
        const steps = shown.slice(1).map((frame, i) => ({ gap: frame.at - shown[i].at, forward: frame.captured - shown[i].captured }));
        const what = `a stall of ${stallMs} ms until ${late}, with the offset ${error} ms out`;
        assert.ok(steps.every(({ gap, forward }) => gap < 200 && forward >= 0), what);
        assert.ok(shown.every(({ at, captured, small }) => !small || Math.abs(at - captured - LAG) < 110), what);
        assert.deepEqual([shown.some(({ small }) => small), shown.at(-1)?.small], [true, false], what);
      }
    }
  }
});
