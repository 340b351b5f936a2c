// Firefox's encoder must not take a pause for a camera that gives a frame a second.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { lendGrainyCamera, sendsNoFlood } from "./lib/flood.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Lesson } from "../sdk/index.js" */

/**
 * Runs in a page, and joins. It watches any camera at its full size.
 * @param {{urls: string[], token: string}} member
 */
async function join({ urls, token }) {
  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  const camera = Reflect.get(window, "grainyCamera");
  if (camera) await lesson.setCamera(camera);
  lesson.on("joined", ({ tracks }) => {
    tracks.camera.view("large");
    document.body.prepend(tracks.camera.element);
  });
  await lesson.join({ url: urls, token });
  Object.assign(window, { switchCamera: (/** @type {boolean} */ on) => lesson.setCamera(on && camera) });
}

test("Firefox keeps to its rate when its camera comes on again", async (t) => {
  const [cluster, ...browsers] = await Promise.all([clusterFor(t), browserFor(t, firefox()), browserFor(t, chromium())]);
  const { members } = await cluster.room({}, {});
  const tabs = await Promise.all(browsers.map((browser) => Tab.open(browser, `${cluster.info.api}/operator`))); // it only lends its origin
  const [sender, watcher] = tabs;
  await sender.page.evaluate(lendGrainyCamera);
  await Promise.all(tabs.map((tab, i) => tab.page.evaluate(join, { urls: members[i].urls, token: members[i].token })));
  await until("the picture", () => watcher.stats("inbound-rtp", "video"), (videos) => videos.some(({ framesDecoded }) => framesDecoded > 40));

  const switchCamera = (/** @type {boolean} */ on) => sender.page.evaluate((on) => Reflect.get(window, "switchCamera")(on), on);
  await switchCamera(false);
  await sleep(3000); // the encoder goes by the last second or two
  await switchCamera(true);
  t.diagnostic(`${await sendsNoFlood(sender, "with its camera on again")} bit/s`);
  assert.equal((await sender.connections())[0], "connected", "the same encoder served throughout");
  await closeWithoutErrors(tabs);
});
