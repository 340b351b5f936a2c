import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, classOf, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

// Firefox says `leave` by a beacon, and Chromium on its socket.
for (const [name, launch] of Object.entries({ chromium, firefox })) {
  test(`in ${name}, a member who reloads while the store has no quorum gets back in`, async (t) => {
    const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, launch())]);
    const { id, members } = await cluster.room({}, {});
    const tabs = await classOf(browser, cluster, members);
    const owner = await cluster.node(id, "owner");
    const others = cluster.info.nodes.filter((node) => node !== owner).map(({ pid }) => pid);
    others.push(...execFileSync("pgrep", ["-P", others.join()], { encoding: "utf8" }).trim().split("\n").map(Number)); // their members of the store
    for (const pid of others) process.kill(pid, "SIGSTOP");
    try {
      await until("the owner to lose the store", async () => !(await fetch(`${owner.url}/readyz`)).ok);
      await sleep(1500); // it tells its clients twice a second
      await tabs[1].page.goto("about:blank");
      tabs[1] = await Tab.join(browser, owner.url, members[1]);
      await Promise.all(tabs.map((tab) => tab.plays(1)));
      assert.ok(!(await fetch(`${owner.url}/readyz`)).ok, "the store was back");
    } finally {
      for (const pid of others) process.kill(pid, "SIGCONT");
    }
  });
}
