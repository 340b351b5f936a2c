// The elements keep playing, and keep their picture and their size, whatever the page and the relays do.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { knownBug } from "./lib/known-bug.js";
import { withoutChannel } from "./lib/sockets.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Lesson } from "../sdk/index.js" */

/**
 * Runs in a page, and joins. The tutor has a green camera, and a blue screen that gives a frame only when told to.
 * @param {{urls: string[], token: string, tutor: boolean}} options
 */
async function join({ urls, token, tutor }) {
  /** @type {Map<WebSocket, string>} the latest roster on each */
  const rosters = new Map();
  window.WebSocket = class extends WebSocket {
    /** @param {ConstructorParameters<typeof WebSocket>} args */
    constructor(...args) {
      super(...args);
      this.addEventListener("message", ({ data, isTrusted }) => isTrusted && JSON.parse(data).type === "roster" && rosters.set(this, data));
    }
  };
  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  /** @param {string} colour */
  function source(colour) {
    const [canvas, track] = [new OffscreenCanvas(640, 360), new (Reflect.get(window, "MediaStreamTrackGenerator"))({ kind: "video" })];
    const [pen, writer] = [/** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d")), track.writable.getWriter()];
    const paint = (/** @type {string} */ fillStyle) => Object.assign(pen, { fillStyle }).fillRect(0, 0, 640, 360);
    paint(colour);
    // The SDK takes it for the browser's own capture, and repeats nothing.
    track.getSettings = () => ({ width: 640, height: 360, displaySurface: "browser" });
    return { track, paint, draw: () => void writer.write(new VideoFrame(canvas, { timestamp: performance.now() * 1000 })) };
  }
  const [camera, screen] = [source("lime"), source("blue")];
  if (tutor) {
    setInterval(camera.draw, 100);
    await Promise.all([lesson.setCamera(camera.track), lesson.setMicrophone(true)]);
  }
  const column = document.body.appendChild(Object.assign(document.createElement("div"), { style: "width: 380px" }));
  lesson.on("joined", ({ video, audio }) => column.append(video, audio));
  let tracks = 0;
  lesson.on("track", () => tracks++);
  await lesson.join({ url: urls, token });

  const reader = /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d", { willReadFrequently: true }));
  function look() {
    const video = lesson.people[0]?.video;
    if (!video?.videoWidth || video.readyState < video.HAVE_CURRENT_DATA) return "nothing";
    reader.drawImage(video, 0, 0, 1, 1);
    const pixel = reader.getImageData(0, 0, 1, 1).data;
    return ["red", "lime", "blue"].find((_, channel) => pixel[channel] > 128) ?? "black";
  }
  const seen = new Set();
  setInterval(() => seen.add(look()), 10);
  let stream = lesson.people[0]?.video.srcObject;
  Object.assign(window, { remote: {
    look,
    relay: () => lesson.relay,
    tracks: () => tracks,
    lines: () => lesson.people[0].video.videoHeight,
    decoded: async () => [...((await lesson.getStats())?.values() ?? [])].some(({ framesDecoded }) => framesDecoded > 0),
    frames: async () => [...((await lesson.getStats())?.values() ?? [])].reduce((sum, { framesDecoded = 0 }) => sum + framesDecoded, 0),
    /** Starts to watch. */
    mark: () => void (seen.clear(), (stream = lesson.people[0].video.srcObject)),
    seen: () => [...seen],
    renewed: () => lesson.people[0].video.srcObject !== stream && look(),
    style: (/** @type {string} */ text) => void (lesson.people[0].video.style.cssText = text),
    share: () => lesson.setCamera(false).then(() => lesson.setScreen(screen.track)),
    draw: screen.draw,
    /** The standby knows nothing of the share until it has taken over. Gives whether there is one to play that. @param {string} ownerURL */
    misinform(ownerURL) {
      const standby = [...rosters.keys()].find(({ url, readyState }) => readyState === WebSocket.OPEN && new URL(url).host !== new URL(ownerURL).host);
      if (!standby || !rosters.get(standby)?.includes('"screen":true')) return false;
      const say = (/** @type {string | undefined} */ data) => standby.dispatchEvent(new MessageEvent("message", { data }));
      say(rosters.get(standby)?.replace('"screen":true', '"screen":false').replace(/("source":"screen","sending":)true/, "$1false"));
      const owner = lesson.relay;
      const timer = setInterval(() => (lesson.relay === owner ? say('{"type":"pong"}') : (clearInterval(timer), say(rosters.get(standby)))), 1);
      return true;
    },
    /** Closes the connection that has carried the screen, once it is no longer in use. */
    async dropKept() {
      const used = /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections")).filter((one) => one.getSenders().some(({ track }) => track === screen.track));
      const owner = lesson.relay;
      while (lesson.relay === owner) await new Promise((resolve) => setTimeout(resolve, 20));
      for (const one of used) Object.defineProperty(one, "connectionState", { value: "failed" }).dispatchEvent(new Event("connectionstatechange"));
    },
    paint: screen.paint,
    /** Keeps the page's thread, and so the SDK, from running. */
    work(/** @type {number} */ ms) {
      for (const until = performance.now() + ms; performance.now() < until; );
    },
    async reinsert() {
      column.remove();
      await new Promise((resolve) => setTimeout(resolve, 100));
      document.body.append(column);
    },
    sounding: () => !lesson.people[0].audio.paused,
  } });
}

/** @type {(tab: Tab, name: string, argument?: unknown) => Promise<any>} */
const call = (tab, name, argument) => tab.page.evaluate((name, argument) => Reflect.get(window, "remote")[name](argument), name, argument);
/** @type {(tab: Tab, name: string, wanted: unknown, patienceMs?: number) => Promise<unknown>} */
const becomes = (tab, name, wanted, patienceMs) => until(`${name} to be ${wanted}`, () => call(tab, name), (value) => value === wanted, patienceMs);

test("elements in Chromium", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { id, members } = await cluster.room({}, {});
  /** @type {Tab[]} */
  const tabs = [];
  for (const [i, { urls, token }] of members.entries()) {
    tabs.push(await Tab.open(browser, `${cluster.info.api}/operator`, undefined, [withoutChannel])); // it only lends its origin
    await tabs[i].page.evaluate(join, { urls, token, tutor: i === 0 });
  }
  const [tutor, student] = tabs;
  await student.plays(1);
  async function drain() {
    await Promise.all(tabs.map((tab) => tab.isWarm()));
    const owner = await cluster.node(id, "owner");
    await call(student, "mark");
    await cluster.api("PUT", `relays/${owner.id}/drain`);
    for (const tab of tabs) await until("the next relay", () => call(tab, "relay"), (relay) => relay && relay !== owner.id);
    await cluster.api("DELETE", `relays/${owner.id}/drain`);
  }

  await t.test("the sound goes on after its element was out of the page", async () => {
    await call(student, "reinsert");
    await becomes(student, "sounding", true, 10_000);
  });

  await t.test("a tile settles on one encoding, whatever its style", async () => {
    await becomes(student, "lines", 360); // a join may begin with the small one
    for (const [style, lines] of /** @type {const} */ ([["max-width: 100%", 360], ["width: 320px; height: 180px", 180]])) {
      const before = await call(student, "tracks");
      await call(student, "style", style);
      await sleep(2500); // it changed twice a second
      await becomes(student, "lines", lines);
      const changes = (await call(student, "tracks")) - before;
      assert.ok(changes <= 2, `${changes} changes with ${style}`);
    }
    await call(student, "style", "");
    await becomes(student, "lines", 360);
  });

  await t.test("the last picture stays through a failover", async () => {
    await drain();
    await becomes(student, "renewed", "lime");
    assert.ok(!(await call(student, "seen")).includes("black"));
  });

  await t.test("a still screen is shown from the new relay's first frame", async () => {
    await call(tutor, "share");
    await until("the screen", () => call(tutor, "draw").then(() => call(student, "look")), (colour) => colour === "blue");
    await drain();
    await sleep(300);
    assert.equal(await call(student, "look"), "blue", "it stays while the new relay has no frame");
    const earlier = await call(student, "frames"); // a kept connection has counted the camera's, and a new encoder may drop a frame
    await until("one frame", async () => {
      await call(tutor, "draw");
      await sleep(1000);
      return (await call(student, "frames")) > earlier;
    });
    await becomes(student, "renewed", "blue", 10_000);
    assert.ok(!(await call(student, "seen")).includes("black"));
  });

  await t.test("it stays, though the new relay had not heard of the share", async () => {
    const { url } = await cluster.node(id, "owner");
    await until("a standby's roster", () => call(student, "misinform", url));
    await drain();
    await sleep(300);
    assert.deepEqual(await call(student, "seen"), ["blue"]);
  });

  await t.test("and though its sender gets a new connection with the old relay", async () => {
    await until("the screen", () => call(tutor, "draw").then(() => call(student, "renewed")), (colour) => colour === "blue");
    await Promise.all([call(tutor, "dropKept"), drain()]);
    await Promise.all(tabs.map((tab) => tab.isWarm()));
    await sleep(500);
    assert.deepEqual(await call(student, "seen"), ["blue"]);
  });

  await t.test("a still screen is shown from a frame that comes before the SDK has followed the move", knownBug("first-frame-before-the-move"), async () => {
    await Promise.all(tabs.map((tab) => tab.isWarm()));
    const owner = await cluster.node(id, "owner");
    await call(tutor, "paint", "red");
    const busy = call(student, "work", 2000);
    process.kill(owner.pid, "SIGKILL");
    const moves = (/** @type {Tab} */ tab) => until("the next relay", () => call(tab, "relay"), (relay) => relay && relay !== owner.id);
    await moves(tutor);
    // A new encoder may drop a frame.
    for (let i = 0; i < 3; i++) await sleep(150).then(() => call(tutor, "draw"));
    await busy;
    await moves(student);
    await becomes(student, "decoded", true, 2000);
    await becomes(student, "look", "red", 1000);
  });
  await closeWithoutErrors(tabs);
});

test("with the control channel too, the last picture stays through a move", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { id, members } = await cluster.room({}, {});
  const tabs = [await Tab.open(browser, `${cluster.info.api}/operator`), await Tab.open(browser, `${cluster.info.api}/operator`)];
  for (const [i, { urls, token }] of members.entries()) await tabs[i].page.evaluate(join, { urls, token, tutor: i === 0 });
  await Promise.all([tabs[1].plays(1), ...tabs.map((tab) => tab.isWarm())]);
  await call(tabs[1], "mark");
  await cluster.api("PUT", `relays/${(await cluster.node(id, "owner")).id}/drain`);
  await becomes(tabs[1], "renewed", "lime");
  assert.ok(!(await call(tabs[1], "seen")).includes("black"));
  await closeWithoutErrors(tabs);
});
