// Measures real Chromium through the emulated links. docs/performance.md has the figures.
//
//   npm run measure -- [links] [uplink] [hidden] [--seconds 60] [--seed 1] [--runs 1] [--only mobile15]

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { chromium, firefox } from "./lib/browser.js";
import { Cluster } from "./lib/cluster.js";
import { classOf } from "./lib/fixtures.js";
import { build, run, scratch, sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Link } from "./lib/cluster.js" */
/** @import { Stats } from "./lib/tab.js" */

const WARM_UP_MS = 5000;
const PUBLISHER_FLOOR_KBPS = 1200;

/** The rows of scenarios/lossy.yaml. @type {Record<string, Link>} */
const LINKS = {
  wifi2_both: { name: "wifi2" },
  wifi8_down: { name: "wifi8", sparePublished: true },
  wifi8_both: { name: "wifi8" },
  mobile15_down: { name: "mobile15", sparePublished: true },
  mobile15_both: { name: "mobile15" },
};

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    seconds: { type: "string", default: "60" },
    seed: { type: "string", default: "1" },
    runs: { type: "string", default: "1" },
    only: { type: "string", default: "" },
  },
});
const [seconds, seed, runs] = [values.seconds, values.seed, values.runs].map(Number);
const round = (/** @type {number} */ value, digits = 0) => Number(value.toFixed(digits));

/**
 * @param {boolean} met
 * @param {string} target
 */
function expect(met, target) {
  if (met) return;
  console.error(`MISSED: ${target}`);
  process.exitCode = 1;
}

/**
 * Gives a measurement a fresh cluster and browser.
 * @template T
 * @param {number} firstSeed
 * @param {(cluster: Cluster, pair: (a: Link, b: Link) => ReturnType<typeof joinPair>) => Promise<T>} measure
 */
async function onFreshCluster(firstSeed, measure) {
  const cluster = await Cluster.start({ seed: firstSeed * 1000 });
  /** @type {import("puppeteer-core").Browser[]} */
  const browsers = [];
  try {
    return await measure(cluster, async (a, b) => {
      const browser = await chromium({ busyWidth: 640 });
      browsers.push(browser);
      return joinPair(browser, cluster, a, b);
    });
  } finally {
    await Promise.all([cluster.stop(), ...browsers.map((browser) => browser.close())]);
  }
}

/**
 * @param {import("puppeteer-core").Browser} browser
 * @param {Cluster} cluster
 * @param {Link[]} links
 */
async function joinPair(browser, cluster, ...links) {
  const room = await cluster.room(...links.map((link) => ({ link })));
  const tabs = await classOf(browser, cluster, room.members);
  for (const tab of tabs) await tab.page.setViewport({ width: 1100, height: 640 }); // for large tiles
  await sleep(WARM_UP_MS);
  return { ...room, tabs };
}

/**
 * Lets the tabs run, and returns a function that gives each counter's gain, summed over them.
 * @param {Tab[]} tabs
 * @param {number} duration in seconds
 */
async function count(tabs, duration) {
  const read = async () => (await Promise.all(tabs.map(async (tab) => [
    ...(await tab.stats("inbound-rtp", "video")), ...(await tab.stats("inbound-rtp", "audio")),
    ...(await tab.stats("outbound-rtp", "video")),
  ]))).flat();
  const before = await read();
  await sleep(duration * 1000);
  const after = await read();
  expect(before.every(({ ssrc }) => after.some((stats) => stats.ssrc === ssrc)), "no reconnect while measuring");
  const total = (/** @type {Stats[]} */ all, /** @type {string} */ path) => {
    const [type, kind, field] = path.split(".");
    return all.reduce((sum, stats) => sum + (stats.type === `${type}bound-rtp` && stats.kind === kind ? (stats[field] ?? 0) : 0), 0);
  };
  return (/** @type {string} */ path) => total(after, path) - total(before, path);
}

/** The video payload sent, resends apart. @param {(path: string) => number} gain */
const sentKilobits = (gain) => (gain("out.video.bytesSent") - gain("out.video.retransmittedBytesSent")) / 125;

async function links() {
  const rows = Object.entries(LINKS).filter(([name]) => name.includes(values.only));
  const measured = await onFreshCluster(seed, (_, pair) => Promise.all(rows.map(async ([, link]) => {
    const pairs = await Promise.all(Array.from({ length: runs }, () => pair(link, link)));
    return count(pairs.flatMap(({ tabs }) => tabs), seconds);
  })));
  const report = join(scratch, "lossy.json");
  await writeFile(report, "");
  await run(await build("../cmd/brightrelay"), ["sim", "lossy", "--json", report]).catch(() => {}); // a missed bound is not ours to judge
  const standins = JSON.parse(await readFile(report, "utf8")).rooms;

  const streamSeconds = 2 * runs * seconds;
  const table = rows.map(([name], i) => {
    const gain = measured[i];
    const kbps = round(sentKilobits(gain) / streamSeconds);
    expect(kbps >= PUBLISHER_FLOOR_KBPS, `a publisher on ${name} keeps ${PUBLISHER_FLOOR_KBPS} kbit/s`);
    return [name, {
      "sent kbit/s": kbps,
      "sent fps": round(gain("out.video.framesSent") / streamSeconds, 1),
      "undecoded %": round(100 - (100 * gain("in.video.framesDecoded")) / gain("out.video.framesSent"), 2),
      "(late %)": round(100 * standins[name].late_frames, 2),
      "frozen %": round((100 * gain("in.video.totalFreezesDuration")) / streamSeconds, 2),
      "(frozen %)": round(100 * standins[name].frozen_on_screen, 2),
      "keyframes/min": round((60 * gain("out.video.keyFramesEncoded")) / streamSeconds, 1),
      "(keyframes)": round(standins[name].keyframes_made_per_min, 1),
      "concealed %": round((100 * gain("in.audio.concealedSamples")) / gain("in.audio.totalSamplesReceived"), 2),
      "(late audio %)": round(100 * standins[name].late_audio, 2),
      "video buffer ms": round((1000 * gain("in.video.jitterBufferDelay")) / gain("in.video.jitterBufferEmittedCount")),
      "audio buffer ms": round((1000 * gain("in.audio.jitterBufferDelay")) / gain("in.audio.jitterBufferEmittedCount")),
      PLIs: gain("in.video.pliCount"),
    }];
  });
  console.log("Chromium, with the stand-ins of `sim lossy` in brackets");
  console.table(Object.fromEntries(table));
}

async function uplink() {
  const steps = [4_000_000, 800_000, 4_000_000];
  const window = 4;
  await onFreshCluster(seed, (_, pair) => Promise.all(["clean", "mobile15"].map(async (name) => {
    const { members, tabs } = await pair({ name }, { name: "clean" });
    for (const upBps of steps) {
      await members[0].setLink({ name, upBps });
      const rates = [];
      for (let t = 0; t < seconds / steps.length; t += window) {
        const [sent, seen] = await Promise.all(tabs.map((tab) => count([tab], window)));
        rates.push({ kbps: round(sentKilobits(sent) / window), fps: round(seen("in.video.framesDecoded") / window) });
      }
      console.log(`${name} with ${upBps / 1000} kbit/s up, each ${window} s:`, rates.map(({ kbps, fps }) => `${kbps} kbit/s ${fps} fps`).join(", "));
      const settled = rates[rates.length - 1].kbps;
      expect(settled * 1000 < upBps && settled >= Math.min(PUBLISHER_FLOOR_KBPS, upBps / 3000), `a publisher on ${name} follows ${upBps / 1000} kbit/s`);
    }
  })));
}

/**
 * Runs in a page, and joins. The tutor sends a camera, which the others show large.
 * @param {{urls: string[], token: string, id: string}} member
 */
async function watchTutor({ urls, token, id }) {
  /** @type {import("../sdk/index.js").Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  lesson.on("joined", ({ id, video, tracks }) => {
    if (id !== "m0") return;
    document.body.append(video);
    Object.assign(window, { camera: tracks.camera }).camera.view("large");
  });
  await lesson.setCamera(id === "m0");
  await lesson.join({ url: urls, token });
}

/** Firefox hides a camera for over half a cycle of its numbers. A third member watches it, or it would send nothing. */
async function hidden() {
  const [PACKETS, BACK_WITHIN_S, MOVING_FOR_S, LEAST_FRAMES] = [34_000, 3, 17, 300];
  const [cluster, chrome, fox] = await Promise.all([Cluster.start(), chromium({ busyWidth: 480 }), firefox()]);
  try {
    const { members } = await cluster.room({}, {}, {});
    const [tutor, , student] = await Promise.all(members.map(async ({ urls, token, id }, i) => {
      const tab = await Tab.open(i === 2 ? fox : chrome, cluster.info.api);
      await tab.page.evaluate(watchTutor, { urls, token, id });
      return tab;
    }));
    const view = (/** @type {string} */ size) => student.page.evaluate((size) => Reflect.get(window, "camera").view(size), size);
    const sent = async () => Math.max(...(await tutor.stats("outbound-rtp", "video")).map((stats) => stats.packetsSent - stats.retransmittedPacketsSent));
    await until("a picture", () => student.stats("inbound-rtp", "video"), (all) => all.some(({ framesDecoded }) => framesDecoded > 50));
    await view("off");
    const enough = (await sent()) + PACKETS;
    await until(`${PACKETS} packets`, sent, (packets) => packets >= enough, 600_000);
    await view("large");
    await sleep(BACK_WITHIN_S * 1000);
    const frames = (await count([student], MOVING_FOR_S))("in.video.framesDecoded");
    console.log(`Firefox decoded ${frames} frames in ${MOVING_FOR_S} s, from ${BACK_WITHIN_S} s after it showed the camera again`);
    expect(frames > LEAST_FRAMES, "a camera that was hidden for long moves again");
  } finally {
    await Promise.all([cluster.stop(), chrome.close(), fox.close()]);
  }
}

/** @type {Record<string, () => Promise<void>>} */
const measurements = { links, uplink, hidden };
for (const name of positionals.length > 0 ? positionals : Object.keys(measurements)) {
  if (!measurements[name]) throw new Error(`choose among ${Object.keys(measurements).join(", ")}, not ${name}`);
  await measurements[name]();
}
