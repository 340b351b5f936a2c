// What nobody can see is not sent: a hidden tab gets no video, and a camera is held to what its viewers can tell apart.

import assert from "node:assert/strict";
import { test } from "node:test";
import { firefox } from "./lib/browser.js";
import { becomes, call, CORES, growth, hears, LARGE, school } from "./lib/clock-lesson.js";
import { browserFor, closeWithoutErrors } from "./lib/fixtures.js";
import { sleep, until } from "./lib/support.js";
import { inTime } from "./lib/timed.js";

/** @import { TestContext } from "node:test" */
/** @import { Tab } from "./lib/tab.js" */

const [SHOWN_WITHIN_MS, RESUME_WITHIN_MS] = [700, 3000];
/** Longer than a tile's grace, and a hidden tab's tick. */
const PAST_GRACE_MS = 3500;

/** @param {Tab} tab */
async function hide(tab) {
  await (await tab.page.browserContext().newPage()).bringToFront();
  await until("the tab to hide", () => tab.page.evaluate(() => document.hidden));
}

/** @type {(tab: Tab) => Promise<number>} */
const videoPackets = async (tab) => (await growth(tab, "inbound-rtp", "video"))("packetsReceived");

/**
 * Shows a hidden tab, and gives the time until it paints a picture that was drawn after that.
 * @param {Tab} tab
 */
async function show(tab) {
  await call(tab, "timeReturn");
  await tab.page.bringToFront();
  return until("a new picture", () => call(tab, "returnMs"));
}

test("unseen video", async (t) => {
  const [{ cluster, chrome, enter }, fox] = await Promise.all([school(t), browserFor(t, firefox())]);

  /** @param {typeof chrome} browser the student's */
  async function pair(browser, cores = CORES.VP8) {
    const { id, members } = await cluster.room({}, {});
    const [tutor, student] = [await enter(chrome, members[0], { camera: true }, cores), await enter(browser, members[1])];
    await Promise.all([hears(student, tutor, false), becomes(student, "moving", LARGE)]);
    return { id, tutor, student };
  }

  /** @type {(t: TestContext, browser: typeof chrome) => Promise<void>} */
  async function rests(t, browser) {
    const { id, tutor, student } = await pair(browser);
    const isUnsent = async () => {
      await becomes(tutor, "sending", "");
      await until("no video", () => videoPackets(student), (packets) => packets === 0);
      await hears(student, tutor, false);
    };
    await hide(student);
    await isUnsent();
    const first = await show(student);

    await hide(student);
    await Promise.all([isUnsent(), tutor.isWarm(), student.isWarm()]);
    const owner = await cluster.node(id, "owner");
    await call(student, "timeSound");
    const stoppedAt = Date.now();
    process.kill(owner.pid, "SIGSTOP");
    try {
      const heardAt = await until("the next relay's sound", () => call(student, "soundAt"));
      await inTime(t, "the sound is back", [heardAt - stoppedAt], RESUME_WITHIN_MS);
      await isUnsent();
      await inTime(t, "the picture is back", [first, await show(student)], SHOWN_WITHIN_MS);
    } finally {
      process.kill(owner.pid, "SIGCONT");
    }
    await closeWithoutErrors([tutor, student]);
  }

  await t.test("a camera follows its room's setting and its viewer's tile, which picture-in-picture keeps in a hidden tab", async () => {
    const { id, tutor, student } = await pair(chrome, CORES.AV1);
    await Promise.all([cluster.api("PUT", `rooms/${id}`, { video: "thrifty" }), call(student, "style", "width: 600px"), call(tutor, "enlarge")]);
    await becomes(tutor, "sending", "300");
    await student.page.evaluate(async () => void (await document.querySelector("video")?.requestPictureInPicture()));
    await hide(student);
    await Promise.all([becomes(tutor, "sending", "450"), sleep(PAST_GRACE_MS)]);
    assert.ok((await videoPackets(student)) > 5);
    await cluster.api("PUT", `rooms/${id}`, { video: "best" });
    await becomes(tutor, "sending", "1500");
    await student.page.evaluate(() => document.exitPictureInPicture());
    await becomes(tutor, "sending", "");
    await closeWithoutErrors([tutor, student]);
  });

  await t.test("Chromium's hidden tab gets sound and no video, also after a failover", (t) => rests(t, chrome));
  await t.test("so does Firefox's", (t) => rests(t, fox));
});
