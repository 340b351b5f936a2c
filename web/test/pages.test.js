// The pages say only what is true, also of outages, damaged links and devices that fail.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** Runs before the classroom. A `refusal` is the browser's answer to the next request for a device. */
function refuseDevices() {
  for (const name of /** @type {const} */ (["getUserMedia", "getDisplayMedia"])) {
    const open = navigator.mediaDevices[name].bind(navigator.mediaDevices);
    navigator.mediaDevices[name] = (wish) => {
      const refusal = Reflect.get(window, "refusal");
      Reflect.deleteProperty(window, "refusal");
      return refusal ? Promise.reject(new DOMException(...refusal)) : open(wish);
    };
  }
}

const text = (/** @type {Tab} */ tab) => tab.page.evaluate(() => document.body.innerText);

test("what the pages say", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { api, api_key, read_only_key, nodes } = cluster.info;
  /** @type {(tab: Tab, key: string) => Promise<void>} */
  async function signIn(tab, key) {
    await tab.page.locator("#key").fill(key);
    await tab.click("#sign-in button");
  }

  await t.test("a link whose end is damaged still joins", async () => {
    const { members: [{ token, urls }] } = await cluster.room({});
    const start = `${api}/#token=${token}`;
    for (const end of ["&url=", "&url=http://", `&url=${urls[0]}&url=ht`, `&url=${urls[0]}).`]) {
      const tab = await Tab.open(browser, start + end);
      await tab.click("#join");
      await tab.shows("first one here");
      await closeWithoutErrors([tab]);
    }
  });

  const link = { name: "clean" };
  const { id, members } = await cluster.room({ name: "Tess" }, { name: "Sam", link });
  // The student's token expires while the subtests run.
  const LASTS_S = 15;
  const [{ token }, issued] = [await cluster.api("POST", `rooms/${id}/members/${members[1].id}/token`, { ttl_seconds: LASTS_S }), Date.now()];
  const student = await Tab.join(browser, api, { ...members[1], token }, [refuseDevices]);
  await student.shows("first one here");
  await student.click("#grid .tile");
  const tutor = await Tab.join(browser, api, members[0]);
  const operator = await Tab.open(browser, `${nodes[0].url}/operator#room=${id}`);
  await Promise.all([tutor.plays(1), student.plays(1)]);

  await t.test("a key with characters that no header can carry is just a wrong key", async () => {
    await signIn(operator, `“${api_key}”`);
    await operator.shows("not accepted");
    await signIn(operator, read_only_key); // all that follows needs no more
    await operator.shows(/From [\d:]+ to [\d:]+, this relay saw nothing/);
  });

  await t.test("a share is enlarged, whichever tile was tapped before", async () => {
    assert.equal(await student.page.$(".tile.large"), null);
    await student.click(".tile.self");
    await tutor.click("#screen");
    await student.page.waitForSelector(".tile.screen.large");
    await tutor.click("#screen");
  });

  await t.test("a capture that the system refuses is explained, and the list keeps the microphone that is live", async () => {
    const refuse = (/** @type {string[]} */ ...refusal) => student.page.evaluate((refusal) => void Object.assign(window, { refusal }), refusal);
    await refuse("Permission denied by system", "NotAllowedError");
    await student.click("#screen");
    await student.shows("Your system is blocking screen sharing");
    await student.click("#notice button");
    await student.click("#open-settings");
    await student.page.waitForSelector("#settings[open]");
    const list = () => student.page.$eval("#microphones", (list) => /** @type {HTMLSelectElement} */ (list).value);
    const [live, other] = [await list(), await student.page.$$eval("#microphones option:not([hidden])", (all) => /** @type {HTMLOptionElement} */ (all.at(-1)).value)];
    assert.notEqual(live, other);
    await refuse("Device in use", "NotReadableError");
    await student.page.select("#microphones", other);
    await student.shows("Your microphone didn't start");
    await until("the live microphone", list, (value) => value === live);
    await student.click("#show-overlay");
    await student.click("#settings button");
  });

  await t.test("an outage is shown as one, to its student, to the tutor and to the operator", async () => {
    await student.shows(/Connection\s+good/);
    await members[1].setLink({ ...link, cut: true });
    await student.shows("Reconnecting");
    assert.doesNotMatch(await text(student), /good|Loss to you/);
    await Promise.all([tutor.shows(/No new picture for \d+ s/), operator.shows("student, not heard")]);
    await members[1].setLink(link);
    await operator.shows(/Tess[^]*Nothing came from Sam[^]*Sam[^]*Nothing came from them/);
    await until("the tutor's label to go", () => text(tutor), (seen) => !seen.includes("No new picture"));
    await operator.shows("student, connected");
    assert.doesNotMatch(await text(operator), /link was full|saw nothing/);
  });

  await t.test("a reload gets in after the link's own token has expired", async () => {
    await sleep(issued + 1000 * (LASTS_S + 1) - Date.now());
    const stranger = await Tab.join(browser, api, { ...members[1], token });
    await stranger.shows("This link doesn't work");
    await student.page.reload();
    await student.click("#join");
    await student.plays(1);
    await closeWithoutErrors([stranger]);
  });

  await t.test("the operator's page drops figures that it cannot renew", async () => {
    await cluster.api("DELETE", `rooms/${id}`);
    await until("the people to go", () => text(operator), (seen) => !seen.includes("connected"));
    await operator.click("#lesson a");
    await operator.shows(nodes[0].id);
    const [{ pid }] = nodes;
    process.kill(pid, "SIGSTOP");
    try {
      await operator.shows("This node does not answer");
      assert.doesNotMatch(await text(operator), new RegExp(nodes[0].id));
    } finally {
      process.kill(pid, "SIGCONT");
    }
    await operator.shows(nodes[0].id);
  });
  await closeWithoutErrors([tutor, student, operator]);
});
