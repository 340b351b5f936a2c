// A track in the page's own elements.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { pageClient } from "./lib/clients.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";

test("a track plays in any number of elements, and the largest decides its size", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { members } = await cluster.room({}, {});
  const tabs = [await pageClient(t, browser, members[0]), await pageClient(t, browser, members[1])].flatMap(({ tab }) => tab ?? []);
  const [sender, viewer] = tabs;
  await until("the other", () => viewer.page.evaluate("lesson.people.length"));
  await viewer.page.evaluate(`
    const [person] = lesson.people, detach = {};
    person.video.remove();
    function attach(id, width, source = "camera") {
      const video = document.getElementById(id) ?? document.body.appendChild(Object.assign(document.createElement("video"), { id, width, height: width * 9 / 16 }));
      detach[id] = person.tracks[source].attach(video);
    }`);
  /** @param {number[]} lines of each element's picture */
  const shows = (...lines) => until(`pictures of ${lines} lines`, () => viewer.page.$$eval("video", (all) => all.map(({ videoHeight }) => videoHeight)), (seen) => String(seen) === String(lines));

  await viewer.page.evaluate('attach("a", 160), attach("b", 160)');
  await shows(180, 180);
  await viewer.page.evaluate('attach("c", 640), attach("c", 640)');
  await shows(360, 360, 360);
  await viewer.page.evaluate("detach.c(), detach.c()");
  await shows(180, 180, 0);

  await sender.page.evaluate(`{
    const pen = Object.assign(document.createElement("canvas"), { width: 200, height: 200 }).getContext("2d");
    setInterval(() => pen.fillRect(0, 0, 9, 9), 100);
    lesson.setScreen(pen.canvas.captureStream().getTracks()[0]);
  }`);
  await viewer.page.evaluate('attach("b", 160, "screen")');
  await shows(180, 200, 0); // an attached camera stays on behind a screen

  await viewer.page.evaluate("detach.a(), detach.b()");
  const frames = async () => String((await viewer.stats("inbound-rtp", "video")).map(({ framesReceived }) => framesReceived));
  /** @type {string[]} */
  const counts = [];
  await until("a second with no video", async () => counts.push(await frames()), () => counts.length > 5 && new Set(counts.slice(-6)).size === 1);

  await assert.rejects(viewer.page.evaluate("person.tracks.camera.attach(null)"), /<video> element/);
  const muted = 'JSON.stringify([(detach.voice = person.tracks.microphone.attach(new Audio()), person.audio.muted), (detach.voice(), person.audio.muted)])';
  assert.equal(await viewer.page.evaluate(muted), "[true,false]", "a voice is played once");
  assert.equal(await viewer.page.evaluate(`person.audio.muted = true, ${muted}`), "[true,true]", "the page's own mute stays");
  await closeWithoutErrors(tabs);
});
