// The control channel, between real browsers and the relay's end of it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor } from "./lib/fixtures.js";
import { start, WEB } from "./lib/support.js";

/** More of these give the figures in journal/control-channel.md. */
const CONNECTIONS = Number(process.env.CHANNELS ?? 3);

/**
 * Runs in a page. The rig sends each value back, and anything but the right bytes in the right order throws.
 * @param {number} seed
 * @returns {Promise<Record<string, number[]>>} milliseconds there and back
 */
async function talk(seed) {
  const { ControlChannel, CONTROL, MESSAGES } = /** @type {typeof import("../sdk/connections/channel.js")} */ (await import(`${location.origin}/sdk/connections/channel.js`));
  const rig = (/** @type {string} */ path, body = {}) => fetch(`/channel${path}`, { method: "POST", body: JSON.stringify({ seed, ...body }) }).then((reply) => reply.json());
  const sleep = (/** @type {number} */ ms) => new Promise((resolve) => setTimeout(resolve, ms));
  /** @type {((value: Uint8Array) => void)[][]} */
  const awaited = [[], []];
  /** @type {number[]} */
  const versions = [];
  const peer = new RTCPeerConnection();
  const channel = new ControlChannel(peer, (lane, value) => (value.length === 1 ? versions.push(value[0]) : awaited[lane].shift()?.(value)));

  async function echo(/** @type {number} */ lane, /** @type {number} */ size) {
    const [value, sentAt] = [crypto.getRandomValues(new Uint8Array(size)), performance.now()];
    channel.send(lane, value);
    const back = await new Promise((resolve) => awaited[lane].push(resolve));
    if (String(back) !== String(value)) throw new Error(`${size} bytes came back as ${back.length} others`);
    return performance.now() - sentAt;
  }
  /** Sends one every so often, without waiting for the last. */
  const stream = (/** @type {number} */ count, /** @type {number} */ everyMs, /** @type {() => Promise<number>} */ send) =>
    Promise.all(Array.from({ length: count }, (_, i) => sleep(i * everyMs).then(send)));

  await peer.setRemoteDescription({ type: "offer", sdp: await rig("", { link: "mobile15" }) });
  const answer = await peer.createAnswer();
  await rig("/answer", { fingerprint: answer.sdp?.match(/a=fingerprint:(.*)\r/)?.[1] });
  const [first] = await Promise.all([echo(CONTROL, 60), peer.setLocalDescription(answer)]);

  const control = await stream(12, 250, () => echo(CONTROL, 300));
  const whiteboard = await stream(120, 1000 / 60, () => echo(MESSAGES, 80));
  const large = [];
  while (large.length < 4) large.push(await echo(MESSAGES, 16 << 10));

  await rig("/cut", { cut: true });
  const through = echo(MESSAGES, 4000);
  for (let version = 1; version <= 30; version++, await sleep(100)) channel.send(CONTROL, Uint8Array.of(version), "state");
  await rig("/cut", { cut: false });
  const [afterOutage] = await Promise.all([echo(CONTROL, 60), through]);
  // The browser's own queue may have held the first few.
  if (String(versions.filter((version, i) => version > 12 || version <= versions[i - 1])) !== "30") throw new Error(`these versions came through the outage: ${versions}`);
  peer.close();
  return { first: [first], control, whiteboard, large, afterOutage: [afterOutage] };
}

for (const [name, launch] of Object.entries({ chromium, firefox })) {
  test(`${name} gets each value back once and in order, through 15% loss and an outage`, { timeout: 60_000 * CONNECTIONS }, async (t) => {
    const rig = await start("./test/rig");
    t.after(rig.stop);
    const server = createServer(async (request, response) => {
      const { url = "", method } = request;
      if (url.startsWith("/sdk/")) response.setHeader("Content-Type", "text/javascript").end(await readFile(join(WEB, url)));
      else if (method === "POST") response.end(await (await fetch(rig.announced + url, { method, body: Buffer.concat(await request.toArray()) })).text());
      else response.setHeader("Content-Type", "text/html").end();
    }).listen(0, "127.0.0.1");
    t.after(() => server.close());
    await once(server, "listening");
    const page = await (await browserFor(t, launch())).newPage();
    await page.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}/`);

    /** @type {Record<string, number[]>[]} */
    const runs = [];
    while (runs.length < CONNECTIONS) runs.push(...(await Promise.all([1, 2, 3].map((i) => page.evaluate(talk, runs.length + i)))));
    for (const kind of Object.keys(runs[0])) {
      const times = runs.flatMap((run) => run[kind]).sort((a, b) => a - b);
      const [median, ...tail] = [0.5, 0.9, 0.99, 1].map((share) => Math.round(times[Math.ceil(share * times.length) - 1]));
      t.diagnostic(`${kind}: ${times.length} times; median, p90, p99 and worst ${[median, ...tail].join(", ")} ms`);
      // SCTP's own repair, or TCP's, would hold a stream like this for seconds.
      if (kind === "whiteboard") assert.ok(median < 500, `a median of ${median} ms`);
    }
  });
}
