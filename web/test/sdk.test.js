import assert from "node:assert/strict";
import { test } from "node:test";
import { installApplication, pack, serve } from "./lib/application.js";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Lesson } from "../sdk/index.js" */
/** @import { Member } from "./lib/cluster.js" */

/**
 * Installs the packed SDK into a small application, checks its types, and serves it.
 * @param {import("node:test").TestContext} t
 */
async function serveApplication(t) {
  return `${await serve(t, await installApplication(await pack()))}/index.html`;
}

/**
 * Runs a function in the tab, on its Lesson.
 * @template T
 * @param {Tab} tab
 * @param {(lesson: Lesson) => T} action
 */
async function within(tab, action) {
  return tab.page.evaluate(action, await tab.page.evaluateHandle(() => /** @type {Lesson} */ (Reflect.get(window, "lesson"))));
}

test("the packed SDK on another origin", async (t) => {
  const application = await serveApplication(t);
  const cluster = await clusterFor(t);
  const browser = await browserFor(t, chromium());

  /**
   * @param {Member} member
   * @param {object} [options]
   */
  async function enter({ urls, token }, options) {
    const tab = await Tab.open(browser, application);
    await tab.page.evaluate((all) => Reflect.get(window, "enter")(all), { url: urls, token, ...options });
    return tab;
  }

  const { id, members } = await cluster.room({ name: "Ada" }, { name: "Bo" }, { name: "Cy" });
  await cluster.api("PUT", `rooms/${id}`, { video: "best" }); // or a camera's cap would fall 6 s after its keyframe
  const [ada, bo] = [await enter(members[0]), await enter(members[1])];
  const adaToBo = () => within(bo, ({ people: [{ audioMuted, videoMuted, screen }] }) => ({ audioMuted, videoMuted, screen }));

  await t.test("two people see and hear each other, at capped rates", async () => {
    await Promise.all([ada.plays(1), bo.plays(1), bo.shows("joined Ada"), bo.shows("quality ")]);
    await ada.isWarm();
    const caps = await ada.page.evaluate(() => {
      /** @type {RTCPeerConnection[]} */
      const connections = Reflect.get(window, "connections");
      const open = connections.filter(({ connectionState }) => connectionState === "connected");
      const describe = (/** @type {RTCRtpSender} */ sender) => `${sender.track?.kind ?? "nothing"} ${sender.getParameters().encodings[0].maxBitrate}`;
      return open.map((connection) => connection.getSenders().slice(0, 2).map(describe).join(", ")).sort();
    });
    // Chromium takes 10 kbit/s off the limit of a sender of RED, which leaves Opus its 64.
    const standby = "nothing 74000, nothing 550000"; // ready for a small first keyframe
    assert.deepEqual(caps, ["audio 74000, video 1500000", standby, standby]);
  });

  await t.test("a node serves the same SDK to this origin", async () => {
    const state = await ada.page.evaluate(async (url) => new (await import(url)).Lesson().state, `${cluster.info.api}/sdk/index.js`);
    assert.equal(state, "idle");
  });

  await t.test("a browser without beacons can leave with no open socket", async () => {
    const tab = await enter((await cluster.room({})).members[0]);
    await tab.isWarm();
    const [state, posted] = await within(tab, (lesson) => {
      Reflect.deleteProperty(Navigator.prototype, "sendBeacon");
      let posted = false;
      window.fetch = async (url, options) => {
        posted ||= options?.method === "POST" && String(url).includes("/v1/signal?client=");
        return new Response();
      };
      Object.defineProperty(WebSocket.prototype, "readyState", { value: WebSocket.CLOSED });
      lesson.leave();
      return [lesson.state, posted];
    });
    assert.deepEqual([state, posted], ["ended", true]);
    await tab.page.close();
  });

  await t.test("a page whose only open socket is with the owner posts its leave to the standbys", async () => {
    const port = (/** @type {{url: string}} */ { url }) => new URL(url).port;
    const enterAndLeave = async () => {
      const tab = await enter((await cluster.room({})).members[0]);
      await tab.isWarm();
      const left = await tab.page.evaluate((nodes) => {
        /** @type {Lesson} */
        const lesson = Reflect.get(window, "lesson");
        const owner = nodes.find(({ id }) => id === lesson.relay)?.port;
        /** @type {string[]} */
        const posted = [];
        let isolated = false;
        navigator.sendBeacon = (url) => posted.push(new URL(url).port) > 0;
        WebSocket.prototype.send = (text) => void (isolated ||= String(text).includes('"type":"leave","epoch"'));
        Object.defineProperty(WebSocket.prototype, "readyState", {
          get() {
            return new URL(this.url).port === owner ? WebSocket.OPEN : WebSocket.CONNECTING;
          },
        });
        lesson.leave();
        return { owner, posted, isolated };
      }, cluster.info.nodes.map((node) => ({ id: node.id, port: port(node) })));
      await tab.page.close();
      return left;
    };
    // A stall can cut an owner from the store. A page then names the epoch, and must tell no standby.
    const { owner, posted } = await until("a leave while the owner has the store", enterAndLeave, ({ isolated }) => !isolated, 120_000);
    assert.deepEqual([owner, ...posted].sort(), cluster.info.nodes.map(port).sort());
  });

  await t.test("a page that leaves before its dial is answered posts its leave there", async () => {
    const { members: [{ urls, token }] } = await cluster.room({});
    const tab = await Tab.open(browser, application);
    const { dialled, posted } = await tab.page.evaluate(async (sdk, options) => {
      /** @type {Lesson} */
      const lesson = new (await import(sdk)).Lesson();
      /** @type {string[]} */
      const posted = [];
      navigator.sendBeacon = (url) => posted.push(new URL(url).port) > 0;
      const dialled = await new Promise((resolve) => {
        window.WebSocket = class extends WebSocket {
          constructor(/** @type {string | URL} */ url, /** @type {string | string[] | undefined} */ protocols) {
            super(url, protocols);
            resolve(new URL(url).port);
          }
        };
        lesson.join(options).catch(() => {});
      });
      lesson.leave();
      return { dialled, posted };
    }, `${cluster.info.api}/sdk/index.js`, { url: urls, token });
    assert.ok(posted.includes(dialled), `it dialled ${dialled}, and posted to [${posted}]`);
    await tab.page.close();
  });

  await t.test("a join outlasts its time limit by as long as the browser has worked on an offer", async () => {
    const { members: [{ urls, token }] } = await cluster.room({});
    const tab = await Tab.open(browser, application);
    const states = await tab.page.evaluate(async (sdk, options) => {
      /** @type {Lesson} */
      const lesson = new (await import(sdk)).Lesson();
      const working = new Promise((resolve) => (RTCPeerConnection.prototype.setRemoteDescription = () => new Promise(() => resolve(undefined))));
      const { setTimeout: later } = window;
      let timeUp = () => {};
      /** @type {(call: Function, ms: number, ...args: unknown[]) => unknown} */
      const catchLimit = (call, ms, ...args) => (ms === 20_000 ? (timeUp = () => call(...args)) : later(call, ms, ...args));
      Object.assign(window, { setTimeout: catchLimit });
      lesson.join(options).catch(() => {});
      await working;
      await new Promise((resolve) => later(resolve, 20));
      timeUp();
      const slow = lesson.state;
      lesson.leave();

      /** @type {Lesson} */
      const lost = new (await import(sdk)).Lesson();
      const joining = lost.join(options).catch((error) => error.code);
      timeUp();
      return [slow, await joining];
    }, `${cluster.info.api}/sdk/index.js`, { url: urls, token });
    assert.deepEqual(states, ["connecting", "unreachable"]);
    await tab.close();
  });

  await t.test("muting stops the packets and releases the camera, and unmuting brings them back", async () => {
    const cameraState = await within(ada, async (lesson) => {
      const { camera } = lesson.devices;
      await Promise.all([lesson.setCamera(false), lesson.setMicrophone(false)]);
      return camera?.readyState;
    });
    assert.equal(cameraState, "ended");
    await until("the mutes", adaToBo, ({ audioMuted, videoMuted }) => audioMuted && videoMuted);
    let last = -1;
    await until("silence", () => bo.stats("inbound-rtp", "audio"), ([{ packetsReceived }]) => last === (last = packetsReceived));
    await within(ada, (lesson) => Promise.all([lesson.setCamera(true), lesson.setMicrophone(true)]));
    await bo.plays(1);
  });

  await t.test("a mute overtakes a camera that is still opening", async () => {
    const on = await within(ada, async (lesson) => {
      await Promise.all([lesson.setCamera(false), lesson.setCamera(true), lesson.setCamera(false)]);
      return Boolean(lesson.devices.camera);
    });
    assert.equal(on, false);
  });

  await t.test("another camera takes over", async () => {
    const [wanted, used] = await within(ada, async (lesson) => {
      // The second fake camera gives depth images, which are not encoded.
      const [, , third] = (await navigator.mediaDevices.enumerateDevices()).filter(({ kind }) => kind === "videoinput");
      await lesson.setCamera(third.deviceId);
      await lesson.setCamera(true);
      return [third.label, lesson.devices.camera?.label];
    });
    assert.equal(used, wanted);
    await bo.plays(1);
  });

  await t.test("a screen takes the camera's place in `video`, and gives it back", async () => {
    const sent = (/** @type {Lesson} */ lesson) => /** @type {MediaStream} */ (lesson.me.video.srcObject).getTracks()[0].contentHint;
    await within(ada, (lesson) => lesson.setScreen(true));
    assert.equal(await within(ada, sent), "detail");
    await until("the screen", adaToBo, ({ screen }) => screen);
    await bo.plays(1);
    await within(ada, (lesson) => lesson.setScreen(false));
    assert.equal(await within(ada, sent), "");
    await until("the camera", adaToBo, ({ screen, videoMuted }) => !screen && !videoMuted);
  });

  await t.test("someone held to relay candidates joins through TURN", async () => {
    const cy = await enter(members[2], { forceTurn: true });
    await Promise.all([cy.plays(2), bo.plays(2)]);
    assert.deepEqual(await cy.pathsUsed(), new Set(["relay tcp"]));
    await within(cy, (lesson) => lesson.leave());
    await bo.shows("left Cy");
    await closeWithoutErrors([cy]);
  });

  await t.test("a removed member is told, and cannot come back", async () => {
    await cluster.api("DELETE", `rooms/${id}/members/${members[1].id}`);
    await Promise.all([bo.shows("ended removed"), ada.shows("left Bo")]);
    await assert.rejects(enter(members[1]), /LessonError/);
  });

  await closeWithoutErrors([ada, bo]);
});
