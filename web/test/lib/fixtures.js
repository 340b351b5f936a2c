import assert from "node:assert/strict";
import { Cluster } from "./cluster.js";
import { Tab } from "./tab.js";

/** @import { TestContext } from "node:test" */
/** @import { Browser } from "puppeteer-core" */
/** @import { Member } from "./cluster.js" */

/**
 * @param {TestContext} t
 * @param {string[]} args for `brightrelay dev`
 */
export function clusterFor(t, ...args) {
  const starting = Cluster.start({ args });
  // A test that fails while this starts must still end it, or it never exits.
  t.after(() => starting.then((cluster) => cluster.stop(), () => {}));
  return starting;
}

/**
 * @param {TestContext} t
 * @param {Promise<Browser>} launching
 */
export function browserFor(t, launching) {
  t.after(() => launching.then((browser) => browser.close(), () => {}));
  return launching;
}

/**
 * Joins each member in a classroom tab, and waits until all see and hear each other.
 * @param {Browser} browser
 * @param {Cluster} cluster
 * @param {Member[]} members
 */
export async function classOf(browser, cluster, members) {
  const tabs = [];
  for (const member of members) tabs.push(await Tab.join(browser, cluster.info.api, member));
  await Promise.all(tabs.map((tab) => tab.plays(members.length - 1)));
  return tabs;
}

/**
 * Signals a room's owner once all tabs are warm, and waits for their pictures from the next relay.
 * @param {{cluster: Cluster, id: string, tabs: Tab[]}} room
 * @param {NodeJS.Signals} signal a paused relay is woken at the end
 * @returns each tab's time from the signal
 */
export async function failOver({ cluster, id, tabs }, signal) {
  await Promise.all(tabs.map((tab) => tab.isWarm()));
  const { pid } = await cluster.node(id, "owner");
  const pictures = await Promise.all(tabs.map((tab) => tab.watchForNewPictures()));
  const began = Date.now();
  process.kill(pid, signal);
  try {
    return await Promise.all(pictures.map(async (back) => (await back()) - began));
  } finally {
    if (signal === "SIGSTOP") process.kill(pid, "SIGCONT");
  }
}

/** @param {Tab[]} tabs */
export async function closeWithoutErrors(tabs) {
  assert.deepEqual(tabs.flatMap((tab) => tab.errors), []);
  await Promise.all(tabs.map((tab) => tab.close()));
}
