// Signalling on the control channel, between real browsers whose WebSockets have stalled.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** A relay takes 8 s to give up a member who has not said `leave`. */
const GONE_WITHIN_MS = 6000;

/**
 * Runs in a page, and joins. From `stall()` on, no WebSocket carries anything either way.
 * @param {{urls: string[], token: string}} member
 */
async function join({ urls, token }) {
  let stalled = false;
  window.WebSocket = class extends WebSocket {
    /** @param {ConstructorParameters<typeof WebSocket>} args */
    constructor(...args) {
      super(...args);
      for (const type of ["message", "close"]) this.addEventListener(type, (event) => stalled && event.stopImmediatePropagation());
    }

    /** @param {string} data */
    send(data) {
      if (!stalled) super.send(data);
    }

    close() {
      if (!stalled) super.close();
    }
  };
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  await lesson.setMicrophone(true);
  await lesson.join({ url: urls, token });
  Object.assign(window, { lesson, stall: () => (stalled = true) });
}

test("with its WebSockets stalled, a page hears a newcomer, mutes and leaves", async (t) => {
  const [cluster, chrome, fox] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  for (const [name, browser] of Object.entries({ Chromium: chrome, Firefox: fox })) {
    await t.test(name, async () => {
      const { members } = await cluster.room({}, {});
      const [stalled, newcomer] = await Promise.all(members.map(() => Tab.open(browser, `${cluster.info.api}/operator`)));
      const [first, second] = members.map(({ urls, token }) => ({ urls, token }));
      const mutes = (/** @type {Tab} */ tab) => () => tab.page.evaluate("lesson.people.map((person) => person.audioMuted).join()");
      await stalled.page.evaluate(join, first);
      await stalled.isWarm();
      const channels = async () => (await stalled.statsByConnection()).flat().filter((one) => one.type === "data-channel" && one.messagesReceived > 1);
      await until("the channels", channels, (all) => all.length === 3);
      await stalled.page.evaluate("stall()");

      await newcomer.page.evaluate(join, second);
      await until("the newcomer", mutes(stalled), (all) => all === "false");
      await until("their sound", () => stalled.stats("inbound-rtp", "audio"), (all) => all.some(({ packetsReceived }) => packetsReceived > 0));
      await stalled.page.evaluate("lesson.setMicrophone(false)");
      await until("the mute", mutes(newcomer), (all) => all === "true");
      await stalled.page.evaluate("lesson.leave()");
      assert.deepEqual(await stalled.connections(), ["closed", "closed", "closed"]);
      await until("the leave", mutes(newcomer), (all) => all === "", GONE_WITHIN_MS);
      await closeWithoutErrors([stalled, newcomer]);
    });
  }
});
