// Tickets and prepared connections, in real browsers whose WebSockets never open.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** Runs before a page's own code. */
function stallWebSockets() {
  Object.assign(window, { WebSocket: class extends EventTarget {
    static CONNECTING = 0;
    static OPEN = 1;
    readyState = 0;

    close() {
      this.readyState = 3;
    }
  } });
}

for (const launch of [chromium, firefox]) {
  test(`joins in ${launch.name}`, async (t) => {
    const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, launch())]);
    const { id, members: [ann, bob] } = await cluster.room({}, {});
    const tutor = await Tab.join(browser, cluster.info.api, ann);
    await tutor.shows("You're the first one here.");

    await t.test("a lobby connects unseen, and the click enters on that connection", async () => {
      const student = await Tab.lobby(browser, cluster.info.api, bob, [stallWebSockets]);
      await student.isWarm(1);
      const prepared = (await student.connections()).indexOf("connected");
      const packets = async () => (await student.statsByConnection())[prepared].filter(({ type, packetsReceived }) => type === "inbound-rtp" && packetsReceived);
      await tutor.shows("You're the first one here.");
      assert.deepEqual(await packets(), []);
      await student.click("#join");
      await Promise.all([student.plays(1), tutor.plays(1)]);
      assert.notDeepEqual(await packets(), []);
      await student.click("#leave");
      await tutor.shows("Everyone else has left.");
      await closeWithoutErrors([student]);
    });

    await t.test("a ticket brings a new connection if the prepared one has ended with its lesson", async () => {
      const student = await Tab.lobby(browser, cluster.info.api, bob, [stallWebSockets]);
      await student.isWarm(1);
      const prepared = (await student.connections()).indexOf("connected");
      await tutor.click("#leave");
      await until("the lesson to end", () => cluster.api("GET", `rooms/${id}/stats`), ({ people }) => !people?.some((/** @type {{connected: boolean}} */ person) => person.connected));
      await student.click("#join");
      await student.shows("You're the first one here.");
      assert.equal((await student.connections())[prepared], "closed");
      await closeWithoutErrors([student, tutor]);
    });
  });
}
