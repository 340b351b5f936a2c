// What people see and send is the same on a connection that serves again as on a new one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { lendGrainyCamera, sendsNoFlood } from "./lib/flood.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Lesson } from "../sdk/index.js" */

/** The first two spend the standbys that the join brought. */
const MOVES = 4;

/**
 * Runs in a page, and joins. The tutor has a camera and a screen that give no frame while they are held. Firefox has a camera that is costly to encode.
 * @param {{urls: string[], token: string, role: "tutor" | "chromium" | "firefox"}} options
 */
async function join({ urls, token, role }) {
  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  const newPen = (width = 640, height = 360) => /** @type {CanvasRenderingContext2D} */ (Object.assign(document.createElement("canvas"), { width, height }).getContext("2d"));
  let held = false;
  function generated() {
    const [pen, track] = [newPen(), new (Reflect.get(window, "MediaStreamTrackGenerator"))({ kind: "video" })];
    const writer = track.writable.getWriter();
    Object.assign(pen, { fillStyle: "lime" }).fillRect(0, 0, 640, 360);
    setInterval(() => held || writer.write(new VideoFrame(pen.canvas, { timestamp: performance.now() * 1000 })), 100);
    return Object.assign(track, { getSettings: () => ({ width: 640, height: 360, displaySurface: "browser" }) }); // so the SDK repeats nothing
  }
  const camera = Reflect.get(window, "grainyCamera");
  await lesson.setMicrophone(true);
  if (role === "tutor") await Promise.all([lesson.setCamera(generated()), lesson.setScreen(generated())]);
  if (camera) await lesson.setCamera(camera);
  /** @type {HTMLVideoElement[]} */
  const videos = [];
  lesson.on("joined", ({ name, tracks }) => {
    const shown = { tutor: [tracks.camera, tracks.screen], firefox: [tracks.camera] }[name] ?? [];
    for (const track of shown) track.view(role === "tutor" ? "off" : "large");
    if (role !== "tutor") document.body.prepend(...shown.map(({ element }) => (videos.push(element), Object.assign(element, { width: 100 }))));
  });
  await lesson.join({ url: urls, token });

  const reader = /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d", { willReadFrequently: true }));
  /** @param {HTMLVideoElement} video */
  function look(video) {
    if (!video.srcObject) return "emptied";
    if (video.readyState < video.HAVE_CURRENT_DATA) return "loading";
    reader.drawImage(video, 0, 0, 1, 1);
    return reader.getImageData(0, 0, 1, 1).data[1] > 128 ? "picture" : "black";
  }
  const seen = new Set();
  setInterval(() => videos.forEach((video) => seen.add(look(video))), 25);
  /** @type {RTCPeerConnection[]} */
  const connections = Reflect.get(window, "connections");
  /** @type {MediaStream[]} */
  let streams = [];
  Object.assign(window, { remote: {
    relay: () => lesson.relay,
    hold: (/** @type {boolean} */ value) => void (held = value),
    looks: () => videos.map(look).join(),
    /** Starts to watch. */
    mark: () => void (seen.clear(), (streams = videos.map(({ srcObject }) => /** @type {MediaStream} */ (srcObject)))),
    seen: () => [...seen].filter((one) => one !== "loading"),
    renewed: () => videos.every((video, i) => video.srcObject !== streams[i] && look(video) === "picture"),
    oldTracks: () => [...new Set(streams.map((stream) => stream.getTracks()[0].readyState))],
    longestBuffer: () => Math.max(...connections.flatMap((one) => one.getReceivers()).map(({ jitterBufferTarget }) => jitterBufferTarget ?? 0)),
    switchCamera: (/** @type {boolean} */ on) => lesson.setCamera(on && camera),
    holdsCamera: () => connections.flatMap((one) => one.getSenders())
      .some(({ track }) => track && [track, Reflect.get(window, "originals").get(track)].includes(camera)),
  } });
}

/** @type {(tab: Tab, name: string, argument?: unknown) => Promise<any>} */
const call = (tab, name, argument) => tab.page.evaluate((name, argument) => Reflect.get(window, "remote")[name](argument), name, argument);

test("a lesson that moves from relay to relay, and back", async (t) => {
  const [cluster, chrome, fox] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  const roles = /** @type {const} */ (["tutor", "chromium", "firefox"]);
  const { id, members } = await cluster.room(...roles.map((name) => ({ name })));
  const tabs = await Promise.all(roles.map(async (role, i) => {
    const tab = await Tab.open(role === "firefox" ? fox : chrome, `${cluster.info.api}/operator`); // it only lends its origin
    if (role === "firefox") await tab.page.evaluate(lendGrainyCamera);
    await tab.page.evaluate(join, { urls: members[i].urls, token: members[i].token, role });
    return tab;
  }));
  const [tutor, ...students] = tabs;
  const inFirefox = students[1];
  const pictures = ["picture,picture,picture", "picture,picture"];
  /** @type {(name: string) => Promise<any[]>} */
  const ask = (name) => Promise.all(students.map((tab) => call(tab, name)));
  await until("the pictures", () => ask("looks"), (looks) => String(looks) === String(pictures));
  await Promise.all(tabs.map((tab) => tab.isWarm()));

  for (let move = 1; move <= MOVES; move++) {
    const owner = await cluster.node(id, "owner");
    await call(tutor, "hold", true);
    await ask("mark");
    process.kill(owner.pid, "SIGSTOP");
    const moved = tabs.map((tab) => until("the next relay", () => call(tab, "relay"), (relay) => relay && relay !== owner.id));
    await Promise.all(moved).finally(() => process.kill(owner.pid, "SIGCONT"));

    await t.test(`move ${move}: Firefox keeps to its rate`, async () => void (await sendsNoFlood(inFirefox, "after the move")));
    await t.test(`move ${move}: no buffer holds up a first picture`, async () => assert.deepEqual(await ask("longestBuffer"), [0, 0]));
    await t.test(`move ${move}: the last pictures stay until the next come`, async () => {
      await until("the last pictures", () => ask("looks"), (looks) => String(looks) === String(pictures), 5000).finally(() => call(tutor, "hold", false));
      await until("the next pictures", () => ask("renewed"), (all) => all.every(Boolean));
      assert.deepEqual(await ask("seen"), [["picture"], ["picture"]]);
      assert.deepEqual(await ask("oldTracks"), [["ended"], ["ended"]], "a page that took a track must get no more of the former owner");
    });
  }
  for (const tab of tabs) assert.deepEqual(await tab.connections(), ["connected", "connected", "connected"], "each served again");

  await t.test("a camera that is switched off leaves every connection, and Firefox keeps to its rate when it is on again", async () => {
    assert.ok(await call(inFirefox, "holdsCamera"));
    await call(inFirefox, "switchCamera", false);
    await until("the senders to let go", () => call(inFirefox, "holdsCamera"), (holds) => !holds, 5000);
    await sleep(2500); // the encoder goes by the last second or two
    await call(inFirefox, "switchCamera", true);
    await sendsNoFlood(inFirefox, "with its camera on again");
  });
  await closeWithoutErrors(tabs);
});
