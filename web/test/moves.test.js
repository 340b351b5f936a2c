// A connection that serves a second epoch, between a real Chromium and a real Firefox.

import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium, firefox } from "./lib/browser.js";
import { Cluster } from "./lib/cluster.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";
import { inTime, timed } from "./lib/timed.js";

const RESUME_WITHIN_MS = 3000;
/** The first two spend the standbys that the join brought. */
const FAULTS = 5;
/** Well below the 15 s for which a quiet connection is kept. */
const CLOSE_WITHIN_MS = 5000;

/** Runs before a page's own code. Two browsers with full cameras fill three cores, and the times would then be the machine's. */
function smallCamera() {
  const { getUserMedia } = MediaDevices.prototype;
  MediaDevices.prototype.getUserMedia = function (wanted) {
    return getUserMedia.call(this, { ...wanted, video: wanted?.video && { width: 384, height: 216, frameRate: 10 } });
  };
}

/** Runs before a page's own code. A join closes the lobby's connection unless it is up, and that one is then none of the lesson's. */
function forgetUnreadyConnections() {
  /** @type {RTCPeerConnection[]} */
  const all = Reflect.get(window, "connections");
  addEventListener("click", () => {
    const early = [...all];
    Reflect.set(window, "forgetUnready", () => early.forEach((one) => one.signalingState === "closed" && all.splice(all.indexOf(one), 1)));
  }, { capture: true, once: true });
}

/**
 * Joins from each browser, and waits until all play and are warm.
 * @param {import("puppeteer-core").Browser[]} browsers
 * @param {Cluster} cluster
 * @param {import("./lib/cluster.js").Member[]} members
 */
function warmTabs(browsers, cluster, members) {
  return Promise.all(browsers.map(async (browser, i) => {
    const tab = await Tab.join(browser, cluster.info.api, members[i], [smallCamera, forgetUnreadyConnections]);
    await tab.plays(1);
    await tab.isWarm();
    await tab.page.evaluate("forgetUnready()");
    return tab;
  }));
}

/**
 * How many of a tab's connections send over the next second.
 * @param {Tab} tab
 */
async function sending(tab) {
  const read = async () => (await tab.statsByConnection()).map((all) =>
    all.reduce((total, each) => total + (each.type === "outbound-rtp" ? (each.packetsSent ?? 0) : 0), 0));
  const before = await read();
  await sleep(1000);
  return (await read()).filter((sent, i) => sent > before[i]).length;
}

/**
 * Pauses a relay until each wait has given its moment, and times those from the pause.
 * @param {number} pid
 * @param {(() => Promise<number>)[]} waits
 */
async function whilePaused(pid, waits) {
  const began = Date.now();
  process.kill(pid, "SIGSTOP");
  try {
    return await Promise.all(waits.map(async (back) => (await back()) - began));
  } finally {
    process.kill(pid, "SIGCONT");
  }
}

test("one relay after another is paused, and no signalling gets through", async (t) => {
  const [cluster, ...browsers] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  const link = { name: "clean" };
  const { id, members } = await cluster.room({ link }, { link });
  const tabs = await warmTabs(browsers, cluster, members);
  for (const member of members) for (const { url } of cluster.info.nodes) await member.stall(url);

  for (let fault = 1; fault <= FAULTS; fault++) {
    await until("a standby", () => cluster.api("GET", `rooms/${id}`), ({ standby }) => standby);
    const { pid } = await cluster.node(id, "owner");
    const pictures = await Promise.all(tabs.map((tab) => tab.watchForNewPictures()));
    const times = await whilePaused(pid, pictures);
    await Promise.all(tabs.map((tab) => tab.plays(1)));
    await inTime(t, `after fault ${fault}, the picture is back`, times, RESUME_WITHIN_MS);
    assert.deepEqual(await Promise.all(tabs.map(sending)), [1, 1], "only the owner gets packets");
  }
  for (const tab of tabs) assert.deepEqual(await tab.connections(), ["connected", "connected", "connected"]);
  await closeWithoutErrors(tabs);
});

/**
 * Runs in a page, and joins through TURN. From `stall()` on, no WebSocket carries anything.
 * @param {{urls: string[], token: string}} member
 */
async function joinThroughTurn({ urls, token }) {
  let stalled = false;
  window.WebSocket = class extends WebSocket {
    /** @param {ConstructorParameters<typeof WebSocket>} args */
    constructor(...args) {
      super(...args);
      this.addEventListener("message", (event) => stalled && event.stopImmediatePropagation());
    }

    /** @param {Parameters<WebSocket["send"]>[0]} data */
    send(data) {
      if (!stalled) super.send(data);
    }
  };
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  await lesson.setMicrophone(true);
  await lesson.join({ url: urls, token, forceTurn: true });
  Object.assign(window, { lesson, stall: () => (stalled = true) });
}

/**
 * Runs in a page. `soundBack` becomes the moment at which it first plays sound from another relay.
 * @param {string} owner
 */
function watchForNewSound(owner) {
  const since = performance.timeOrigin + performance.now();
  const plays = (/** @type {RTCRtpReceiver} */ receiver) =>
    receiver.track.kind === "audio" && receiver.track.enabled && receiver.getSynchronizationSources().some(({ timestamp }) => timestamp > since);
  Reflect.set(window, "soundBack", 0);
  const timer = setInterval(() => {
    const open = /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections")).filter(({ signalingState }) => signalingState !== "closed");
    if ((Reflect.get(window, "lesson").relay ?? owner) === owner || !open.some((one) => one.getReceivers().some(plays))) return;
    clearInterval(timer);
    Reflect.set(window, "soundBack", Date.now());
  }, 20);
}

/** Runs in a page. No standby gets its answer, as when the owner fails before it has passed that on. */
function loseAnswersToStandbys() {
  const { stringify } = JSON;
  JSON.stringify = (value) => stringify(value?.type === "answer" ? { ...value, standbys: [] } : value);
}

/**
 * @param {import("node:test").TestContext} t
 * @param {() => void} [trouble] runs in the page of the member on TURN
 */
async function followMovesOnTurn(t, trouble = () => {}) {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { id, members: [partner, { urls, token }] } = await cluster.room({}, {});
  const [other, tab] = [await Tab.join(browser, cluster.info.api, partner), await Tab.open(browser, `${cluster.info.api}/operator`)];
  await tab.page.evaluate(joinThroughTurn, { urls, token });
  await Promise.all([other.isWarm(), tab.isWarm()]);
  await tab.page.evaluate("stall()");
  await tab.page.evaluate(trouble);

  for (let fault = 1; fault <= 3; fault++) {
    const owner = await cluster.node(id, "owner");
    const before = new Map((await tab.stats("inbound-rtp", "audio")).map(({ ssrc, packetsReceived }) => [ssrc, packetsReceived]));
    const hears = async () => ![owner.id, null].includes(await tab.page.evaluate(() => Reflect.get(window, "lesson").relay ?? null))
      && (await tab.stats("inbound-rtp", "audio")).some(({ ssrc, packetsReceived }) => packetsReceived > (before.get(ssrc) ?? 0) + 10);
    let unheardMs = 0;
    async function back() {
      const began = Date.now();
      await until(`sound after fault ${fault}`, hears, (heard) => heard || void (unheardMs = Date.now() - began));
      return until("that sound to play", () => tab.page.evaluate(() => Number(Reflect.get(window, "soundBack"))));
    }
    await tab.page.evaluate(watchForNewSound, owner.id);
    await inTime(t, `after fault ${fault}, sound plays on TURN`, await whilePaused(owner.pid, [back]), RESUME_WITHIN_MS);
    await timed(t, `after fault ${fault}, eleven packets come on TURN in time`, () => {
      assert.ok(unheardMs <= RESUME_WITHIN_MS, `they had not after ${unheardMs} ms`);
    });
    await other.isWarm(); // the member on TURN keeps no connection, and may have no standby yet
  }
}

test("a member on TURN follows three moves, though no signalling gets through", (t) => followMovesOnTurn(t));
test("so they do if no owner passes their answers on", (t) => followMovesOnTurn(t, loseAnswersToStandbys));

test("a former owner that has not heard of the move loses its connections, and is warm again once it has", async (t) => {
  const directory = await mkdtemp(join(tmpdir(), "brightrelay-"));
  const starting = Cluster.startForFaults({ directory, seed: 0 });
  t.after(() => starting.then((cluster) => cluster.stop(), () => {}).then(() => rm(directory, { recursive: true, force: true })));
  const [cluster, ...browsers] = await Promise.all([starting, browserFor(t, chromium()), browserFor(t, firefox())]);
  const { id, members } = await cluster.room({}, {});
  const tabs = await warmTabs(browsers, cluster, members);

  const owner = await cluster.node(id, "owner");
  const pictures = await Promise.all(tabs.map((tab) => tab.watchForNewPictures()));
  await cluster.rig("/fault", { kind: "cut-cluster", node: owner.id });
  await Promise.all(pictures.map((back) => back()));
  const moved = Date.now();
  await Promise.all(tabs.map((tab) => until("the first connection to close", () => tab.connections(), ([first]) => first === "closed", CLOSE_WITHIN_MS)));
  t.diagnostic(`closed ${Date.now() - moved} ms after the picture was back`);
  await cluster.rig("/heal");
  await Promise.all(tabs.map((tab) => tab.isWarm()));
  await Promise.all(tabs.map((tab) => tab.plays(1)));
  await closeWithoutErrors(tabs);
});
