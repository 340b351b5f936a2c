// The Go client in a lesson with Chromium, with both on links that lose 15% of their packets.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @typedef {{track: string, codec: string, data: string, key: boolean, follows: boolean, timestamp: number, ageMs: number, payloadType: number}} Heard */

const SECONDS = 8;

/**
 * Runs in a page. Counts what the browser's own decoder makes of the frames, and rejects if it fails.
 * @param {Heard[]} frames
 */
async function decode(frames) {
  let decoded = 0;
  const handlers = { output: (/** @type {{close: () => void}} */ frame) => void (decoded++, frame.close()), error() {} };
  const isAudio = frames[0].codec === "opus";
  const decoder = isAudio ? new AudioDecoder(handlers) : new VideoDecoder(handlers);
  decoder.configure({ codec: isAudio ? "opus" : "av01.0.05M.08", sampleRate: 48_000, numberOfChannels: 1 });
  for (const [i, { key, data }] of frames.entries()) {
    const bytes = Uint8Array.from(atob(data), (letter) => letter.charCodeAt(0));
    decoder.decode(new (isAudio ? EncodedAudioChunk : EncodedVideoChunk)({ type: key ? "key" : "delta", timestamp: i * 20_000, data: bytes }));
  }
  await decoder.flush();
  return decoded;
}

test("the Go client reads AV1 and audio copies, and turns neither off", async (t) => {
  const cluster = await clusterFor(t);
  const link = { name: "mobile15" };
  const { members: [tutor, program] } = await cluster.room({ link }, { link });
  const hash = new URLSearchParams([["token", tutor.token], ...tutor.urls.map((url) => ["url", url])]);
  const tab = await Tab.open(await browserFor(t, chromium({ busyWidth: 320 })), `${cluster.info.api}/#${hash}`, 8);
  await tab.click("#join");

  /** @type {(packets: boolean, seconds: number) => Promise<{audio: Heard[], video: Heard[]}>} */
  const listen = async (packets, seconds) => {
    /** @type {Heard[]} */
    const all = await cluster.rig("/listen", { ...program, packets, seconds });
    return { audio: all.filter(({ track }) => track === "microphone"), video: all.filter(({ track }) => track === "camera") };
  };
  /** The codec that the connection in use was last asked to send first. */
  const asked = (/** @type {string} */ kind) => tab.page.evaluate((kind) => /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections"))
    .flatMap((connection) => connection.getSenders()).find(({ track }) => track?.kind === kind)?.getParameters().codecs[0]?.mimeType, kind);
  await until("the camera to be sent", () => tab.stats("outbound-rtp", "video"), (all) => all.some(({ framesSent }) => framesSent > 10));

  const { audio, video } = await listen(false, SECONDS);
  assert.deepEqual([await asked("audio"), await asked("video")], ["audio/red", "video/AV1"]);
  assert.deepEqual(new Set(video.map(({ codec }) => codec)), new Set(["av1"]));
  assert.ok(video.length > 5 * SECONDS && audio.length > 30 * SECONDS, `${video.length} pictures and ${audio.length} sounds`);
  assert.equal(await tab.page.evaluate(decode, video), video.length);
  assert.equal(await tab.page.evaluate(decode, audio), audio.length);

  const steps = audio.slice(1).map((frame, i) => ({ ...frame, frames: ((frame.timestamp - audio[i].timestamp) | 0) / 960 }));
  assert.deepEqual(steps.filter(({ frames, follows }) => frames < 1 || (frames === 1 && !follows)), []);
  const missing = steps.reduce((sum, { frames, follows }) => sum + (follows ? 0 : frames - 1), 0) / audio.length;
  const youngest = [audio, video].map((frames) => Math.min(...frames.map(({ ageMs }) => ageMs)));
  t.diagnostic(JSON.stringify({ pictures: video.length, sounds: audio.length, missing, youngest }));
  assert.ok(missing < 0.05, `${missing} of the sound is missing, of the 28% that the links lose`);
  assert.ok(youngest.every((ms) => ms > -100 && ms < 300), `the quickest frames were ${youngest} ms old`);

  // A program that knows only packets of VP8 and Opus gets those, and the others keep their copies.
  const packets = await until("packets of both kinds", () => listen(true, 3), (got) => got.audio.length > 50 && got.video.length > 0);
  assert.deepEqual(new Set([...packets.audio, ...packets.video].map(({ payloadType }) => payloadType)), new Set([111, 96]));
  assert.equal(await tab.page.evaluate(decode, packets.audio), packets.audio.length);
  assert.equal(await asked("audio"), "audio/red");
  await closeWithoutErrors([tab]);
});
