// What Chromium's senders do with a camera that is turned, and with a microphone that is muted.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Lesson } from "../sdk/index.js" */

/**
 * Runs in a page, and joins. The camera is wide, and `turn` marks its frames as rotated.
 * @param {{urls: string[], token: string}} options
 */
async function join({ urls, token }) {
  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  lesson.on("joined", ({ video }) => document.body.prepend(video));
  const camera = new (Reflect.get(window, "MediaStreamTrackGenerator"))({ kind: "video" });
  const [canvas, writer] = [new OffscreenCanvas(320, 180), camera.writable.getWriter()];
  canvas.getContext("2d");
  let rotation = 0;
  setInterval(() => writer.write(new VideoFrame(canvas, Object.assign({ timestamp: performance.now() * 1000 }, { rotation }))), 100);
  await Promise.all([lesson.setMicrophone(true), lesson.setCamera(camera)]);
  await lesson.join({ url: urls, token });
  Object.assign(window, { remote: {
    turn: (/** @type {number} */ degrees) => (rotation = degrees),
    shape: () => ["tall", "none", "wide"][1 + Math.sign(lesson.people[0].video.videoWidth - lesson.people[0].video.videoHeight)],
    microphone: (/** @type {boolean} */ on) => lesson.setMicrophone(on),
    /** How far the sender's clock is behind ours, plus a constant. */
    lagMs() {
      /** @type {RTCPeerConnection[]} */
      const connections = Reflect.get(window, "connections");
      const receivers = connections.flatMap((connection) => connection.getReceivers()).filter(({ track }) => track.kind === "audio");
      const [{ timestamp, rtpTimestamp }] = receivers.flatMap((receiver) => receiver.getSynchronizationSources());
      return timestamp - rtpTimestamp / 48;
    },
  } });
}

/** @type {(tab: Tab, name: string, argument?: unknown) => Promise<any>} */
const call = (tab, name, argument) => tab.page.evaluate((name, argument) => Reflect.get(window, "remote")[name](argument), name, argument);

test("capture", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const tabs = [];
  for (const { urls, token } of (await cluster.room({}, {})).members) {
    tabs.push(await Tab.open(browser, cluster.info.api));
    await tabs[tabs.length - 1].page.evaluate(join, { urls, token });
  }
  const [sender, viewer] = tabs;
  await viewer.plays(1);

  await t.test("a camera that is turned is seen turned", async () => {
    for (const [degrees, shape] of [[90, "tall"], [0, "wide"], [270, "tall"]]) {
      await call(sender, "turn", degrees);
      await until(`a ${shape} picture`, () => call(viewer, "shape"), (seen) => seen === shape);
    }
  });

  await t.test("the sound's clock runs on through a mute", async () => {
    const MUTE_MS = 3000;
    const before = await call(viewer, "lagMs");
    await call(sender, "microphone", false);
    await sleep(MUTE_MS);
    await call(sender, "microphone", true);
    await viewer.plays(1);
    const lost = (await call(viewer, "lagMs")) - before;
    assert.ok(lost < MUTE_MS * 0.8, `it fell behind by ${lost} ms`);
  });

  await closeWithoutErrors(tabs);
});
