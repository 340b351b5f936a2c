// Late sound is played under later timestamps, and shortened until the listener has caught up.

import assert from "node:assert/strict";
import { test } from "node:test";
import { CatchUp } from "../sdk/worker/catch-up.js";
import { packetMs } from "../sdk/worker/opus.js";
import { Overtaken } from "../sdk/worker/overtaken.js";
import { joinRED, splitRED } from "../sdk/worker/red.js";
import { restamp } from "../sdk/worker/restamp.js";

/** @typedef {{saidAt: number, at: number, stamp: number, copiesMs: number}} Played */

/** The last fifth of each 400 ms is a pause between words. */
const inPause = (/** @type {number} */ ms) => ms % 400 >= 320;

/**
 * Plays 30 s of speech, and returns what the browser is given. The timestamps wrap after 2 s.
 * @param {(saidAt: number) => number} delayOf in milliseconds, or NaN for a frame that does not come
 * @param {{clock?: (saidAt: number) => number, silentAt?: number, bufferMs?: number, frameMs?: number, follows?: boolean}} [options] the speaker's clock, a frame that begins DTX,
 *   and whether the page gives the sound the buffer that it wants
 */
function played(delayOf, { clock = (ms) => ms, silentAt, bufferMs = 0, frameMs = 20, follows = false } = {}) {
  /** @type {Played[]} */
  const frames = [];
  let now = 0;
  const events = said(0, 30_000, frameMs).filter((saidAt) => delayOf(saidAt) >= 0).map((saidAt) => ({
    at: saidAt + delayOf(saidAt),
    then: () => voice.take({
      timestamp: (48 * (clock(saidAt) - 2000)) >>> 0, ms: frameMs, level: inPause(saidAt) || saidAt === silentAt ? 0.001 : 0.3, silent: saidAt === silentAt,
      play: (shiftMs, copiesMs) => frames.push({ saidAt, at: now, stamp: clock(saidAt) + shiftMs, copiesMs }),
    }),
  })).sort((a, b) => a.at - b.at);
  const voice = new CatchUp({ now: () => now, wait: (then, ms) => void events.splice(events.findLastIndex(({ at }) => at <= now + ms) + 1, 0, { at: now + ms, then }) });
  for (let event; (event = events.shift()); event.then()) [now, voice.bufferMs] = [event.at, Math.max(bufferMs, follows ? voice.wantedMs : 0)];
  return frames;
}
/** @type {(from: number, to: number, step?: number) => number[]} */
const said = (from, to, step = 20) => Array.from({ length: (to - from) / step }, (_, i) => from + step * i);
/** A link that holds everything from one time to another. @type {(from: number, to: number) => (ms: number) => number} */
const stall = (from, to) => (ms) => (ms >= from && ms < to ? to - ms : 0);
/** @type {(frames: Played[]) => number[]} */
const leftOut = (frames) => said(0, 30_000).filter((ms) => !frames.some(({ saidAt }) => saidAt === ms));
/** How late each frame looks to a browser. @type {(frames: Played[]) => number[]} */
const lateness = (frames) => frames.map(({ at, stamp }, i) =>
  at - stamp - Math.min(...frames.slice(0, i + 1).filter((other) => stamp - other.stamp <= 2000).map((other) => other.at - other.stamp)));
/** @param {Played[]} frames */
const assertUntouched = (frames) => assert.deepEqual(frames.filter(({ saidAt, stamp, copiesMs }) => stamp !== saidAt || copiesMs < Infinity), []);

test("jitter, pauses, drift and what the page's buffer covers pass untouched", () => {
  for (const delayOf of [(/** @type {number} */ ms) => 30 + ((ms * 7919) % 37), (/** @type {number} */ ms) => ms / 100, stall(5000, 5120)]) {
    assertUntouched(played(delayOf));
    assert.deepEqual(leftOut(played(delayOf)), []);
  }
  assertUntouched(played((ms) => (ms % 4000 < 1000 ? 30 : NaN)));
  assertUntouched(played(stall(5000, 5240), { bufferMs: 210 }));
});

test("after a stall every syllable is heard, the browser sees no delay, and the listener is soon level", () => {
  const frames = played(stall(5000, 6200));
  const lost = leftOut(frames).filter((ms) => !inPause(ms));
  assert.deepEqual(lost.filter((ms) => lost.includes(ms + 20) || lost.includes(ms + 40)), []);
  assert.ok(lost.length < 40, `${lost.length} frames of words were left out`);
  assert.ok(Math.max(...lateness(frames)) <= 80);
  assert.deepEqual(frames.filter(({ saidAt, at }) => at > 8200 && at - saidAt > 80), []);
  assert.deepEqual(frames.filter(({ stamp }, i) => i > 0 && stamp < frames[i - 1].stamp + 20), [], "no two frames overlap");
});

test("packets of any length follow each other with no overlap and no gap but the stall's, and are soon level", () => {
  for (const frameMs of [2.5, 10, 40, 60, 120]) {
    const frames = played(stall(4800, 6000), { frameMs });
    const gaps = frames.slice(1).map(({ stamp }, i) => stamp - frames[i].stamp - frameMs).filter(Boolean);
    assert.ok(gaps.length === 1 && gaps[0] > 1000, `with ${frameMs} ms: ${gaps}`);
    assert.deepEqual(frames.filter(({ saidAt, at }) => at > 9000 && at - saidAt > 80 + frameMs), []);
  }
});

test("a packet's length is read from its first bytes", () => {
  const packets = [[0x00], [0x18], [0x60], [0x78], [0x80], [0xf8], [0xfd], [0xfa], [0xfb, 0x83], [0x0b, 6], []];
  assert.deepEqual(packets.map((bytes) => packetMs(Uint8Array.from(bytes))), [10, 60, 10, 20, 2.5, 20, 40, 40, 60, 120, 20]);
});

test("a short stall is made up in the pauses", () => {
  const frames = played(stall(5000, 5140));
  assert.deepEqual(leftOut(frames).filter((ms) => !inPause(ms)), []);
  assert.equal(frames.at(-1)?.at, 29_980);
});

test("a queue that grows shows in one half second at most, and loses nothing while it lasts", () => {
  const frames = played((ms) => Math.min(Math.max(0, ms - 5000), 3000));
  assert.deepEqual(leftOut(frames), []);
  const looksLate = lateness(frames).flatMap((ms, i) => (ms > 40 ? frames[i].at : []));
  assert.ok(Math.max(...looksLate) - Math.min(...looksLate) < 500);
});

test("no more than a second and a half waits", () => {
  const frames = played(stall(5000, 10_000));
  assert.deepEqual(frames.filter(({ saidAt, at }) => at > 10_100 && at - saidAt > 1600), []);
  assert.ok(frames.filter(({ saidAt }) => saidAt >= 8500 && saidAt < 10_000).length >= 40);
});

test("a link that keeps stalling gets a buffer, of 300 ms at most", () => {
  const often = (/** @type {number} */ lasts) => played((ms) => Math.max(0, lasts - (ms % 1600)));
  assert.deepEqual(leftOut(often(260)).filter((ms) => ms > 15_000), []);
  assert.ok(Math.max(...lateness(often(700))) <= 340);
});

test("a speaker's silence is used first, and the frame that begins it is kept", () => {
  const frames = played((ms) => (ms > 5600 && ms < 7000 ? NaN : stall(5000, 5620)(ms)), { silentAt: 5600 });
  assert.ok(frames.some(({ saidAt }) => saidAt === 5600));
  assert.deepEqual(leftOut(frames).filter((ms) => ms >= 7000), []);
  assert.deepEqual(frames.filter(({ saidAt, at }) => saidAt >= 7000 && at - saidAt >= 20), []);
});

test("words are not skipped for the silence that came after them", () => {
  const frames = played((ms) => (ms > 5800 && ms < 8000 ? NaN : stall(5000, 8200)(ms)), { silentAt: 5800 });
  assert.ok(frames.filter(({ saidAt }) => saidAt >= 5000 && saidAt < 5800).length >= 20);
});

test("a resend fills its own gap, unless it is stale or that gap is gone", () => {
  assert.deepEqual(leftOut(played((ms) => ({ 3000: 250, 5000: 450 })[ms] ?? 0)), [5000]);
  const frames = played((ms) => ({ 5300: 500, 9000: 100 })[ms] ?? stall(5000, 5600)(ms));
  assert.equal(new Set(frames.map(({ stamp }) => stamp)).size, frames.length);
  const [before, resent] = [8980, 9000].map((ms) => frames.find(({ saidAt }) => saidAt === ms)?.stamp ?? NaN);
  assert.equal(resent, before + 20);
});

test("a bond whose connections stall in turn gets a buffer for its overtaken frames", () => {
  const bond = (/** @type {number} */ ms) => (ms % 60 ? 0 : Math.max(0, 560 - (ms % 600)));
  const missed = leftOut(played(bond, { follows: true })).filter((ms) => ms >= 20_000);
  assert.ok(missed.length <= 0.04 * 500, `${missed.length} frames of 500 were missed`);
});

test("that buffer ignores a few frames, has a limit, and goes when they do", () => {
  const overtaken = new Overtaken();
  for (const at of said(0, 800)) overtaken.add(at, 20, 2000);
  assert.equal(overtaken.bufferMs(800), 0);
  overtaken.add(800, 20, 350);
  assert.equal(overtaken.bufferMs(820), 360);
  overtaken.add(820, 20, 2000);
  assert.deepEqual([overtaken.bufferMs(840), overtaken.bufferMs(21_000)], [600, 0]);
});

test("a speaker's clock that pauses or starts afresh costs no sound", () => {
  const paused = played((ms) => (ms >= 5000 && ms < 9000 ? NaN : 0), { clock: (ms) => (ms < 9000 ? ms : ms - 4000) });
  assert.deepEqual(leftOut(paused), said(5000, 9000));
  for (const step of [-1e6, 1e6, 1000]) {
    const frames = played(() => 0, { clock: (ms) => (ms < 6000 ? ms : ms + step) });
    assert.deepEqual([leftOut(frames), frames.filter(({ saidAt, at }) => at - saidAt > 20)], [[], []]);
  }
});

test("a frame keeps only the copies that its new timestamp puts in their right place", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  class Frame {
    /** @param {{data: ArrayBuffer}} frame @param {{metadata: object}} options */
    constructor({ data }, { metadata }) {
      Object.assign(this, { data, getMetadata: () => metadata });
    }
  }
  Object.assign(globalThis, { RTCEncodedAudioFrame: Frame });
  const [input, output] = [new TransformStream(), new TransformStream({}, {}, { highWaterMark: Infinity })];
  restamp({ readable: input.readable, writable: output.writable, sound: /** @type {MessagePort} */ ({}) });
  const [writer, reader] = [input.writable.getWriter(), output.readable.getReader()];
  /** @type {number[][]} */
  const heard = [];
  for (const ms of said(0, 200)) {
    now = ms < 100 ? ms : ms + 1000;
    const copies = [60, 20].map((age) => ({ age: 48 * age, block: Uint8Array.of(1, 2, age) }));
    await writer.write(new Frame({ data: joinRED(111, Uint8Array.of(1, 2, 3), copies).buffer }, { metadata: { rtpTimestamp: 48 * ms, payloadType: 63 } }));
    const { value: frame } = await reader.read();
    heard.push([frame.getMetadata().rtpTimestamp / 48, ...splitRED(new Uint8Array(frame.data)).copies.map(({ block }) => block[2])]);
  }
  assert.deepEqual(heard.slice(4, 9), [[80, 60, 20], [1080], [1100, 20], [1120, 20], [1140, 60, 20]]);
});
