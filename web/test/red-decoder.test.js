// Redundant audio in a browser whose codecs lack it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SOUNDS } from "../sdk/devices/copies.js";
import { joinFrames } from "../sdk/worker/opus.js";
import { REDDecoder } from "../sdk/worker/red-decoder.js";
import { asRED, copier } from "../sdk/worker/red.js";

/** First bytes of Opus packets: 20 ms of SILK, 20 ms of CELT, and 10 ms of CELT. */
const [SILK, CELT, SHORT] = [9 << 3, 31 << 3, 30 << 3];
/** The timestamps wrap at the twentieth frame. */
const timestampOf = (/** @type {number} */ n) => ((n - 20) * 960) >>> 0;
const range = (/** @type {number} */ from, /** @type {number} */ to) => Array.from({ length: to - from }, (_, i) => from + i);

/**
 * Sends 40 frames with dense copies, and returns the packets that the browser is given.
 * @param {{lost?: number[], resent?: Record<number, number>, bufferMs?: number, opusOf?: (n: number) => number[]}} options `resent` has how late each comes, in ms
 */
function play({ lost = [], resent = {}, bufferMs = 200, opusOf = (n) => [SILK, n, n, n] }) {
  /** @type {{at: number, then: () => void}[]} */
  const events = [];
  let now = 0;
  const decoder = Object.assign(new REDDecoder({ now: () => now, wait: (then, ms) => void events.push({ at: now + ms, then }) }), { bufferMs });
  const withCopies = copier();
  /** @type {{n: number, waited: number, frames: number[]}[]} */
  const played = [];
  for (const n of range(0, 40)) {
    const payload = withCopies(asRED(Uint8Array.from(opusOf(n)), 63) ?? new Uint8Array(), timestampOf(n), SOUNDS.dense.distancesMs);
    const then = () => decoder.take(payload, timestampOf(n), (opus) => {
      const count = opus[0] & 3 ? opus[1] & 0x3f : 1;
      played.push({ n, waited: now - 20 * n, frames: opus.length < 3 ? [n] : [...opus.slice(-3 * count)].filter((_, i) => i % 3 === 0) });
    });
    if (!lost.includes(n)) events.push({ at: 20 * n, then });
    if (resent[n]) events.push({ at: 20 * n + resent[n], then });
  }
  for (let event; (event = events.sort((a, b) => a.at - b.at).shift()); event.then()) now = event.at;
  for (const { n, frames } of played) assert.deepEqual(frames, range(n, n + frames.length), "each frame plays at its own time");
  const heard = played.flatMap(({ frames }) => frames);
  assert.equal(new Set(heard).size, heard.length, "none plays twice");
  return { missing: range(0, 40).filter((n) => !heard.includes(n)), longestWait: Math.max(...played.map(({ waited }) => waited)), played };
}

test("the packet before a gap carries up to five lost frames", () => {
  for (const burst of range(1, 6)) assert.deepEqual(play({ lost: range(18, 18 + burst) }).missing, []);
  assert.deepEqual(play({ lost: [11, 12, 14, 15, 16, 18] }).missing, []);
  assert.deepEqual(play({ lost: range(18, 25) }).missing, [23, 24]);
});

test("a resend carries the rest of a longer gap, and a repeat is dropped", () => {
  assert.deepEqual(play({ lost: range(18, 25), resent: { 5: 50, 19: 170, 23: 90 } }).missing, []);
});

test("a packet waits only while a copy can come", () => {
  assert.equal(play({ lost: range(10, 30) }).longestWait, 230);
  assert.deepEqual(play({ lost: range(10, 19) }).missing, range(15, 19));
  assert.ok(play({ lost: [...range(10, 18), ...range(22, 34)], resent: { 15: 150 } }).played.some(({ n, waited }) => n === 15 && waited <= 180), "a late resend does not wait behind a later packet");
  assert.equal(play({ lost: [10], bufferMs: 0 }).longestWait, 0);
  assert.equal(play({ opusOf: (n) => (n < 39 ? [SILK, n, n, n] : [SILK]) }).longestWait, 20, "nor does the start of a pause wait");
});

test("frames that Opus cannot put in one packet are left to the browser to conceal", () => {
  assert.deepEqual(play({ lost: [10, 11], opusOf: (n) => [n < 11 ? SILK : CELT, n, n, n] }).missing, [11]);
  assert.deepEqual(play({ lost: [10], opusOf: (n) => [SHORT, n, n, n] }).missing, [10]);
});

test("a long frame's size takes two bytes", () => {
  const packet = (/** @type {number} */ bytes) => Uint8Array.of(CELT, ...new Uint8Array(bytes));
  const [toc, count, short, low, high] = joinFrames([packet(251), packet(301), packet(9)]);
  assert.deepEqual([toc, count, short, low >= 252, low + 4 * high], [CELT | 3, 0x83, 251, true, 301]);
});

test("a sender's frame is RED by its payload type, or by its first byte where that is not given", () => {
  const [opus, red] = [Uint8Array.of(SILK, 1, 2), Uint8Array.of(111, SILK, 1, 2)];
  assert.deepEqual([asRED(opus, 63), asRED(red, 63), asRED(red), asRED(opus, 111), asRED(opus)], [red, red, red, undefined, undefined]);
});
