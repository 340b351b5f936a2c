// The tutoring application in examples/, as its users meet it.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { API } from "../sdk/server/index.js";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors } from "./lib/fixtures.js";
import { build, PATIENCE_MS, run, scratch, sleep, tether, until, WEB } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @typedef {[number, number]} Bracket readings of the clock before and after something happened */

const TOLERANCE_S = 3;
/** So long that a bill with the waiting room in it is wrong. */
const WAITING_MS = 8000;
const [SUBJECT, TUTOR, STUDENT] = ["<i>Maths</i> %s", "<b>Zoë</b> & \"co\"", "<img src=x onerror=fail()>"];

/** @param {import("node:test").TestContext} t */
async function startExample(t, data = mkdtempSync(join(scratch, "example")), port = "0") {
  const binary = await build("../cmd/brightrelay");
  const child = tether(spawn(process.execPath, [join(WEB, "../examples/tutoring/start.mjs"), `--port=${port}`, `--data=${data}`, `--brightrelay=${binary}`], { stdio: ["ignore", "pipe", "inherit"] }));
  const exited = once(child, "exit");
  t.after(() => (child.kill(), exited));
  let output = "";
  child.stdout.setEncoding("utf8").on("data", (text) => (output += text));
  const prints = async (/** @type {RegExp} */ pattern) =>
    pattern.exec(await until(`the output ${pattern}`, async () => output, (text) => pattern.test(text), 2 * PATIENCE_MS))?.slice(1) ?? [];
  const [url, key, archive, page] = await prints(/page +(\S+)\/operator\nAPI key +(\S+)\nArchive +(.+)\n[^]*lesson at (\S+)\n/);
  /**
   * Waits until the archive has a segment of so many tracks that began from now on.
   * @type {(room: string, count: number) => Promise<unknown>}
   */
  const records = (room, count, since = Date.now()) => until("the recording", async () => {
    const { stdout } = await run(binary, ["recordings", "manifest", room, "--archive", archive]).catch(() => ({ stdout: "{}" }));
    /** @type {{start: string, tracks: {member: string, source: string, segments: {from_ms: number}[] | null}[] | null}[]} */
    const recordings = JSON.parse(stdout).recordings ?? [];
    return recordings.flatMap(({ start, tracks }) => tracks?.filter(({ segments }) => segments?.some(({ from_ms }) => Date.parse(start) + from_ms > since)) ?? [])
      .map(({ member, source }) => `${member} ${source}`);
  }, (tracks) => tracks.length >= count);
  return { api: new API({ urls: [url], key, waitMs: PATIENCE_MS }), page, data, prints, records, stop: (/** @type {NodeJS.Signals} */ signal = "SIGINT") => (child.kill(signal), exited) };
}

/** Runs before a page. Small pictures and unprocessed sound leave a slow machine time for the rest. */
function cheapDevices() {
  const open = navigator.mediaDevices?.getUserMedia.bind(navigator.mediaDevices);
  const raw = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  if (open) navigator.mediaDevices.getUserMedia = ({ audio, video } = {}) => open({ audio: audio && raw, video: video && { width: 320, height: 180 } });
}

/**
 * Fills a form and submits it.
 * @param {Tab} tab
 * @param {Record<string, string>} fields by selector
 */
async function submit({ page }, fields) {
  for (const [selector, value] of Object.entries(fields)) await page.$eval(selector, (field, value) => void Object.assign(field, { value }), value);
  await page.$eval("form", (form) => form.requestSubmit());
}

/**
 * Presses a button once it can be used. A click by position could miss, since the page moves as people come.
 * @param {Tab} tab
 * @param {string} label
 */
const press = ({ page }, label) => until(`the button ${label}`, () => page.evaluate((label) => {
  const button = [...document.querySelectorAll("button")].find((one) => one.textContent === label && one.checkVisibility() && !one.disabled);
  button?.click();
  return Boolean(button);
}, label));

/**
 * A slow machine widens a bracket, and cannot put the event outside it.
 * @param {(() => Promise<unknown>)[]} steps
 * @returns {Promise<Bracket>}
 */
async function bracket(...steps) {
  const before = Date.now();
  for (const step of steps) await step();
  return [before, Date.now()];
}

test("a lesson is scheduled, held, recorded and billed, through a relay's death", async (t) => {
  const [{ api, page, prints, records }, browser] = [await startExample(t), await browserFor(t, chromium())];

  const tutor = await Tab.open(browser, page, undefined, [cheapDevices]);
  await submit(tutor, { "[name=subject]": SUBJECT, "[name=tutor]": TUTOR, "[name=students]": `${STUDENT}\n`, "[name=minutes]": "0" });
  await tutor.shows("A lesson takes 1 to 240 minutes.");
  await submit(tutor, { "[name=minutes]": "120" });
  await tutor.shows(`${STUDENT} (student)`);
  const room = await tutor.page.$eval("#room", ({ textContent }) => String(textContent));
  const links = await tutor.page.$$eval("#links a", (all) => all.map(({ href }) => href));

  const student = await Tab.open(browser, links[1], undefined, [cheapDevices]);
  const tabs = [tutor, student];
  await press(student, "Join");
  await student.shows("You are in the waiting room.");
  await tutor.page.goto(links[0]);
  const tutorCame = await bracket(() => press(tutor, "Join"), () => tutor.shows("You are in the lesson."));
  await Promise.all([tutor.shows(`${STUDENT} (waiting)`), sleep(WAITING_MS)]);
  const studentCame = await bracket(() => press(tutor, "Admit"), () => student.shows("You are in the lesson."));
  await Promise.all([records(room, 4), ...tabs.flatMap((tab) => [tab.plays(1), tab.shows(SUBJECT), tab.shows("is being recorded")])]);

  await submit(student, { "#chat input": "Too long".padEnd(33_000) });
  await student.shows(/failed: .*32/);
  await press(tutor, "Mute");
  await Promise.all([tutor.shows(`${STUDENT} (muted)`), student.shows("You (muted)")]);

  await Promise.all(tabs.map((tab) => tab.isWarm()));
  const { owner, epoch } = await api.room(room);
  process.kill(Number(await prints(new RegExp(`Relay ${owner} +pid (\\d+)`))), "SIGKILL");
  await submit(student, { "#chat input": "<u>Still there?</u>" });
  await until("a takeover", () => api.room(room), (now) => now.epoch > epoch);
  await tutor.shows(`${STUDENT}: <u>Still there?</u>`);
  await submit(tutor, { "#chat input": "1 < 2 &amp; yes" });
  await student.shows(`${TUTOR}: 1 < 2 &amp; yes`);

  assert.ok(await student.page.$("#microphone:disabled"), "the mute has outlasted the relay");
  await press(tutor, "Allow to speak");
  await press(student, "Microphone");
  await Promise.all([records(room, 4), ...tabs.map((tab) => tab.plays(1))]);

  // A stay ends at its last packet, so the bracket opens before some that are seen to arrive.
  /** @type {(tab: Tab, id: string) => Promise<Bracket>} */
  const leave = async (tab, id) => {
    const answers = async () => (await tab.stats("remote-inbound-rtp", "audio")).reduce((sum, stats) => sum + (stats.roundTripTimeMeasurements ?? 0), 0);
    const isGone = async () => !(await api.stats(room)).people?.some((person) => person.id === id && person.connected);
    return bracket(
      () => answers().then((before) => until("the relay's report", answers, (now) => now !== before)),
      () => press(tab, "Leave"),
      () => until(`${id} to be gone`, isGone),
    );
  };
  const studentLeft = await leave(student, "student-1");
  const tutorLeft = await leave(tutor, "tutor");

  const [title, tutorName, taught, studentName, attended, dollars] = await prints(/Bill for (.*)\n {2}Tutor (.*): (\d+) s\n {2}Student (.*): (\d+) s, \$(.*)\n {2}Recording: .*lesson-.*\n/);
  assert.deepEqual([title, tutorName, studentName, Number(dollars)], [`${SUBJECT} (${room})`, TUTOR, STUDENT, Number(attended) / 100]);
  for (const [billed, came, left] of /** @type {const} */ ([[taught, tutorCame, tutorLeft], [attended, studentCame, studentLeft]])) {
    const [least, most] = [(left[0] - came[1]) / 1000, (left[1] - came[0]) / 1000];
    const seen = `billed ${billed} s, witnessed ${least} to ${most} s`;
    t.diagnostic(seen);
    assert.ok(Number(billed) >= least - TOLERANCE_S && Number(billed) <= most + TOLERANCE_S, seen);
  }
  await closeWithoutErrors(tabs);
});

test("a stop bills the running lesson, and its link works after the next start", async (t) => {
  const [first, browser] = await Promise.all([startExample(t), browserFor(t, chromium())]);
  const tab = await Tab.open(browser, first.page, undefined, [cheapDevices]);
  await submit(tab, { "[name=minutes]": "180" });
  await tab.shows(/Maths, .*\d[^]*Tutor \(tutor\)/);
  const link = await tab.page.$eval("#links a", ({ href }) => href);
  await submit(tab, { "[name=minutes]": "0" });
  assert.doesNotMatch(await tab.shows("A lesson takes"), /their own link/);

  await tab.page.goto(link);
  await press(tab, "Join");
  await tab.shows("You are in the lesson.");
  await press(tab, "Camera");
  await tab.page.reload();
  await press(tab, "Join");
  await tab.shows("You are in the lesson.");
  assert.deepEqual(await tab.page.$$eval("#microphone, #camera", (all) => all.map(({ ariaPressed }) => ariaPressed)), ["true", "false"]);

  for await (const { id } of first.api.rooms()) await until("the visit", () => first.api.attendance(id), ({ members }) => members.length > 0);
  await first.stop();
  const [bill] = await first.prints(/(Bill for Maths .*\n {2}Tutor Tutor: \d+ s)/);
  const second = await startExample(t, first.data);
  assert.deepEqual(await second.prints(/(Bill for .*)\n/), [bill.split("\n")[0]]);
  await tab.page.goto(link.replace(first.page, second.page).replace("#", "?again#"));
  await press(tab, "Join");
  await tab.shows("You are in the lesson.");
  await closeWithoutErrors([tab]);
});

test("a kill ends the cluster too, the lesson goes on after a restart, and another link opens its own lesson", async (t) => {
  const [first, browser] = await Promise.all([startExample(t), browserFor(t, chromium())]);
  const [pid] = await first.prints(/Relay \S+ +pid (\d+)/);
  const [maths, french] = await Promise.all(["Maths", "French"].map(async (subject) => {
    const body = JSON.stringify({ subject, starts: new Date(), minutes: 60, tutor: "Tom", students: ["Ann"] });
    return (await fetch(`${first.page}lessons`, { method: "POST", headers: { "Content-Type": "application/json" }, body })).json();
  }));
  const tab = await Tab.open(browser, new URL(maths.people[0].link, first.page).href, undefined, [cheapDevices]);
  await press(tab, "Join");
  await tab.shows("You are in the lesson.");

  await first.stop("SIGKILL");
  await until("the cluster to end", () => run("kill", ["-0", pid]).then(() => false, () => true));
  const { api } = await startExample(t, first.data, new URL(first.page).port);
  await until("the tutor's return", () => api.attendance(maths.room), ({ members }) => members.length > 0);

  await Promise.all([new Promise((loaded) => tab.page.once("load", loaded)), tab.page.evaluate((link) => void (location.href = link), french.people[0].link)]);
  await press(tab, "Join");
  await tab.shows(/French[^]*You are in the lesson/);
  await closeWithoutErrors([tab]);
});
