import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

const BANDS = [[245, 245, 245], [238, 238, 238], [14, 14, 14], [200, 30, 30]];

/**
 * Runs in a page, and joins. It shares a board of bands, or reads the one that it is shown.
 * @param {{urls: string[], token: string}} ticket
 * @param {number[][]} bands
 * @param {boolean} shares
 */
async function join({ urls, token }, bands, shares) {
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  lesson.on("joined", (/** @type {{video: HTMLVideoElement}} */ { video }) => document.body.prepend(video));
  const canvas = Object.assign(document.createElement("canvas"), { width: 100 * bands.length, height: 200 });
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  if (shares) {
    setInterval(() => bands.forEach((band, i) => Object.assign(pen, { fillStyle: `rgb(${band})` }).fillRect(100 * i, 0, 100, 200)), 200);
    await lesson.setScreen(canvas.captureStream().getTracks()[0]);
  }
  function seen() {
    const video = lesson.people[0]?.video;
    if (video?.videoWidth) pen.drawImage(video, 0, 0, canvas.width, canvas.height);
    return bands.map((_, i) => [...pen.getImageData(100 * i + 50, 100, 1, 1).data.slice(0, 3)]);
  }
  Object.assign(window, { seen });
  await lesson.join({ url: urls, token });
}

// Firefox stands for whatever reads no colour space from the packets, as a recording does not.
test("a board from Chromium keeps its tones in Firefox", async (t) => {
  const [cluster, ...browsers] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  const { members } = await cluster.room({}, {});
  const tabs = await Promise.all(browsers.map(async (browser, i) => {
    const tab = await Tab.open(browser, cluster.info.api);
    await tab.page.evaluate(join, { urls: members[i].urls, token: members[i].token }, BANDS, i === 0);
    return tab;
  }));
  const seen = async () => /** @type {number[][]} */ (await tabs[1].page.evaluate("seen()"));
  assert.ok(await until("the board's tones", seen, (bands) => bands.flat().every((level, i) => Math.abs(level - BANDS.flat()[i]) <= 5)));
  await closeWithoutErrors(tabs);
});
