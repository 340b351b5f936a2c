// What real browsers send and receive where a played device cannot show it: wishes.test.js has the rest.

import assert from "node:assert/strict";
import { test } from "node:test";
import { likeReactNative } from "./clients/like-react-native.js";
import { serve } from "./lib/application.js";
import { chromium, firefox } from "./lib/browser.js";
import { buildReactPage } from "./lib/clients.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { sleep, until, WEB } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** A page dates a press by the relay's time, and so too early by however long a stall held up the word of that time. */
const CLOCK_ERROR_MS = 5000;

/**
 * Runs in a page, and joins. `colours` gets what each picture that is shown is of. A canvas is twice as wide as high, as no camera's picture is.
 * @param {{urls: string[], token: string}} ticket
 */
async function join({ urls, token }) {
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  const [colours, eye] = [new Set(), document.createElement("canvas").getContext("2d")];
  lesson.on("joined", (/** @type {{video: HTMLVideoElement}} */ { video }) => {
    document.body.prepend(video);
    video.requestVideoFrameCallback(function look() {
      video.requestVideoFrameCallback(look);
      let frame; // one for both size and colour, as the element may go on to the next picture between two readings
      try {
        frame = new VideoFrame(video);
      } catch {
        return; // it has been emptied since
      }
      eye?.drawImage(frame, 0, 0, 1, 1);
      const [red, green, blue] = eye?.getImageData(0, 0, 1, 1).data ?? [];
      colours.add(Math.max(red, green, blue) < 40 ? "black" : frame.displayWidth / frame.displayHeight > 1.9 ? "canvas" : "camera");
      frame.close();
    });
  });
  /** A canvas's track, which has no frame before `draw`. @param {string} fillStyle */
  function canvas(fillStyle) {
    const element = document.createElement("canvas");
    const pen = element.getContext("2d");
    return Object.assign(element.captureStream().getTracks()[0], { draw: () => setInterval(() => pen && Object.assign(pen, { fillStyle }).fillRect(0, 0, 300, 150), 66) });
  }
  Object.assign(window, { lesson, colours, canvas });
  await lesson.join({ url: urls, token });
}

/** Runs in a page. How many frames come in 3 s, or null if the page is not on one working connection throughout, whose statistics alone compare. */
async function framesThatCome() {
  const lesson = Reflect.get(window, "lesson");
  let steady = lesson.state === "connected";
  const unlisten = lesson.on("state", () => (steady = false));
  const before = await lesson.getStats();
  await new Promise((later) => setTimeout(later, 3000));
  const after = await lesson.getStats();
  unlisten();
  const frames = (/** @type {RTCStatsReport} */ stats) => [...stats.values()].reduce((sum, { framesReceived = 0 }) => sum + framesReceived, 0);
  return steady && before && after ? frames(after) - frames(before) : null;
}

/** Runs before the classroom. */
function fakeScreen() {
  navigator.mediaDevices.getDisplayMedia = () => navigator.mediaDevices.getUserMedia({ video: { width: 320 }, audio: true });
}

test("switches", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { api } = cluster.info;
  /** @type {(room: string, change: object, member?: string) => Promise<unknown>} */
  const change = (room, body, member = "m1") => cluster.api("PATCH", `rooms/${room}/members/${member}`, body);

  await t.test("Firefox does not repeat the bare picture while an effect has yet to draw", async (t) => {
    const { id, members } = await cluster.room({}, {});
    await change(id, { waiting: true });
    const [viewer, sender] = await Promise.all([browser, await browserFor(t, firefox())].map(async (each, i) => {
      const tab = await Tab.open(each, api);
      await tab.page.evaluate(join, { urls: members[i].urls, token: members[i].token });
      return tab;
    }));
    const colours = async () => /** @type {string[]} */ (await viewer.page.evaluate("[...colours]"));
    await sender.page.evaluate('lesson.on("state", () => (window.stalled = true)), document.body.append(lesson.me.video), lesson.setCamera(true)');
    await until("bare pictures", () => sender.page.evaluate("lesson.me.video.currentTime > 1"));
    await sender.page.evaluate('lesson.setEffect("camera", () => (window.late = canvas("blue")))');
    await change(id, { waiting: false });
    // After a failover the sender is one that never had the camera, and it has nothing to repeat.
    const moved = () => sender.page.evaluate("window.stalled && connections.some((one) => one.getSenders().some(({ track }) => track === late))");
    await until("a picture", async () => (await colours()).length > 0 || moved());
    await sender.page.evaluate("late.draw()");
    assert.ok(!(await until("the effect's picture", colours, (seen) => seen.includes("canvas"))).includes("camera"));
    await closeWithoutErrors([viewer, sender]);
  });

  await t.test("after a lock has been lifted, a page that is loaded stays muted until its button is pressed", async () => {
    const { id, members } = await cluster.room({}, {});
    const student = await Tab.lobby(browser, api, members[1]);
    await student.shows(/Mute\s+Stop video/);
    for (const may_publish of [["camera"], ["camera", "microphone"]]) await change(id, { may_publish });
    for (const asNewTab of [false, true]) {
      if (asNewTab) await student.page.evaluate(() => addEventListener("pagehide", () => sessionStorage.clear()));
      await student.page.reload();
      await student.click("#join");
      await student.shows(/may use your microphone again[^]*Unmute\s+Stop video/);
    }
    await sleep(CLOCK_ERROR_MS);
    await student.click("#microphone");
    await student.page.reload();
    await student.click("#join");
    await student.shows(/first one here[^]*\bMute\s+Stop video/);
    await closeWithoutErrors([student]);
  });

  await t.test("so does a browser that has never shown the classroom, or in which only someone else has pressed it", async () => {
    const { id, members } = await cluster.room({}, {});
    for (const may_publish of [["camera"], ["camera", "microphone"]]) await change(id, { may_publish });
    const student = await Tab.join(browser, api, members[1]);
    const staysOff = /may use your microphone again[^]*Unmute\s+Stop video/;
    await student.shows(staysOff);
    const link = student.page.url();
    await closeWithoutErrors([student]);

    const shared = await Tab.lobby(browser, api, members[0]);
    await sleep(CLOCK_ERROR_MS);
    for (const shown of [/Unmute/, /\bMute/]) await shared.click("#microphone").then(() => shared.shows(shown));
    await shared.page.goto("about:blank");
    await shared.page.goto(link);
    await shared.click("#join");
    await shared.shows(staysOff);
    await closeWithoutErrors([shared]);
  });

  await t.test("a lock of the microphone silences a shared screen, and nobody shares or ends the lesson while they wait", async () => {
    const { id, members } = await cluster.room({}, {});
    const [tutor, student] = await Promise.all(members.map((member) => Tab.join(browser, api, member, [fakeScreen])));
    const heard = (/** @type {number} */ count) => until(`${count} sounds`, () => tutor.page.evaluate(() => [...Reflect.get(window, "elements")]
      .filter(({ srcObject }) => srcObject?.getAudioTracks()[0]?.enabled).length), (sounds) => sounds === count);
    await tutor.plays(1);
    await student.click("#screen");
    await heard(2);
    await change(id, { may_publish: ["camera", "screen"] });
    await Promise.all([heard(0), student.shows(/without its sound[^]*Stop sharing/)]);
    for (const member of ["m0", "m1"]) await change(id, { waiting: true }, member);
    await Promise.all([tutor.shows("waiting room"), student.shows("waiting room")]);
    assert.deepEqual([await student.page.$("#screen:enabled"), await tutor.page.$("#end-lesson:not([hidden])")], [null, null]);
    await closeWithoutErrors([tutor, student]);
  });

  await t.test("a React page gets no video that it does not show", async (t) => {
    const { members } = await cluster.room({}, {});
    const [sender, viewer] = [await Tab.open(browser, api), await Tab.open(browser, await buildReactPage(t))];
    await sender.page.evaluate(join, { urls: members[0].urls, token: members[0].token });
    await until("the page", () => viewer.page.evaluate("Boolean(window.enter)"));
    await viewer.page.evaluate((ticket) => Reflect.get(window, "enter")(ticket), { url: members[1].urls, token: members[1].token });
    await viewer.shows(/^connected/);
    await sender.page.evaluate('window.board = canvas("red"), board.draw(), lesson.setScreen(board)'); // the page has a <Video> only for cameras
    await until("the share", () => viewer.page.evaluate("lesson.people[0]?.screen"));
    await until("the screen to stop coming", () => viewer.page.evaluate(framesThatCome), (frames) => frames === 0);
    await until("the screen to come when it is asked for", async () => {
      await viewer.page.evaluate('lesson.people[0]?.tracks.screen.view("large")');
      return viewer.page.evaluate(framesThatCome);
    }, (frames) => Number(frames) > 0);
    await closeWithoutErrors([sender, viewer]);
  });

  await t.test("React Native releases a device only after the stream that shows it", async (t) => {
    const origin = await serve(t, WEB);
    const app = await Tab.open(browser, `${origin}/empty.html`, undefined, [likeReactNative]);
    await app.page.evaluate(async (entry) => {
      const lesson = new (await import(entry)).Lesson();
      for (const on of [true, false, true]) await Promise.all([lesson.setCamera(on), lesson.setMicrophone(on)]);
      lesson.leave();
      await new Promise((later) => setTimeout(later));
    }, `${origin}/sdk/native/index.js`);
    await closeWithoutErrors([app]);
  });
});
