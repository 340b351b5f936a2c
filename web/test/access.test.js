import assert from "node:assert/strict";
import { test } from "node:test";
import { Speaker } from "../pages/speaker.js";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

const MARKUP = "<img src=x>Ada";

/** Runs in a page, which then never learns what it is denied, and goes on sending. */
function ignorePermissions() {
  const { parse } = JSON;
  JSON.parse = (text) => parse(text, (key, value) => (key === "denied" || key === "denials" ? undefined : value));
}

/** Runs in a page, which then misses each roster that shows a member without the name "Back" after a denial, as in an outage. */
function missRosters() {
  const { parse } = JSON;
  JSON.parse = (text) => {
    const message = parse(text);
    return message?.people?.some((/** @type {any} */ person) => person.denials && person.name !== "Back") ? { type: "missed" } : message;
  };
}

/** Runs in a page. Each camera costs a core. */
function withoutCamera() {
  sessionStorage.setItem("camera", JSON.stringify({ on: false, id: "" }));
}

/**
 * @param {Tab} tab
 * @param {"inbound-rtp" | "outbound-rtp"} type
 */
async function audioPackets(tab, type) {
  return (await tab.stats(type, "audio")).reduce((sum, stats) => sum + (stats.packetsReceived ?? stats.packetsSent), 0);
}

/**
 * Checks that one tab gets no sound while another sends two seconds of it.
 * @param {Tab} speaker
 * @param {Tab} listener
 */
async function isUnheard(speaker, listener) {
  const sends = async (/** @type {number} */ packets) => {
    const before = await audioPackets(speaker, "outbound-rtp");
    await until("sound to be sent", () => audioPackets(speaker, "outbound-rtp"), (sent) => sent >= before + packets);
  };
  await sends(10); // what was under way has arrived by then
  const heard = await audioPackets(listener, "inbound-rtp");
  await sends(60);
  assert.ok((await audioPackets(listener, "inbound-rtp")) <= heard);
}

test("who may do what", async (t) => {
  const cluster = await clusterFor(t);
  const browser = await browserFor(t, chromium());
  const { api } = cluster.info;

  await t.test("a tutor in Firefox admits, mutes and removes a student, and a permission that returns leaves the device off", async (t) => {
    const { id, members } = await cluster.room({}, { name: MARKUP });
    await cluster.api("PATCH", `rooms/${id}/members/m1`, { waiting: true });
    const tutor = await Tab.join(await browserFor(t, firefox()), api, members[0]);
    const student = await Tab.join(browser, api, members[1]);
    await Promise.all([student.shows("waiting room"), tutor.shows(`${MARKUP} is waiting`), student.isWarm(), tutor.isWarm()]);
    await Promise.all([isUnheard(student, tutor), isUnheard(tutor, student)]);
    assert.deepEqual(await student.stats("inbound-rtp", "video"), []);
    await until("the admission", async () => { // a notice may have just moved the button
      const { x, y, width, height } = await tutor.page.$eval("#knocks button", (button) => button.getBoundingClientRect().toJSON());
      if (width > 0) await tutor.page.mouse.click(x + width / 2, y + height / 2);
      return width === 0;
    });
    await Promise.all([tutor.plays(1), student.plays(1)]);

    await tutor.click("#open-people");
    await tutor.click("#people [name=microphone]");
    await student.shows(/turned your microphone off[^]*Locked\s+Stop video/);
    await tutor.click("#people [name=microphone]");
    await student.shows(/may use your microphone again[^]*Unmute\s+Stop video/);
    assert.ok(await tutor.page.$(".tile.silent:not(.self)"));
    await student.click("#microphone");
    await tutor.plays(1);

    await tutor.click("#people .remove");
    await tutor.click("#removal .remove");
    await Promise.all([student.shows("no longer in this lesson"), tutor.shows("Everyone else has left")]);
    await closeWithoutErrors([tutor, student]);
  });

  await t.test("chat that nobody could read says so, and a double click lets in one student", async () => {
    const { id, members } = await cluster.room({}, {}, {});
    for (const member of ["m1", "m2"]) await cluster.api("PATCH", `rooms/${id}/members/${member}`, { waiting: true });
    const tabs = await Promise.all(members.map((member) => Tab.join(browser, api, member, [withoutCamera])));
    const [tutor] = tabs;
    await tutor.shows(/is waiting[^]*is waiting/);
    await tutor.page.$eval("#chat input", (input) => {
      input.value = "Hello?";
      input.form?.requestSubmit();
    });
    await until("the chat's note", () => tutor.page.$eval("#chat ol", (list) => list.textContent?.includes("Nobody else was here")));

    const admitted = await tutor.page.evaluateHandle(async (sdk) => {
      const { prototype } = (await import(sdk)).Lesson;
      const [{ admit }, ids] = [prototype, new Set()];
      prototype.admit = function (/** @type {string} */ id) {
        ids.add(id);
        return admit.call(this, id);
      };
      const knocks = () => /** @type {HTMLElement[]} */ ([...document.querySelectorAll("#knocks p:not([hidden]) button")]);
      // The second click comes as soon as the next button has taken the place of the first.
      const observer = new MutationObserver(() => ids.size > 0 && knocks().length === 1 && (knocks()[0].click(), observer.disconnect()));
      observer.observe(document.body, { subtree: true, attributeFilter: ["hidden"] });
      return { ids, knocks };
    }, `${api}/sdk/index.js`);
    await until("one admission", () => admitted.evaluate(({ ids, knocks }) => (ids.size === 0 && knocks()[0]?.click(), ids.size > 0 && knocks().length < 2)));
    assert.equal(await admitted.evaluate(({ ids }) => ids.size), 1);
    await closeWithoutErrors(tabs);
  });

  await t.test("a page that ignores its mute is not heard, also after a failover", async () => {
    const { id, members } = await cluster.room({ link: { name: "clean" } }, {});
    const tutor = await Tab.join(browser, api, members[0], [withoutCamera]);
    const student = await Tab.join(browser, api, members[1], [ignorePermissions]);
    await Promise.all([tutor.plays(1), tutor.isWarm(), student.isWarm()]);
    await tutor.click("#open-people");
    await tutor.click("#people [name=microphone]");
    await tutor.shows(/m1\s*student/);
    await isUnheard(student, tutor);
    const [{ pid }, pictures] = await Promise.all([cluster.node(id, "owner"), tutor.watchForNewPictures()]);
    process.kill(pid, "SIGSTOP");
    await pictures().finally(() => process.kill(pid, "SIGCONT"));
    await Promise.all([tutor.isWarm(), student.isWarm()]);
    await isUnheard(student, tutor);
    await closeWithoutErrors([tutor, student]);
  });

  await t.test("a page that missed a mute and its lifting is not heard until its user switches on, and the next page is", async () => {
    const { id, members } = await cluster.room({ link: { name: "clean" } }, {});
    const tutor = await Tab.join(browser, api, members[0], [withoutCamera]);
    const student = await Tab.join(browser, api, members[1], [missRosters]);
    await tutor.plays(1);
    for (const may_publish of [["camera"], ["camera", "microphone"]]) await cluster.api("PATCH", `rooms/${id}/members/m1`, { may_publish });
    await until("the relay to show the student as muted", () => tutor.page.$(".tile.silent:not(.self)"));
    await cluster.api("PUT", `rooms/${id}/members/m1`, { name: "Back" });
    await student.shows(/Unmute\s+Stop video/);
    await student.click("#microphone");
    await tutor.plays(1);
    await closeWithoutErrors([student]);
    const next = await Tab.lobby(browser, api, members[1]); // in another browser, which needs a press of its own
    for (const shown of [/Unmute/, /\bMute/]) await next.click("#microphone").then(() => next.shows(shown));
    await until("the microphone", () => next.page.$eval("#microphone small", ({ hidden }) => hidden));
    await next.click("#join");
    await next.isWarm();
    await tutor.plays(1);
    await closeWithoutErrors([tutor, next]);
  });

  await t.test("a tutor ends the lesson for everyone, and the same link starts the next", async () => {
    const { id, members } = await cluster.room({}, {});
    const ann = await Tab.join(browser, api, members[1], [withoutCamera]);
    const tutor = await Tab.open(browser, `${api}/operator`);
    await tutor.page.evaluate(async ({ urls, token }, sdk) => {
      const lesson = new (await import(sdk)).Lesson();
      await lesson.join({ url: urls, token });
      await lesson.end();
    }, { urls: members[0].urls, token: members[0].token }, `${api}/sdk/index.js`);
    await ann.shows(/This lesson has ended\s+See you next time/);
    const again = await Tab.join(browser, api, members[1], [withoutCamera]);
    const { lessons } = await cluster.api("GET", `rooms/${id}/lessons`);
    assert.deepEqual(lessons.map((/** @type {any} */ lesson) => [lesson.attendance.members.length, "ended" in lesson]), [[1, false], [2, true]]);
    await closeWithoutErrors([tutor, ann, again]);
  });

  await t.test("students hear each other only while a tutor is there, and cannot act as one", async () => {
    const { id, members } = await cluster.room({}, {}, {});
    await cluster.api("PUT", `rooms/${id}`, { needs_tutor: true });
    const ann = await Tab.join(browser, api, members[1], [withoutCamera]);
    const bob = await Tab.open(browser, `${api}/operator`);
    const refusals = await bob.page.evaluate(async ({ urls, token }, sdk) => {
      const lesson = new (await import(sdk)).Lesson();
      const early = await lesson.admit("m1").catch((/** @type {any} */ error) => error.code);
      await lesson.setMicrophone(true);
      await lesson.join({ url: urls, token });
      const calls = [lesson.allow("m1", []), lesson.admit("m1"), lesson.remove("m1"), lesson.allow("m1")];
      return [early, ...(await Promise.all(calls.map((call) => call.catch((/** @type {any} */ error) => error.code))))];
    }, { urls: members[2].urls, token: members[2].token }, `${api}/sdk/index.js`);
    assert.deepEqual(refusals, ["not_joined", "forbidden", "forbidden", "forbidden", "invalid"]);
    await Promise.all([ann.shows("when your tutor is here"), ann.isWarm()]);
    await isUnheard(bob, ann);
    const tutor = await Tab.join(browser, api, members[0], [withoutCamera]);
    await until("two voices", () => ann.stats("inbound-rtp", "audio"), (streams) => streams.length === 2);
    assert.ok(await ann.page.$(".tile.large:not(.self)"), "a class shows somebody large");
    await tutor.click("#leave");
    await ann.shows("when your tutor is here");
    await isUnheard(bob, ann);
    await closeWithoutErrors([tutor, ann, bob]);
  });

  await t.test("an observer is announced and writes only to tutors, and the room keeps its hours", async () => {
    const { id, members } = await cluster.room({}, {});
    await cluster.api("PUT", `rooms/${id}/members/m1`, { name: MARKUP, role: "observer" });
    await cluster.api("PATCH", `rooms/${id}/members/m0`, { may_publish: ["camera", "microphone"] });
    await cluster.api("PUT", `rooms/${id}`, { opens: "2099-03-02T12:00:00Z", needs_tutor: true });
    const early = await Tab.join(browser, api, members[0]);
    await early.shows(/hasn't opened yet\s+You can join from .*2099/);
    await closeWithoutErrors([early]);
    await cluster.api("PUT", `rooms/${id}`, { opens: null });

    const [tutor, observer] = [await Tab.join(browser, api, members[0]), await Tab.join(browser, api, members[1])];
    await Promise.all([observer.plays(1), observer.shows("Nobody can see or hear you"), tutor.shows(`Watching: \u2068${MARKUP}`)]);
    for (const tab of [tutor, observer]) assert.equal((await tab.page.$$("#grid .tile")).length, 1);
    assert.deepEqual(await tutor.stats("inbound-rtp", "audio"), []);
    for (const tab of [tutor, observer]) await tab.click("#open-chat");
    await observer.page.keyboard.type("She is tired\n");
    await tutor.shows(/She is tired\s+Only tutors can see this/);
    await cluster.api("PUT", `rooms/${id}/members/m0`, { role: "student" });
    await until("the tutor's badge to go", () => observer.page.$eval("#grid .badge", (badge) => badge.textContent), (text) => !text);
    await observer.page.keyboard.type("Anyone?\n");
    await observer.shows(/Anyone\?\s+No tutor was here/);
    const operator = await Tab.open(browser, `${api}/operator#room=${id}`);
    await operator.page.locator("#key").fill(cluster.info.read_only_key);
    await operator.click("#sign-in button");
    await operator.shows(/Rules: needs a tutor[^]*may publish microphone and camera[^]*observer/);
    await operator.page.$eval("#people bdi", (name) => getSelection()?.selectAllChildren(name));
    await operator.shows("stand still while text is selected");
    assert.equal(await operator.page.evaluate(() => String(getSelection())), "m0");

    await cluster.api("PUT", `rooms/${id}`, { closes: new Date(Date.now() + 120_000) });
    await tutor.shows("The lesson ends at");
    await cluster.api("PUT", `rooms/${id}`, { closes: new Date(Date.now() + 1000) });
    await Promise.all([tutor, observer].map((tab) => tab.shows("This lesson has ended")));
    const late = await Tab.join(browser, api, members[0]);
    await late.shows("This lesson has ended");
    await closeWithoutErrors([tutor, observer, operator, late]);
  });
});

test("the large tile follows a speaker, but no cough and no interruption", () => {
  /** @type {any[]} */
  const people = [{ name: "ann" }, { name: "bob" }, { name: "tom", role: "tutor" }];
  const speaker = new Speaker();
  const shown = ["", "ann", "", "bob", "bob", "ann bob", "ann bob", "ann bob", "ann", ""].map((speaking, second) => {
    for (const person of people) person.speaking = speaking.includes(person.name);
    return speaker.choose(people, 1000 * second)?.name;
  });
  assert.equal(shown.join(" "), "tom tom tom tom bob bob bob bob ann ann");
  assert.equal(speaker.choose(people.slice(1), 10_000)?.name, "tom");
  people[0] = { name: "aide", role: "assistant", speaking: true };
  assert.deepEqual([20_000, 30_000].map((now) => speaker.choose(people, now)?.name), ["tom", "tom"]);
});
