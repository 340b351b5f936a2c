// No element shows a picture that has been withdrawn, or that is someone else's.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { breakSockets, meddleWithSockets, withoutChannel } from "./lib/sockets.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Browser } from "puppeteer-core" */
/** @import { Lesson } from "../sdk/index.js" */
/** @import { Member } from "./lib/cluster.js" */
/** @typedef {"red" | "lime" | "blue"} Colour */

/**
 * Runs in a page, and joins. It notes each colour that the other person's `video` shows.
 * @param {{urls: string[], token: string, camera?: Colour}} options
 */
async function join({ urls, token, camera }) {
  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  const newPen = () => /** @type {CanvasRenderingContext2D} */ (document.createElement("canvas").getContext("2d", { willReadFrequently: true }));
  const reader = newPen();
  const seen = new Set();
  function look() {
    const video = lesson.people.find(({ id }) => id !== "bystander")?.video;
    if (!video?.srcObject || video.readyState < video.HAVE_CURRENT_DATA) return "nothing";
    reader.drawImage(video, 0, 0, 1, 1);
    const pixel = reader.getImageData(0, 0, 1, 1).data;
    return ["red", "lime", "blue"].find((_, channel) => pixel[channel] > 128) ?? "nothing";
  }
  setInterval(() => seen.add(look()), 10);
  const remote = {
    look,
    alone: () => lesson.people.length === 0,
    /** The colours since the last call. */
    seen() {
      const colours = [...seen].filter((colour) => colour !== "nothing");
      seen.clear();
      return colours;
    },
    /** @type {(source: "Camera" | "Screen", colour: Colour, afterMs: number) => Promise<void>} */
    send(source, colour, afterMs) {
      const pen = newPen();
      const stream = pen.canvas.captureStream(0);
      const [track] = stream.getTracks();
      setTimeout(() => setInterval(() => {
        Object.assign(pen, { fillStyle: colour }).fillRect(0, 0, 300, 150);
        /** @type {CanvasCaptureMediaStreamTrack} */ ("requestFrame" in stream ? stream : track).requestFrame(); // Firefox has it on the stream
      }, 100), afterMs);
      return lesson[`set${source}`](track);
    },
    stopTrack: () => lesson.devices.screen?.stop(),
    leave: () => lesson.leave(),
    cameraOff: () => lesson.setCamera(false),
  };
  Object.assign(window, { remote });
  if (camera) await remote.send("Camera", camera, 1500); // after the join and the others' offers
  await lesson.join({ url: urls, token });
}

/** @type {(tab: Tab, name: string, ...args: unknown[]) => Promise<any>} */
const call = (tab, name, ...args) => tab.page.evaluate((name, args) => Reflect.get(window, "remote")[name](...args), name, args);

/** A source is announced this long before its first frame, which leaves time to show an old one. */
const SLOW_START_MS = 500;

test("withdrawn pictures, in Firefox, which keeps a receiver's last one", async (t) => {
  const [cluster, chrome, fox] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  /** @type {(browser: Browser, member: Member) => Promise<Tab>} */
  async function enter(browser, { urls, token }) {
    const tab = await Tab.open(browser, cluster.info.api, undefined, [withoutChannel, meddleWithSockets]);
    await tab.page.evaluate(join, { urls, token });
    return tab;
  }
  const { id, members } = await cluster.room({}, {});
  const [viewer, first] = [await enter(fox, members[0]), await enter(chrome, members[1])];
  const shows = (/** @type {Colour | "nothing"} */ wanted, watcher = viewer) => until(wanted, () => call(watcher, "look"), (colour) => colour === wanted);
  /** @type {(sender: Tab, source: string, colour: Colour, watcher?: Tab, afterMs?: number) => Promise<void>} */
  async function showsOnly(sender, source, colour, watcher = viewer, afterMs = SLOW_START_MS) {
    await call(watcher, "seen");
    await call(sender, "send", source, colour, afterMs);
    await shows(colour, watcher);
    await sleep(50);
    assert.deepEqual(await call(watcher, "seen"), [colour]);
  }

  await t.test("a screen goes when the page stops its track, and does not come back with the next share", async () => {
    for (const colour of /** @type {const} */ (["red", "blue"])) {
      await showsOnly(first, "Screen", colour);
      await call(first, "stopTrack");
      await shows("nothing");
    }
  });

  await t.test("a camera goes when it is switched off", async () => {
    await showsOnly(first, "Camera", "lime");
    await call(first, "cameraOff");
    await shows("nothing");
    await showsOnly(first, "Camera", "red");
  });

  await t.test("a sender in Firefox does not begin with the last picture of its earlier camera or share", async () => {
    for (const [source, off] of [["Camera", "cameraOff"], ["Screen", "stopTrack"]]) {
      for (const colour of /** @type {const} */ (["red", "blue"])) {
        await showsOnly(viewer, source, colour, first, 1500); // it repeats a frame once a second
        await call(viewer, off);
        await shows("nothing", first);
      }
    }
  });

  const tabs = [viewer, first];
  /** @type {(member: string, camera?: Colour) => Promise<Tab>} */
  async function add(member, camera) {
    await cluster.api("PUT", `rooms/${id}/members/${member}`, { role: "student" });
    const { urls, token } = await cluster.api("POST", `rooms/${id}/members/${member}/token`, {});
    const tab = await Tab.open(chrome, cluster.info.api);
    tabs.push(tab);
    await tab.page.evaluate(join, { urls, token, camera });
    return tab;
  }

  await t.test("a newcomer's element never shows the person who had the m-line, even under the same id", async () => {
    for (const [last, colour] of /** @type {const} */ ([[members[1].id, "lime"], ["next", "blue"]])) {
      await cluster.api("DELETE", `rooms/${id}/members/${last}`);
      await until("them to leave", () => call(viewer, "alone"));
      await call(viewer, "seen");
      await add("next", colour);
      await shows(colour);
      await sleep(50);
      assert.deepEqual(await call(viewer, "seen"), [colour]);
    }
  });

  await t.test("nor does an element show whoever got its m-line while the viewer's socket was dead", async () => {
    await breakSockets(viewer, "deaf");
    await call(tabs[tabs.length - 1], "leave");
    // The relay seats members in the room's order.
    await cluster.api("PUT", `rooms/${id}`, { members: [{ id: members[0].id, role: "tutor" }, { id: "bystander" }, { id: "next" }] });
    await call(viewer, "seen");
    const [back] = await Promise.all([add("next"), add("bystander", "red")]);
    await call(back, "send", "Camera", "lime", 5000); // until then their new track has no frame
    await shows("lime");
    assert.ok(!(await call(viewer, "seen")).includes("red"));
  });
  await closeWithoutErrors(tabs);

  await t.test("with the control channel too, a picture goes and does not come back", async () => {
    const room = await cluster.room({}, {});
    const [watcher, sender] = [await Tab.open(fox, cluster.info.api), await Tab.open(chrome, cluster.info.api)];
    for (const [i, { urls, token }] of room.members.entries()) await [watcher, sender][i].page.evaluate(join, { urls, token });
    for (const [source, off] of [["Screen", "stopTrack"], ["Camera", "cameraOff"]]) {
      for (const colour of /** @type {const} */ (["red", "blue"])) {
        await showsOnly(sender, source, colour, watcher);
        await call(sender, off);
        await shows("nothing", watcher);
      }
    }
    await closeWithoutErrors([watcher, sender]);
  });
});
