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

/**
 * A lesson on a cluster of its own, so that no other test's failover moves it.
 * @param {TestContext} t
 * @param {{launch?: typeof firefox, cores?: number}} [options] the student's browser, unless it is the tutor's, and the tutor's cores
 */
async function pair(t, { launch, cores = CORES.VP8 } = {}) {
  const [{ cluster, chrome, enter }, other] = await Promise.all([school(t), launch && browserFor(t, launch())]);
  const { id, members } = await cluster.room({}, {});
  const [tutor, student] = await Promise.all([enter(chrome, members[0], { camera: true }, cores), enter(other ?? chrome, members[1])]);
  await Promise.all([hears(student, tutor, false), becomes(student, "moving", LARGE)]);
  return { cluster, id, tutor, student };
}

/** @type {(t: TestContext, launch?: typeof firefox) => Promise<void>} */
async function rests(t, launch) {
  const { cluster, id, tutor, student } = await pair(t, { launch });
  const isUnsent = async () => {
    await becomes(tutor, "sending", "");
    await Promise.all([until("no video", () => videoPackets(student), (packets) => packets === 0), hears(student, tutor, false)]);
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

/** @param {TestContext} t */
async function follows(t) {
  const { cluster, id, tutor, student } = await pair(t, { cores: CORES.AV1 });
  const set = (/** @type {string} */ video) => cluster.api("PUT", `rooms/${id}`, { video });
  const shownAt = (/** @type {number} */ width) => call(student, "style", `width: ${width}px`);
  /** @type {(kbps: string, ...changes: Promise<unknown>[]) => Promise<unknown>} */
  const sends = (kbps, ...changes) => Promise.all([...changes, becomes(tutor, "sending", kbps)]);
  await sends("600", set("balanced"), shownAt(900), call(tutor, "enlarge"));
  await sends("300", set("thrifty"), shownAt(600));
  await student.page.evaluate(async () => void (await document.querySelector("video")?.requestPictureInPicture()));
  await hide(student);
  await sends("450", sleep(PAST_GRACE_MS));
  assert.ok((await videoPackets(student)) > 5);
  await sends("1500", set("best"));
  await sends("", student.page.evaluate(() => document.exitPictureInPicture()));
  await closeWithoutErrors([tutor, student]);
}

// These mostly wait, so they run side by side.
test("unseen video", { concurrency: true }, async (t) => {
  await Promise.all([
    t.test("a camera follows its room's setting and its viewer's tile, which picture-in-picture keeps in a hidden tab", follows),
    t.test("Chromium's hidden tab gets sound and no video, also after a failover", (t) => rests(t)),
    t.test("so does Firefox's", (t) => rests(t, firefox)),
  ]);
});
