// What a page says of its devices' times, as a Go program dates its frames by it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { Tab } from "./lib/tab.js";
import { timed } from "./lib/timed.js";

const [LAG_MS, QUEUE_MS] = [150, 1200];

/**
 * Runs in a page. With a lag, it also sends a camera, through an effect that takes so long.
 * @param {{urls: string[], token: string}} member
 * @param {number} lagMs
 */
async function join({ urls, token }, lagMs) {
  /** @type {import("../sdk/index.js").Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  await lesson.setMicrophone(true);
  if (lagMs) {
    await lesson.setEffect("camera", (track) => {
      const made = new (Reflect.get(window, "MediaStreamTrackGenerator"))({ kind: "video" });
      const writer = made.writable.getWriter();
      const write = (/** @type {VideoFrame} */ frame) => void setTimeout(() => writer.write(frame).catch(() => frame.close()), lagMs);
      new (Reflect.get(window, "MediaStreamTrackProcessor"))({ track }).readable.pipeTo(new WritableStream({ write }));
      return made;
    });
    await lesson.setCamera(true);
  }
  await lesson.join({ url: urls, token });
}

test("a Go program dates a page's frames", async (t) => {
  const cluster = await clusterFor(t);
  /** @type {(browser: ReturnType<typeof chromium>, lagMs: number, laterDelayMs: number) => Promise<{track: string, ageMs: number}[]>} */
  const hear = async (browser, lagMs, laterDelayMs) => {
    const { members: [speaker, program] } = await cluster.room({ link: { name: "clean" } }, {});
    const tab = await Tab.open(await browserFor(t, browser), cluster.info.api);
    await tab.page.evaluate(join, { urls: speaker.urls, token: speaker.token }, lagMs);
    await speaker.setLink({ name: "clean", laterDelayMs });
    const heard = await cluster.rig("/listen", { ...program, seconds: laterDelayMs ? 8 : 4 });
    await closeWithoutErrors([tab]);
    return heard;
  };
  const lagging = await hear(chromium({ busyWidth: 320 }), LAG_MS, 0);
  const queued = await hear(firefox(), 0, QUEUE_MS);
  const least = (/** @type {typeof queued} */ frames) => Math.round(Math.min(...frames.map(({ ageMs }) => ageMs)));
  const [pictures, sound] = [lagging.filter(({ track }) => track === "camera").slice(-30), queued.slice(-120)];
  t.diagnostic(`the last pictures were ${least(pictures)} ms old, and the queued sound ${least(sound)} ms`);
  assert.deepEqual([pictures.length, sound.length], [30, 120]);
  await timed(t, "by when Chromium's camera took them, through a slow effect", () => assert.ok(least(pictures) > LAG_MS - 20));
  await timed(t, "by when Firefox's microphone took them, through a queue", () => assert.ok(least(sound) > QUEUE_MS - 100));
});
