// H.264 from a tablet's camera, and from ffmpeg. The tablet is Chromium with its software encoder, which is made to call itself efficient.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { becomes, call, LARGE, school, SMALL, stepsBack } from "./lib/clock-lesson.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { lackingH264 } from "./lib/h264.js";
import { sleep, tether, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** Waits until the moving pictures of some lines are in a codec. @type {(tab: Tab, lines: number, codec: string) => Promise<unknown>} */
const decodes = (tab, lines, codec) => until(`${lines} lines in ${codec}`, async () => {
  const before = await tab.stats("inbound-rtp", "video");
  await sleep(300);
  const [videos, codecs] = [await tab.stats("inbound-rtp", "video"), await tab.stats("codec")];
  const moving = videos.filter((video) => video.frameHeight === lines && before.some(({ ssrc, framesDecoded }) => ssrc === video.ssrc && framesDecoded < video.framesDecoded));
  return moving.map(({ codecId }) => codecs.find(({ id }) => id === codecId)?.mimeType).join();
}, (type) => type === `video/${codec}`);

test("H.264", async (t) => {
  const { cluster, chrome, enter } = await school(t);
  const link = { name: "mobile15" };
  const { id, members } = await cluster.room({ link }, { link }, {}, {});
  const student = await enter(chrome, members[1]);
  const tablet = await enter(chrome, members[0], { camera: true, h264: "efficient" });
  const tabs = [student, tablet];

  await t.test("it plays at 15% loss on both legs, and for a latecomer", async () => {
    await decodes(student, LARGE, "H264");
    tabs.push(await enter(chrome, members[2]));
    await decodes(tabs[2], LARGE, "H264");
  });

  await t.test("it goes on when the relay is killed, and shows only what was drawn, in order", async () => {
    await Promise.all(tabs.map((tab) => tab.isWarm()));
    const owner = await cluster.node(id, "owner");
    process.kill(owner.pid, "SIGKILL");
    await until("the next relay", () => call(student, "relay"), (relay) => Boolean(relay) && relay !== owner.id);
    await Promise.all([decodes(student, LARGE, "H264"), becomes(student, "moving", LARGE)]);
    const [shown, drawn] = [await call(student, "shown"), await call(tablet, "drawn")];
    assert.deepEqual([shown.filter((/** @type {{captured: number}} */ { captured }) => !drawn.includes(captured)), stepsBack(shown)], [[], []]);
  });

  await t.test("a member who lacks it gets VP8 at either size, and the others' picture goes on", async () => {
    tabs.push(await enter(chrome, members[3], { h264: "lacking" }));
    await Promise.all([decodes(tabs[3], LARGE, "VP8"), decodes(student, LARGE, "VP8")]);
    await call(tabs[3], "style", "width: 160px");
    await decodes(tabs[3], SMALL, "VP8");
  });
  await closeWithoutErrors(tabs);
});

test("WHIP", async (t) => {
  const [cluster, browser] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const { id, members } = await cluster.room({}, { link: { name: "mobile15" } }, {});
  const [student, lacking] = await Promise.all([Tab.join(browser, cluster.info.api, members[1]), Tab.join(browser, cluster.info.api, members[2], [lackingH264])]);
  const url = `${cluster.info.api}/v1/whip`;

  await t.test("Chromium plays ffmpeg, and one that lacks H.264 is told why it only hears it", async (t) => {
    const input = "-re -f lavfi -i testsrc2=444x250:30 -re -f lavfi -i sine=440:r=48000";
    const args = `-nostdin -v error ${input} -c:v libx264 -pix_fmt yuv420p -tune zerolatency -g 30 -b:v 500k -c:a libopus -ac 2 -f whip -authorization`;
    const source = tether(spawn("ffmpeg-whip", [...args.split(" "), members[0].token, url], { stdio: "inherit" }));
    t.after(() => source.kill());
    await decodes(student, 250, "H264");
    await lacking.shows("This browser cannot play their video");
    await until("two sounds", async () => (await lacking.stats("inbound-rtp", "audio")).filter(({ totalAudioEnergy }) => totalAudioEnergy > 0.001).length === 2);
  });

  await t.test("a page of another origin can be a source, and hears of its removal at once", async () => {
    const page = await Tab.open(browser, `${cluster.info.api.replace("127.0.0.1", "localhost")}/sdk/index.js`);
    await page.page.evaluate(async (url, token) => {
      const peer = new RTCPeerConnection();
      const [track] = (await navigator.mediaDevices.getUserMedia({ video: { width: 320, height: 200 } })).getTracks();
      Object.assign(window, { sender: peer.addTransceiver(Object.assign(track, { contentHint: "detail" }), { direction: "sendonly" }).sender });
      await peer.setLocalDescription();
      const answer = await fetch(url, { method: "POST", headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/sdp" }, body: peer.localDescription?.sdp });
      await peer.setRemoteDescription({ type: "answer", sdp: await answer.text() });
    }, url, members[0].token);
    await decodes(lacking, 200, "VP8");
    await cluster.api("DELETE", `rooms/${id}/members/${members[0].id}`);
    await until("the close", () => page.page.evaluate(() => Reflect.get(window, "sender").transport.state), (state) => state === "closed");
  });
  await closeWithoutErrors([student, lacking]);
});
