import assert from "node:assert/strict";
import { test } from "node:test";
import { pictureFigures } from "./figures.js";
import { matchedSeconds, soundDelays } from "./sound.js";

/**
 * The figures of 10 s of a clip at 10 frames a second, which is shown 100 ms after its capture.
 * @param {(n: number) => number | undefined} shownAs the number that is shown in a frame's place, if any
 */
function figuresOf(shownAs) {
  const captured = Array.from({ length: 120 }, (_, n) => ({ n, at: 100 * n }));
  const shown = captured.flatMap(({ n, at }) => (shownAs(n) === undefined ? [] : { who: 0, n: shownAs(n), at: at + 100, height: 720, psnr: n < 59 ? 40 : 30 }))
    .map((frame, presented) => ({ ...frame, presented }));
  const run = { from: { at: 1000 }, to: { at: 11_000 }, seats: [{ captured }, { shown, joinAt: 0 }] };
  const { "frozen%": frozen, longestMs, psnr, delayMs, back } = pictureFigures(/** @type {any} */ (run), 1, 0);
  return { frozen, longestMs, psnr, delayMs, back };
}

test("a steady picture is not frozen, and its quality is a mean over time", () => {
  assert.deepEqual(figuresOf((n) => n), { frozen: 0, longestMs: 100, psnr: 35, delayMs: 100, back: 0 });
});

test("a gap is a freeze, also if it is filled with the last frame", () => {
  for (const filler of [undefined, 20]) {
    assert.deepEqual(figuresOf((n) => (n > 20 && n < 30 ? filler : n)), { frozen: 10, longestMs: 1000, psnr: 35, delayMs: 100, back: 0 });
  }
});

test("a picture that never comes, or never returns, is frozen", () => {
  assert.equal(figuresOf(() => undefined).frozen, 100);
  assert.equal(figuresOf((n) => (n < 60 ? n : undefined)).frozen, 50);
});

test("an older frame is a step back", () => {
  assert.equal(figuresOf((n) => (n === 50 ? 45 : n)).back, 1);
  assert.equal(figuresOf((n) => (n === 105 ? 2 : n)).back, 1, "by most of the clip");
});

test("a frame whose capture was missed is not taken for the one from the clip's last loop", () => {
  const frames = Array.from({ length: 120 }, (_, i) => ({ who: 0, n: i % 50, at: 100 * i, height: 720, psnr: 40, presented: i }));
  for (const [first, count] of [[70, 2], [99, 2], [70, 9]]) {
    const seats = [{ captured: frames.toSpliced(first, count) }, { shown: frames.map((frame) => ({ ...frame, at: frame.at + 100 })), joinAt: 0 }];
    assert.equal(pictureFigures(/** @type {any} */ ({ from: { at: 1000 }, to: { at: 11_000 }, seats }), 1, 0).back, 0, `${count} missed from ${first}`);
  }
});

/**
 * The delays found in 4 s of speech, whose loudness changes every 50 ms and does not repeat.
 * @param {(at: number) => number | undefined} delayAt how late the sound is at a time, if it is heard
 */
function delaysOf(delayAt) {
  const loudness = (/** @type {number} */ at) => Math.floor(1e6 * Math.abs(Math.sin(Math.floor(at / 50) ** 2))) % 500;
  const times = Array.from({ length: 1100 }, (_, i) => 10 * i);
  const speaker = { levels: { microphone: times.map((at) => [at, loudness(at)]) } };
  const listener = {
    samples: [{ stats: [{ kind: "audio", who: 0, trackIdentifier: "played" }] }],
    levels: { played: times.map((at) => [at, loudness(at - (delayAt(at) ?? NaN)) || 0]) },
  };
  return matchedSeconds(/** @type {any} */ ({ from: { at: 6000 }, to: { at: 10_000 }, seats: [speaker, listener] }), 1, 0).map(({ delay }) => delay);
}

test("the sound's delay is found for each second", () => {
  assert.deepEqual(delaysOf((at) => (at < 8000 ? 120 : 2200)), [120, 120, 2200, 2200]);
});

test("sound that is not heard has no delay", () => {
  assert.deepEqual(delaysOf((at) => (at < 7000 ? 300 : undefined)), [300]);
});

/** Statistics of so many half seconds, in which each frame waits 40 ms. @param {number} length */
const buffering = (length) => Array.from({ length }, (_, i) => ({
  at: 500 * i, stats: [{ type: "inbound-rtp", kind: "audio", who: 0, ssrc: 7, jitterBufferDelay: 40 * i, jitterBufferEmittedCount: 1000 * i }],
}));

test("sound that matches no second is timed by its frames", () => {
  // The worker holds the third second's frames 700 ms longer, and leaves one out. The timestamps wrap.
  const sound = Array.from({ length: 150 }, (_, i) => ({ ssrc: 7, timestamp: (960 * i - 9600) >>> 0, passedAt: i === 120 ? undefined : 20 * i + (i < 100 ? 0 : 700) }));
  const delays = soundDelays(/** @type {any} */ ({ from: { at: 0 }, to: { at: 4000 }, seats: [{}, { samples: buffering(10), sound }] }), 1, 0, [{ at: 0, delay: 120 }]);
  assert.deepEqual(delays, [...Array(100).fill(120), ...Array(49).fill(820)]);
});

test("a speaker's clock that falls behind is no delay", () => {
  // Their machine stalls for 1 s after 10 s.
  const sound = Array.from({ length: 1000 }, (_, i) => ({ ssrc: 7, timestamp: 960 * i, passedAt: 20 * i + (i < 500 ? 0 : 1000) }));
  const matched = [2000, 5000, 8000, 13_000, 16_000, 19_000].map((at) => ({ at, delay: 120 }));
  const delays = soundDelays(/** @type {any} */ ({ from: { at: 0 }, to: { at: 22_000 }, seats: [{}, { samples: buffering(50), sound }] }), 1, 0, matched);
  assert.deepEqual(delays, Array(1000).fill(120));
});
