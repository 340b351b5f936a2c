import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Lesson, Size } from "../sdk/index.js" */
/** @import { Member } from "./lib/cluster.js" */

/**
 * Runs in a page, and joins. A tutor shares a red board, which is not drawn on again.
 * @param {{urls: string[], token: string, tutor: boolean}} options
 */
async function join({ urls, token, tutor }) {
  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  lesson.on("joined", ({ video }) => document.body.prepend(video));
  const pen = /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d"));
  Object.assign(pen, { fillStyle: "red" }).fillRect(0, 0, pen.canvas.width, pen.canvas.height);
  const [board] = pen.canvas.captureStream().getTracks();
  await Promise.all([lesson.setMicrophone(true), lesson.setScreen(tutor && board)]);
  await lesson.join({ url: urls, token });

  const remote = {
    relay: () => lesson.relay,
    view: (/** @type {Size} */ size) => lesson.people[0].tracks.screen.view(size),
    enable: (/** @type {boolean} */ on) => void (board.enabled = on),
    /** The colour of the next frame that the tutor's tile presents. */
    colour: () => new Promise((resolve) => {
      const video = lesson.people[0]?.video;
      setTimeout(resolve, 1000, "nothing");
      video?.requestVideoFrameCallback(() => {
        pen.drawImage(video, 0, 0);
        resolve(pen.getImageData(9, 9, 1, 1).data[0] > 128 ? "red" : "black");
      });
    }),
    leave: () => (lesson.leave(), board.readyState),
  };
  Object.assign(window, { remote });
}

/**
 * @param {Tab} tab
 * @param {string} name
 * @param {unknown} [argument]
 */
const call = (tab, name, argument) => tab.page.evaluate((name, argument) => Reflect.get(window, "remote")[name](argument), name, argument);

test("a board that nobody draws on reaches a latecomer, a tile that is shown again, and the next relay", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { id, members } = await cluster.room({}, {});
  const enter = async (/** @type {Member} */ { urls, token }, /** @type {boolean} */ tutor) => {
    const tab = await Tab.open(browser, cluster.info.api);
    await tab.page.evaluate(join, { urls, token, tutor });
    return tab;
  };
  const tutor = await enter(members[0], true);
  await tutor.isWarm();
  const student = await enter(members[1], false);
  /**
   * @param {string} colour
   * @param {string} when
   */
  async function sees(colour, when, since = Date.now()) {
    await until(`a ${colour} board ${when}`, () => call(student, "colour"), (seen) => seen === colour);
    t.diagnostic(`${when}: ${Date.now() - since} ms`);
  }
  await sees("red", "after joining");

  await call(student, "view", "off");
  await until("an empty tile", () => call(student, "colour"), (seen) => seen === "nothing");
  await call(student, "view", "large");
  await sees("red", "after showing it again");

  await student.isWarm();
  const owner = await cluster.node(id, "owner");
  const killedAt = Date.now();
  process.kill(owner.pid, "SIGKILL");
  await until("the next relay", () => call(student, "relay"), (relay) => relay && relay !== owner.id);
  await sees("red", "after a takeover", killedAt);

  await call(tutor, "enable", false);
  await sees("black", "once its track is disabled");
  assert.equal(await call(tutor, "leave"), "live");
  await closeWithoutErrors([tutor, student]);
});
