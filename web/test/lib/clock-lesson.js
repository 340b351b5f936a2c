// Lessons of the page in clock-page.js, and what tests wait for in them.

import { chromium } from "./browser.js";
import { join, watchFrameCallbacks } from "./clock-page.js";
import { browserFor, clusterFor } from "./fixtures.js";
import { likeSafari } from "./like-safari.js";
import { withoutChannel } from "./sockets.js";
import { sleep, until } from "./support.js";
import { Tab } from "./tab.js";

/** @import { Browser } from "puppeteer-core" */
/** @import { Options, Shown } from "./clock-page.js" */
/** @import { Member } from "./cluster.js" */

export const [clean, lossy] = [{ name: "clean" }, { name: "wifi8" }];
export const [LARGE, SMALL] = [270, 180];
/** Longer than any picture takes. */
export const STALL_MS = 1000;

/** @type {(tab: Tab, name: string, ...args: unknown[]) => Promise<any>} */
export const call = (tab, name, ...args) => tab.page.evaluate((name, args) => Reflect.get(window, "remote")[name](...args), name, args);
/** @type {(tab: Tab, name: string, wanted: unknown) => Promise<unknown>} */
export const becomes = (tab, name, wanted) => until(`${name} to be ${wanted}`, () => call(tab, name), (value) => value === wanted);

/** @param {Shown[]} shown */
export const stepsBack = (shown) => shown.flatMap(({ captured }, i) => (captured < shown[i - 1]?.captured ? [shown.slice(Math.max(0, i - 3), i + 2)] : []));

/**
 * Waits until a tab shows five frames of one size, and adds all that it has shown to a list.
 * @param {Tab} tab
 * @param {Shown[]} shown
 * @param {number} lines
 */
export function showsLines(tab, shown, lines) {
  const from = shown.length;
  return until(`frames of ${lines} lines`, async () => {
    shown.push(...(await call(tab, "shown")));
    return shown.slice(from).slice(-5);
  }, (last) => last.length === 5 && last.every((frame) => frame.lines === lines));
}

/** What a page is told of its machine, so that its camera has a codec. */
export const CORES = { VP8: 2, AV1: 8 };
/** @type {(tab: Tab, codec: string) => Promise<unknown>} */
export const plays = (tab, codec) => until(`a picture in ${codec}`, async () => {
  const [[video], codecs] = [await tab.stats("inbound-rtp", "video"), await tab.stats("codec")];
  return codecs.some(({ id, mimeType }) => id === video?.codecId && mimeType === `video/${codec}`);
});

/**
 * Waits until a camera is sent with a cover, at the rates that are due. In AV1 those go by the large encoder's target,
 * and a machine that stalls holds that down as a thin link does.
 * @param {Tab} tab
 * @param {boolean} mayBeThin
 */
export function sendsCover(tab, mayBeThin) {
  return until("both encodings at their rates", async () => {
    const [sending, videos] = await Promise.all([call(tab, "sending"), tab.stats("outbound-rtp", "video")]);
    return { sending, targets: videos.filter(({ active, frameHeight }) => active && frameHeight === LARGE).map(({ targetBitrate }) => targetBitrate) };
  }, ({ sending, targets }) => sending === "1400,100" || (mayBeThin && sending === "1455,45" && targets.length === 1 && targets[0] < 650_000));
}

/**
 * How much some counters of a tab's streams grow in a second.
 * @param {Tab} tab
 * @param {string} type
 * @param {"audio" | "video"} kind
 * @param {number[]} [ssrcs] only these streams'
 */
export async function growth(tab, type, kind, ssrcs) {
  await sleep(60); // Chromium answers from a cache for 50 ms, which the SDK's own readings fill
  const before = await tab.stats(type, kind);
  await sleep(1000);
  const after = await tab.stats(type, kind);
  const sum = (/** @type {typeof after} */ all, /** @type {string} */ field) =>
    all.filter(({ ssrc }) => ssrcs?.includes(ssrc) ?? true).reduce((total, stats) => total + (stats[field] ?? 0), 0);
  return (/** @type {string} */ field) => sum(after, field) - sum(before, field);
}

/**
 * Waits until a tab hears another. With copies, its packets are large though Opus has a low rate.
 * @param {Tab} listener
 * @param {Tab} speaker
 * @param {boolean} copies
 */
export function hears(listener, speaker, copies) {
  return until(`sound with${copies ? "" : "out"} copies`, async () => {
    const opusBps = await call(speaker, "opusBps");
    const voice = (await speaker.stats("outbound-rtp", "audio")).map(({ ssrc }) => ssrc);
    const grew = await growth(listener, "inbound-rtp", "audio", voice);
    return { opusBps, packets: grew("packetsReceived"), bytes: grew("bytesReceived") / grew("packetsReceived"), energy: grew("totalAudioEnergy") };
  }, ({ opusBps, packets, bytes, energy }) => packets > 25 && energy > 0 && (copies ? opusBps < 40_000 && bytes > 130 : opusBps >= 64_000));
}

/**
 * Starts a cluster and Chromium. All pages that enter share a clock, and no cap by quality hides their cameras' limits.
 * @param {import("node:test").TestContext} t
 */
export async function school(t) {
  const [cluster, chrome] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const room = cluster.room.bind(cluster);
  cluster.room = async (...people) => {
    const made = await room(...people);
    await cluster.api("PUT", `rooms/${made.id}`, { video: "best" });
    return made;
  };
  const epoch = Date.now();
  /** @type {(browser: Browser, member: Member, options?: Options, cores?: number) => Promise<Tab>} */
  async function enter(browser, { urls, token }, options, cores) {
    const tab = await Tab.open(browser, `${cluster.info.api}/operator`, cores, [watchFrameCallbacks, ...(options?.channel ? [] : [withoutChannel])]); // it only lends its origin, and has made no Lesson
    await tab.page.evaluate(() => document.querySelectorAll("link[rel=stylesheet]").forEach((link) => link.remove()));
    if (options?.safari) await tab.page.evaluate(likeSafari);
    await tab.page.evaluate(join, { urls, token, epoch, ...options });
    return tab;
  }
  return { cluster, chrome, enter };
}
