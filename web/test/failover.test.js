// Two faults are held to the promise here. faults.js plays a hundred, and judges their median too.

import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { REJOIN_GRACE_MS } from "../sdk/rendering/people.js";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, classOf, closeWithoutErrors, clusterFor, failOver } from "./lib/fixtures.js";
import { knownBug } from "./lib/known-bug.js";
import { withoutChannel } from "./lib/sockets.js";
import { ENOUGH_CORES, PATIENCE_MS, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";
import { inTime } from "./lib/verdict.js";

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

test("a takeover needs no signalling, even for a classmate who came later", async (t) => {
  const cluster = await clusterFor(t);
  const browser = await browserFor(t, chromium());
  const link = { name: "clean" };
  const { id, members } = await cluster.room({ link }, { link });
  const early = await Tab.join(browser, cluster.info.api, members[0]);
  await early.isWarm();
  const { url } = await cluster.node(id, "standby");
  for (const member of members) await member.stall(url);
  const tabs = [early, await Tab.join(browser, cluster.info.api, members[1])];
  await Promise.all(tabs.map((tab) => tab.plays(1)));

  await failOver({ cluster, id, tabs }, "SIGKILL");
  await sleep(REJOIN_GRACE_MS);
  await Promise.all(tabs.map((tab) => tab.plays(1)));
  await closeWithoutErrors(tabs);
});

test("a hidden tab with no device comes back soon after its own outage", async (t) => {
  // Chromium gives such a tab's repeating timers one tick a minute, once it has been hidden for this long and has no connection.
  const args = ["--enable-features=IntensiveWakeUpThrottling:grace_period_seconds/1"];
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium({ args, allowDevices: false }))]);
  const link = { name: "clean" };
  const { members: [member] } = await cluster.room({ link });
  const tab = await Tab.join(browser, cluster.info.api, member);
  await tab.isWarm();
  await (await tab.page.browserContext().newPage()).bringToFront();
  await until("the tab to hide", () => tab.page.evaluate(() => document.hidden));
  // With no network a dial fails at once, so nothing but a timer can bring the next. This one asks for a path that is not there.
  await tab.page.evaluate(() => void (window.WebSocket = class extends WebSocket {
    /** @param {ConstructorParameters<typeof WebSocket>} args */
    constructor(...args) {
      super(Reflect.get(window, "online") ? args[0] : `ws://${location.host}/nothing`, args[1]);
    }
  }));
  await member.setLink({ ...link, cut: true });
  await until("the SDK to give up its connections", () => tab.connections(), (all) => all.every((state) => state === "closed"));
  await tab.page.evaluate(() => void setInterval(() => Object.assign(window, { tickedAt: Date.now() }), 100));
  await until("its timers to be held back", () => tab.page.evaluate(() => Date.now() - Reflect.get(window, "tickedAt") > 2500));
  await member.setLink(link);
  await tab.page.evaluate(() => void Object.assign(window, { online: true }));
  await until("a connection", () => tab.connections(), (all) => all.includes("connected"), 15_000);
  await closeWithoutErrors([tab]);
});

test("a page that Firefox replaces has said `leave`, so no change waits for it when its relay hangs", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, firefox())]);
  const { id, members } = await cluster.room({});
  const tab = await Tab.join(browser, cluster.info.api, members[0], [withoutChannel]);
  await tab.isWarm();
  const owner = await cluster.node(id, "owner");
  const other = cluster.info.nodes.find((node) => node !== owner)?.url ?? "";
  // The page goes before it has said `switched`, and before a new socket can open.
  await tab.page.evaluate(() => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (data) {
      if (!String(data).includes('"switched"')) send.call(this, data);
    };
    window.WebSocket = class extends WebSocket {
      constructor() {
        super(`ws://${location.host}/nothing`);
      }
    };
  });
  process.kill(owner.pid, "SIGSTOP"); // `dev` would restart a dead one, which also ends the wait
  try {
    await tab.page.goto(`${other}/healthz`);
    cluster.info.api = other;
    await cluster.api("DELETE", `rooms/${id}/members/m0`);
  } finally {
    process.kill(owner.pid, "SIGCONT");
  }
});
