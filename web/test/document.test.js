// A student's paper in the classroom page, through a second camera.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { holdPaper, paperAt, sees, watchPaper } from "./lib/paper.js";
import { build, run, scratch, sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";
import { inTime } from "./lib/timed.js";

const RESUME_MS = 3000;
const PAPER = ".tile.document:not(.self) video";

/** @type {(tab: Tab) => Promise<unknown>} */
const seesNone = (tab) => until("no paper", () => tab.page.$(PAPER), (video) => !video);
/** @type {(tab: Tab) => Promise<number[]>} of each open connection, the m-lines of video that it sends on */
const videoLines = (tab) => tab.page.evaluate(() => /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections"))
  .filter(({ connectionState }) => connectionState === "connected")
  .map((one) => one.getTransceivers().filter(({ currentDirection, receiver }) => currentDirection === "sendonly" && receiver.track.kind === "video").length));

/** Runs before the classroom. While `quickly` is set, its encoders say that they take no time. */
function encodeQuickly() {
  Object.assign(window, { quickly: true });
  const { getStats } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.getStats = async function () {
    const quick = (/** @type {any} */ stats) => (stats.type === "outbound-rtp" && "quickly" in window ? { ...stats, totalEncodeTime: 0 } : stats);
    return /** @type {any} */ (new Map([...(await getStats.call(this))].map(([id, stats]) => [id, quick(stats)])));
  };
}

test("a student's paper", async (t) => {
  const [cluster, browser, gecko] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  const { id, members } = await cluster.room({ name: "Tutor", link: { name: "clean" } }, { name: "Ann", link: { name: "clean" } }, { name: "Bob" });
  await cluster.api("PUT", `rooms/${id}`, { record: true });
  const tutor = await Tab.join(browser, cluster.info.api, members[0], [watchPaper]);
  const ann = await Tab.join(browser, cluster.info.api, members[1], [holdPaper, encodeQuickly]);
  const permit = (/** @type {object} */ change, query = "") => cluster.api("PATCH", `rooms/${id}/members/m1${query}`, change);
  await ann.isWarm();

  await t.test("takes no m-line until it is shown, and is then large and sharp beside the camera", async () => {
    assert.deepEqual(await videoLines(ann), [3, 3, 3]);
    await ann.click("#document");
    await sees(tutor);
    assert.ok((await paperAt(tutor)).lines >= 720);
    assert.ok(await tutor.page.$(".tile.document.large"));
    await until("its full size", () => paperAt(tutor), ({ lines }) => lines === 1080);
    await until("her face too", () => tutor.page.$eval(".tile:not(.self, .document) video", ({ videoWidth }) => videoWidth), Boolean);
    await until("the standbys to have it too", () => videoLines(ann), (lines) => String(lines) === "4,4,4");
    await ann.page.evaluate(() => Reflect.deleteProperty(window, "quickly"));
    await ann.click("#document");
    await seesNone(tutor);
    await ann.click("#document");
  });

  await t.test("reaches one who comes later in Firefox, who can show theirs", async () => {
    const bob = await Tab.join(gecko, cluster.info.api, members[2], [watchPaper]);
    await sees(bob);
    await bob.click("#document");
    await until("two papers", () => tutor.page.$$eval(PAPER, (all) => all.filter(({ videoWidth }) => videoWidth > 0).length), (count) => count === 2);
    const kept = await bob.page.evaluate(() => /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections"))
      .flatMap((one) => one.getSenders()).filter(({ track }) => track?.contentHint === "detail").map((sender) => sender.getParameters().degradationPreference));
    assert.deepEqual([...new Set(kept)], ["maintain-resolution"], "Firefox ignores the hint, and would give up lines after a move");
    await bob.click("#leave");
    await closeWithoutErrors([bob]);
  });

  await t.test("resumes when its relay is killed, at 15% loss", async (t) => {
    await Promise.all([tutor.isWarm(), ann.isWarm(), members[0].setLink({ name: "mobile15" }), members[1].setLink({ name: "mobile15" })]);
    await sees(tutor);
    const [owner, began] = [await cluster.node(id, "owner"), Date.now()];
    cluster.info.api = cluster.info.nodes.find((node) => node !== owner)?.url ?? "";
    process.kill(owner.pid, "SIGKILL");
    await sees(tutor, began + 1000);
    await inTime(t, "the paper resumes", [Math.max(0, (await paperAt(tutor)).since - began)], RESUME_MS);
    await Promise.all([members[0].setLink({ name: "clean" }), members[1].setLink({ name: "clean" })]);
  });

  await t.test("outlasts a lock of the camera", async () => {
    await permit({ may_publish: [] }, "?only=camera");
    await ann.shows("turned your camera off");
    await sees(tutor);
  });

  /** @type {[string, (stopped: boolean) => Promise<unknown>][]} */
  const stops = [
    ["a lock of its own", (stopped) => permit({ may_publish: stopped ? [] : ["document"] }, "?only=document")],
    ["the waiting room", (waiting) => permit({ waiting })],
  ];
  for (const [name, stop] of stops) {
    await t.test(`stops for ${name}, and stays off until its button is pressed`, async () => {
      await stop(true);
      await seesNone(tutor);
      await stop(false);
      await sleep(1000);
      assert.equal(await tutor.page.$(PAPER), null);
      await ann.click("#document");
      await sees(tutor);
    });
  }
  await closeWithoutErrors([tutor, ann]);

  await t.test("is recorded, and large in the export", async () => {
    await cluster.api("POST", `rooms/${id}/end`, {});
    const [binary, file] = [await build("../cmd/brightrelay"), join(scratch, "paper.mp4")];
    const exported = () => run(binary, ["recordings", "export", "--archive", cluster.info.archive, "--member", "m1", id, file]).then(() => "", ({ stderr }) => stderr);
    await until("an export", exported, (failure) => !failure);
    const { stdout } = await run("ffmpeg", ["-v", "error", "-i", file, "-vf", "fps=2,crop=200:40:900:30,scale=1:1", "-pix_fmt", "rgb24", "-f", "rawvideo", "-"], { encoding: "buffer" });
    const pinkSeconds = stdout.filter((red, i) => i % 3 === 0 && red > 200 && stdout[i + 1] < 60 && stdout[i + 2] > 200).length / 2;
    assert.ok(pinkSeconds > 4, `the paper shows for ${pinkSeconds} s`);
  });
});
