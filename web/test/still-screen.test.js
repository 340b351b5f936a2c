// A screen that sends a frame only when it is asked for a keyframe.

import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

const RESUME_WITHIN_MS = 3000;
/** The new relay's first frame comes well within this. */
const HOLD_MS = 800;

/**
 * Runs in a page.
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
  let answered = "";
  setInterval(async () => {
    const { relay } = lesson;
    const sent = [...((await lesson.getStats())?.values() ?? [])].filter(({ type }) => type === "outbound-rtp");
    const asked = `${relay} ${sent.map(({ pliCount }) => pliCount)}`;
    if (asked !== answered) writer.write(new VideoFrame(canvas, { timestamp: performance.now() * 1000 }));
    answered = asked;
  }, 50);
  Object.assign(window, { paint });
}

/**
 * Runs in a page. `hold(ms)` keeps all news of a move from the SDK for so long.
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
  const hold = (/** @type {number} */ ms) => void (held = new Promise((resolve) => setTimeout(resolve, ms)));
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
  Object.assign(window, { look, hold });
}

for (const [name, launch] of Object.entries({ Chromium: chromium, Firefox: firefox })) {
  test(`${name} shows a still screen in time, though its frame came before the SDK had followed the move`, async (t) => {
    const [cluster, ...browsers] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, launch())]);
    const { id, members } = await cluster.room({}, {});
    const tabs = await Promise.all(browsers.map((browser) => Tab.open(browser, `${cluster.info.api}/operator`)));
    for (const [i, { urls, token }] of members.entries()) await tabs[i].page.evaluate([share, watch][i], { urls, token });
    const [tutor, student] = tabs.map(({ page }) => page);
    await until("the first page", () => student.evaluate("look()"), (shown) => shown === "blue");

    // The third move is to a kept connection.
    for (const colour of ["red", "lime", "blue"]) {
      await Promise.all(tabs.map((tab) => tab.isWarm()));
      await until("a standby", () => cluster.api("GET", `rooms/${id}`), ({ standby }) => standby);
      const { pid } = await cluster.node(id, "owner");
      const due = Date.now() + RESUME_WITHIN_MS;
      process.kill(pid, "SIGSTOP");
      try {
        await Promise.all([tutor.evaluate(`paint("${colour}")`), student.evaluate(`hold(${HOLD_MS})`)]);
        await until(`the ${colour} page`, () => student.evaluate("look()"), (shown) => shown === colour, due - Date.now());
        t.diagnostic(`${colour} after ${Date.now() - due + RESUME_WITHIN_MS} ms`);
      } finally {
        process.kill(pid, "SIGCONT");
      }
    }
    await closeWithoutErrors(tabs);
  });
}
