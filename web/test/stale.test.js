// Which of a voice's frames are kept from the buffer of a browser that cannot catch up.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Paths } from "../sdk/connections/paths.js";
import { StaleSound } from "../sdk/worker/stale.js";
import { transformFrames } from "../sdk/worker/transforms.js";

/**
 * Plays 20 s of sound, and returns when the withheld frames were said. The timestamps wrap after 2 s.
 * @param {(saidAt: number) => number} delayOf in milliseconds, or NaN for a frame that is not sent
 * @param {(saidAt: number) => number} clock the speaker's
 */
function withheld(delayOf, clock = (ms) => ms) {
  const frames = Array.from({ length: 1000 }, (_, n) => ({ saidAt: 20 * n, at: 20 * n + delayOf(20 * n) })).filter(({ at }) => at >= 0);
  const sound = new StaleSound();
  return frames.sort((a, b) => a.at - b.at).filter(({ saidAt, at }) => sound.withholds((48 * (clock(saidAt) - 2000)) >>> 0, at)).map(({ saidAt }) => saidAt);
}
/** @type {(from: number, to: number) => number[]} */
const said = (from, to) => Array.from({ length: (to - from) / 20 }, (_, i) => from + 20 * i);
/** A link that holds everything from one time to another. @type {(from: number, to: number) => (ms: number) => number} */
const stall = (from, to) => (ms) => (ms >= from && ms < to ? to - ms : 0);

test("jitter, pauses, drift and a queue that grows slowly cost no sound", () => {
  assert.deepEqual(withheld((ms) => (ms * 7919) % 290), []);
  assert.deepEqual(withheld((ms) => (ms % 4000 < 1000 ? 30 : NaN)), []);
  assert.deepEqual(withheld((ms) => ms / 100), []);
  assert.deepEqual(withheld((ms) => Math.min(ms / 8, Math.max(600, 13_000 - ms))), []);
});

test("of a stall, only what is over 300 ms late is withheld, however long it was", () => {
  assert.deepEqual(withheld(stall(1500, 1800)), []);
  assert.deepEqual(withheld(stall(1500, 2500)), said(1500, 2200));
  assert.deepEqual(withheld(stall(5000, 9000)).filter((ms) => ms < 8600), said(5000, 8600));
  assert.ok(withheld(stall(5000, 9000)).every((ms) => ms < 8700));
});

test("a resend is withheld only if it is stale", () => {
  assert.deepEqual(withheld((ms) => ({ 3000: 250, 5000: 450 })[ms] ?? 0), [5000]);
});

test("a delay that lasts is let through", () => {
  const queue = (/** @type {number} */ ms) => Math.min(Math.max(0, 2 * (ms - 5000)), 1000);
  assert.deepEqual(withheld(queue), said(5160, 7340));
});

test("a speaker's clock that pauses or starts afresh costs a fifth of a second at most", () => {
  assert.deepEqual(withheld((ms) => (ms >= 5000 && ms < 6000 ? NaN : 0), (ms) => (ms < 6000 ? ms : ms - 1000)), said(6000, 6200));
  for (const step of [-1e6, 1e6, 1000]) assert.deepEqual(withheld(() => 0, (ms) => (ms < 6000 ? ms : ms + step)), []);
});

test("sound that comes through TURN at either end is never withheld", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  /** How many of a second's frames pass, if a stall holds the last half until 1.5 s. @param {object} report */
  async function passed(report) {
    const [paths, sound] = [new Paths(), /** @type {any} */ ({})];
    paths.update({ level: "good", ...report });
    const [input, output] = [new TransformStream(), new TransformStream({}, {}, { highWaterMark: Infinity })];
    transformFrames({ transformer: { readable: input.readable, writable: output.writable, options: { sound, playsRED: true } } });
    sound.onmessage({ data: paths.tunnelledFrom("ann") });
    const [writer, reader] = [input.writable.getWriter(), output.readable.getReader()];
    for (const ms of said(0, 1000)) {
      now = ms < 500 ? ms : 1500;
      await writer.write({ getMetadata: () => ({ rtpTimestamp: 48 * ms }) });
      await new Promise(setImmediate);
    }
    await writer.close();
    let frames = 0;
    while (!(await reader.read()).done) frames++;
    return frames;
  }
  assert.equal(await passed({ others: { ann: {}, bob: { turn: true } } }), 25);
  assert.equal(await passed({ others: { ann: { turn: true } } }), 50);
  assert.equal(await passed({ turn: true, others: { ann: {} } }), 50);
});
