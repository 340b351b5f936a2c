// A microphone sends next to nothing in a pause (Opus DTX), and all of the next word.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ownerWorks } from "../sdk/connections/failover/lookups.js";
import { splitRED } from "../sdk/worker/red.js";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";
import { timed } from "./lib/timed.js";

/** @import { Lesson } from "../sdk/index.js" */
/** @typedef {{ms: number, level: number, copies: boolean}} Packet with its time, and how loud it decodes */

/** A word is a soft hiss, as an f is, and then a vowel. The levels are root mean squares. */
const SPEECH = { everyMs: 3000, hissMs: 100, vowelMs: 200, room: 0.0003, hiss: 0.01, vowel: 0.15 };
const FRAME_MS = 20;
/** Opus sends a packet so often in a pause. */
const REFRESH_MS = 400;

/**
 * Runs in a page, and joins with no camera.
 * @param {{urls: string[], token: string, speech?: typeof SPEECH}} options
 */
async function join({ urls, token, speech }) {
  /** @type {{rtpTimestamp: number, mimeType: string, data: ArrayBuffer}[]} */
  const received = [];
  const tap = new Worker(URL.createObjectURL(new Blob([`
    const kept = [];
    onrtctransform = ({ transformer }) => kept.push(transformer) && transformer.readable.pipeThrough(new TransformStream({
      transform: (frame, out) => (postMessage({ ...frame.getMetadata(), data: frame.data }), out.enqueue(frame)),
    })).pipeTo(transformer.writable).catch(() => {});`])));
  tap.onmessage = ({ data }) => received.push(data);
  window.RTCPeerConnection = class extends RTCPeerConnection {
    /** @param {RTCConfiguration} [config] */
    constructor(config) {
      super(config);
      this.ontrack = (/** @type {RTCTrackEvent} */ { track, receiver }) => !speech && track.kind === "audio" && (receiver.transform ??= new RTCRtpScriptTransform(tap));
    }
  };

  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  if (speech) {
    const audio = new AudioContext();
    const buffer = audio.createBuffer(1, 48 * speech.everyMs, 48_000);
    let random = 1;
    buffer.copyToChannel(Float32Array.from({ length: buffer.length }, (_, i) => {
      const [ms, noise, buzz] = [i / 48, (random = (random * 48_271) % (2 ** 31 - 1)) / 2 ** 31, (i / 300) % 1];
      const [level, wave] = ms < speech.hissMs ? [speech.hiss, noise] : ms < speech.hissMs + speech.vowelMs ? [speech.vowel, buzz] : [speech.room, noise];
      return level * Math.sqrt(12) * (wave - 0.5);
    }), 0);
    const [voice, microphone] = [new AudioBufferSourceNode(audio, { buffer, loop: true }), audio.createMediaStreamDestination()];
    voice.connect(microphone);
    voice.start();
    await lesson.setMicrophone(microphone.stream.getTracks()[0]);
  }
  await lesson.join({ url: urls, token });
  /** @type {{state: string, at: number}[]} */
  const states = [];
  lesson.on("state", (state) => states.push({ state, at: Date.now() }));

  /** How loud each frame decodes, with no jitter buffer to stretch it. @param {number[][]} frames */
  async function levelsOf(frames) {
    /** @type {number[]} */
    const levels = [];
    const decoder = new AudioDecoder({ error: reportError, output(sound) {
      const samples = new Float32Array(sound.numberOfFrames);
      sound.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      sound.close();
      levels.push(Math.hypot(...samples) / Math.sqrt(samples.length));
    } });
    decoder.configure({ codec: "opus", sampleRate: 48_000, numberOfChannels: 1 });
    frames.forEach((frame, timestamp) => decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data: new Uint8Array(frame) })));
    await decoder.flush();
    decoder.close();
    return levels;
  }
  Object.assign(window, { remote: { levelsOf, received: () => received.map((one) => ({ ...one, data: [...new Uint8Array(one.data)] })), states: () => states } });
}

/** @type {(tab: Tab, name: string, argument?: unknown) => Promise<any>} */
const call = (tab, name, argument) => tab.page.evaluate((name, argument) => Reflect.get(window, "remote")[name](argument), name, argument);

/**
 * @param {Tab} listener
 * @returns {Promise<Packet[]>}
 */
async function packetsAt(listener) {
  /** @type {{rtpTimestamp: number, mimeType: string, data: number[]}[]} */
  const all = await call(listener, "received");
  const frames = all.map(({ mimeType, data }) => (mimeType === "audio/red" ? [...splitRED(new Uint8Array(data)).primary] : data));
  const levels = await call(listener, "levelsOf", frames);
  return all.map(({ rtpTimestamp, data }, i) => ({ ms: ((rtpTimestamp - all[0].rtpTimestamp) | 0) / 48, level: levels[i], copies: data.length > 1.5 * frames[i].length }));
}

/**
 * What came of each word's hiss, and how many packets in the two seconds before it.
 * @param {Packet[]} packets
 */
function wordsIn(packets) {
  const loud = (/** @type {Packet} */ { level }) => level > 3 * SPEECH.hiss;
  const between = (/** @type {number} */ from, /** @type {number} */ to) => packets.filter(({ ms }) => ms >= from && ms < to);
  const vowels = packets.filter((packet) => loud(packet) && packet.ms > SPEECH.everyMs && !between(packet.ms - 1000, packet.ms).some(loud));
  return vowels.map(({ ms, copies }) => ({
    copies,
    hissMs: FRAME_MS * between(ms - 2 * SPEECH.hissMs, ms).filter(({ level }) => level > 3 * SPEECH.room).length,
    pausePackets: between(ms - 2200, ms - 200).length,
  }));
}

test("a pause takes few packets and clips no word, with copies or without, and nobody takes it for a fault", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { members } = await cluster.room({}, {}, { link: { name: "clean" } });
  const tabs = await Promise.all(members.map(() => Tab.open(browser, `${cluster.info.api}/operator`))); // it only lends its origin
  // The speaker comes last, since the tap sees nothing of a voice that is there when its page joins.
  for (const i of [1, 2, 0]) await tabs[i].page.evaluate(join, { urls: members[i].urls, token: members[i].token, speech: i === 0 ? SPEECH : undefined });
  const listener = tabs[1];
  const heard = () => packetsAt(listener).then(wordsIn);
  await until("a word", heard, (words) => words.length > 0);
  await members[2].setLink({ name: "mobile15" });
  const words = await until("words with copies", heard, (words) => words.filter(({ copies }) => copies).length >= 2);
  assert.ok(!words[0].copies && words.every(({ copies, hissMs, pausePackets }) => hissMs >= SPEECH.hissMs - FRAME_MS && pausePackets <= (copies ? 22 : 12)), JSON.stringify(words));

  // The relay's heartbeats fill each pause, and would hide an SDK that bears none. So it is also asked about the sound alone.
  const gapsMs = (await packetsAt(listener)).map(({ ms }, i, all) => ms - all[Math.max(0, i - 1)].ms);
  const silence = Math.max(...gapsMs.filter((ms) => ms <= REFRESH_MS + 2 * FRAME_MS));
  assert.ok(silence >= REFRESH_MS, `the gaps are ${[...new Set(gapsMs)]} ms`);
  const state = /** @type {any} */ ({ owner: { id: "relay" }, connections: [{ relay: "relay", used: true, up: true, silence }] });
  assert.ok(ownerWorks(state), `the SDK takes a gap of ${silence} ms for a fault`);

  for (const tab of [tabs[0], listener]) {
    /** @type {{state: string, at: number}[]} */
    const states = await until("the lesson to be connected", () => call(tab, "states"), (all) => (all.at(-1)?.state ?? "connected") === "connected");
    await timed(t, `the ${tab === listener ? "listener" : "speaker"} stays connected`, () => {
      assert.equal(states.length, 0, `it was ${states.map(({ state }) => state)}`);
    });
  }
  await closeWithoutErrors(tabs);
});
