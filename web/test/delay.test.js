// A connection that serves again does not bring back the delay of its last epoch.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Lesson } from "../sdk/index.js" */

/** The buffer with which sound starts after a move. A new connection's is 80 ms, whatever a busy machine makes of it later. */
const LONGEST_BUFFER_MS = 400;
/** How late the sound comes in the first epoch, and what listeners then buffer at least. */
const [LATE_MS, GROWN_BUFFER_MS] = [1500, 1000];
/** A room on three relays is back on its first by then. */
const MOST_MOVES = 3;

/**
 * Runs in a page. Its worker then passes late sound on, as Firefox's does on TURN. If it caught up no buffer would grow,
 * and if it withheld that sound, one would grow only on a machine that never stalls.
 */
function passLateSound() {
  Reflect.deleteProperty(RTCRtpReceiver.prototype, "createEncodedStreams");
  window.RTCRtpScriptTransform = new Proxy(RTCRtpScriptTransform, {
    construct(Transform, [worker, options, ports]) {
      if (!options?.sound) return new Transform(worker, options, ports);
      const { port1, port2 } = new MessageChannel();
      port1.postMessage(true); // as keepStaleSound does
      return new Transform(worker, { ...options, sound: port2 }, [port2]);
    },
  });
}

/**
 * Runs in a page, and joins.
 * @param {{urls: string[], token: string}} member
 */
async function join({ urls, token }) {
  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 320, height: 180, frameRate: 10 } });
  const [microphone] = stream.getAudioTracks();
  await Promise.all([lesson.setMicrophone(microphone), lesson.setCamera(stream.getVideoTracks()[0])]);
  lesson.on("joined", ({ video }) => document.body.prepend(video));
  await lesson.join({ url: urls, token });

  const inUse = () => /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections"))
    .find((one) => one.signalingState !== "closed" && one.getSenders()[0]?.track === microphone);
  /** The connection on which the sound was made late. @type {RTCPeerConnection | undefined} */
  let late;
  const sleep = (/** @type {number} */ ms) => new Promise((resolve) => setTimeout(resolve, ms));
  /** @type {(report: RTCStatsReport | Record<string, any>[] | undefined, kind: string, field: string) => number} */
  const received = (report, kind, field) => [...(report?.values() ?? [])]
    .reduce((sum, one) => sum + (one.type === "inbound-rtp" && one.kind === kind ? (one[field] ?? 0) : 0), 0);

  /** What the browser has meant to buffer, each time that it has played more sound. @type {{relay?: string, ms: number}[]} */
  let buffers = [];
  (async () => {
    for (let last; ; await sleep(50)) {
      const [relay, report] = [lesson.relay, await lesson.getStats()];
      const now = { relay, played: received(report, "audio", "jitterBufferEmittedCount"), meant: received(report, "audio", "jitterBufferTargetDelay") };
      if (last && last.relay === relay && now.played > last.played) buffers.push({ relay, ms: Math.round((1000 * (now.meant - last.meant)) / (now.played - last.played)) });
      last = now;
    }
  })();

  Object.assign(window, { remote: {
    /**
     * A sender's clock stops while it has no track, which listeners take for a delay of the network.
     * @param {number} ms
     */
    async fallBehind(ms) {
      [late, buffers] = [inUse(), []];
      const sender = late?.getSenders()[0];
      await sender?.replaceTrack(null);
      await sleep(ms);
      if (late?.signalingState !== "closed" && !sender?.track) await sender?.replaceTrack(microphone);
      await sleep(ms);
      return late && late === inUse() ? Math.max(0, ...buffers.map(({ ms }) => ms)) : 0;
    },
    mark: () => void (buffers = []),
    firstBufferAfter: (/** @type {string} */ left) => buffers.find(({ relay }) => relay !== left),
    servesAgain: () => late === inUse(),
  } });
}

test("a lesson whose sound was late moves away, and back", async (t) => {
  const [cluster, ...browsers] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);
  const { id, members } = await cluster.room({}, {});
  const tabs = await Promise.all(browsers.map(async (browser, i) => {
    const tab = await Tab.open(browser, `${cluster.info.api}/operator`); // it only lends its origin
    await tab.page.evaluate(passLateSound);
    await tab.page.evaluate(join, { urls: members[i].urls, token: members[i].token });
    return tab;
  }));
  /** @type {(name: string, argument?: unknown) => Promise<any[]>} */
  const ask = (name, argument) => Promise.all(tabs.map((tab) => tab.page.evaluate((name, argument) => Reflect.get(window, "remote")[name](argument), name, argument)));

  /** @returns {Promise<string>} the next owner */
  async function move() {
    const owner = await cluster.node(id, "owner");
    await ask("mark");
    process.kill(owner.pid, "SIGSTOP");
    const starts = await until("sound from the next relay", () => ask("firstBufferAfter", owner.id), (all) => all.every(Boolean))
      .finally(() => process.kill(owner.pid, "SIGCONT"));
    const told = `sound starts with ${starts.map(({ relay, ms }) => `${ms} ms on ${relay}`).join(" and ")}`;
    t.diagnostic(told);
    assert.ok(starts.every(({ ms }) => ms <= LONGEST_BUFFER_MS), told);
    return starts[0].relay;
  }

  await Promise.all(tabs.flatMap((tab) => [tab.plays(1), tab.isWarm()]));
  await until("the buffers to grow", () => ask("fallBehind", LATE_MS), (all) => Math.min(...all) >= GROWN_BUFFER_MS);
  const first = await cluster.node(id, "owner");
  let owner = await move();
  for (let moves = 1; moves < MOST_MOVES && owner !== first.id; moves++) owner = await move();
  assert.deepEqual(await ask("servesAgain"), [true, true], "the late connections serve again");
  await Promise.all(tabs.map((tab) => tab.plays(1)));
  await closeWithoutErrors(tabs);
});
