// The pages say only what is true, also of outages, damaged links and devices that fail.

import assert from "node:assert/strict";
import { mkdtemp } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { Cluster } from "./lib/cluster.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { scratch, sleep, until } from "./lib/support.js";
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

/** Runs before the classroom. */
function blockCamera() {
  const open = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = (wish) => (wish?.video ? Promise.reject(new DOMException("Permission denied", "NotAllowedError")) : open(wish));
  navigator.permissions.query = async ({ name }) => /** @type {PermissionStatus} */ ({ state: name === "camera" ? "denied" : "granted" });
}

const text = (/** @type {Tab} */ tab) => tab.page.evaluate(() => document.body.innerText);

/** @type {(tab: Tab, key: string) => Promise<void>} */
async function signIn(tab, key) {
  await tab.page.locator("#key").fill(key);
  await tab.click("#sign-in button");
}

test("what the pages say", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { api, api_key, read_only_key, nodes } = cluster.info;

  await t.test("a link whose end is damaged still joins", async () => {
    const { members: [{ token, urls }] } = await cluster.room({});
    const start = `${api}/#token=${token}`;
    const ends = ["&url=", "&url=http://", `&url=${urls[0]}&url=ht`, `&url=${urls[0]}).`, "&url=http://127.0.0.1:1"];
    for (const link of [...ends.map((end) => start + end), `${api}/%23token=${token}&url=${encodeURIComponent(urls[0])}`, `${api}/%23token=${token}&url=${urls[0]}`]) {
      const tab = await Tab.open(browser, link);
      await tab.click("#join");
      await tab.shows("first one here");
      await closeWithoutErrors([tab]);
    }
  });

  await t.test("a blocked camera is explained again after a reload", async () => {
    const tab = await Tab.lobby(browser, api, (await cluster.room({})).members[0], [blockCamera]);
    await tab.shows("Your browser is blocking the camera");
    await tab.page.reload();
    await tab.shows("Your browser is blocking the camera");
    await closeWithoutErrors([tab]);
  });

  await t.test("the keyboard's focus follows a join and a leave", async () => {
    const tab = await Tab.lobby(browser, api, (await cluster.room({})).members[0]);
    const focused = () => tab.page.evaluate(() => document.activeElement?.id);
    for (const [button, wanted] of [["#join", "grid"], ["#leave", "ended-title"]]) {
      await tab.page.focus(button);
      await tab.page.keyboard.press("Enter");
      await until(`the focus on ${wanted}`, focused, (id) => id === wanted);
    }
    await closeWithoutErrors([tab]);
  });

  const link = { name: "clean" };
  const { id, members } = await cluster.room({ name: "Tess" }, { name: "Sam", link });
  // The student's token must outlast the opening of a tab on a machine that stalls.
  const LASTS_S = 40;
  const [{ token }, issued] = [await cluster.api("POST", `rooms/${id}/members/${members[1].id}/token`, { ttl_seconds: LASTS_S }), Date.now()];
  const student = await Tab.join(browser, api, { ...members[1], token }, [refuseDevices]);
  await student.shows("first one here");
  await until("a renewed token", () => student.page.evaluate(() => sessionStorage.getItem("token")));
  await student.click("#grid .tile");
  const tutor = await Tab.join(browser, api, members[0]);
  const operator = await Tab.open(browser, `${nodes[0].url}/operator#room=${id}`);
  await Promise.all([tutor.plays(1), student.plays(1)]);

  await t.test("a key with characters that no header can carry is just a wrong key", async () => {
    await signIn(operator, `“${api_key}”`);
    await operator.shows("not accepted");
    await signIn(operator, read_only_key); // all that follows needs no more
    await operator.shows(/Connected for [\d.]+ s over UDP/);
  });

  await t.test("a share is enlarged, whichever tile was tapped before", async () => {
    assert.equal(await student.page.$(".tile.large"), null);
    await student.click(".tile.self");
    await tutor.click("#screen");
    await student.page.waitForSelector(".tile.screen.large");
    await student.click(".tile.screen");
    await tutor.click("#screen");
    await student.page.waitForSelector(".tile.screen", { hidden: true });
    assert.equal(await student.page.$(".tile.large"), null, "a share that was tapped leaves no tile enlarged");
  });

  await t.test("the keyboard enlarges a tile, and on a phone the others take more rows", async () => {
    await student.page.focus("#grid");
    for (const key of /** @type {const} */ (["Tab", "Enter"])) await student.page.keyboard.press(key);
    await student.page.waitForSelector(".tile.large");
    await student.page.keyboard.press("Space");
    assert.equal(await student.page.$(".tile.large"), null);

    const phone = await Tab.lobby(browser, api, members[1]);
    await phone.page.setViewport({ width: 390, height: 800 });
    const widths = await phone.page.evaluate(async () => {
      const { Grid, Tile } = await import(`${location.origin}/pages/tiles.js`);
      const root = /** @type {HTMLElement} */ (document.querySelector("#grid"));
      document.body.dataset.view = "lesson";
      const grid = new Grid(root);
      for (let i = 0; i < 9; i++) {
        const tracks = { camera: { source: "camera", view() {} }, screen: { source: "screen" } };
        grid.add(new Tile({ name: "Someone", screen: i === 0, video: document.createElement("video"), tracks }));
      }
      return [...root.children].map((tile) => tile.getBoundingClientRect()).map(({ width, bottom }) => (bottom <= root.getBoundingClientRect().bottom + 1 ? width : 0));
    });
    assert.ok(widths.length === 9 && Math.min(...widths) > 80, String(widths));
    const labels = await phone.page.evaluate(async (url) => {
      const { Tile } = await import(url);
      return [" ann", "\u200fbob", "🇫🇷 Cy", "e\u0301ve"].map((name) => {
        const tile = new Tile({ name, quality: "poor", video: document.createElement("video"), tracks: { camera: { source: "camera" } } });
        document.body.append(Object.assign(tile.root, { style: "width: 110px; height: 80px" }));
        tile.update();
        return [tile.root.querySelector(".initial").textContent, tile.root.querySelector(".name").clientWidth > 15];
      });
    }, "/pages/tiles.js");
    assert.deepEqual(labels, ["A", "B", "🇫🇷", "E\u0301"].map((initial) => [initial, true]), "each has an initial, and a name beside the mark of a weak link");
    await closeWithoutErrors([phone]);
  });

  await t.test("a capture that the system refuses is explained, and the list keeps the microphone that is live", async () => {
    const refuse = (/** @type {string[]} */ ...refusal) => student.page.evaluate((refusal) => void Object.assign(window, { refusal }), refusal);
    await refuse("Permission denied by system", "NotAllowedError");
    await student.click("#screen");
    await student.shows("Your system is blocking screen sharing");
    await student.click("#notice button");
    await student.click("#camera");
    await refuse("Permission denied by system", "NotAllowedError");
    await student.click("#camera");
    await student.shows("Your system is blocking the camera");
    await student.click("#camera");
    await tutor.plays(1);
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
    const cutAt = Date.now();
    await student.shows("Reconnecting");
    assert.doesNotMatch(await text(student), /good|Loss to you/);
    await Promise.all([tutor.shows(/No new picture for \d+ s/), operator.shows("student, not heard")]);
    await members[1].setLink(link);
    await operator.shows(/Tess[^]*Nothing came from Sam[^]*Sam[^]*Nothing came from them/);
    await until("the tutor's label to go", () => text(tutor), (seen) => !seen.includes("No new picture"));
    await operator.shows("student, connected");
    assert.doesNotMatch(await text(operator), /Nothing went wrong/);
    // The cut must not pass for a queue.
    async function sinceCut() {
      /** @type {import("../sdk/server/report.js").Report} */
      const report = await cluster.api("GET", `rooms/${id}/report`);
      return report.members.find((member) => member.id === members[1].id)?.incidents?.filter((one) => Date.parse(one.until) > cutAt) ?? [];
    }
    const incidents = await until("the outage's incident", sinceCut, (all) => all.some(({ cause }) => cause === "silent"));
    assert.deepEqual(incidents.filter(({ cause }) => cause === "queue"), []);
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
    await until("all but the report to go", () => text(operator), (seen) => !/(tutor|student), |Repair budget/.test(seen));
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

test("the operator's page of a node that is cut off calls no relay up or down", async (t) => {
  const starting = Cluster.startForFaults({ directory: await mkdtemp(join(scratch, "nodes")), seed: 0 });
  t.after(() => starting.then((cluster) => cluster.stop(), () => {}));
  const [cluster, browser] = await Promise.all([starting, browserFor(t, chromium())]);
  const node = cluster.info.nodes[1];
  const tab = await Tab.open(browser, `${node.url}/operator`);
  await signIn(tab, cluster.info.api_key);
  await tab.shows(/\bup\b/);
  await cluster.rig("/fault", { kind: "cut-cluster", node: node.id });
  await tab.shows(/its list of relays is old[^]*unknown/);
  assert.doesNotMatch(await text(tab), /\b(up|down)\b/);
  await closeWithoutErrors([tab]);
});

test("the operator's page names a relay's death to those who met it, and claims no move to anyone else", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { api, api_key } = cluster.info;
  const { id, members } = await cluster.room({ name: "Tess" }, { name: "Sam" });
  const tutor = await Tab.join(browser, api, members[0]);
  await tutor.isWarm();
  const owner = await cluster.node(id, "owner");
  process.kill(owner.pid, "SIGKILL");
  const next = await until("the next relay", () => cluster.api("GET", `rooms/${id}`), (room) => room.owner && room.owner !== owner.id);
  const [student, operator] = [await Tab.join(browser, api, members[1]), await Tab.open(browser, `${api}/operator#room=${id}`)];
  await signIn(operator, api_key);
  const section = (/** @type {number} */ n) => operator.page.$$eval("#people article", (all, n) => all[n]?.textContent ?? "", n);
  await until("the death", () => section(0), (seen) => seen.includes(`moved to ${next.owner} from ${owner.id}, which had stopped answering`));
  assert.doesNotMatch(await until("the latecomer's figures", () => section(1), (seen) => seen.includes("Loss")), /moved/);
  await closeWithoutErrors([tutor, student, operator]);
});
