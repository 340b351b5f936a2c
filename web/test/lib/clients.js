// Members on each platform that the SDK has an entry for, behind one interface.

import { fork } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { build } from "vite";
import { likeReactNative } from "../clients/like-react-native.js";
import { voice } from "../clients/voice.js";
import { installApplication, pack, serve } from "./application.js";
import { scratch, tether, until, WEB } from "./support.js";
import { Tab } from "./tab.js";

/** @import { TestContext } from "node:test" */
/** @import { Browser } from "puppeteer-core" */
/** @import { Member } from "./cluster.js" */
/** @typedef {Awaited<ReturnType<import("../clients/probe.js").Probe["read"]>>} Reading */
/**
 * @typedef {object} Client
 * @property {string} id
 * @property {(target: "lesson" | "probe", name: string, ...args: unknown[]) => Promise<any>} call
 * @property {(since?: number) => Promise<Reading>} read
 * @property {Tab} [tab]
 */

/** The argument that gives Chromium a microphone that never pauses. */
export function speaking() {
  const [path, samples] = [join(scratch, "voice.wav"), Buffer.from(voice().buffer)];
  const head = Buffer.from("RIFF....WAVEfmt \x10\0\0\0\x01\0\x01\0\x80\xbb\0\0\0\x77\x01\0\x02\0\x10\0data....", "latin1");
  head.writeUInt32LE(samples.length + 36, 4);
  head.writeUInt32LE(samples.length, 40);
  writeFileSync(path, Buffer.concat([head, samples]));
  return `--use-file-for-fake-audio-capture=${path}`;
}

/**
 * @param {string} id
 * @param {Client["call"]} call
 * @returns {Client}
 */
const clientOf = (id, call) => ({ id, call, read: (since = 0) => call("probe", "read", since) });

/** @type {(id: string, tab: Tab) => Client} */
const inTab = (id, tab) => ({
  tab,
  ...clientOf(id, (...call) => tab.page.evaluate((target, name, ...args) => Reflect.get(window, target)[name](...args), ...call)),
});

/**
 * @param {TestContext} t
 * @param {Browser} browser
 * @param {Member} member
 * @param {boolean} [native] with only what React Native has
 */
export async function pageClient(t, browser, { id, urls, token }, native = false) {
  const origin = await serve(t, WEB);
  const tab = await Tab.open(browser, `${origin}/empty.html`, undefined, native ? [likeReactNative] : []);
  await tab.page.setViewport({ width: 660, height: 380 });
  await tab.page.evaluate(async (path, ...args) => (await import(path)).enter(...args), `${origin}/test/clients/page.js`, { url: urls, token }, native);
  return inTab(id, tab);
}

/**
 * @param {TestContext} t
 * @param {Member} member
 * @param {boolean} [aesCM]
 */
export async function nodeClient(t, { id, urls, token }, aesCM) {
  const execArgv = globalThis.WebSocket ? [] : ["--experimental-websocket", "--no-warnings"];
  const child = tether(fork(join(WEB, "test/clients/node.js"), aesCM === undefined ? [] : [String(aesCM)], { execArgv }));
  t.after(() => child.kill("SIGKILL"));
  const exited = once(child, "exit").then(([code, signal]) => [{ error: `it exited with ${code ?? signal}` }]);
  async function reply() {
    const [{ value, error }] = await Promise.race([once(child, "message"), exited]);
    if (error) throw new Error(error);
    return value;
  }
  let last = reply();
  const client = clientOf(id, (target, name, ...args) => (last = last.catch(() => {}).then(() => (child.send([target, name, args]), reply()))));
  await client.call("lesson", "join", { url: urls, token });
  return client;
}

/**
 * Installs the packed SDK, and has Vite build the React page. React's build for development mounts each component twice.
 * @param {TestContext} t
 * @returns {Promise<string>} its URL
 */
export async function buildReactPage(t) {
  const root = await installApplication(await pack());
  await build({ root, logLevel: "error", define: { "process.env.NODE_ENV": '"development"' }, build: { rolldownOptions: { input: join(root, "react.html") } } });
  return `${await serve(t, join(root, "dist"))}/react.html`;
}

/**
 * @param {TestContext} t
 * @param {Browser} browser
 * @param {Member} member
 * @param {string} url of the page
 */
export async function reactClient(t, browser, { id, urls, token }, url) {
  const tab = await Tab.open(browser, url);
  await tab.page.setViewport({ width: 700, height: 1300 });
  await until("its own picture, before it has a token", () => tab.page.evaluate(() => document.querySelector("video")?.videoWidth));
  await tab.page.evaluate(async (path, ticket) => {
    const { probe } = Object.assign(window, { probe: new (await import(path)).Probe(Reflect.get(window, "lesson")) });
    const watched = new WeakSet();
    new MutationObserver(() => {
      for (const video of document.querySelectorAll("figure video")) if (!watched.has(video) && watched.add(video)) probe.watch(video.parentElement?.id, video);
    }).observe(document.body, { childList: true, subtree: true });
    Reflect.get(window, "enter")(ticket);
  }, `${await serve(t, WEB)}/test/clients/probe.js`, { url: urls, token });
  await tab.shows(/^connected/);
  return inTab(id, tab);
}

/**
 * A count of the statistics, over a reading's streams of one kind.
 * @param {Reading} reading
 * @param {string} field
 */
export function total({ stats }, field, kind = "audio", type = "inbound-rtp") {
  return stats.reduce((sum, one) => sum + (one.type === type && one.kind === kind ? Number(one[field] ?? 0) : 0), 0);
}
