import assert from "node:assert/strict";
import { test } from "node:test";
import { pictureFigures } from "./figures.js";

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
});

test("a frame whose capture was missed is not taken for the one from the clip's last loop", () => {
  const frames = Array.from({ length: 120 }, (_, i) => ({ who: 0, n: i % 50, at: 100 * i, height: 720, psnr: 40, presented: i }));
  const seats = [{ captured: frames.toSpliced(70, 2) }, { shown: frames.map((frame) => ({ ...frame, at: frame.at + 100 })), joinAt: 0 }];
  assert.equal(pictureFigures(/** @type {any} */ ({ from: { at: 1000 }, to: { at: 11_000 }, seats }), 1, 0).back, 0);
});
