// What a page must learn from the relay: what happened while it waited, and the time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** Each runs in a page. */
function hourSlow() {
  const { now } = Date;
  Date.now = () => now() - 3_600_000;
}

function hourFast() {
  const { now } = Date;
  Date.now = () => now() + 3_600_000;
}

test("a page with a wrong clock", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);

  for (const clock of [hourSlow, hourFast]) {
    await t.test(`keeps a device off that was locked since its last press, and only then (${clock.name})`, async () => {
      const { id, members: [, student] } = await cluster.room({}, {});
      const allow = (/** @type {string[]} */ sources) => cluster.api("PATCH", `rooms/${id}/members/m1`, { may_publish: sources });
      await allow([]);
      await allow(["camera"]);
      const tab = await Tab.lobby(browser, cluster.info.api, student, [clock]);
      const opened = () => until("the devices", () => tab.page.$$eval("#microphone small, #camera small", (all) => all.every(({ hidden }) => hidden)));
      await opened();
      for (const shown of [/Unmute\s+Start video/, /\bMute\s+Stop video/]) {
        for (const button of ["#microphone", "#camera"]) await tab.click(button);
        await tab.shows(shown);
      }
      await opened();
      await allow(["camera", "microphone"]);
      await tab.click("#join");
      await tab.shows(/Unmute\s+Stop video/);
      await tab.click("#microphone");
      await tab.shows(/\bMute\s+Stop video/);
      await closeWithoutErrors([tab]);
    });
  }

  await t.test("keeps it off after a lock that began and ended in the second in which it was switched on", async () => {
    const { id, members: [{ urls, token }] } = await cluster.room({});
    const tab = await Tab.open(browser, cluster.info.api);
    await tab.page.evaluate('import("/sdk/index.js").then(({ Lesson }) => void (window.lesson = new Lesson()))');
    await sleep(1010 - (Date.now() % 1000));
    await tab.page.evaluate("void lesson.setMicrophone(true)");
    for (const sources of [[], ["microphone"]]) await cluster.api("PATCH", `rooms/${id}/members/m0`, { may_publish: sources });
    await tab.page.waitForFunction("lesson.devices.microphone");
    await tab.page.evaluate(`lesson.join(${JSON.stringify({ url: urls, token })})`);
    await tab.page.waitForFunction("lesson.me.id && !lesson.devices.microphone");
    await closeWithoutErrors([tab]);
  });

  await t.test("says that the lesson ends when the relay's clock does", async () => {
    for (const [clock, minutes] of /** @type {const} */ ([[hourSlow, 3], [hourFast, 45]])) {
      const id = `closing${minutes}`;
      await cluster.api("PUT", `rooms/${id}`, { members: [{ id: "sam", role: "student" }], closes: new Date(Date.now() + minutes * 60_000) });
      const tab = await Tab.join(browser, cluster.info.api, await cluster.api("POST", `rooms/${id}/members/sam/token`, {}), [clock]);
      assert.equal((await tab.shows("first one here")).includes("The lesson ends at"), minutes < 5);
      await closeWithoutErrors([tab]);
    }
  });
});

test("the classroom", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);

  await t.test("says in its lobby that a recording has begun, or that the link is dead", async () => {
    const { id, members } = await cluster.room({}, {});
    await cluster.api("DELETE", `rooms/${id}/members/m1`);
    const tabs = await Promise.all(members.map((member) => Tab.lobby(browser, cluster.info.api, member)));
    await tabs[1].shows("no longer in this lesson");
    await until("the first answer", () => tabs[0].page.$eval("#camera small", ({ hidden }) => hidden));
    await cluster.api("PUT", `rooms/${id}`, { record: true });
    await tabs[0].shows("will be recorded");
    await closeWithoutErrors(tabs);
  });

  await t.test("lets a tutor send a student back to wait, which ends their share", async () => {
    const { members } = await cluster.room({}, { name: "Sam" });
    const fakeScreen = () => void (navigator.mediaDevices.getDisplayMedia = () => navigator.mediaDevices.getUserMedia({ video: { width: 320 } }));
    const [tutor, student] = await Promise.all(members.map((member) => Tab.join(browser, cluster.info.api, member, [fakeScreen])));
    await tutor.plays(1);
    await student.click("#screen");
    await tutor.page.waitForSelector(".tile.screen");
    await tutor.click("#open-people");
    await tutor.click("#people .move");
    await Promise.all([student.shows("waiting room"), tutor.shows("Sam is waiting")]);
    assert.equal(await tutor.page.$eval("#status", ({ textContent }) => textContent), "");
    await tutor.click("#people .move");
    await tutor.plays(1);
    assert.doesNotMatch(await student.shows("Share"), /Stop sharing|waiting room/);
    await closeWithoutErrors([tutor, student]);
  });
});
