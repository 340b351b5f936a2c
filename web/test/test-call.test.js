// The page /check, which needs no token.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** Runs in a page. Firefox's fake devices cannot be refused. */
function refuseDevices() {
  navigator.mediaDevices.getUserMedia = () => Promise.reject(new DOMException("refused", "NotAllowedError"));
}

test("a test call", { concurrency: 2 }, async (t) => {
  const cluster = await clusterFor(t);
  const [{ url: node }, { api }] = [cluster.info.nodes[1], cluster.info];
  const noUDP = "turn_only, microphone_denied, camera_denied";
  const cases = [
    { name: "in Chromium", launch: chromium, at: node, problems: "none", by: "udp" },
    { name: "in Firefox, through dev's port", launch: firefox, at: api, problems: "none", by: "udp" },
    {
      name: "in Chromium, with UDP blocked and the devices denied", at: node, problems: noUDP, by: "turn",
      launch: () => chromium({ allowDevices: false, args: ["--webrtc-ip-handling-policy=disable_non_proxied_udp"] }),
    },
    {
      name: "in Firefox, with UDP blocked and the devices denied", at: node, problems: noUDP, by: "turn", scripts: [refuseDevices],
      launch: () => firefox({ "media.peerconnection.ice.relay_only": true }),
    },
  ];
  await Promise.all(cases.map(({ name, launch, at, problems, by, scripts }) => t.test(name, async (t) => {
    const tab = await Tab.open(await browserFor(t, launch()), `${at}/check`, undefined, scripts);
    await tab.click("#start");
    const result = await until("a result", () => tab.page.$eval("textarea", ({ value }) => value), Boolean);
    assert.ok((await tab.connections()).length <= 5, "each end tries UDP and TURN once, after the check of TURN");
    // A crowded machine may break up the sound.
    assert.match(result, new RegExp(`^Problems: (${problems}|${problems === "none" ? "" : `${problems}, `}broken_sound)$`, "m"));
    assert.match(result, new RegExp(`^Joined: \\S+ by ${by} in \\d+ ms$`, "m"));
    assert.match(result, /^Picture: [1-9]\d+x\d+ \w+.*, [1-9]\d* frames.*\nSound: [1-9]\d* packets/m);
    assert.deepEqual((await cluster.api("GET", "rooms")).rooms.filter((/** @type {{id: string}} */ { id }) => id.startsWith("check")), []);
    tab.errors = tab.errors.filter((error) => by === "udp" || !error.includes("ICE failed")); // Firefox logs each try of UDP
    await closeWithoutErrors([tab]);
  })));

  await t.test("whose node stops answering says so, and does not blame the browser", async (t) => {
    const [browser, { url, pid }] = [await browserFor(t, chromium()), cluster.info.nodes[0]];
    const [during, before] = [await Tab.open(browser, `${url}/check`), await Tab.open(browser, `${url}/check`)];
    await during.click("#start");
    await until("the picture", () => during.page.$eval("video", ({ videoWidth }) => videoWidth), Boolean);
    process.kill(pid, "SIGSTOP");
    t.after(() => process.kill(pid, "SIGCONT"));
    await before.click("#start");
    const results = await Promise.all([during, before].map((tab) => until("a result", () => tab.page.$eval("textarea", ({ value }) => value), Boolean)));
    assert.deepEqual(results.map((result) => /^Problems: (.*)$/m.exec(result)?.[1]), ["call_lost", "not_run"]);
  });
});
