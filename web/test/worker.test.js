// Frames pass the SDK's worker, whenever it collects garbage.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until, WEB } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** Runs in the worker, after the SDK's code. */
function collectAfterEachTransform() {
  /** @type {WeakRef<object>[]} */
  const transformers = [];
  const [collect, channel] = [/** @type {NodeJS.GCFunction} */ (globalThis.gc), new BroadcastChannel("transformers")];
  addEventListener("rtctransform", (event) => transformers.push(new WeakRef(Reflect.get(event, "transformer"))));
  setInterval(async () => {
    await collect({ type: "major", execution: "async" });
    channel.postMessage({ made: transformers.length, kept: transformers.filter((each) => each.deref()).length });
  }, 20);
}

/**
 * Runs in a page, and sends itself sound and video through the worker.
 * @param {string} addition to the worker's script
 */
async function callItself(addition) {
  window.Blob = class extends Blob {
    /** @param {ConstructorParameters<typeof Blob>} args */
    constructor(...[parts = [], options]) {
      super([...parts, `;(${addition})()`], options);
    }
  };
  const helper = await import(`${location.origin}/sdk/worker.js`);
  const { timeArrivals } = await import(`${location.origin}/sdk/rendering/cover.js`);
  helper.startWorker();
  while (!helper.worker) await new Promise((resolve) => setTimeout(resolve, 20));
  let transformers = {};
  const channel = Object.assign(new BroadcastChannel("transformers"), { onmessage: (/** @type {MessageEvent} */ { data }) => (transformers = data) });
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: true });
  const peers = [new RTCPeerConnection(), new RTCPeerConnection()];
  const [from, to] = peers; // no function refers to these two, so that they can be collected
  peers.forEach((peer, i) => (peer.onicecandidate = ({ candidate }) => candidate && peers[1 - i].addIceCandidate(candidate)));
  const microphone = from.addTrack(stream.getAudioTracks()[0]);
  from.addTrack(stream.getVideoTracks()[0]);
  /** The page's thread has a long task, so the worker collects before the page has wired the transform up. */
  const stayBusy = () => {
    for (const end = performance.now() + 500; performance.now() < end; );
  };
  const { port2 } = new MessageChannel();
  microphone.transform = new RTCRtpScriptTransform(helper.worker, port2, [port2]);
  stayBusy();
  await from.setLocalDescription();
  await to.setRemoteDescription(/** @type {RTCSessionDescription} */ (from.localDescription));
  timeArrivals(to.getReceivers()[1]);
  stayBusy();
  await to.setLocalDescription();
  await from.setRemoteDescription(/** @type {RTCSessionDescription} */ (to.localDescription));
  Object.assign(window, { remote: {
    channel,
    async passed() {
      const received = [...(await peers[1].getStats()).values()].filter(({ type }) => type === "inbound-rtp");
      return received.filter(({ kind, packetsReceived, framesReceived }) => (kind === "audio" ? packetsReceived : framesReceived) > 0).map(({ kind }) => kind).sort().join();
    },
    close() {
      for (const peer of peers.splice(0)) peer.close();
      setInterval(() => globalThis.gc?.(), 200);
    },
    transformers: () => transformers,
  } });
}

/**
 * An empty page that can import the SDK's modules.
 * @param {import("node:test").TestContext} t
 */
async function barePage(t) {
  const server = createServer(async ({ url = "" }, response) => {
    if (url.startsWith("/sdk/")) response.setHeader("Content-Type", "text/javascript").end(await readFile(join(WEB, url)));
    else response.setHeader("Content-Type", "text/html").end();
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const page = await (await browserFor(t, chromium({ args: ["--js-flags=--expose-gc"] }))).newPage();
  await page.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}/`);
  return page;
}

test("the worker keeps each transform while its connection needs it", async (t) => {
  const page = await barePage(t);
  await page.evaluate(callItself, String(collectAfterEachTransform));
  const call = (/** @type {string} */ name) => page.evaluate((name) => Reflect.get(window, "remote")[name](), name);

  await until("sound and video", () => call("passed"), (kinds) => kinds === "audio,video");
  assert.equal((await until("a collection", () => call("transformers"), ({ made }) => made === 2)).kept, 2);
  await call("close");
  await until("the receiver's to be let go", () => call("transformers"), ({ kept }) => kept < 2);
});

/** Runs in a page, and sends itself sound by a way that grows a second longer after 20 frames. */
async function callItselfLate() {
  const helper = await import(`${location.origin}/sdk/worker.js`);
  const { filterSound } = await import(`${location.origin}/sdk/rendering/redundancy.js`);
  helper.startWorker();
  while (!helper.worker) await new Promise((resolve) => setTimeout(resolve, 20));
  const peers = [new RTCPeerConnection(), new RTCPeerConnection()];
  peers.forEach((peer, i) => (peer.onicecandidate = ({ candidate }) => candidate && peers[1 - i].addIceCandidate(candidate)));
  const [from, to] = peers;
  const microphone = from.addTrack((await navigator.mediaDevices.getUserMedia({ audio: true })).getAudioTracks()[0]);
  const { readable, writable } = Reflect.get(microphone, "createEncodedStreams").call(microphone);
  const writer = writable.getWriter();
  let frames = 0;
  readable.pipeTo(new WritableStream({ write: (frame) => void setTimeout(() => writer.write(frame), ++frames > 20 ? 1000 : 0) }));
  const element = new Audio();
  to.ontrack = ({ track, receiver }) => {
    filterSound(receiver);
    Object.assign(element, { srcObject: new MediaStream([track]), autoplay: true });
  };
  await from.setLocalDescription();
  await to.setRemoteDescription(/** @type {RTCSessionDescription} */ (from.localDescription));
  await to.setLocalDescription();
  await from.setRemoteDescription(/** @type {RTCSessionDescription} */ (to.localDescription));
  Object.assign(window, { remote: { peers, element, readable, sound: async () => [...(await to.getStats()).values()].find(({ type }) => type === "inbound-rtp") ?? {} } });
}

test("Chromium plays sound under new timestamps, and sizes no buffer for its delay", async (t) => {
  const page = await barePage(t);
  await page.evaluate(callItselfLate);
  const sound = () => page.evaluate(() => Reflect.get(window, "remote").sound());
  const stats = await until("two seconds of sound", sound, ({ jitterBufferEmittedCount }) => jitterBufferEmittedCount > 2 * 48_000);
  // The worker lets no lateness of over 300 ms show, however the machine stalls.
  assert.ok(stats.jitterBufferMinimumDelay / stats.jitterBufferEmittedCount < 0.36, JSON.stringify(stats));
});

/** Runs before the classroom. The page's title shows which kinds of frame have passed a receiver's transform. */
function noteTransformed() {
  const kinds = new Set();
  const channel = Object.assign(new BroadcastChannel("frames"), { onmessage: (/** @type {MessageEvent} */ { data }) => (document.title = [...kinds.add(data)].sort().join()) });
  const addition = `const channel = new BroadcastChannel("frames");
    for (const [kind, { prototype }] of [["sound", RTCEncodedAudioFrame], ["video", RTCEncodedVideoFrame]]) {
      const { getMetadata } = prototype;
      prototype.getMetadata = function () { const data = getMetadata.call(this); return data.receiveTime && channel.postMessage(kind), data; };
    };`;
  Object.assign(window, { channel, Blob: class extends Blob {
    /** @param {ConstructorParameters<typeof Blob>} args */
    constructor(...[parts = [], options]) {
      super([addition, ...parts], options);
    }
  } });
}

test("the worker sees the arrivals of a camera and a voice whose m-lines were idle when they were first offered", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { members } = await cluster.room({}, {});
  const first = await Tab.join(browser, cluster.info.api, members[0], [noteTransformed]);
  await first.shows("first one here");
  const second = await Tab.join(browser, cluster.info.api, members[1]);
  await first.plays(1);
  await until("a frame in the worker", () => first.page.title(), (title) => title === "sound,video", 5000);
  await closeWithoutErrors([first, second]);
});
