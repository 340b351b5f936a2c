// A kept connection has the same SSRCs in each epoch. Listeners drop a stream whose timestamps go back, and buffer for one whose clock has stood still.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";
import { timed } from "./lib/timed.js";

/** @import { Lesson } from "../sdk/index.js" */
/** @typedef {{from: number, to: number, slipMs: number}} Step what a stream's timestamps have gained or lost between two packets that were played */
/** @typedef {{kind: string, source: number, steps: Step[]}} Clock */
/** @typedef {{at: number, ms: number, sources: number[]}} Loss sound that a device has not delivered, and the SSRCs whose clocks count its samples */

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
      const last = clocks.get(now.source) ?? { ...now, steps: /** @type {Step[]} */ ([]) };
      const slipMs = ((now.rtpTimestamp - last.rtpTimestamp) | 0) / (kind === "audio" ? 48 : 90) - (now.timestamp - last.timestamp);
      last.steps.push({ from: last.timestamp, to: now.timestamp, slipMs });
      clocks.set(now.source, { ...now, kind, steps: last.steps });
    }
  }, 50);
  const playing = () => [...clocks.values()].filter(({ timestamp }) => timestamp > Reflect.get(window, "movedAt"));
  Object.assign(window, { remote: {
    relay: () => lesson.relay,
    microphone: () => devices[0],
    plugIn, unplug, mute,
    unmute: () => Promise.all([lesson.setMicrophone(true), lesson.setCamera(devices[1])]),
    nothing() {},
    clocks: playing,
    kinds: () => playing().map(({ kind }) => kind),
    moved: () => void Object.assign(window, { movedAt: performance.timeOrigin + performance.now() }),
  } });
}

/**
 * Runs in a speaker's page. With no sound card behind it, a microphone skips the time for which the machine holds it up, whatever the SDK does.
 * Firefox has one count of samples for all of a page's sound. Chromium counts them only while a sender is active, and else goes by the time.
 * @param {boolean} isFirefox
 */
async function noteLosses(isFirefox) {
  const remote = Reflect.get(window, "remote");
  const witness = Object.assign(new Audio(), { muted: true });
  if (isFirefox) {
    witness.srcObject = await navigator.mediaDevices.getUserMedia({ audio: true });
    await witness.play();
  }
  /** @param {RTCPeerConnection} connection */
  function countingSources(connection) {
    if (connection.signalingState === "closed") return [];
    const { mid, sender } = connection.getTransceivers().find(({ direction, receiver }) => direction === "sendonly" && receiver.track.kind === "audio") ?? {};
    if (!isFirefox && !sender?.getParameters().encodings[0]?.active) return [];
    const section = connection.localDescription?.sdp.split(/^m=/m).find((lines) => lines.includes(`a=mid:${mid}\r`));
    return [Number(section?.match(/^a=ssrc:(\d+)/m)?.[1])];
  }
  function read() {
    const device = isFirefox ? witness : remote.microphone();
    return { device, at: performance.timeOrigin + performance.now(), deliveredMs: isFirefox ? 1000 * witness.currentTime : device.stats.deliveredFramesDuration };
  }
  /** @type {Loss[]} */
  const losses = [];
  let last = read();
  setInterval(() => {
    const now = read();
    const sources = /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections")).flatMap(countingSources);
    if (now.device === last.device) losses.push({ at: now.at, ms: now.at - last.at - (now.deliveredMs - last.deliveredMs), sources });
    last = now;
  }, 100);
  remote.losses = () => losses;
}

/**
 * The most that a stream's timestamps have gained or lost in one step, beside what its device delivered.
 * @param {Clock} clock
 * @param {Loss[]} losses
 */
function worstSlip({ source, steps }, losses) {
  const own = losses.filter(({ sources }) => sources.includes(source));
  const slips = steps.map(({ from, to, slipMs }) => own.reduce((sum, { at, ms }) => (at > from && at <= to ? sum + ms : sum), slipMs));
  return slips.reduce((worst, slip) => (Math.abs(slip) <= Math.abs(worst) ? worst : slip), 0);
}

/** @type {(tab: Tab, name: string) => Promise<any>} */
const call = (tab, name) => tab.page.evaluate((name) => Reflect.get(window, "remote")[name](), name);

test("every sender's clock runs on while its connection rests, whatever happens to its devices", async (t) => {
  const [cluster, chrome, fox] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  const { id, members } = await cluster.room({}, {}, {});
  const tabs = await Promise.all([chrome, chrome, fox].map(async (browser, i) => {
    const tab = await Tab.open(browser, `${cluster.info.api}/operator`); // it only lends its origin
    await tab.page.evaluate(join, { urls: members[i].urls, token: members[i].token, speaks: i > 0 });
    if (i > 0) await tab.page.evaluate(noteLosses, browser === fox);
    return tab;
  }));
  const [listener, ...speakers] = tabs;
  async function streamsThatPlay() {
    await call(listener, "moved");
    const both = (/** @type {string[]} */ all) => ["audio", "video"].every((kind) => all.filter((one) => one === kind).length >= speakers.length);
    await until("both speakers' sound and picture", () => call(listener, "kinds"), both);
  }
  await streamsThatPlay();
  // A standby's first connection may have been too slow to come up, and been replaced before any move.
  const warm = await Promise.all(tabs.map((tab) => tab.isWarm()));
  await timed(t, "the join's first connections come up", () => assert.deepEqual(warm, tabs.map(() => Array(3).fill("connected"))));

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
    await streamsThatPlay();
    /** @type {Clock[]} */
    const played = await call(listener, "clocks");
    const losses = (await Promise.all(speakers.map((tab) => call(tab, "losses")))).flat();
    const clocks = played.map((clock) => ({ kind: clock.kind, slipMs: Math.round(worstSlip(clock, [])), ownMs: Math.round(worstSlip(clock, losses)) }));
    const slips = `move ${move + 1}, after ${begin}: ${clocks.map(({ kind, slipMs, ownMs }) => `${kind} ${slipMs} ms (${ownMs} beside its device)`).join(", ")}`;
    t.diagnostic(slips);
    assert.ok(clocks.every(({ slipMs, ownMs }) => Math.min(Math.abs(slipMs), Math.abs(ownMs)) <= MOST_SLIP_MS), slips);
    const overMs = Math.max(...clocks.map(({ slipMs }) => Math.abs(slipMs))) - MOST_SLIP_MS;
    await timed(t, `move ${move + 1}: the clocks keep the wall's time`, () => assert.ok(overMs <= 0, slips));
  }
  assert.deepEqual(await Promise.all(tabs.map((tab) => tab.connections())), warm, "each served again");
  await closeWithoutErrors(tabs);
});
