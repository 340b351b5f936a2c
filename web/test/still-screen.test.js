// A screen that sends a frame only when it is asked for a keyframe.

import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";
import { inTime } from "./lib/timed.js";

const RESUME_WITHIN_MS = 3000;
/** Unless the SDK asks for it, the next frame comes 1.2 s after the first. */
const ASKED_WITHIN_MS = 850;

/**
 * Runs in a page. `turnAtMove(colour)` has the next relay get another page than this one.
 * @param {{urls: string[], token: string}} member
 */
async function share({ urls, token }) {
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  const [canvas, track] = [new OffscreenCanvas(640, 360), new (Reflect.get(window, "MediaStreamTrackGenerator"))({ kind: "video" })];
  const [pen, writer] = [/** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d")), track.writable.getWriter()];
  const paint = (/** @type {string} */ fillStyle) => Object.assign(pen, { fillStyle }).fillRect(0, 0, 640, 360);
  paint("blue");
  // The SDK takes it for the browser's own capture, and repeats nothing.
  track.getSettings = () => ({ width: 640, height: 360, displaySurface: "browser" });
  await Promise.all([lesson.setScreen(track), lesson.setMicrophone(true)]);
  await lesson.join({ url: urls, token });
  let [answered, next] = ["", { from: "", colour: "blue" }];
  setInterval(async () => {
    const { relay } = lesson;
    const sent = [...((await lesson.getStats())?.values() ?? [])].filter(({ type }) => type === "outbound-rtp");
    const asked = `${relay} ${sent.map(({ pliCount }) => pliCount)}`;
    if (relay && relay !== next.from) paint(next.colour);
    if (asked !== answered) writer.write(new VideoFrame(canvas, { timestamp: performance.now() * 1000 }));
    answered = asked;
  }, 50);
  Object.assign(window, { turnAtMove: (/** @type {string} */ colour) => void (next = { from: lesson.relay, colour }) });
}

/**
 * Runs in a page. `hold()` keeps all news of a move from the SDK until the next relay's frame is decoded.
 * `shown()` says since when `look` has seen its colour.
 * @param {{urls: string[], token: string}} member
 */
async function watch({ urls, token }) {
  let held = Promise.resolve();
  const { getStats } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.getStats = function () {
    return held.then(() => getStats.call(this));
  };
  Reflect.set(WebSocket.prototype, "addEventListener", /** @this {EventTarget} */ function (/** @type {any[]} */ ...[type, listener, options]) {
    EventTarget.prototype.addEventListener.call(this, type, (event) => held.then(() => listener(event)), options);
  });
  Object.defineProperty(RTCDataChannel.prototype, "onmessage", {
    set(listener) {
      WebSocket.prototype.addEventListener.call(this, "message", listener);
    },
  });
  async function decoded() {
    const open = /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections")).filter(({ signalingState }) => signalingState !== "closed");
    const stats = (await Promise.all(open.map((one) => getStats.call(one)))).flatMap((report) => [...report.values()]);
    return stats.reduce((sum, { type, framesDecoded = 0 }) => sum + (type === "inbound-rtp" ? framesDecoded : 0), 0);
  }
  async function nextFrame(/** @type {number} */ before) {
    // A second frame may follow at once, since the page is also sent when its relay changes.
    for (let [last, since] = [before, Infinity]; performance.now() - since < 250; await new Promise((resolve) => setTimeout(resolve, 20))) {
      const count = await decoded();
      if (count > last) [last, since] = [count, performance.now()];
    }
    Reflect.set(window, "releasedAt", Date.now());
  }
  const hold = async () => void (held = nextFrame(await decoded()));
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  lesson.on("joined", (/** @type {{video: HTMLVideoElement}} */ { video }) => document.body.prepend(video));
  await lesson.setMicrophone(true);
  await lesson.join({ url: urls, token });
  const reader = /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d", { willReadFrequently: true }));
  function look() {
    const video = lesson.people[0]?.video;
    if (!video?.videoWidth) return "nothing";
    reader.drawImage(video, 0, 0, 1, 1);
    const pixel = reader.getImageData(0, 0, 1, 1).data;
    return ["red", "lime", "blue"].find((_, channel) => pixel[channel] > 128) ?? "black";
  }
  let shown = { colour: "nothing", since: 0 };
  setInterval(() => {
    const colour = look();
    if (colour !== shown.colour) shown = { colour, since: Date.now() };
  }, 50);
  Object.assign(window, { hold, shown: () => shown });
}

/** @param {{alive: boolean, rooms: number, standby_rooms: number}} relay */
const standsBy = ({ alive, rooms, standby_rooms }) => alive && rooms === 0 && standby_rooms === 1;

for (const [name, launch] of Object.entries({ Chromium: chromium, Firefox: firefox })) {
  test(`${name} shows a still screen in time, though its frame came before the SDK had followed the move`, async (t) => {
    const [cluster, ...browsers] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, launch())]);
    const { id, members } = await cluster.room({}, {});
    const tabs = await Promise.all(browsers.map((browser) => Tab.open(browser, `${cluster.info.api}/operator`)));
    for (const [i, { urls, token }] of members.entries()) await tabs[i].page.evaluate([share, watch][i], { urls, token });
    const [tutor, student] = tabs.map(({ page }) => page);
    const shown = () => student.evaluate(() => Reflect.get(window, "shown")());
    const shownAt = async (/** @type {string} */ wanted) => (await until(`the ${wanted} page`, shown, ({ colour }) => colour === wanted)).since;
    await shownAt("blue");

    // The third move is to a kept connection.
    for (const colour of ["red", "lime", "blue"]) {
      // The second fault comes just after a relay has woken.
      if (colour !== "lime") await until("two standbys", () => cluster.api("GET", "relays"), ({ relays }) => relays.filter(standsBy).length === 2);
      await Promise.all(tabs.map((tab) => tab.isWarm()));
      await tutor.evaluate(`turnAtMove("${colour}")`);
      const { pid } = await cluster.node(id, "owner");
      await student.evaluate("hold()");
      const began = Date.now();
      process.kill(pid, "SIGSTOP");
      try {
        const [at, released] = [await shownAt(colour), Number(await student.evaluate("releasedAt"))];
        await inTime(t, `${name} shows the ${colour} page`, [at - began], RESUME_WITHIN_MS);
        await inTime(t, "it follows the frame that came too early", [at - released], ASKED_WITHIN_MS);
      } finally {
        process.kill(pid, "SIGCONT");
      }
    }
    await closeWithoutErrors(tabs);
  });
}
