import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { serve } from "./lib/application.js";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { Messenger } from "./lib/messenger.js";
import { until, WEB } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Browser } from "puppeteer-core" */

/** Runs in a page, and lists the tracks that it opens. */
function recordCaptures() {
  const { captures } = Object.assign(window, { captures: /** @type {MediaStreamTrack[]} */ ([]) });
  const { getUserMedia } = MediaDevices.prototype;
  MediaDevices.prototype.getUserMedia = async function (wanted) {
    const stream = await getUserMedia.call(this, wanted);
    captures.push(...stream.getTracks());
    return stream;
  };
}

/** Runs in a page. */
function coverCamera() {
  const open = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (wanted) => {
    if (!wanted?.video) return open(wanted);
    const canvas = document.createElement("canvas");
    setInterval(() => canvas.getContext("2d")?.fillRect(0, 0, canvas.width, canvas.height), 100);
    return canvas.captureStream();
  };
}

/**
 * Runs the classroom's check, and again only if it says that no node could read the room.
 * @param {Tab} tab
 */
function checkInLobby(tab) {
  const run = async () => {
    await tab.click("#open-check");
    const read = () => tab.page.$eval("dialog#check", ({ innerText }) => innerText);
    const result = await until("the check's result", read, (text) => !text.includes("Checking"));
    await tab.click("#check button");
    return result;
  };
  return until("a node that reads the room", run, (text) => !text.includes("The classroom isn't ready"));
}

test("the check before a lesson", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { api } = cluster.info;

  /**
   * @param {Browser} browser
   * @param {{urls: string[], token: string}} member
   */
  async function checkOnce(browser, { urls, token }) {
    const tab = await Tab.open(browser, `${api}/operator`, undefined, [recordCaptures]);
    const result = await tab.page.evaluate(async (module, options) => {
      /** @type {import("../sdk/index.js").CheckResult} */
      const { ok, transport, opens, problems } = await (await import(module)).Lesson.check(options);
      const captures = /** @type {MediaStreamTrack[]} */ (Reflect.get(window, "captures")).map(({ readyState }) => readyState);
      return [ok ? "ok" : "failed", transport, opens?.getUTCFullYear(), ...problems.map(({ code }) => code), ...captures].filter(Boolean).join(" ");
    }, `${api}/sdk/index.js`, { url: urls, token });
    await tab.close();
    return result;
  }

  /** @type {typeof checkOnce} The store may be electing a leader, and the check is then right to say so. */
  const check = (...args) => until("a node that reads the room", () => checkOnce(...args), (seen) => !seen.includes("unavailable"));

  await t.test("it releases the devices, and leaves the room and the member's other device alone", async () => {
    const { id, members: [member] } = await cluster.room({});
    const before = await cluster.api("GET", `rooms/${id}`);
    assert.equal(await check(browser, { ...member, urls: ["http://127.0.0.1:2", api] }), "ok udp ended ended");
    assert.deepEqual(await cluster.api("GET", `rooms/${id}`), before);
    const other = await Messenger.join(browser, cluster, member);
    assert.equal(await check(browser, member), "ok udp ended ended");
    await other.send({ count: 1, perSecond: 1 });
    await closeWithoutErrors([other.tab]);
  });

  await t.test("it says why a token admits nobody, and works before the room opens", async () => {
    const { id, members: [observer, removed] } = await cluster.room({}, {});
    await cluster.api("PUT", `rooms/${id}`, { opens: "2099-06-01T00:00:00Z", members: [{ id: observer.id, role: "observer" }] });
    assert.equal(await check(browser, observer), "ok udp 2099");
    assert.equal(await check(browser, removed), "failed removed ended ended");
    assert.equal(await check(browser, { ...observer, token: observer.token.slice(0, -4) }), "failed bad_token ended ended");
  });

  await t.test("it names what a network blocks", async (t) => {
    const { members: [member] } = await cluster.room({});
    assert.equal(await check(browser, { ...member, urls: ["http://127.0.0.1:2"] }), "failed no_connection ended ended");
    assert.equal(await check(browser, { ...member, urls: [await serve(t, WEB)] }), "failed websocket_blocked ended ended");
    const noUDP = await browserFor(t, firefox({ "media.peerconnection.ice.relay_only": true }));
    assert.equal(await check(noUDP, member), "ok turn turn_only ended ended");
  });

  await t.test("a locked microphone and a black camera are named", async () => {
    const { id, members: [member] } = await cluster.room({});
    await cluster.api("PATCH", `rooms/${id}/members/${member.id}`, { may_publish: ["camera"] });
    const tab = await Tab.lobby(browser, api, member, [coverCamera]);
    assert.match(await checkInLobby(tab), /Your microphone is locked.*\s+Your camera shows only black/);
    await closeWithoutErrors([tab]);
  });

  await t.test("in Firefox, a node that is silent does not pass for a blocked network", async (t) => {
    const silent = createServer((socket) => socket.unref().on("error", () => {})).listen(0, "127.0.0.1").unref();
    await once(silent, "listening");
    const { port } = /** @type {import("node:net").AddressInfo} */ (silent.address());
    const { members: [member] } = await cluster.room({});
    const seen = await check(await browserFor(t, firefox()), { ...member, urls: [`http://127.0.0.1:${port}`, ...member.urls] });
    assert.match(seen, /^\w+ (udp|turn) /);
  });

  await t.test("the classroom shows it in plain words", async (t) => {
    const strict = await browserFor(t, chromium({ allowDevices: false, args: ["--webrtc-ip-handling-policy=disable_non_proxied_udp"] }));
    const tab = await Tab.lobby(strict, api, (await cluster.room({})).members[0]);
    assert.match(await checkInLobby(tab), /Something needs fixing\s+This network blocks UDP, so.*\s+This site may not use your microphone.*\s+This site may not use your camera/);
    await closeWithoutErrors([tab]);
  });
});
