// Holds the stand-in of `client: sdk` to the SDK in real Chromium, by the packets that each sends. It needs a quiet machine.

import assert from "node:assert/strict";
import { test } from "node:test";
import { closeWithoutErrors } from "./lib/fixtures.js";
import { besideStandin, SECONDS } from "./lib/standin.js";
import { PATIENCE_MS, until } from "./lib/support.js";

/** @import { Packet } from "./lib/standin.js" */
/** @typedef {{bytes: number, gapMs: number, burst: boolean}} Frame */

const LEAST_FPS = 27;
/** The packets' stamps of their send time wrap after this long. */
const STAMP_PERIOD_MS = 64_000;
/** A frame that is paced evenly takes over 10 ms to leave. */
const BURST_MS = 3;
/** The encoder takes this many frames to settle after a keyframe. */
const SETTLING_FRAMES = 20;
/** Every ten seconds or so, Chromium makes one frame of four times the size. In a small sample it would outweigh the others. */
const SAMPLE_FRAMES = 250;
/** A gap that differs from the usual one by this share of it shows a stall. */
const STALL = 0.4;
const AUDIO_CLOCK_RATE = 48_000;

const sum = (/** @type {number[]} */ values) => values.reduce((a, b) => a + b, 0);
const mean = (/** @type {number[]} */ values) => sum(values) / values.length;
const median = (/** @type {number[]} */ values) => values.toSorted((a, b) => a - b)[values.length >> 1];
const deviation = (/** @type {number[]} */ values) => Math.sqrt(mean(values.map((value) => (value - mean(values)) ** 2)));
const between = (/** @type {Packet} */ a, /** @type {Packet} */ b) => (b.sentMs - a.sentMs + STAMP_PERIOD_MS) % STAMP_PERIOD_MS;

/** @param {Packet[]} packets from a keyframe on */
function framesOf(packets) {
  /** @type {Map<number, Packet[]>} */
  const byTimestamp = new Map();
  for (const packet of packets.filter(({ video }) => video)) {
    byTimestamp.set(packet.timestamp, [...(byTimestamp.get(packet.timestamp) ?? []), packet]);
  }
  const groups = [...byTimestamp.values()];
  const frames = groups.map((group, i) => ({
    bytes: sum(group.map(({ bytes }) => bytes)),
    gapMs: i ? between(groups[i - 1][0], group[0]) : NaN,
    burst: between(group[0], group[group.length - 1]) < BURST_MS,
  }));
  const keyframe = groups.findLastIndex((group) => group[0].key);
  return { keyframeBytes: frames[keyframe]?.bytes ?? 0, steady: frames.slice(keyframe + SETTLING_FRAMES, -1) };
}

/**
 * Leaves out the frames in and beside a stall. A browser that is short of processor time is not what the stand-in stands for.
 * @param {Frame[]} frames
 */
function unstalled(frames) {
  const usual = median(frames.map(({ gapMs }) => gapMs));
  const onTime = frames.map(({ gapMs }) => Math.abs(gapMs - usual) < STALL * usual);
  return frames.filter((_, i) => onTime[i - 1] && onTime[i] && onTime[i + 1]);
}

/**
 * Packets a second. Audio has no stamp of its send time, so it is counted between two packets of video.
 * @param {Packet[]} packets
 */
function audioRateAsSent(packets) {
  const [first, last] = [packets.findIndex(({ video }) => video), packets.findLastIndex(({ video }) => video)];
  return (1000 * packets.slice(first, last).filter(({ video }) => !video).length) / between(packets[first], packets[last]);
}

/**
 * Packets a second of the audio's own clock, which stands still while Chromium's fake microphone is stalled.
 * @param {Packet[]} packets
 */
function audioRateAsTaken(packets) {
  const audio = packets.filter(({ video }) => !video);
  return (AUDIO_CLOCK_RATE * (audio.length - 1)) / ((audio[audio.length - 1].timestamp - audio[0].timestamp) >>> 0);
}

/**
 * @param {Packet[][]} recordings
 * @param {Frame[]} frames those of them to judge
 * @param {(packets: Packet[]) => number} audioRate
 */
function profile(recordings, frames, audioRate) {
  const [gaps, sizes] = [frames.map(({ gapMs }) => gapMs), frames.map(({ bytes }) => bytes)];
  return {
    fps: 1000 / mean(gaps),
    kbps: (8 * mean(sizes)) / mean(gaps),
    spread: deviation(sizes) / mean(sizes),
    bursts: mean(frames.map(({ burst }) => Number(burst))),
    gapDeviationMs: deviation(gaps),
    keyframeBytes: median(recordings.map((packets) => framesOf(packets).keyframeBytes)),
    largestPayload: Math.max(...recordings.flat().map(({ bytes }) => bytes)),
    audioPerSecond: median(recordings.map(audioRate)),
  };
}

/**
 * With all frames, and the audio by the wall's clock.
 * @param {Packet[]} packets
 */
const wholeProfile = (packets) => profile([packets], framesOf(packets).steady, audioRateAsSent);

/**
 * @param {ReturnType<typeof profile>} standin
 * @param {ReturnType<typeof profile>} real
 * @param {number} leastGapRatio
 */
function assertAlike(standin, real, leastGapRatio = 0.1) {
  /** @type {(figure: keyof typeof real, least: number, most: number) => void} */
  const holds = (figure, least, most) => {
    const ratio = standin[figure] / real[figure];
    assert.ok(ratio >= least && ratio <= most, `${figure}: the stand-in has ${standin[figure]}, and Chromium ${real[figure]}`);
  };
  assert.ok(real.fps > LEAST_FPS, `the camera has ${real.fps} frames a second`);
  holds("fps", 0.9, 1.12);
  holds("kbps", 0.85, 1.15);
  holds("audioPerSecond", 0.95, 1.05);
  holds("largestPayload", 0.98, 1.02);
  holds("spread", 0.5, 1.5);
  holds("bursts", 0.9, 1.25);
  holds("gapDeviationMs", leastGapRatio, 4);
  // The SDK's camera has four times the pixels of this one, which two cores could not encode.
  holds("keyframeBytes", 2, 5);
}

test("the stand-in of `client: sdk` sends as the SDK does in Chromium", async (t) => {
  const { tab, record, simulate } = await besideStandin(t);
  /** @type {Packet[][]} */
  const recordings = [];
  const sample = () => recordings.flatMap((packets) => unstalled(framesOf(packets).steady));
  await until("enough frames between stalls", async () => {
    recordings.push(await record(SECONDS));
    return sample().length;
  }, (count) => count >= SAMPLE_FRAMES, 3 * PATIENCE_MS);
  const real = profile(recordings, sample(), audioRateAsTaken);
  const standin = wholeProfile(await simulate("sdk"));
  t.diagnostic(JSON.stringify({ recordings: recordings.length, real, standin }));

  assertAlike(standin, real, 0); // short stalls still widen these gaps, so that side is left to the next check
  assertAlike(standin, wholeProfile(recordings.find((one) => wholeProfile(one).fps > LEAST_FPS) ?? recordings[0]));
  assert.ok(wholeProfile(await simulate("plain")).bursts < 0.1, "these figures cannot tell a burst from an even pace");
  await closeWithoutErrors([tab]);
});
