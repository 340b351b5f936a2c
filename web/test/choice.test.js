// Sound and picture go out only by the person's choice, and everyone is shown what holds.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { breakSockets, meddleWithSockets, withoutChannel } from "./lib/sockets.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Browser } from "puppeteer-core" */
/** @import { Member } from "./lib/cluster.js" */

/** Runs before the classroom. It notes each device that is opened, and holds them all back after `holdDevices`, until `openDevices`. */
function watchDevices() {
  const open = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  const held = sessionStorage.getItem("held") && new Promise((openDevices) => Object.assign(window, { openDevices }));
  const opened = Object.assign(window, { opened: /** @type {MediaStreamTrack[]} */ ([]) }).opened;
  sessionStorage.removeItem("held");
  navigator.mediaDevices.getUserMedia = async (wish) => {
    await held;
    const stream = await open(wish);
    opened.push(...stream.getTracks());
    return stream;
  };
}

/** Runs before the classroom. It notes which canvas a track is of. */
function watchCanvases() {
  const { captureStream } = HTMLCanvasElement.prototype;
  const canvases = Object.assign(window, { canvases: new WeakMap() }).canvases;
  HTMLCanvasElement.prototype.captureStream = function (rate) {
    const stream = captureStream.call(this, rate);
    canvases.set(stream.getTracks()[0], this);
    return stream;
  };
}

/** Runs in a page. The kinds of the tracks that it gives to its senders, but for the black canvas that Firefox's idle ones need. */
function sent() {
  /** @param {MediaStreamTrack} track */
  function isBlank(track) {
    /** @type {HTMLCanvasElement | undefined} */
    const canvas = Reflect.get(window, "canvases").get(track);
    const pixels = canvas?.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height).data;
    return navigator.userAgent.includes("Firefox/") && pixels?.every((value, i) => value === 0 || i % 4 === 3);
  }
  const connections = /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections")).filter(({ signalingState }) => signalingState !== "closed");
  const tracks = connections.flatMap((connection) => connection.getSenders()).flatMap(({ track }) => (track?.enabled ? track : []));
  return [...new Set(tracks.filter((track) => !isBlank(track)).map(({ kind }) => kind))].sort().join();
}

/** @type {(tab: Tab, type: string, kind: "audio" | "video", field: string) => Promise<number>} */
const total = async (tab, type, kind, field) => (await tab.stats(type, kind)).reduce((sum, stats) => sum + (stats[field] ?? 0), 0);

/**
 * Waits until a count has stood still for longer than Firefox takes to repeat a frame.
 * @param {string} what
 * @param {() => Promise<number>} count
 */
const stops = (what, count) => until(`${what} to stop`, async () => -(await count()) + (await sleep(1500).then(count)), (grew) => grew === 0, 10_000);

test("a person's choice", async (t) => {
  const [cluster, chrome, fox] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  /** @type {(browser: Browser, member: Member) => Promise<Tab>} */
  const enter = (browser, member) => Tab.join(browser, cluster.info.api, member, [watchDevices, watchCanvases, withoutChannel, meddleWithSockets]);
  const showsMuted = (/** @type {Tab} */ tab) => tab.page.evaluate(() => Boolean(document.querySelector(".tile:not(.self).silent")));

  for (const [name, browser] of Object.entries({ Chromium: chrome, Firefox: fox })) {
    const { members } = await cluster.room({}, {});
    const [tutor, student] = [await enter(chrome, members[0]), await enter(browser, members[1])];
    const opened = () => student.page.evaluate(() => /** @type {MediaStreamTrack[]} */ (Reflect.get(window, "opened"))
      .map((track) => ({ kind: track.kind, live: track.readyState === "live", id: track.getSettings().deviceId })));
    async function staysOff() {
      await student.isWarm();
      await student.shows(/Unmute\s+Start video/);
      await tutor.shows("Camera off");
      assert.deepEqual([await student.page.evaluate(sent), await showsMuted(tutor)], ["", true]);
    }
    await tutor.plays(1);

    await t.test(`${name} sends no frame once its camera is off`, async () => {
      assert.equal(await student.page.evaluate(sent), "audio,video");
      for (const button of ["#microphone", "#camera"]) await student.click(button);
      await staysOff();
      await stops("its frames", () => total(student, "outbound-rtp", "video", "framesSent"));
    });

    await t.test(`in ${name}, a reload and "Join again" keep a mute and the chosen microphone`, async () => {
      await student.click("#open-settings");
      await student.shows("Show connection details");
      const chosen = await student.page.$$eval("#microphones option:not([hidden])", (all) => /** @type {HTMLOptionElement} */ (all.at(-1)).value);
      await student.page.select("#microphones", chosen);
      await student.page.reload();
      await student.click("#join");
      await staysOff();
      await student.click("#leave");
      await Promise.all([student.page.waitForNavigation(), student.click("#rejoin")]);
      await student.click("#join");
      await staysOff();
      assert.deepEqual(await opened(), []);
      await student.click("#open-settings");
      await student.shows("Show connection details");
      if (name === "Chromium") assert.equal(await student.page.$eval("#microphones", (list) => /** @type {HTMLSelectElement} */ (list).value), chosen);
      await student.click("#settings button");
      for (const button of ["#microphone", "#camera"]) await student.click(button);
      await tutor.plays(1);
      assert.equal((await opened()).find(({ kind }) => kind === "audio")?.id, chosen);
    });

    await t.test(`in ${name}, a device that is opening is shown as starting, and a press cancels it`, async () => {
      await student.page.evaluate(() => sessionStorage.setItem("held", "yes"));
      await student.page.reload();
      await student.click("#join");
      await student.shows(/Starting camera…[^]*Mute\s+starting…\s+Stop video\s+starting…/);
      assert.equal(await student.page.$(".tile.self.silent"), null);
      for (const button of ["#microphone", "#camera"]) await student.click(button);
      await student.page.evaluate(() => Reflect.get(window, "openDevices")());
      await until("both to open, and be let go", opened, (all) => all.length === 2 && all.every(({ live }) => !live));
      await staysOff();
    });
    await closeWithoutErrors([tutor, student]);
  }

  const { members } = await cluster.room({}, {});
  const [tutor, student] = [await enter(chrome, members[0]), await enter(fox, members[1])];
  const audible = () => tutor.page.evaluate(() => [.../** @type {Set<HTMLMediaElement>} */ (Reflect.get(window, "elements"))]
    .some(({ srcObject }) => /** @type {MediaStream | null} */ (srcObject)?.getAudioTracks()[0]?.enabled));
  const dials = (/** @type {Tab} */ tab) => tab.page.evaluate(() => Reflect.get(window, "faults").size);
  async function mute() {
    await student.click("#microphone");
    await until("the mute", () => showsMuted(tutor));
    assert.equal(await audible(), false);
  }
  await tutor.plays(1);

  await t.test("an unmute does not wait for the speaker's dead socket to time out", async () => {
    await mute();
    await breakSockets(student, "dumb"); // it still hears the relay, so nothing else would end it
    await student.click("#microphone");
    await until("the unmute", async () => !(await showsMuted(tutor)), Boolean, 10_000);
    await tutor.plays(1);
  });

  await t.test("a listener whose socket is stalled hears an unmute, and is shown it", async () => {
    await mute();
    const before = await dials(tutor);
    await breakSockets(tutor, "deaf");
    await student.click("#microphone");
    await until("the unmute", async () => !(await showsMuted(tutor)));
    assert.deepEqual([await audible(), await dials(tutor)], [true, before]);
    await until("a new socket", () => dials(tutor), (count) => count > before);
  });

  await t.test("the relay forwards nothing of a client that says that it is off, and sends on", async () => {
    await breakSockets(student, "lying");
    for (let press = 0; press < 2; press++) await student.click("#microphone");
    await tutor.shows("Camera off");
    assert.equal(await student.page.evaluate(sent), "audio,video");
    await Promise.all([
      stops("their sound", () => total(tutor, "inbound-rtp", "audio", "packetsReceived")),
      stops("their picture", () => total(tutor, "inbound-rtp", "video", "framesReceived")),
    ]);
  });
  await closeWithoutErrors([tutor, student]);
});

test("with the control channel too, a mute stops the media and an unmute passes dead sockets", async (t) => {
  const [cluster, ...browsers] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  const { members } = await cluster.room({}, {});
  const tabs = await Promise.all(browsers.map((browser, i) => Tab.join(browser, cluster.info.api, members[i], [watchDevices, watchCanvases, meddleWithSockets])));
  const each = (/** @type {(tab: Tab) => Promise<unknown>} */ step) => Promise.all(tabs.map(step));
  const press = () => each((tab) => tab.click("#microphone").then(() => tab.click("#camera")));
  await each((tab) => Promise.all([tab.plays(1), tab.isWarm()]));
  await press();
  await each(async (tab) => {
    await tab.page.waitForSelector(".tile:not(.self).silent");
    await stops("its frames", () => total(tab, "outbound-rtp", "video", "framesSent"));
    assert.equal(await tab.page.evaluate(sent), "");
    await breakSockets(tab, "dumb");
  });
  await press();
  await each((tab) => tab.plays(1));
  await closeWithoutErrors(tabs);
});
