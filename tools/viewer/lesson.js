// Plays one cell once, and returns its record.

import { writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { cpus } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { CELLS } from "./cells.js";
import { RELAY_ADDRESS, startRelay } from "./relay.js";
import { cpuSeconds, ip, machineCpuSeconds } from "./stage.js";

/** @import { Stage } from "./stage.js" */
/** @import { Mark, Run } from "./record.js" */
/** @typedef {{cell: string, label: string, seed: number, seconds: number, binary: string, work: string, vp8: boolean}} Options */

/** The browser tests' copy. */
const puppeteer = createRequire(join(import.meta.dirname, "../../web/"))("puppeteer-core");

const PAGE_PORT = 8000;
/** The others are in the room before the student. */
const HEAD_START_MS = 3000;
/** Calls are set up without loss, and reach their full rate. Loss then lasts SETTLE_MS before anything counts. */
const [LOSSLESS_MS, SETTLE_MS] = [18_000, 10_000];
/** Shows whether the last frame of the measured time was the start of a freeze. */
const AFTER_MS = 1200;
const KILL_AFTER_MS = 5000;

/**
 * Gives a person a namespace behind their link, and a browser in it.
 * @param {Stage} stage
 * @param {{hub: string, i: number, clips: string, clip: string}} options
 */
async function seat(stage, { hub, i, clips, clip }) {
  const namespace = stage.namespace(`p${i}`);
  ip(`-n ${hub} link set seat${i} netns ${namespace}`);
  for (const command of [`link set seat${i} name eth0`, `addr add 10.88.1.${i + 1}/16 dev eth0`, "link set eth0 up", "route add default dev eth0"]) {
    ip(`-n ${namespace} ${command}`);
  }
  await stage.start(namespace, [process.execPath, join(import.meta.dirname, "serve.js"), clips, String(PAGE_PORT)]).ask();

  const executablePath = join(stage.scratch, `chromium${i}`);
  writeFileSync(executablePath, `#!/bin/sh\nexec ip netns exec ${namespace} ${process.env.CHROMIUM ?? "chromium"} "$@"\n`, { mode: 0o755 });
  const browser = await puppeteer.launch({
    executablePath, pipe: true, handleSIGINT: false, handleSIGTERM: false,
    args: [
      "--no-sandbox", "--disable-gpu", "--disable-component-update", "--disable-quic", "--no-proxy-server",
      `--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE ${RELAY_ADDRESS}, EXCLUDE 127.0.0.1`,
      "--autoplay-policy=no-user-gesture-required", "--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream",
      `--use-file-for-fake-video-capture=${join(clips, `${clip}.y4m`)}`, `--use-file-for-fake-audio-capture=${join(clips, "speech.wav")}`,
    ],
  });
  stage.atEnd(() => browser.close());
  const page = await browser.newPage();
  page.on("pageerror", (/** @type {Error} */ error) => console.error(`person ${i}: ${error.message}`));
  const origin = `http://127.0.0.1:${PAGE_PORT}`;
  await browser.defaultBrowserContext().overridePermissions(origin, ["camera", "microphone"]);
  await page.goto(origin);
  /** @type {(method: string, argument?: object) => Promise<any>} */
  const call = (method, argument) => page.evaluate(`seat.${method}(${JSON.stringify(argument) ?? ""})`);
  return { namespace, page, call };
}

/**
 * @param {Stage} stage
 * @param {Options} options
 * @returns {Promise<Run>}
 */
export async function playLesson(stage, { cell: name, label, seed, seconds, binary, work, vp8 }) {
  const cell = CELLS[name];
  const hub = stage.namespace("hub");
  const emulator = stage.start(hub, [join(work, "linkemu"), String(seed), JSON.stringify(cell.links)]);
  await emulator.ask("count");
  ip(`-n ${hub} addr add ${RELAY_ADDRESS}/16 dev hub`);
  ip(`-n ${hub} link set hub up`);
  const relay = await startRelay(stage, { namespace: hub, binary, nodes: cell.kill ? 3 : 1, people: cell.links.length });

  const tutorsClip = cell.slides ? "slide" : "camera";
  const seats = await Promise.all(cell.links.map(async (_, i) => {
    const person = await seat(stage, { hub, i, clips: join(work, "clips"), clip: i ? "camera" : tutorsClip });
    await person.page.setViewport({ width: 1280, height: cell.links.length > 2 || cell.cameraToo ? 900 : 720 });
    await person.call("prepare", { cell, vp8, me: i, url: relay.url, token: relay.tokens[i], source: `/${tutorsClip}.luma` });
    return person;
  }));
  /** @returns {Promise<Mark>} */
  const mark = async () => ({
    at: Date.now(),
    links: JSON.parse(await emulator.ask("count")),
    cpu: {
      machine: machineCpuSeconds(),
      relay: cpuSeconds(hub, (program) => program !== "linkemu"),
      pages: seats.map(({ namespace }) => cpuSeconds(namespace, (program) => program.includes("chrom"))),
    },
  });

  await Promise.all(seats.filter((_, i) => i !== 1).map(({ call }) => call("join")));
  await sleep(HEAD_START_MS);
  await Promise.all([seats[1].call("join"), sleep(LOSSLESS_MS)]);
  await emulator.ask("loss");
  await sleep(SETTLE_MS);
  const from = await mark();
  await Promise.all([sleep(seconds * 1000), cell.kill && sleep(KILL_AFTER_MS).then(relay.killOwner)]);
  const to = await mark();
  await sleep(AFTER_MS);
  const records = await Promise.all(seats.map(async ({ call }) => JSON.parse(await call("collect"))));
  return { cell: name, label, seed, cores: cpus().length, from, to, seats: records };
}
