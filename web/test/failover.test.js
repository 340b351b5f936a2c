// Failovers in real browsers. resume.test.js times them.

import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { REJOIN_GRACE_MS } from "../sdk/people/people.js";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor, failOver } from "./lib/fixtures.js";
import { withoutChannel } from "./lib/sockets.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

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
