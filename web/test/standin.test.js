// Holds the stand-in of `client: sdk` to the SDK in real Chromium, by the packets that each sends.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @typedef {{sentMs: number, ssrc: number, video: boolean, key: boolean, timestamp: number, bytes: number}} Packet */

const SECONDS = 5;
/** The packets' stamps of their send time wrap after this long. */
const STAMP_PERIOD_MS = 64_000;
/** A frame that is paced evenly takes over 10 ms to leave. */
const BURST_MS = 3;
/** The encoder takes this many frames to settle after a keyframe. */
const SETTLING_FRAMES = 20;

const sum = (/** @type {number[]} */ values) => values.reduce((a, b) => a + b, 0);
const mean = (/** @type {number[]} */ values) => sum(values) / values.length;
const deviation = (/** @type {number[]} */ values) => Math.sqrt(mean(values.map((value) => (value - mean(values)) ** 2)));
const between = (/** @type {Packet} */ a, /** @type {Packet} */ b) => (b.sentMs - a.sentMs + STAMP_PERIOD_MS) % STAMP_PERIOD_MS;

/** @param {Packet[]} packets from a keyframe on */
function profile(packets) {
  /** @type {Map<number, Packet[]>} */
  const byTimestamp = new Map();
  for (const packet of packets.filter(({ video }) => video)) {
    byTimestamp.set(packet.timestamp, [...(byTimestamp.get(packet.timestamp) ?? []), packet]);
  }
  const frames = [...byTimestamp.values()];
  const size = (/** @type {Packet[]} */ frame) => sum(frame.map(({ bytes }) => bytes));
  const keyframe = frames.findLastIndex((frame) => frame[0].key);
  const steady = frames.slice(keyframe + SETTLING_FRAMES, -1);
  const gaps = steady.slice(1).map((frame, i) => between(steady[i][0], frame[0]));
  // Audio has no stamp of its send time, so it is counted between two packets of video.
  const [first, last] = [packets.findIndex(({ video }) => video), packets.findLastIndex(({ video }) => video)];
  const audio = packets.slice(first, last).filter(({ video }) => !video);
  return {
    fps: 1000 / mean(gaps),
    kbps: (8 * mean(steady.map(size))) / mean(gaps),
    spread: deviation(steady.map(size)) / mean(steady.map(size)),
    bursts: mean(steady.map((frame) => Number(between(frame[0], frame[frame.length - 1]) < BURST_MS))),
    gapDeviationMs: deviation(gaps),
    keyframeBytes: size(frames[keyframe] ?? []),
    largestPayload: Math.max(...packets.map(({ bytes }) => bytes)),
    audioPerSecond: (1000 * audio.length) / between(packets[first], packets[last]),
  };
}

test("the stand-in of `client: sdk` sends as the SDK does in Chromium", async (t) => {
  const cluster = await clusterFor(t);
  const { members: [publisher, viewer] } = await cluster.room({}, {});
  const tab = await Tab.join(await browserFor(t, chromium({ busyWidth: 640 })), cluster.info.api, publisher);

  /** @type {(seconds: number) => Promise<Packet[]>} */
  const record = (seconds) => cluster.rig("/record", { ...viewer, seconds });
  /** @type {(client: string, tutor?: string) => Promise<Packet[]>} */
  const simulate = (client, tutor = "") => cluster.rig("/simulate", {
    scenario: `{duration: ${SECONDS}s, media: {client: ${client}, adapts: true}, rooms: [{name: pair, people: [{${tutor}}, {start: 1ms}]}]}`,
  });

  const sending = async () => (await tab.stats("outbound-rtp", "video")).filter(({ bytesSent }) => bytesSent > 0); // an idle screen sends padding
  await until("the camera to be under way", sending, (videos) => videos[0]?.framesSent > 60);
  // An encoder that is short of processor time is not what the stand-in stands for.
  const real = await until("the camera's full frame rate", async () => profile(await record(SECONDS)), ({ fps }) => fps > 27);
  const packets = await simulate("sdk");
  const standin = profile(packets);
  t.diagnostic(JSON.stringify({ real, standin }));

  /** @type {(figure: keyof typeof real, least: number, most: number) => void} */
  const holds = (figure, least, most) => {
    const ratio = standin[figure] / real[figure];
    assert.ok(ratio >= least && ratio <= most, `${figure}: the stand-in has ${standin[figure]}, and Chromium ${real[figure]}`);
  };
  holds("fps", 0.9, 1.12);
  holds("kbps", 0.85, 1.15);
  holds("audioPerSecond", 0.95, 1.05);
  holds("largestPayload", 0.98, 1.02);
  holds("spread", 0.5, 1.5);
  holds("bursts", 0.9, 1.25);
  // A busy machine only widens Chromium's.
  holds("gapDeviationMs", 0.1, 4);
  // The SDK's camera has four times the pixels of this one, which two cores could not encode.
  holds("keyframeBytes", 2, 5);
  assert.ok(profile(await simulate("plain")).bursts < 0.1, "these figures cannot tell a burst from an even pace");

  const encodings = new Set(packets.filter(({ video }) => video).map(({ ssrc }) => ssrc));
  assert.equal(encodings.size, (await sending()).length, "encodings of a camera");

  await tab.click("#camera");
  await tab.click("#microphone");
  await until("a muted browser to send no media", () => record(1), (sent) => sent.length === 0);
  assert.deepEqual(await simulate("sdk", "camera: false, microphone: false"), []);
  await closeWithoutErrors([tab]);
});
