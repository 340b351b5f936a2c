// Effects, and a page's own blur, as the other side sees them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Lesson } from "../sdk/index.js" */

/**
 * Runs in a page, and joins with no device. Effects make a picture that is taller than wide, as no camera's is.
 * @param {{urls: string[], token: string}} options
 */
async function join({ urls, token }) {
  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  const seen = { bare: 0, processed: 0 };
  lesson.on("joined", ({ video }) => {
    document.body.prepend(video);
    video.requestVideoFrameCallback(function presented(_, { width, height }) {
      const pen = /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d"));
      if (width === 160 && height === 90) pen.drawImage(video, 0, 0);
      const isBlank = pen.getImageData(0, 0, 160, 90).data.every((value, i) => value === (i % 4 === 3 ? 255 : 0)); // Firefox's stand-in while it is off
      if (width !== height && !isBlank) seen[width > height ? "bare" : "processed"]++;
      video.requestVideoFrameCallback(presented);
    });
  });
  /** @type {MediaStreamTrack[]} */
  const tracks = [];
  /** @type {(track: MediaStreamTrack, signal?: AbortSignal) => MediaStreamTrack} */
  const blur = (track, signal) => {
    const video = Object.assign(document.createElement("video"), { muted: true, srcObject: new MediaStream([track]) });
    const canvas = Object.assign(document.createElement("canvas"), { width: 90, height: 160 });
    const pen = canvas.getContext("2d");
    video.play().catch(() => {});
    const timer = setInterval(() => pen?.drawImage(video, 0, 0, 90, 160), 66);
    signal?.addEventListener("abort", () => clearInterval(timer));
    tracks.push(track, canvas.captureStream().getTracks()[0]);
    return tracks[tracks.length - 1];
  };
  /** @type {import("../sdk/index.js").Effect} as one that must load a model */
  const slowBlur = (...args) => new Promise((later) => setTimeout(later, 700)).then(() => blur(...args));
  Object.assign(window, { lesson, seen, tracks, blur, slowBlur });
  await lesson.join({ url: urls, token });
}

/** @type {(tab: Tab, code: string) => Promise<any>} */
const run = (tab, code) => tab.page.evaluate(`(async () => ${code})().catch((error) => error.code ?? error.name)`);

test("effects", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  /** @param {typeof browser} sending */
  async function pair(sending) {
    const { id, members } = await cluster.room({}, {});
    const [viewer, sender] = await Promise.all([browser, sending].map(async (each, i) => {
      const tab = await Tab.open(each, cluster.info.api);
      await tab.page.evaluate(join, { urls: members[i].urls, token: members[i].token });
      return tab;
    }));
    const sees = async (/** @type {"bare" | "processed"} */ kind) => {
      const before = await run(viewer, `seen.${kind}`);
      await until(`${kind} frames`, () => run(viewer, `seen.${kind}`), (count) => count >= before + 5);
    };
    return { id, viewer, sender, sees };
  }

  for (const name of ["Chromium", "Firefox"]) {
    await t.test(`in ${name}, no bare frame is seen through a mute, a lock, another camera and a failure`, async (t) => {
      const { id, viewer, sender, sees } = await pair(name === "Firefox" ? await browserFor(t, firefox()) : browser);
      const allow = async (/** @type {string[]} */ sources) => {
        await cluster.api("PATCH", `rooms/${id}/members/m1`, { may_publish: sources });
        await until("the permission", () => run(sender, "lesson.me.mayPublish.length"), (count) => count === sources.length);
      };
      const steps = [
        'lesson.setEffect("camera", slowBlur).then(() => lesson.setCamera(true))',
        "lesson.setCamera(false).then(() => lesson.setCamera(true))",
        'lesson.setCamera((await navigator.mediaDevices.enumerateDevices()).findLast(({ kind }) => kind === "videoinput").deviceId)',
        'lesson.setEffect("camera", (...args) => ({ then: (resolve) => resolve(blur(...args)) }))', // as a library's promise
        'lesson.setEffect("camera", blur)',
      ];
      for (const step of steps) {
        assert.equal(await run(sender, step), undefined, step);
        await sees("processed");
      }
      await allow([]);
      assert.deepEqual(new Set(await run(sender, "tracks.map(({ readyState }) => readyState)")), new Set(["ended"]), "the camera's light is out");
      await allow(["camera"]);
      await run(sender, "lesson.setCamera(true)");
      await sees("processed");

      for (const broken of ["() => { throw new Error(); }", "async () => undefined"]) {
        assert.equal(await run(sender, `lesson.setEffect("camera", ${broken}).then(() => lesson.setCamera(true))`), "camera_effect");
        assert.equal(await run(sender, "lesson.devices.camera"), null);
      }
      assert.equal(await run(sender, 'lesson.setEffect("blur", blur)'), "TypeError");
      assert.equal(await run(viewer, "seen.bare"), 0);
      await run(sender, 'lesson.setEffect("camera", null).then(() => lesson.setCamera(true))');
      await sees("bare");
      await closeWithoutErrors([viewer, sender]);
    });
  }

  await t.test("a page's own blur comes back after a mute only if it still moves", async () => {
    const { viewer, sender, sees } = await pair(browser);
    const stall = "for (const end = performance.now() + 1200; performance.now() < end; );";
    const mutes = {
      plain: "await lesson.setCamera(false);",
      "after a stall": `${stall} await lesson.setCamera(false);`,
      "before a stall and a late frame": `await lesson.setCamera(false); ${stall} Object.assign(tracks.at(-1).canvas.getContext("2d"), { filter: "invert()" }).fillRect(0, 0, 90, 160);`,
    };
    const cases = [...Object.values(mutes).map((mute) => ["lesson.devices.camera", mute, "camera_missing"]), ["lesson.devices.camera.clone()", mutes["after a stall"], undefined]];
    for (const [source, mute, result] of [...cases, ["lesson.devices.camera.clone()", mutes.plain, undefined]]) {
      await run(sender, `lesson.setCamera(true).then(() => lesson.setCamera(blur(${source})))`);
      for (let i = 0; i < 4; i++) await sees("processed");
      assert.equal(await run(sender, `{ ${mute} await lesson.setCamera(true); }`), result, mute);
      await run(sender, "tracks.at(-1).stop()");
    }
    await closeWithoutErrors([viewer, sender]);
  });
});
