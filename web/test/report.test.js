// A lesson's report: what the page counts for it, and how the operator's page shows it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Freezes, Frozen } from "../sdk/rendering/playback.js";
import { chromium } from "./lib/browser.js";
import { browserFor, classOf, closeWithoutErrors, clusterFor, failOver } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

test("only a pause of a picture that should move is a freeze", () => {
  /** @type {(steps: (number | [number, number] | "muted" | "looks")[]) => number[]} a number is the pause before a frame, and a pair also has the frames in it */
  const count = (steps) => {
    /** @type {(at: number, metadata: {presentedFrames: number}) => void} */
    let present = () => {};
    let [now, presentedFrames] = [0, 0];
    const frozen = new Frozen();
    const video = {
      requestVideoFrameCallback: (/** @type {typeof present} */ callback) => (present = callback),
      ownerDocument: { defaultView: { requestAnimationFrame: (/** @type {() => void} */ draw) => draw() } },
    };
    const freezes = new Freezes(/** @type {HTMLVideoElement} */ (/** @type {unknown} */ (video)), frozen);
    for (const step of [0, ...steps]) {
      freezes.watch(true, now);
      if (typeof step === "string") freezes.watch(step === "looks", (now += 2000));
      else present((now += [step].flat()[0]), { presentedFrames: (presentedFrames += [step].flat()[1] ?? 1) });
    }
    return [frozen.count, frozen.ms];
  };
  assert.deepEqual(count([33, 200, 33, 600, 33]), [1, 600]);
  assert.deepEqual(count([33, "muted", 900, 33]), [0, 0]);
  assert.deepEqual(count([33, [990, 30], 33]), [0, 0], "the page was busy");
  assert.deepEqual(count([...Array(30).fill(200), 400]), [0, 0], "a slow camera");
  assert.deepEqual(count([33, "looks", "looks"]), [1, 4000], "it has not ended");
  assert.deepEqual(count([33, "looks", 500, 33]), [1, 2500]);

  const both = new Frozen();
  both.add(100, 900);
  both.add(120, 1000);
  assert.deepEqual([both.count, both.ms], [1, 900], "two pictures that stop together");
});

test("the operator's page explains a deleted room's outage, from before its relay's death", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const link = { name: "clean" };
  const { id, members } = await cluster.room({ name: "Tess" }, { name: "<i>Sam", link });
  const tabs = await classOf(browser, cluster, members);
  /** @type {() => Promise<import("../sdk/server/report.js").MemberReport | undefined>} */
  const tutor = async () => (await cluster.api("GET", `rooms/${id}/report`)).members.find((/** @type {{id: string}} */ member) => member.id === members[0].id);
  await until("some samples", tutor, (report) => Number(report?.totals?.seconds) >= 4);
  const { sent_bytes: sent } = await cluster.api("GET", `rooms/${id}/report`);
  assert.ok(sent.camera > sent.feedback && sent.audio > 0 && !sent.screen, JSON.stringify(sent));
  await members[1].setLink({ ...link, cut: true });
  await tabs[0].shows(/No new picture for \d+ s/);
  const outage = await until("the tutor's browser to count the freeze", async () => (await tutor())?.incidents?.find(({ cause, frozen_ms }) => cause === "other_silent" && frozen_ms > 0), Boolean);
  await members[1].setLink(link);
  await Promise.all(tabs.map((tab) => tab.plays(1)));
  await failOver({ cluster, id, tabs }, "SIGKILL");
  await cluster.api("DELETE", `rooms/${id}`);
  await closeWithoutErrors(tabs);

  const operator = await Tab.open(browser, `${cluster.info.api}/operator`);
  for (const [form, value] of [["#sign-in", cluster.info.read_only_key], ["#find", id]]) {
    await operator.page.locator(`${form} input`).fill(value);
    await operator.click(`${form} button`);
  }
  const explains = /Only the report is shown[^]*froze[^]*The lesson moved to[^]*Nothing came from <i>Sam[^\n]*frozen \d/;
  await operator.shows(explains);
  await operator.shows(/They were sent [\d.]+ MB: large cameras \d+%/);
  await operator.page.$eval("#moment", (input, at) => void Object.assign(input, { value: new Date(at).toTimeString().slice(0, 5) }), outage?.from ?? "");
  await operator.click("#period button");
  await operator.page.waitForSelector("#whole:not([hidden])");
  await operator.shows("Nothing came from <i>Sam");
  for (const mark of ["connected", "trouble", "frozen"]) await operator.page.waitForSelector(`#timeline rect.${mark}`);
  await closeWithoutErrors([operator]);
});

/**
 * Runs in a page. It joins with a camera and a microphone, and shows the others' `tracks.camera.element`.
 * @param {{urls: string[], token: string}} member
 * @param {"denied" | "reloaded" | "silent" | "silent as in Firefox" | "faint" | "dead after a change" | "blocked" | "unplaced"} trouble
 */
async function joinWith({ urls, token }, trouble) {
  /** @type {import("../sdk/index.js").Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  const refuse = () => Promise.reject(new DOMException("", "NotAllowedError"));
  if (trouble !== "unplaced") lesson.on("joined", ({ tracks }) => document.body.prepend(Object.assign(tracks.camera.element, { width: 64 })));
  await lesson.setCamera(true);
  if (trouble === "reloaded") navigator.permissions.query = async () => /** @type {PermissionStatus} */ ({ state: "denied" });
  if (trouble === "denied") navigator.mediaDevices.getUserMedia = refuse;
  if (trouble === "silent as in Firefox") { // which runs no AudioContext on a machine with no sound card
    const getStats = lesson.getStats.bind(lesson);
    lesson.getStats = async () => /** @type {any} */ (new Map([...((await getStats()) ?? [])].map(([id, stats]) => [id, { ...stats, totalAudioEnergy: undefined }])));
  }
  if (trouble === "blocked") HTMLAudioElement.prototype.play = refuse;
  if (trouble !== "reloaded") await lesson.setMicrophone(!trouble.startsWith("silent") || new AudioContext().createMediaStreamDestination().stream.getTracks()[0]).catch(() => {});
  await lesson.join({ url: urls, token });
  if (trouble !== "faint" && trouble !== "dead after a change") return;
  const context = new AudioContext();
  const [tone, sink] = [context.createOscillator(), context.createMediaStreamDestination()];
  tone.connect(new GainNode(context, { gain: trouble === "faint" ? 0.003 : 0 })).connect(sink); // as an echo canceller adds to a dead one
  tone.start();
  const sent = async () => [...((await lesson.getStats())?.values() ?? [])].some(({ type, totalAudioEnergy }) => type === "media-source" && totalAudioEnergy > 0);
  while (!(await sent())) await new Promise((later) => setTimeout(later, 100));
  await lesson.setMicrophone(sink.stream.getTracks()[0]);
}

test("a report names a device's fault, counts the freezes of any element, and says what was not measured", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const troubles = /** @type {const} */ ([
    ["denied", /not allow the microphone/], ["silent", /pure silence/], ["blocked", /waited for a click/], ["unplaced", /not measured/], ["reloaded", /not allow the microphone/],
    ["silent as in Firefox", /pure silence/], ["faint", /Nothing showed that their microphone worked/], ["dead after a change", /pure silence/],
  ]);
  for (const group of [troubles.slice(0, 2), troubles.slice(2, 4), troubles.slice(4)]) {
    const { id, members } = await cluster.room(...group.map(() => ({ link: { name: "clean" } })));
    const tabs = await Promise.all(members.map(async ({ urls, token }, i) => {
      const tab = await Tab.open(browser, cluster.info.api);
      await tab.page.evaluate(joinWith, { urls, token }, group[i][0]);
      return tab;
    }));
    /** @type {(i: number) => Promise<import("../sdk/server/report.js").MemberReport | undefined>} */
    const report = async (i) => (await cluster.api("GET", `rooms/${id}/report`)).members.find((/** @type {{id: string}} */ member) => member.id === members[i].id);
    for (const [i, [trouble, words]] of group.entries()) {
      const { diagnosis } = (await until(trouble, () => report(i), (seen) => words.test(seen?.diagnosis ?? ""))) ?? {};
      assert.doesNotMatch(String(diagnosis), /Nothing went wrong/);
    }
    await members[1].setLink({ name: "clean", cut: true });
    await until("the freeze", () => report(0), (seen) => Number(seen?.totals?.frozen_ms) >= 1500);
    await closeWithoutErrors(tabs);
  }
});

/** Has the page's calls answered with a lossy lesson that began with an outage, until `window.paused` is set. */
function answerInPage() {
  const at = (/** @type {number} */ seconds) => new Date(1_900_000_000_000 + 1000 * seconds).toISOString();
  const incidents = Array.from({ length: 20 }, (_, i) => ({
    from: at(20 * i), until: at(20 * i + 6), cause: i ? "loss" : "silent", text: i ? "Some loss." : "An outage.", frozen_ms: i ? 300 : 0, concealed_ms: 0,
  }));
  const events = [{ time: at(7), type: "left", relay: "a" }];
  const period = { from: at(0), until: at(400) };
  window.fetch = async (path, options) => {
    if (Reflect.get(window, "paused")) await new Promise((_, reject) => options?.signal?.addEventListener("abort", reject));
    if (String(path).endsWith("/stats")) return Response.json({ people: [{ id: "sam", role: "student", connected: true }] });
    if (!String(path).includes("/report")) return Response.json({ budget: {} });
    return Response.json({ ...period, lessons: [period], members: String(path).includes("from=") ? [] : [{ id: "sam", role: "student", incidents, events }] });
  };
}

test("the operator's page hides no outage, and passes no old figure for fresh", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  // Only the report's call never times out, so the old figures stay however slow this machine is.
  const patientReports = () => {
    const timeout = AbortSignal.timeout.bind(AbortSignal);
    AbortSignal.timeout = (ms) => (ms > 10_000 ? new AbortController().signal : timeout(ms));
  };
  const operator = await Tab.open(browser, `${cluster.info.api}/operator#room=maths&from=a&until=b`, undefined, [answerInPage, patientReports]);
  await operator.page.locator("#key").fill("any");
  await operator.click("#sign-in button");
  await operator.shows("Nobody was in the room at that time");
  await operator.click("#latest");
  await operator.shows(/student, connected[^]*An outage[^]*earlier/);
  assert.match(await operator.page.$eval("#people", ({ textContent }) => String(textContent)), /Lost the connection/);

  await operator.page.evaluate(() => {
    const fold = /** @type {HTMLElement} */ (document.querySelector("summary"));
    fold.focus();
    fold.dataset.before = "a refresh";
  });
  await until("the new fold to have the focus", () => operator.page.evaluate(() => document.activeElement?.matches("summary:not([data-before])")));

  await operator.page.evaluate(() => Reflect.set(window, "paused", true));
  await operator.shows(/The figures below are from \d[^]*student(?!, connected)[^]*An outage/);
  await closeWithoutErrors([operator]);
});
