// One lesson between the SDK's other entries: real libwebrtc in Node.js, a stand-in for React Native, and a React page.

import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { chromium } from "./lib/browser.js";
import { buildReactPage, nodeClient, pageClient, reactClient, speaking, total } from "./lib/clients.js";
import { Cluster } from "./lib/cluster.js";
import { browserFor } from "./lib/fixtures.js";
import { scratch, sleep, until } from "./lib/support.js";
import { inTime } from "./lib/timed.js";

/** @import { Client } from "./lib/clients.js" */

const RESUME_MS = 3000;
const FAULTS_LINK = "mobile15";
/** What was under way has been played by then. */
const DRAINS_MS = 1000;

/**
 * Waits until a client shows and hears some others, from now on.
 * @param {Client} client
 * @param {Client[]} others
 */
async function plays(client, others) {
  const [since, before] = [Date.now(), await client.read(Date.now())];
  const voices = (/** @type {typeof before} */ { stats }) => stats.filter(({ type, kind, id, totalAudioEnergy, totalSamplesReceived, concealedSamples }) => {
    const last = before.stats.find((one) => one.id === id) ?? { totalSamplesReceived: 0, concealedSamples: 0 };
    return type === "inbound-rtp" && kind === "audio" && totalAudioEnergy > 0 && totalSamplesReceived - concealedSamples > last.totalSamplesReceived - last.concealedSamples + 10_000;
  });
  await until(`${client.id} to play ${others.map(({ id }) => id)}`, async () => {
    const now = await client.read(since);
    return { voices: voices(now).length, seen: others.filter(({ id }) => now.frames.filter(({ of }) => of === id).length > 2).length };
  }, ({ voices, seen }) => Math.min(voices, seen) >= others.length);
}

/** @type {(clients: Client[], client: Client) => Client[]} */
const but = (clients, client) => clients.filter((other) => other !== client);
/** @param {Client[]} clients */
const allPlay = (clients) => Promise.all(clients.map((client) => plays(client, but(clients, client))));

/**
 * What a client gets in a second, once what was under way has come.
 * @param {Client} client
 */
async function gets(client) {
  await sleep(DRAINS_MS);
  const before = await client.read(Date.now());
  const since = Date.now();
  await sleep(1000);
  const after = await client.read(since);
  const grew = after.stats.filter(({ type, kind, id, packetsReceived }) =>
    type === "inbound-rtp" && kind === "audio" && packetsReceived > (before.stats.find((one) => one.id === id)?.packetsReceived ?? 0) + 2);
  return { voices: grew.length, pictures: [...new Set(after.frames.map(({ of }) => of))].sort() };
}

/**
 * Runs in the page. Sends red in place of the camera, which is green.
 * @param {boolean} asEffect
 */
async function hideCamera(asEffect) {
  const lesson = Reflect.get(window, "lesson");
  function red() {
    const canvas = document.createElement("canvas");
    const context = Object.assign(canvas.getContext("2d") ?? {}, { fillStyle: "red" });
    setInterval(() => /** @type {CanvasRenderingContext2D} */ (context).fillRect(0, 0, canvas.width, canvas.height), 50);
    return canvas.captureStream().getVideoTracks()[0];
  }
  await lesson.setEffect("camera", asEffect ? red : null);
  if (asEffect) return;
  await lesson.setCamera(false);
  await lesson.setCamera(red());
}

/** Runs in the page. Counts the red frames and the green ones of each who joins. */
function countColours() {
  const { colours } = Object.assign(window, { colours: /** @type {Record<string, object>} */ ({}) });
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(1, 1).getContext("2d"));
  Reflect.get(window, "lesson").on("joined", (/** @type {{id: string, video: HTMLVideoElement}} */ { id, video }) => {
    const counts = (colours[id] = { hidden: 0, bare: 0 });
    video.requestVideoFrameCallback(function count() {
      context.drawImage(video, 0, 0, 1, 1);
      const [red, green] = context.getImageData(0, 0, 1, 1).data;
      if (red !== green) counts[red > green ? "hidden" : "bare"]++;
      video.requestVideoFrameCallback(count);
    });
  });
}

test("a lesson of Node.js, React Native and React", async (t) => {
  const directory = join(scratch, "cluster");
  mkdirSync(directory);
  const starting = Cluster.startForFaults({ directory, seed: 1 });
  t.after(async () => (await starting).stop());
  const [cluster, browser, page] = await Promise.all([starting, browserFor(t, chromium({ args: [speaking()] })), buildReactPage(t)]);
  const link = { name: "clean" };
  const { id: room, members: [, ...members] } = await cluster.room({}, { name: "Node", link }, { name: "Native", link }, { name: "React", link });
  const clients = [await nodeClient(t, members[0]), await pageClient(t, browser, members[1], true), await reactClient(t, browser, members[2], page)];
  const [node, native, react] = clients;
  /** @type {(client: Client, body: object) => Promise<unknown>} */
  const change = ({ id }, body) => cluster.api("PATCH", `rooms/${room}/members/${id}`, body);

  await t.test("all see and hear each other, and only the one that asks has AES-CM", async () => {
    await allPlay(clients);
    const ciphers = await Promise.all(clients.map(async (client) => (await client.read()).stats.find(({ type }) => type === "transport")?.srtpCipher));
    assert.deepEqual(ciphers.map((name) => /AES\w+?(CM|GCM)/.exec(name)?.[1]), ["CM", "GCM", "GCM"], String(ciphers));
  });

  await t.test("they exchange messages", async () => {
    const text = `\ufeffé数学😀${"x".repeat(3000)}`;
    await Promise.all(clients.map((client) => client.call("lesson", "send", text)));
    for (const client of clients) assert.deepEqual((await client.read()).messages, [text, text]);
  });

  await t.test("a member who mutes sends no sound, and is heard again after", async () => {
    await Promise.all([node, native].map((client) => client.call("lesson", "setMicrophone", false)));
    await react.tab?.shows(/Node is muted[^]*Native is muted/);
    const sent = () => Promise.all([node, native].map(async (client) => total(await client.read(), "packetsSent", "audio", "outbound-rtp")));
    await sleep(DRAINS_MS);
    const before = await sent();
    assert.equal((await gets(react)).voices, 0);
    assert.deepEqual(await sent(), before);
    await Promise.all([node, native].map((client) => client.call("lesson", "setMicrophone", true)));
    await Promise.all([allPlay(clients), react.tab?.shows(/Node is heard[^]*Native is heard/)]);
  });

  await Promise.all(members.map((member) => member.setLink({ name: FAULTS_LINK })));
  for (const [kind, done] of [["kill", "killed"], ["pause", "paused"], ["cut-both", "cut off"]]) {
    await t.test(`all resume when their relay is ${done}`, async (t) => {
      await until("warm standbys", () => Promise.all([native, react].map(({ tab }) => tab?.connections())), (all) => all.every((states) => states?.filter((state) => state === "connected").length === 3));
      const [owner, earlier] = [await cluster.node(room, "owner"), await Promise.all(clients.map((client) => client.read()))];
      cluster.info.api = cluster.info.nodes.find((other) => other !== owner)?.url ?? "";
      await Promise.all(clients.map((client) => client.call("probe", "forget")));
      const began = await cluster.rig("/fault", { kind, node: owner.id });
      const timesMs = await Promise.all(clients.map((client, i) => until(`${client.id} to resume`, async () => {
        const { frames, heardAt, relay = owner.id } = await client.read(began);
        const shown = but(clients, client).map(({ id }) => frames.find((frame) => frame.of === id && frame.relay && frame.relay !== earlier[i].relay)?.at);
        return relay === owner.id ? NaN : Math.max(...[...shown, heardAt[relay]?.[1]].map(Number)) - began;
      })));
      await allPlay(clients);
      await cluster.rig("/heal", { wait: true });
      await inTime(t, `Node.js, React Native and React resume when their relay is ${done}`, timesMs, RESUME_MS);
    });
  }

  await Promise.all(members.map((member) => member.setLink(link)));

  await t.test("a tutor's lock switches their microphones off", async () => {
    await Promise.all(clients.map((client) => change(client, { may_publish: ["camera"] })));
    await Promise.all(clients.map(async (client) => {
      assert.equal((await gets(client)).voices, 0);
      const { microphone, errors } = await client.read();
      assert.deepEqual([microphone, errors], [false, ["microphone_forbidden"]]);
      await assert.rejects(client.call("lesson", "setMicrophone", true), /may not publish/);
    }));
  });

  await t.test("one who waits neither sees nor is seen, until they are let in", async () => {
    for (const client of clients) {
      await change(client, { waiting: true });
      const got = await Promise.all(clients.map(gets));
      assert.deepEqual(got.map(({ pictures }) => pictures), clients.map((viewer) => (viewer === client ? [] : but(but(clients, client), viewer).map(({ id }) => id))));
      assert.equal((await client.read()).waiting, true);
      await change(client, { waiting: false });
      const since = Date.now();
      await until("its pictures", () => client.read(since), ({ frames }) => new Set(frames.map(({ of }) => of)).size === 2);
    }
  });

  await t.test("a removal ends their lesson", async () => {
    for (const client of clients) {
      await cluster.api("DELETE", `rooms/${room}/members/${client.id}`);
      const { errors, people } = await until("the end", () => client.read(), ({ state }) => state === "ended");
      assert.deepEqual([errors.at(-1), people], ["removed", []]);
    }
    await react.tab?.shows("ended removed");
  });

  await t.test("the React page starts another stay with another token, with its mute and its blur, and leaves when it is unmounted", async () => {
    const { members: [first, second, third, fourth] } = await cluster.room({ name: "First" }, { name: "Second" }, { name: "Third" }, { name: "Fourth" });
    const other = await pageClient(t, browser, first);
    for (const url of [[], second.urls]) {
      await react.tab?.page.evaluate((ticket) => Reflect.get(window, "enter")(ticket), { url, token: second.token });
      await react.tab?.shows(url.length > 0 ? "connected" : "idle");
    }
    await until("its camera", () => other.read(), ({ frames }) => frames.length > 2);
    assert.equal(await react.tab?.page.evaluate("lesson.me.audioMuted"), true, "the lock left it off, and only its owner switches it on");
    await react.call("lesson", "setMicrophone", true);
    await Promise.all([react.tab?.shows("First is heard"), plays(other, [{ ...react, id: second.id }])]);

    await other.tab?.page.evaluate(countColours);
    for (const { member, asEffect } of [{ member: third, asEffect: true }, { member: fourth, asEffect: false }]) {
      await react.tab?.page.evaluate(hideCamera, asEffect);
      await react.tab?.page.evaluate((ticket) => Reflect.get(window, "enter")(ticket), { url: member.urls, token: member.token });
      const seen = await until("its next stay's camera", async () => other.tab?.page.evaluate((id) => Reflect.get(window, "colours")[id], member.id), (counts) => counts?.hidden + counts?.bare > 5);
      assert.equal(seen.bare, 0, `frames of the bare camera, behind ${asEffect ? "an effect" : "the page's track"}`);
    }
    await react.tab?.page.evaluate("unmount()");
    await until("it to have left", () => other.read(), ({ people }) => people.length === 0);
  });
  assert.deepEqual([native, react].flatMap(({ tab }) => tab?.errors), []);
});
