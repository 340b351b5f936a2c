import { chromium } from "./browser.js";
import { browserFor, clusterFor } from "./fixtures.js";
import { until } from "./support.js";
import { Tab } from "./tab.js";

/** @typedef {{sentMs: number, ssrc: number, video: boolean, key: boolean, timestamp: number, bytes: number}} Packet */

export const SECONDS = 5;

/**
 * Starts a camera in Chromium, whose packets `record` returns. `simulate` returns the stand-in's.
 * @param {import("node:test").TestContext} t
 */
export async function besideStandin(t) {
  const cluster = await clusterFor(t);
  const { members: [publisher, viewer] } = await cluster.room({}, {});
  const tab = await Tab.join(await browserFor(t, chromium({ busyWidth: 640 })), cluster.info.api, publisher);

  /** @type {(seconds: number) => Promise<Packet[]>} */
  const record = (seconds) => cluster.rig("/record", { ...viewer, seconds });
  /** @type {(client: string, tutor?: string) => Promise<Packet[]>} */
  const simulate = (client, tutor = "") => cluster.rig("/simulate", {
    scenario: `{duration: ${SECONDS}s, media: {client: ${client}, adapts: true}, rooms: [{name: pair, people: [{${tutor}}, {start: 1ms}]}]}`,
  });

  const sending = async () => (await tab.stats("outbound-rtp", "video")).filter(({ bytesSent }) => bytesSent > 0); // an idle screen sends padding
  await until("the camera to be under way", sending, (videos) => videos[0]?.framesSent > 60);
  return { tab, record, simulate, sending };
}
