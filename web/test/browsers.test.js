// Covers and copies of the sound in Firefox, in a stand-in for Safari, and in a page with no worker.

import assert from "node:assert/strict";
import { test } from "node:test";
import { firefox } from "./lib/browser.js";
import { becomes, call, clean, growth, hears, LARGE, lossy, school, SMALL, STALL_MS } from "./lib/clock-lesson.js";
import { browserFor, closeWithoutErrors } from "./lib/fixtures.js";
import { sleep, until } from "./lib/support.js";

/** @import { Tab } from "./lib/tab.js" */

/**
 * Waits until a tab has lost 40 packets of sound, and has concealed under half as much.
 * @param {Tab} tab
 */
async function playsCopies(tab) {
  const [first] = await tab.stats("inbound-rtp", "audio");
  await until("the copies to fill in for lost sound", async () => {
    const [last] = await tab.stats("inbound-rtp", "audio");
    return { lost: last.packetsLost - first.packetsLost, concealed: (last.concealedSamples - first.concealedSamples) / 960 };
  }, ({ lost, concealed }) => lost >= 40 && concealed < lost / 2);
}

test("other browsers", async (t) => {
  const { cluster, chrome, enter } = await school(t);

  await t.test("a page with no worker is covered, and Firefox hears everyone, ends nobody's copies, and is covered", async (t) => {
    const { id, members } = await cluster.room({}, { link: lossy }, { link: lossy });
    const fox = browserFor(t, firefox());
    const [tutor, strict] = [await enter(chrome, members[0], { camera: true }), await enter(chrome, members[1], { policy: "worker-src 'none'" })];
    await hears(strict, tutor, true); // it needs no worker to play them
    await Promise.all([hears(tutor, strict, false), becomes(strict, "moving", LARGE), becomes(tutor, "sending", "1400,100")]);

    const other = await enter(await fox, members[2]);
    await until("two voices", async () => (await other.stats("inbound-rtp", "audio")).filter((stats) => stats.totalAudioEnergy > 0).length === 2);
    await hears(strict, tutor, true);
    await until("sound that Firefox can decode", async () => {
      const grew = await growth(other, "inbound-rtp", "audio");
      return grew("concealedSamples") / grew("totalSamplesReceived");
    }, (concealed) => concealed < 0.2);
    async function isCovered() {
      await Promise.all([becomes(other, "covered", true), becomes(strict, "covered", true), becomes(other, "moving", LARGE)]);
      await call(tutor, "fault", "stall");
      await sleep(STALL_MS);
      await until("a picture from after the stall began", () => call(other, "ageMs"), (ms) => ms >= 0 && ms < STALL_MS);
      assert.deepEqual([await call(other, "covered"), await call(strict, "covered")], [true, true]);
      await call(tutor, "fault", "none");
    }
    await isCovered();
    const owner = await cluster.node(id, "owner");
    await cluster.api("PUT", `relays/${owner.id}/drain`);
    await until("the next relay", () => call(other, "relay"), (relay) => relay && relay !== owner.id);
    await cluster.api("DELETE", `relays/${owner.id}/drain`);
    await isCovered();
    await call(other, "style", "width: 160px");
    await becomes(other, "moving", SMALL);
    await closeWithoutErrors([tutor, strict, other]);
  });

  await t.test("with no resends, Firefox and Chromium play each other's copies of the sound", async (t) => {
    const { id, members } = await cluster.room({ link: clean }, { link: clean });
    const tabs = [await enter(chrome, members[0]), await enter(await browserFor(t, firefox()), members[1])];
    await cluster.api("PATCH", `rooms/${id}/budget`, { ratio: 0, burst_bytes: 0 });
    await Promise.all(members.map(({ setLink }) => setLink({ name: "mobile15" })));
    await Promise.all([hears(tabs[0], tabs[1], true), hears(tabs[1], tabs[0], true)]);
    await Promise.all(tabs.map(playsCopies));
    await closeWithoutErrors(tabs);
  });

  await t.test("a stand-in for Safari sends and gets copies of the sound, and is covered", async () => {
    const { members } = await cluster.room({}, { link: lossy });
    const [tutor, student] = [await enter(chrome, members[0], { camera: true }), await enter(chrome, members[1], { safari: true })];
    await Promise.all([hears(student, tutor, true), hears(tutor, student, true), becomes(student, "covered", true), becomes(student, "moving", LARGE)]);
    await call(tutor, "fault", "stall");
    await sleep(STALL_MS);
    await until("a picture from after the stall began", () => call(student, "ageMs"), (ms) => ms >= 0 && ms < STALL_MS);
    assert.equal(await call(student, "covered"), true);
    await closeWithoutErrors([tutor, student]);
  });
});
