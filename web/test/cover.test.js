// On a lossy path, the small encoding covers for the large one, and the picture never steps back.

import assert from "node:assert/strict";
import { test } from "node:test";
import { firefox } from "./lib/browser.js";
import { becomes, call, clean, CORES, growth, hears, LARGE, lossy, plays, school, sendsCover, showsLines, SMALL, STALL_MS, stepsBack } from "./lib/clock-lesson.js";
import { browserFor, closeWithoutErrors } from "./lib/fixtures.js";
import { knownBug } from "./lib/known-bug.js";
import { sleep, until } from "./lib/support.js";
import { timed } from "./lib/timed.js";

/** @import { Shown } from "./lib/clock-page.js" */

test("covers", async (t) => {
  const { cluster, chrome, enter } = await school(t);

  /**
   * @param {import("node:test").TestContext} t
   * @param {keyof typeof CORES} codec
   */
  async function coversLoss(t, codec) {
    const { id, members } = await cluster.room({}, { link: clean });
    const [tutor, student] = [await enter(chrome, members[0], { camera: true }, CORES[codec]), await enter(chrome, members[1])];
    await Promise.all([hears(student, tutor, false), becomes(student, "moving", LARGE), becomes(tutor, "sending", "1500"), plays(student, codec)]);

    await members[1].setLink(lossy);
    await Promise.all([sendsCover(tutor, codec === "AV1"), hears(student, tutor, true), becomes(student, "covered", true)]);
    const apartMs = await until("pictures in both encodings", () => call(student, "twinsApartMs"), (all) => all.length >= 5);
    assert.ok(Math.max(...apartMs) < 4, `the encodings' clocks are ${apartMs} ms apart`);
    await call(student, "fault", "bursts");
    await until("the copies to fill in for lost sound", async () => {
      const grew = await growth(student, "inbound-rtp", "audio");
      return grew("concealedSamples") / grew("totalSamplesReceived");
    }, (share) => share < 0.1);

    /** @type {Shown[]} */
    const shown = [];
    const shows = (/** @type {number} */ lines) => showsLines(student, shown, lines);
    /** Stalls the large encoding, and says whether that counts. If a stall moves the room, the next relay has had no large frame to take a size from. */
    async function coversStall() {
      const relay = await call(student, "relay");
      await becomes(student, "covered", true);
      shown.push(...(await call(student, "shown"))); // these may be from before the cover
      await shows(LARGE);
      await call(tutor, "fault", "stall");
      await shows(SMALL);
      const counts = relay === (await call(student, "relay"));
      const keptSize = () => assert.equal(shown.at(-1)?.width, 480, `the element must keep its size: ${JSON.stringify(shown.slice(-12))}`);
      await (counts ? keptSize() : timed(t, "the room does not move in a stall, or the element keeps its size", keptSize));
      await call(tutor, "fault", "none");
      await shows(LARGE);
      return counts;
    }
    const isCovered = () => until("a stall in which the room does not move", coversStall);
    // A small tile plays the small encoding by itself, which is ahead of the large one when the tile grows.
    await call(student, "style", "width: 160px");
    await until("the small encoding by itself", async () => (await call(student, "shown")).at(-1)?.width === 320);
    await becomes(student, "hurry", true);
    await shows(SMALL);
    await call(student, "style", "width: 600px");
    await Promise.all([becomes(student, "covered", true), shows(LARGE)]);
    assert.deepEqual(await call(student, "errors"), []);

    await call(student, "view", "large"); // as an application that needs the picture in a hidden tab does
    await (await student.page.browserContext().newPage()).bringToFront();
    await until("the tab to hide", () => student.page.evaluate(() => document.hidden));
    await isCovered();

    await Promise.all([tutor.isWarm(), student.isWarm()]);
    const owner = await cluster.node(id, "owner");
    process.kill(owner.pid, "SIGSTOP");
    try {
      await until("the next relay", () => call(student, "relay"), (relay) => relay && relay !== owner.id);
    } finally {
      process.kill(owner.pid, "SIGCONT");
    }
    await Promise.all([hears(student, tutor, true), becomes(student, "covered", true)]);
    await isCovered();
    for (let i = 0; i < 2; i++) await isCovered();
    const drawn = new Set(await call(tutor, "drawn"));
    assert.deepEqual(shown.filter(({ captured }) => !drawn.has(captured)), [], "times that were never drawn");
    assert.deepEqual(stepsBack(shown), [], "steps back in time");
    await closeWithoutErrors([tutor, student]);
  }
  for (const codec of /** @type {const} */ (["VP8", "AV1"])) {
    await t.test(`in ${codec}, a lossy path gets copies of the sound and a cover, in a hidden tab and after a failover too`, (t) => coversLoss(t, codec));
  }

  await t.test("with no loss too, a large encoding that comes late does not take the picture back", async () => {
    const { members } = await cluster.room({}, {});
    const [tutor, student] = [await enter(chrome, members[0], { camera: true }), await enter(chrome, members[1])];
    /** @type {Shown[]} */
    const shown = [];
    await showsLines(student, shown, LARGE);
    for (let round = 0; round < 2; round++) {
      await call(student, "style", "width: 160px");
      await Promise.all([showsLines(student, shown, SMALL), becomes(student, "moving", SMALL), becomes(tutor, "sending", "100")]);
      await Promise.all([call(student, "delayOthers"), call(tutor, "fault", "stall")]);
      await call(student, "style", "width: 600px");
      await until("the large encoding to start", () => call(tutor, "sending"), (sending) => sending !== "100");
      await sleep(STALL_MS);
      await call(tutor, "fault", "none");
      await showsLines(student, shown, LARGE);
    }
    assert.deepEqual(stepsBack(shown), []);
    await closeWithoutErrors([tutor, student]);
  });

  await t.test("with the control channel, or with an offset that is far out, a cover does not step back", async () => {
    for (const options of [{ channel: true }, { skewMs: 250 }, { skewMs: -350 }]) {
      const { members } = await cluster.room({}, { link: lossy });
      const [tutor, student] = [await enter(chrome, members[0], { camera: true, channel: true }), await enter(chrome, members[1], options)];
      await Promise.all([becomes(student, "covered", true), becomes(tutor, "sending", "1400,100")]);
      const shown = await call(student, "shown");
      for (const [fault, lines] of /** @type {const} */ ([["none", LARGE], ["stall", SMALL], ["none", LARGE]])) {
        await call(tutor, "fault", fault);
        await showsLines(student, shown, lines);
      }
      assert.deepEqual(stepsBack(shown), [], JSON.stringify(options));
      await closeWithoutErrors([tutor, student]);
    }
  });

  await t.test("nor does Firefox's, which has no capture times to go by", knownBug("checks-not-proven-steady"), async (t) => {
    const fox = await browserFor(t, firefox());
    for (const skewMs of [600, -600]) {
      const { members } = await cluster.room({}, { link: lossy });
      const [tutor, student] = [await enter(chrome, members[0], { camera: true }, CORES.VP8), await enter(fox, members[1], { skewMs })];
      await Promise.all([becomes(student, "covered", true), becomes(tutor, "sending", "1400,100")]);
      await becomes(student, "moving", LARGE);
      await call(student, "poll");
      for (const fault of ["stall", "none"]) {
        await call(tutor, "fault", fault);
        await sleep(2 * STALL_MS);
        await until("a picture from after the change", () => call(student, "ageMs"), (ms) => ms >= 0 && ms < 2 * STALL_MS);
      }
      assert.deepEqual(stepsBack(await call(student, "shown")), [], `with the offset ${skewMs} ms out`);
      await closeWithoutErrors([tutor, student]);
    }
  });
});
