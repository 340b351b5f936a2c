// Which frames of a camera's two encodings are shown, in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { LARGE, LONGEST_TRANSIT_MS, offsetBetween, SMALL } from "../sdk/rendering/frame-order.js";
import { Merger } from "../sdk/rendering/merge.js";
import { Timeline } from "../sdk/rendering/timeline.js";

/** Between the two encodings' timestamps. */
const OFFSET = 3_012_051_327;

/** @typedef {{at: number, captured: number}[]} Shown */
const stepsBack = (/** @type {Shown} */ shown) => shown.filter(({ captured }, i) => captured < shown[i - 1]?.captured);
const longestStill = (/** @type {Shown} */ shown) => Math.max(...shown.slice(1).map(({ at }, i) => at - shown[i].at));

/**
 * Plays a camera through a merger. The small encoding has every other one, 40 ms after its capture.
 * @param {(captured: number) => number} arrival of a large frame
 * @param {number | null} error in the offset, in milliseconds, or null if none is known
 * @param {number} jump in the timestamps, from 1 s on
 * @param {number} [bufferMs] what a large frame waits after it is received
 * @param {number} [fps]
 */
function merge(arrival, error = 0, jump = 0, bufferMs = 210, fps = 30) {
  const start = 2 ** 32 - 90 * 2100; // the timestamps wrap in the stall
  /** @type {{at: number, then: () => void}[]} */
  const events = [];
  /** @type {{at: number, captured: number, small: boolean}[]} */
  const shown = [];
  let now = 0;
  const [large, small] = [new Timeline(), new Timeline()];
  const merger = new Merger({ now: () => now, wait: (then, ms) => void events.push({ at: now + ms, then }) }, { rank: LARGE, rtp: start - 3000, ageMs: 0 }, () => {});
  merger.configure({ offset: error === null ? undefined : OFFSET + 90 * error, soundMs: 200 });
  for (let n = 0; n < 5 * fps; n++) {
    const [captured, rtp] = [(n * 1000) / fps, start + (n * 90_000) / fps + (n < fps ? 0 : jump)];
    events.push({ at: arrival(captured), then: () => merger.large(large.place(rtp >>> 0, now - bufferMs), () => shown.push({ at: now, captured, small: false })) });
    if (n % 2) events.push({ at: captured + 40, then: () => merger.small(small.place((rtp + OFFSET) >>> 0, now), () => shown.push({ at: now, captured, small: true })) });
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

test("the picture does not step back between frames that are close together, as a busy camera's are, however long the large ones take to send", () => {
  for (const error of [-5, 0, 5]) {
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

test("nor does it step back if the offset is far out, and the large encoding returns", () => {
  for (const error of [-1000, -400, -350, -140, -50, 50, 140, 250, 400, 1000]) {
    for (const stallMs of [200, 330, 700, 1500]) {
      for (const late of [2250 + stallMs, Infinity]) {
        const shown = merge((captured) => (captured > 2000 && captured < 2000 + stallMs ? late : captured + 250), error);
        const what = `a stall of ${stallMs} ms until ${late}, with the offset ${error} ms out`;
        assert.deepEqual([stepsBack(shown), shown.at(-1)?.small], [[], false], what);
        assert.ok(longestStill(shown) <= 200 + Math.abs(error), `${what}: it stood still for ${longestStill(shown)} ms`);
      }
    }
  }
});

/** @param {number} bufferMs as for `merge` */
function coversInStep(bufferMs) {
  const LAG = 250;
  assert.ok(!merge((captured) => Math.max(captured + LAG, captured > 2000 ? 2400 : 0), 0, 0, bufferMs).some(({ small }) => small), "a short stall is left alone");
  for (const error of [0, -20, 20]) {
    for (const stallMs of [200, 330, 700, 1500]) {
      // The stalled frames come in a rush, or never.
      for (const late of [2000 + LAG + stallMs, Infinity]) {
        const shown = merge((captured) => (captured > 2000 && captured < 2000 + stallMs ? late : captured + LAG), error, 0, bufferMs);
        const steps = shown.slice(1).map((frame, i) => ({ gap: frame.at - shown[i].at, forward: frame.captured - shown[i].captured }));
        const what = `a stall of ${stallMs} ms until ${late}, with the offset ${error} ms out`;
        assert.ok(steps.every(({ gap, forward }) => gap < 200 && forward >= 0), what);
        assert.ok(shown.every(({ at, captured, small }) => !small || Math.abs(at - captured - LAG) < 110), what);
        assert.deepEqual([shown.some(({ small }) => small), shown.at(-1)?.small], [true, false], what);
      }
    }
  }
}

test("the small encoding covers a stall in step with the sound, and the picture never steps back", () => coversInStep(210));
test("so it does if the worker started too late to see frames arrive", () => coversInStep(0));

/**
 * Plays a change of encoding at 1 s, to a merger that is made only once the new one has had a frame.
 * @param {number} from the rank that the element plays by itself
 * @param {{transit: (captured: number) => number, bufferMs: number}[]} ways of each encoding. A frame with an endless transit is not sent.
 * @param {number} [offsetAt] when the offset becomes known
 */
function change(from, ways, offsetAt = 0) {
  /** @type {{at: number, then: () => void}[]} */
  const events = [];
  /** @type {{at: number, captured: number, rank: number}[]} */
  const shown = [];
  let now = 0;
  /** @type {Merger | undefined} */
  let merger;
  const clock = { now: () => now, wait: (/** @type {() => void} */ then, /** @type {number} */ ms) => void events.push({ at: now + ms, then }) };
  /** @type {{rank: number, rtp: number}} */
  let onScreen;
  const configure = () => merger?.configure({ offset: now >= offsetAt ? OFFSET : undefined, soundMs: 0 });
  events.push({ at: offsetAt, then: configure });
  ways.forEach(({ transit, bufferMs }, rank) => {
    const timeline = new Timeline();
    for (let captured = 0; captured < 4000; captured += 40) {
      const show = () => void shown.push({ at: now, captured, rank });
      const then = () => {
        const timing = timeline.place((90 * captured + rank * OFFSET) >>> 0, now - bufferMs);
        if (merger) return merger[rank === LARGE ? "large" : "small"](timing, show);
        if (rank === from) return show(), void (onScreen = { ...timing, rank });
        merger = new Merger(clock, { ...onScreen, ageMs: now - shown[shown.length - 1].at }, () => {});
        configure();
      };
      events.push({ at: captured + transit(captured) + bufferMs, then });
    }
  });
  for (let next; (next = events.sort((a, b) => a.at - b.at).shift()) && next.at < 4000; next.then()) now = next.at;
  return shown;
}

test("a change of encoding goes forward, whichever has the longer buffer, and though the new one starts with a backlog", () => {
  for (const from of [LARGE, SMALL]) {
    for (const [oldBufferMs, newBufferMs] of [[20, 20], [20, 500], [500, 20]]) {
      for (const backlogMs of [0, 600]) {
        // The old one goes on until the new one's keyframe is through, and the rest then come four times as fast as they were captured.
        const old = { transit: (/** @type {number} */ captured) => (captured < 1100 + backlogMs ? 40 : Infinity), bufferMs: oldBufferMs };
        const next = { transit: (/** @type {number} */ captured) => (captured < 1000 ? Infinity : 40 + Math.max(0, backlogMs - 0.75 * (captured - 1000))), bufferMs: newBufferMs };
        const shown = change(from, from === LARGE ? [old, next] : [next, old]);
        const what = JSON.stringify({ from, oldBufferMs, newBufferMs, backlogMs });
        assert.deepEqual([stepsBack(shown), shown.at(-1)?.rank], [[], 1 - from], what);
        assert.ok(longestStill(shown) <= 200 + Math.max(0, newBufferMs - oldBufferMs), `${what}: it stood still for ${longestStill(shown)} ms`);
      }
    }
  }
});

test("no queue takes the picture back, in whichever encoding it stands, and whenever the offset comes", () => {
  for (const from of [LARGE, SMALL]) {
    for (const offsetAt of [0, 1500, 2500, Infinity]) {
      for (const [oldQueueMs, newQueueMs] of [[0, 40], [0, 300], [0, 1500], [300, 0]]) {
        const old = { transit: (/** @type {number} */ captured) => (captured < 1600 ? 40 + oldQueueMs : Infinity), bufferMs: 20 };
        const next = { transit: (/** @type {number} */ captured) => (captured < 1000 ? Infinity : 40 + newQueueMs), bufferMs: 20 };
        const shown = change(from, from === LARGE ? [old, next] : [next, old], offsetAt);
        const what = JSON.stringify({ from, offsetAt, oldQueueMs, newQueueMs });
        assert.deepEqual([stepsBack(shown), shown.at(-1)?.rank], [[], 1 - from], what);
        const waitMs = Math.max(newQueueMs, Math.min(offsetAt - 1620, LONGEST_TRANSIT_MS), 130);
        assert.ok(longestStill(shown) <= waitMs + 40, `${what}: it stood still for ${longestStill(shown)} ms`);
      }
    }
  }
});

test("nor does a large encoding that returns behind a queue", () => {
  const large = { transit: (/** @type {number} */ captured) => (captured < 1000 ? 40 : captured < 2000 ? Infinity : 240), bufferMs: 20 };
  const small = { transit: (/** @type {number} */ captured) => (captured > 1000 && captured < 2400 ? 40 : Infinity), bufferMs: 20 };
  for (const offsetAt of [0, Infinity]) {
    const shown = change(LARGE, [large, small], offsetAt);
    assert.deepEqual([stepsBack(shown), shown.some(({ rank }) => rank === SMALL), shown.at(-1)?.rank], [[], offsetAt === 0, LARGE]);
  }
});

test("small frames that a full uplink has held up do not follow a large one that overtook them", () => {
  const large = { transit: (/** @type {number} */ captured) => (captured < 1000 ? 40 : captured === 2080 ? 400 : Infinity), bufferMs: 20 };
  const small = { transit: (/** @type {number} */ captured) => (captured < 1000 ? 40 : captured < 1600 ? 340 : 1000), bufferMs: 20 };
  const shown = change(LARGE, [large, small]);
  assert.deepEqual([stepsBack(shown), shown.at(-1)?.rank], [[], SMALL]);
});

test("the offset follows from any two frames that say when they were captured", () => {
  const large = { rtpTimestamp: 2 ** 32 - 90, captureTimestamp: 4e12 };
  const small = { rtpTimestamp: (large.rtpTimestamp + OFFSET + 90 * 3_600_000) >>> 0, captureTimestamp: 4e12 + 3_600_000 };
  assert.deepEqual([offsetBetween(large, small), offsetBetween(large, { rtpTimestamp: 1 }), offsetBetween(undefined, small)], [OFFSET, undefined, undefined]);
});
