import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, classOf, closeWithoutErrors, clusterFor, failOver } from "./lib/fixtures.js";
import { knownBug } from "./lib/known-bug.js";
import { ENOUGH_CORES, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

const MARKUP = "<img src=x><b>Ada</b>";
/** Eight tabs with three connections each, and their three nodes, need over two cores of a shared machine. */
const SWAMPED = availableParallelism() < ENOUGH_CORES ? knownBug("join-on-saturated-cores") : {};

test("the pages", async (t) => {
  const cluster = await clusterFor(t);
  const browser = await browserFor(t, chromium());
  const { api, link, api_key } = cluster.info;

  await t.test("the link that dev prints takes eight tabs, refuses a ninth, and reuses a free seat", SWAMPED, async (t) => {
    // Tabs that a failure left open would starve the tests below.
    t.after(() => Promise.all(browser.browserContexts().filter(({ id }) => id).map((context) => context.close())));
    /** Eight cameras are too much for a small machine, so each tab enters muted. */
    const toggleDevices = async (/** @type {Tab} */ tab) => {
      for (const device of ["#camera", "#microphone"]) await tab.click(device);
    };
    const enter = async () => {
      const tab = await Tab.open(browser, link);
      await tab.shows(/Mute\s+Stop video/);
      await toggleDevices(tab);
      await tab.click("#join");
      return tab;
    };
    const tiles = (/** @type {Tab} */ tab) => tab.page.$$eval("#grid .tile", (all) => all.length);
    /** @type {Tab[]} */
    const tabs = [];
    for (let i = 0; i < 8; i++) tabs.push(await enter());
    for (const tab of tabs) await until("eight tiles", () => tiles(tab), (count) => count === 8);
    await Promise.all(tabs.map((tab) => tab.isWarm()));
    const ninth = await enter();
    await ninth.shows("This lesson is full");
    await toggleDevices(tabs[0]);
    await Promise.all(tabs.slice(1).map((tab) => tab.plays(1)));

    await tabs[0].click("#leave");
    await tabs[0].shows("You left the lesson");
    await until("seven tiles", () => tiles(tabs[7]), (count) => count === 7);
    const late = await enter();
    await toggleDevices(late);
    await tabs[7].plays(1);
    await closeWithoutErrors([...tabs, ninth, late]);
  });

  await t.test("names stay text, for students and for the operator", async (t) => {
    const { id, members } = await cluster.room({ name: MARKUP }, {});
    const tabs = await classOf(browser, cluster, members);
    const operator = await Tab.open(browser, `${api}/operator`);
    const signIn = async (/** @type {string} */ key) => {
      await operator.page.locator("#key").fill(key);
      await operator.click("#sign-in button");
    };
    await signIn("not the key");
    await operator.shows("not accepted");
    await signIn(api_key);
    for (const node of cluster.info.nodes) await operator.shows(node.id);
    await operator.shows(MARKUP);
    await operator.page.locator(`a[href="#room=${id}"]`).click();
    await operator.shows("round trip");
    for (const tab of [tabs[1], operator]) {
      await tab.shows(MARKUP);
      assert.equal(await tab.page.$("img"), null);
    }
    await closeWithoutErrors([operator]);

    await t.test("a sharer's camera plays in a small tile beside their screen", async () => {
      const tiles = () => tabs[1].page.$$eval("#grid .tile:not(.self)", (all) => Promise.all(all.map((tile) => new Promise((resolve) => {
        tile.querySelector("video")?.requestVideoFrameCallback(() => resolve(tile.matches(".screen.large") ? "screen" : "camera"));
        setTimeout(resolve, 1000, "still");
      }))));
      await tabs[0].click("#screen");
      await until("both to move", tiles, (all) => all.join() === "camera,screen");
      await tabs[0].click("#screen");
      await until("the camera alone", tiles, (all) => all.join() === "camera");
    });
    await closeWithoutErrors(tabs);
  });

  await t.test("a student is told plainly why they are out", async () => {
    const { id, members: [member] } = await cluster.room({});
    const forged = await Tab.join(browser, api, { ...member, token: "not.a.token" });
    await forged.shows("This link doesn't work");
    const first = await Tab.join(browser, api, member);
    await first.shows("first one here");
    const second = await Tab.join(browser, api, member);
    await first.shows("You joined somewhere else");
    await second.shows("first one here");
    await cluster.api("DELETE", `rooms/${id}/members/${member.id}`);
    await second.shows("no longer in this lesson");
    await closeWithoutErrors([forged, first, second]);
  });

  await t.test("a student whose camera is refused is told so, and can still watch", async (t) => {
    const strict = await browserFor(t, chromium({ allowDevices: false }));
    const { members } = await cluster.room({}, {});
    const tabs = [await Tab.join(browser, api, members[0]), await Tab.join(strict, api, members[1])];
    for (const device of ["camera", "microphone"]) await tabs[1].shows(`blocking the ${device}`);
    await tabs[1].plays(1);
    await tabs[0].shows("Camera off");
    await closeWithoutErrors(tabs);
  });

  await t.test("where UDP is blocked, the lesson falls back to TURN, and fails over on it", async (t) => {
    const blocked = await browserFor(t, chromium({ args: ["--webrtc-ip-handling-policy=disable_non_proxied_udp"] }));
    const { id, members } = await cluster.room({}, {});
    const tabs = await classOf(blocked, cluster, members);
    await failOver({ cluster, id, tabs }, "SIGSTOP");
    assert.deepEqual(await tabs[0].pathsUsed(), new Set(["relay tcp"]));
    // Only ICE's controlled agent follows the relay from one connection of a bond to the next.
    await until("a bond", () => tabs[0].stats("transport"), (all) => all.length > 0 && all.every(({ iceRole }) => iceRole === "controlled"));
    await closeWithoutErrors(tabs);
  });

  await t.test("Firefox and Chromium play each other on a lossy link, also after a failover", async (t) => {
    const other = await browserFor(t, firefox());
    const { id, members } = await cluster.room({}, { link: { name: "wifi8" } });
    const tabs = [await Tab.join(browser, api, members[0]), await Tab.join(other, api, members[1])];
    await Promise.all(tabs.map((tab) => tab.plays(1)));
    await until("repairs for Firefox", () => cluster.samples(id, members[1]), (all) => all.some(({ resends }) => resends > 0));

    await failOver({ cluster, id, tabs }, "SIGKILL");
    await Promise.all(tabs.map((tab) => tab.plays(1)));

    // A failover closes a connection during one of the rig's readings now and then. This one always closes so.
    await tabs[1].page.evaluate(() => {
      const connection = new RTCPeerConnection({}); // so that the rig records it
      const getStats = connection.getStats.bind(connection);
      connection.getStats = () => {
        const asked = getStats();
        connection.close();
        return asked;
      };
    });
    await tabs[1].plays(1);
    await closeWithoutErrors(tabs);
  });
});
