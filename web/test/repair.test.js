import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { browserFor, classOf, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { ENOUGH_CORES, PATIENCE_MS, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** Runs in a page. Returns one small VP8 keyframe, in base64. */
async function encodeKeyframe() {
  const canvas = new OffscreenCanvas(64, 64);
  canvas.getContext("2d")?.fillRect(8, 8, 32, 32);
  /** @type {EncodedVideoChunk} */
  const chunk = await new Promise((output, error) => {
    const encoder = new VideoEncoder({ output, error });
    encoder.configure({ codec: "vp8", width: 64, height: 64 });
    encoder.encode(new VideoFrame(canvas, { timestamp: 0 }), { keyFrame: true });
  });
  const bytes = new Uint8Array(chunk.byteLength);
  chunk.copyTo(bytes);
  return btoa(String.fromCharCode(...bytes));
}

/**
 * Busy cameras fill a small machine, and a tab that joins beside them can take a minute. See journal/bugs/join-on-saturated-cores.md.
 * @type {typeof classOf}
 */
async function classWithCamerasLast(browser, cluster, members) {
  const others = members.length - 1;
  const tabs = [];
  for (const member of members) {
    const tab = await Tab.lobby(browser, cluster.info.api, member);
    await tab.shows(/Mute\s+Stop video/);
    for (const button of ["#camera", "#join"]) await tab.click(button);
    await tab.isWarm();
    tabs.push(tab);
  }
  for (const tab of tabs) await until("every voice", () => tab.stats("inbound-rtp", "audio"), (voices) => voices.length >= others);
  await Promise.all(tabs.map((tab) => tab.click("#camera")));
  await Promise.all(tabs.map((tab) => tab.plays(others)));
  return tabs;
}

test("repair in Chromium", async (t) => {
  const cluster = await clusterFor(t);
  const browser = await browserFor(t, chromium({ busyWidth: 320 }));

  await t.test("three tabs on a lossy link play, and the estimate follows the link's capacity", async () => {
    const link = { name: "wifi8" };
    const { id, members } = await cluster.room({ link }, { link }, { link });
    const tabs = await (availableParallelism() < ENOUGH_CORES ? classWithCamerasLast : classOf)(browser, cluster, members);
    /** A lossy link also brings each camera's small encoding, whose frames have under 900 bytes. @param {import("./lib/tab.js").Stats} stats */
    const isLarge = (stats) => stats.bytesReceived / stats.framesDecoded > 1200;
    for (const tab of tabs) {
      await until("frames and retransmissions of both streams", () => tab.stats("inbound-rtp", "video"), (streams) =>
        streams.filter((stats) => isLarge(stats) && stats.framesDecoded >= 60 && stats.retransmittedPacketsReceived >= 10).length === 2);
    }

    // The relay gives up after 15 requests for a report, unless the browser obeys them.
    const asked = async () => {
      const metrics = await fetch(`${(await cluster.node(id, "owner")).url}/metrics`, { headers: { Authorization: `Bearer ${cluster.info.api_key}` } });
      return Number((await metrics.text()).match(/^brightrelay_media_reports_asked_total (\S+)/m)?.[1]);
    };
    await until("reports on request", asked, (requests) => requests > 100);

    const estimate = async () => (await cluster.samples(id, members[2])).at(-1)?.estimate_bps ?? NaN;
    const narrow = 600_000;
    await until("a high estimate", estimate, (bps) => bps > 2 * narrow);
    await members[2].setLink({ ...link, downBps: narrow });
    await until("the estimate to come down to the capacity", estimate, (bps) => bps > narrow / 3 && bps < narrow * 1.2);
    await members[2].setLink(link);
    await until("the estimate to recover", estimate, (bps) => bps > 2 * narrow);
    await tabs[2].plays(2);
    await closeWithoutErrors(tabs);
  });

  await t.test("a stream that was paused for 40,000 packets plays again", async () => {
    const link = { name: "clean" };
    const { members: [publisher, viewer] } = await cluster.room({}, { link });
    const tab = await Tab.join(browser, cluster.info.api, viewer);
    await tab.click("#camera");
    await cluster.rig("/publish", { ...publisher, keyframe: await tab.page.evaluate(encodeKeyframe) });
    const video = async () => (await tab.stats("inbound-rtp", "video"))[0] ?? {};
    await until("the first frames", video, ({ framesDecoded }) => framesDecoded > 30);

    const connections = await tab.connections();
    await viewer.setLink({ ...link, downBps: 100_000 });
    await tab.shows("Video paused");
    const [published, before] = [await cluster.rig("/published"), await video()];
    let paused = before;
    const missed = async () => {
      paused = await video();
      return (await cluster.rig("/published")) - published - (paused.packetsReceived - before.packetsReceived);
    };
    await until("40,000 packets to be held back", missed, (packets) => packets >= 40_000, 2 * PATIENCE_MS);

    await viewer.setLink(link);
    const resumed = await until("frames after the pause", video, ({ framesDecoded }) => framesDecoded > paused.framesDecoded + 30);
    assert.equal(resumed.ssrc, before.ssrc);
    assert.deepEqual(await tab.connections(), connections, "it had to reconnect");
    await closeWithoutErrors([tab]);
  });
});
