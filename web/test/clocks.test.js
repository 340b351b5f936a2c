// A kept connection has the same SSRCs in each epoch. Listeners drop a stream whose timestamps go back, and buffer for one whose clock has stood still.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Lesson } from "../sdk/index.js" */
/** @typedef {{kind: string, slipMs: number}} Clock the most that a stream's timestamps have gained or lost in one step */

/** Each change of devices lasts so long. A clock that stood still meanwhile would lose as much. */
const CHANGE_MS = 2500;
/** A listener notes a packet only as it plays it, so this leaves room for its buffer. */
const MOST_SLIP_MS = 1500;
/** What begins and ends the change before each move. The first two moves spend the standbys that the join brought. */
const CHANGES = [["nothing", "nothing"], ["plugIn", "nothing"], ["unplug", "plugIn"], ["mute", "unmute"]];

/**
 * Runs in a page, and joins.
 * @param {{urls: string[], token: string, speaks: boolean}} options
 */
async function join({ urls, token, speaks }) {
  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  /** @type {MediaStreamTrack[]} */
  let devices = [];
  async function plugIn() {
    const old = devices;
    const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 320, height: 180 } });
    devices = [...stream.getAudioTracks(), ...stream.getVideoTracks()];
    await Promise.all([lesson.setMicrophone(devices[0]), lesson.setCamera(devices[1])]);
    for (const track of old) track.stop();
  }
  const mute = () => Promise.all([lesson.setMicrophone(false), lesson.setCamera(false)]);
  const unplug = () => mute().then(() => devices.forEach((track) => track.stop()));
  if (speaks) await plugIn();
  lesson.on("joined", ({ tracks }) => tracks.camera.view(speaks ? "off" : "small"));
  await lesson.join({ url: urls, token });

  /** @type {Map<number, Clock & RTCRtpSynchronizationSource>} by SSRC */
  const clocks = new Map();
  setInterval(() => {
    for (const receiver of /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections")).flatMap((one) => one.getReceivers())) {
      const [[now], { kind }] = [receiver.getSynchronizationSources(), receiver.track];
      if (!now || !receiver.track.enabled) continue;
      const last = clocks.get(now.source) ?? { ...now, slipMs: 0 };
      const slipMs = ((now.rtpTimestamp - last.rtpTimestamp) | 0) / (kind === "audio" ? 48 : 90) - (now.timestamp - last.timestamp);
      clocks.set(now.source, { ...now, kind, slipMs: Math.abs(slipMs) > Math.abs(last.slipMs) ? slipMs : last.slipMs });
    }
  }, 50);
  Object.assign(window, { remote: {
    relay: () => lesson.relay,
    plugIn, unplug, mute,
    unmute: () => Promise.all([lesson.setMicrophone(true), lesson.setCamera(devices[1])]),
    nothing() {},
    clocks: () => [...clocks.values()].filter(({ timestamp }) => timestamp > Reflect.get(window, "movedAt")),
    moved: () => void Object.assign(window, { movedAt: performance.timeOrigin + performance.now() }),
  } });
}

/** @type {(tab: Tab, name: string) => Promise<any>} */
const call = (tab, name) => tab.page.evaluate((name) => Reflect.get(window, "remote")[name](), name);

test("every sender's clock runs on while its connection rests, whatever happens to its devices", async (t) => {
  const [cluster, chrome, fox] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  const { id, members } = await cluster.room({}, {}, {});
  const tabs = await Promise.all([chrome, chrome, fox].map(async (browser, i) => {
    const tab = await Tab.open(browser, `${cluster.info.api}/operator`); // it only lends its origin
    await tab.page.evaluate(join, { urls: members[i].urls, token: members[i].token, speaks: i > 0 });
    return tab;
  }));
  const [listener, ...speakers] = tabs;
  /** @returns {Promise<Clock[]>} */
  async function streamsThatPlay() {
    await call(listener, "moved");
    const both = (/** @type {Clock[]} */ all) => ["audio", "video"].every((kind) => all.filter((one) => one.kind === kind).length >= speakers.length);
    return until("both speakers' sound and picture", () => call(listener, "clocks"), both);
  }
  await streamsThatPlay();
  await Promise.all(tabs.map((tab) => tab.isWarm()));

  for (const [move, [begin, end]] of CHANGES.entries()) {
    await Promise.all(speakers.map((tab) => call(tab, begin)));
    await sleep(CHANGE_MS);
    await Promise.all(speakers.map((tab) => call(tab, end)));
    await streamsThatPlay();
    await until("a standby", () => cluster.api("GET", `rooms/${id}`), ({ standby }) => standby);
    const owner = await cluster.node(id, "owner");
    process.kill(owner.pid, "SIGSTOP");
    const moved = tabs.map((tab) => until("the next relay", () => call(tab, "relay"), (relay) => relay && relay !== owner.id));
    await Promise.all(moved).finally(() => process.kill(owner.pid, "SIGCONT"));
    const clocks = await streamsThatPlay();
    const slips = `move ${move + 1}, after ${begin}: ${clocks.map(({ kind, slipMs }) => `${kind} ${Math.round(slipMs)} ms`).join(", ")}`;
    t.diagnostic(slips);
    assert.ok(clocks.every(({ slipMs }) => Math.abs(slipMs) <= MOST_SLIP_MS), slips);
  }
  for (const tab of tabs) assert.deepEqual(await tab.connections(), ["connected", "connected", "connected"], "each served again");
  await closeWithoutErrors(tabs);
});
