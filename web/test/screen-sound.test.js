// A shared tab's sound, and each person's link, in the classroom page. The tab is a real one, which Chromium captures.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { build, run, scratch, sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";
import { inTime } from "./lib/timed.js";

const TONE_HZ = 2500;
const [RESUME_MS, LOST_MS] = [3000, 3000];

/** Runs before the classroom. It notes when any element last played the tone, and when the tone came back after a pause. */
function listenForTone() {
  const [context, heard] = [new AudioContext(), Object.assign(window, { tone: { at: 0, since: 0 } }).tone];
  /** @type {WeakMap<object, AnalyserNode>} */
  const analysers = new WeakMap();
  setInterval(() => {
    for (const { srcObject: stream, paused, muted } of Reflect.get(window, "elements")) {
      if (!stream?.getAudioTracks().length || paused || muted) continue;
      if (!analysers.has(stream)) analysers.set(stream, /** @type {AnalyserNode} */ (context.createMediaStreamSource(stream).connect(new AnalyserNode(context, { smoothingTimeConstant: 0 }))));
      const levels = new Float32Array(1024);
      analysers.get(stream)?.getFloatFrequencyData(levels);
      if (levels[Math.round((2500 * 2048) / context.sampleRate)] < -35) continue;
      if (Date.now() - heard.at > 200) heard.since = Date.now();
      heard.at = Date.now();
    }
  }, 20);
}

/** @type {(tab: Tab) => Promise<{at: number, since: number}>} */
const toneAt = (tab) => tab.page.evaluate(() => Reflect.get(window, "tone"));
/** @type {(tab: Tab, from?: number) => Promise<unknown>} */
const hears = (tab, from = Date.now()) => until("a second of the tone", () => toneAt(tab), ({ at, since }) => at > Math.max(from, since) + 1000);
/** @type {(tab: Tab) => Promise<unknown>} */
const hearsNone = (tab) => until("silence", () => toneAt(tab), ({ at }) => Date.now() > at + 1000);
/** @type {(tab: Tab) => Promise<number[]>} of each open connection, the m-lines of sound that it sends on */
const soundLines = (tab) => tab.page.evaluate(() => /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections"))
  .filter(({ connectionState }) => connectionState === "connected")
  .map((one) => one.getTransceivers().filter(({ currentDirection, receiver }) => currentDirection === "sendonly" && receiver.track.kind === "audio").length));

test("a tab's sound", async (t) => {
  const [cluster, browser, sharing, gecko] = await Promise.all([
    clusterFor(t), browserFor(t, chromium()), browserFor(t, chromium({ sharesTab: "exercise" })), browserFor(t, firefox()),
  ]);
  const { id, members } = await cluster.room({ name: "Tutor", link: { name: "clean" } }, { name: "Ann", link: { name: "clean" } }, { name: "Bob" });
  await cluster.api("PUT", `rooms/${id}`, { record: true });
  const exercise = await sharing.newPage();
  await exercise.evaluate((frequency) => {
    document.title = "exercise";
    const context = new AudioContext();
    const tone = new OscillatorNode(context, { frequency });
    tone.connect(new GainNode(context, { gain: 0.5 })).connect(context.destination);
    tone.start();
  }, TONE_HZ);
  const tutor = await Tab.join(sharing, cluster.info.api, members[0]);
  const ann = await Tab.join(browser, cluster.info.api, members[1], [listenForTone]);
  await tutor.isWarm();
  await tutor.click("#microphone");

  await t.test("takes no m-line until it is shared, and is then heard though the microphone is muted", async () => {
    assert.deepEqual(await soundLines(tutor), [1, 1, 1]);
    await tutor.click("#screen");
    await hears(ann);
    await until("the standbys to have it too", () => soundLines(tutor), (lines) => String(lines) === "2,2,2");
  });

  await t.test("reaches one who comes later, in Firefox", async () => {
    const bob = await Tab.join(gecko, cluster.info.api, members[2]);
    const playing = () => bob.page.evaluate(() => [...Reflect.get(window, "elements")].filter((one) => one.localName === "audio" && one.srcObject && !one.paused).length);
    await until("Ann's voice and the tab", () => bob.stats("inbound-rtp", "audio"), (all) => all.filter(({ packetsReceived }) => packetsReceived > 50).length === 2);
    await until("three elements of sound", playing, (count) => count === 3);
    await closeWithoutErrors([bob]);
  });

  await t.test("resumes when its relay is killed", async (t) => {
    await ann.isWarm();
    const [owner, began] = [await cluster.node(id, "owner"), Date.now()];
    cluster.info.api = cluster.info.nodes.find((node) => node !== owner)?.url ?? "";
    process.kill(owner.pid, "SIGKILL");
    await hears(ann, began + 1000);
    await inTime(t, "the tab's sound resumes", [Math.max(0, (await toneAt(ann)).since - began)], RESUME_MS);
  });

  await t.test("stops at a lock of the screen, stays off after it, and returns with the next share", async () => {
    await cluster.api("PATCH", `rooms/${id}/members/m0`, { may_publish: ["microphone", "camera"] });
    await hearsNone(ann);
    await cluster.api("PATCH", `rooms/${id}/members/m0`, { may_publish: ["microphone", "camera", "screen"] });
    await sleep(1000);
    assert.ok(Date.now() > (await toneAt(ann)).at + 1900);
    await tutor.click("#screen");
    await hears(ann);
  });

  await t.test("the tutor sees that a student's link is weak, lost, and good again", async (t) => {
    await members[1].setLink({ name: "wifi8" });
    await tutor.shows(/Ann\s*(Weak|Poor) connection/);
    await members[1].setLink({ name: "clean", cut: true });
    const began = Date.now();
    await tutor.page.waitForFunction(() => /Ann\s*Connection lost/.test(document.body.innerText), { polling: 50 });
    await inTime(t, "a lost link shows", [Date.now() - began], LOST_MS);
    await members[1].setLink({ name: "clean" });
    await until("a good link", () => tutor.page.$$eval(".tile .link", (all) => all.map((one) => one.className)), (all) => all.length > 1 && all.every((name) => name === "link good"));
  });
  await closeWithoutErrors([tutor, ann]);

  await t.test("is recorded, and in the export", async () => {
    await cluster.api("POST", `rooms/${id}/end`, {});
    const [binary, file] = [await build("../cmd/brightrelay"), join(scratch, "lesson.mp4")];
    const exported = () => run(binary, ["recordings", "export", "--archive", cluster.info.archive, id, file]).then(() => "", ({ stderr }) => stderr);
    await until("an export", exported, (failure) => !failure);
    const filter = `bandpass=f=${TONE_HZ}:w=5,bandpass=f=${TONE_HZ}:w=5,aresample=8000`;
    const { stdout } = await run("ffmpeg", ["-v", "error", "-i", file, "-af", filter, "-ac", "1", "-f", "s8", "-"], { encoding: "buffer", maxBuffer: 1 << 26 });
    const loudSeconds = new Int8Array(stdout).filter((sample) => Math.abs(sample) > 10).length / 8000;
    assert.ok(loudSeconds > 4, `the tone lasts ${loudSeconds} s`);
  });
});
