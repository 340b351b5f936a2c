// Two faults are held to the promise here. faults.js plays a hundred, and judges their median too.

import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "./lib/browser.js";
import { browserFor, classOf, closeWithoutErrors, clusterFor, failOver } from "./lib/fixtures.js";
import { knownBug } from "./lib/known-bug.js";
import { ENOUGH_CORES, PATIENCE_MS, until } from "./lib/support.js";
import { inTime } from "./lib/timed.js";

const RESUME_WITHIN_MS = 3000;

test("failover in Chromium on mobile15", async (t) => {
  const cluster = await clusterFor(t);
  const browser = await browserFor(t, chromium({ busyWidth: 320 }));
  const link = { name: "mobile15" };
  const { id, members } = await cluster.room({ link }, { link });
  const tabs = await classOf(browser, cluster, members);

  /**
   * @param {import("node:test").TestContext} t
   * @param {NodeJS.Signals} signal
   */
  async function survives(t, signal) {
    const { epoch } = await cluster.api("GET", `rooms/${id}`);
    const notices = tabs.map((tab) => tab.page.waitForSelector("#status.reconnecting", { timeout: PATIENCE_MS }));
    const [times] = await Promise.all([failOver({ cluster, id, tabs }, signal), ...notices]);
    await inTime(t, "the picture is back", times, RESUME_WITHIN_MS, availableParallelism() < ENOUGH_CORES ? knownBug("resume-on-saturated-cores") : {});
    for (const tab of tabs) {
      await tab.plays(1);
      await tab.page.waitForSelector("#status.reconnecting", { hidden: true });
    }
    assert.ok((await cluster.api("GET", `rooms/${id}`)).epoch > epoch);
  }

  await t.test("a change of address needs no new connection", async () => {
    await tabs[1].isWarm();
    // Only the connection in use has the camera.
    const inUse = () => tabs[1].page.evaluate(() => {
      /** @type {RTCPeerConnection[]} */
      const all = Reflect.get(window, "connections");
      return all.findIndex((one) => one.signalingState !== "closed" && one.getSenders().some(({ track }) => track));
    });
    const before = await inUse();
    assert.ok(before >= 0);
    await members[1].rebind();
    await sleep(1000); // for what was on its way
    await Promise.all(tabs.map((tab) => tab.plays(1)));
    assert.equal(await inUse(), before);
  });

  await t.test("the picture comes back after the relay is paused", (t) => survives(t, "SIGSTOP"));

  await t.test("the picture comes back after the relay is killed", (t) => survives(t, "SIGKILL"));

  await t.test("a student's own long outage ends in a reconnect", async () => {
    await members[1].setLink({ ...link, cut: true });
    await tabs[1].shows("Reconnecting");
    await until("the SDK to give up its connections", () => tabs[1].connections(), (all) => !all.includes("connected"));
    await members[1].setLink(link);
    await Promise.all(tabs.map((tab) => tab.plays(1)));
  });

  await closeWithoutErrors(tabs);
});
