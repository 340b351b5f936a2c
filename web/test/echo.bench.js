// Times an assistant's echo. Chromium beeps over a hum or in silence, and a program behind the gateway says back all that it hears.
// Usage: node --experimental-websocket test/echo.bench.js [--seconds 30] [--seed 1] [--pauses] [--far] LINK...
// The link is the page's, or with --far the gateway's.

import { once } from "node:events";
import { parseArgs } from "node:util";
import { serve } from "./lib/application.js";
import { chromium } from "./lib/browser.js";
import { Cluster } from "./lib/cluster.js";
import { sleep, WEB } from "./lib/support.js";

const { values, positionals: links } = parseArgs({
  allowPositionals: true,
  options: {
    seconds: { type: "string", default: "30" }, seed: { type: "string", default: "1" },
    pauses: { type: "boolean", default: false }, far: { type: "boolean", default: false },
  },
});
/** Copies begin after two reports of loss. The beeps are further apart than any echo takes. */
const [SETTLE_MS, BEEP_EVERY_MS] = [8000, 1510];

/** @param {number[]} delays */
const spread = (delays) => [0.5, 0.95, 1].map((share) => delays.toSorted((a, b) => a - b)[Math.floor(share * (delays.length - 1))]);

/**
 * Runs in the page.
 * @param {{url: string[], token: string, hum: number, everyMs: number}} options
 */
async function beepAndListen({ url, token, hum, everyMs }) {
  const { Lesson } = await import(String("/sdk/index.js"));
  const [lesson, context] = [new Lesson(), new AudioContext()];
  const [tone, gain, out] = [new OscillatorNode(context, { frequency: 440 }), new GainNode(context, { gain: hum }), context.createMediaStreamDestination()];
  tone.connect(gain).connect(out);
  tone.start();
  /** @type {Record<"beeps" | "echoes", number[]>} */
  const times = { beeps: [], echoes: [] };
  /** @type {(track: MediaStreamTrack, loudAt: number[]) => Promise<void>} */
  const listen = async (track, loudAt) => {
    let lastLoud = 0;
    for await (const block of new (/** @type {any} */ (globalThis).MediaStreamTrackProcessor)({ track }).readable) {
      const samples = new Float32Array(block.numberOfFrames);
      block.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      block.close();
      if (Math.max(...samples) < 0.25) continue;
      if (Date.now() - lastLoud > 500) loudAt.push(Date.now());
      lastLoud = Date.now();
    }
  };
  void listen(out.stream.getTracks()[0].clone(), times.beeps);
  lesson.on("track", (/** @type {any} */ { person, track }) => track.kind === "audio" && !person.self && listen(track, times.echoes));
  setInterval(() => gain.gain.setValueAtTime(0.6, context.currentTime).setValueAtTime(hum, context.currentTime + 0.3), everyMs);
  await lesson.setMicrophone(out.stream.getTracks()[0]);
  await lesson.join({ url, token });
  const read = async () => {
    const stats = [...(await lesson.getStats()).values()].find(({ type, kind, packetsReceived }) => type === "inbound-rtp" && kind === "audio" && packetsReceived);
    return { ...times, stats };
  };
  Object.assign(globalThis, { read });
}

/** @type {(() => unknown)[]} */
const ends = [];
const origin = await serve(/** @type {any} */ ({ after: (/** @type {() => unknown} */ end) => ends.push(end) }), WEB);
const [cluster, browser] = await Promise.all([Cluster.start({ seed: Number(values.seed) }), chromium()]);
for (const link of links) {
  const { id, members } = await cluster.room(...(values.far ? [{}, { link: { name: link } }] : [{ link: { name: link } }, {}]));
  await cluster.api("PUT", `rooms/${id}/members/m1`, { role: "assistant" });
  const program = new WebSocket(cluster.info.gateway, /** @type {any} */ ({ headers: { Authorization: `Bearer ${members[1].token}` } }));
  /** @type {number[]} */
  const reached = [];
  program.binaryType = "arraybuffer";
  program.addEventListener("message", ({ data }) => {
    if (typeof data === "string") return;
    const samples = new Int16Array(data, new Uint8Array(data).indexOf(10) + 1);
    if (Math.max(...samples) > 8000) reached.push(Date.now());
    program.send(samples);
  });
  await once(program, "open");

  const page = await browser.newPage();
  await page.goto(origin);
  await page.evaluate(beepAndListen, { url: members[0].urls, token: members[0].token, hum: values.pauses ? 0 : 0.03, everyMs: BEEP_EVERY_MS });
  /** @type {() => Promise<{beeps: number[], echoes: number[], stats: Record<string, number>}>} */
  const read = () => page.evaluate(() => /** @type {any} */ (globalThis).read());
  await sleep(SETTLE_MS);
  const before = await read();
  await sleep(1000 * Number(values.seconds));
  const { beeps, echoes, stats } = await read();
  const delays = (/** @type {number[]} */ times) => beeps.slice(before.beeps.length, -1).map((at) => (times.find((time) => time > at) ?? Infinity) - at);
  const gain = (/** @type {string} */ field) => stats[field] - before.stats[field];
  console.log(JSON.stringify({
    link, ...values, toProgramMs: spread(delays(reached)), echoMs: spread(delays(echoes)),
    bufferMs: Math.round((1000 * gain("jitterBufferDelay")) / gain("jitterBufferEmittedCount")),
    concealedPercent: Number(((100 * (gain("concealedSamples") - gain("silentConcealedSamples"))) / gain("totalSamplesReceived")).toFixed(2)),
    kbps: Math.round((8 * gain("bytesReceived")) / 1000 / Number(values.seconds)),
  }));
  program.close();
  await page.close();
}
await Promise.all([browser.close(), cluster.stop(), ...ends.map((end) => end())]);
