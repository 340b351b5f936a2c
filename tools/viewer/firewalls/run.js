// Runs a lesson through each firewall, and checks what the student and the tutor got. It needs root.

import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { sum } from "../figures.js";
import { Stage } from "../stage.js";
import { CASES } from "./cases.js";
import { ipv4, Network } from "./network.js";
import * as page from "./page.js";

/** @import { Case } from "./cases.js" */
/** @import { Sample } from "./page.js" */

const PROXY_PORT = 3128;
const USUAL_SECONDS = 8;
/** In the lesson's last seconds, each must get so many of the 50 packets of sound and the 20 frames a second. */
const [LAST_S, LEAST_SOUND, LEAST_FRAMES] = [4, 45, 12];

const bin = join(import.meta.dirname, "../../../bin");
const { values, positionals } = parseArgs({
  options: { relay: { type: "string", default: join(bin, "brightrelay") }, firefox: { type: "boolean" } }, allowPositionals: true,
});
if (!existsSync(values.relay) || !positionals.every((name) => Object.hasOwn(CASES, name))) {
  console.error(`usage, after make build: node run.js [--relay BINARY] [--firefox] [CASE...]\ncases: ${Object.keys(CASES).join(" ")}`);
  process.exit(2);
}

/**
 * Opens a browser on a host, and returns a way to call a function in its page.
 * @param {Stage} stage
 * @param {Network} network
 * @param {string} host
 * @param {object} options for person.js
 */
async function open(stage, network, host, options) {
  const { ask } = network.start(host, [process.execPath, join(import.meta.dirname, "person.js"), JSON.stringify(options)]);
  stage.atEnd(() => ask("close"));
  await ask();
  /** @type {<In, Out>(run: (argument: In) => Out, argument?: In) => Promise<Awaited<Out>>} */
  const call = async (run, argument) => JSON.parse(await ask(JSON.stringify(`(${run})(${JSON.stringify(argument) ?? ""})`)));
  return { call, ask };
}

/** @param {Sample[]} samples */
function summary(samples) {
  const [end, heard] = [Date.now(), samples.filter(({ sound }) => sound > 0)];
  const last = samples.filter(({ at }) => at > end - 1000 * LAST_S);
  return {
    transports: heard.map(({ transport }) => transport).filter((one, i, all) => one !== all[i - 1]).join(" "),
    gapS: Math.max(...heard.map(({ at }, i) => (heard[i + 1]?.at ?? end) - at)) / 1000,
    sound: sum(last.map(({ sound }) => sound)) / LAST_S,
    frames: sum(last.map(({ frames }) => frames)) / LAST_S,
  };
}

/**
 * @param {Stage} stage
 * @param {Case} wanted
 * @param {string} path of the run's files
 * @returns {Promise<{figures: string, wrong: unknown[]}>}
 */
async function run(stage, wanted, path) {
  const network = new Network(stage, wanted);
  if (wanted.proxied) await network.start("proxy", [process.execPath, join(import.meta.dirname, "proxy.js"), String(PROXY_PORT), String(wanted.proxyLimit ?? Infinity)]).ask();
  const [tutor, student] = await Promise.all([
    open(stage, network, "tutor", {}),
    open(stage, network, "student", { firefox: values.firefox, proxy: wanted.proxied && [ipv4("proxy"), PROXY_PORT], publicPage: wanted.publicPage }),
    network.startRelays(resolve(values.relay), wanted.settings ?? []),
  ]);
  network.api("PUT", "", { members: ["tutor", "student"].map((id) => ({ id, name: id, role: id })) });
  const grant = (/** @type {string} */ id) => network.api("POST", `/members/${id}/token`, {});
  await student.call(page.trace);
  await Promise.all([tutor, student].map(({ call }) => call(page.prepare, "https://relay1.test")));
  if (wanted.tutorUnseen) await tutor.call(() => Reflect.get(globalThis, "lesson").setCamera(false));
  await tutor.call(page.join, grant("tutor"));
  const { epoch } = network.api("GET", "");

  network.firewall(wanted.rules);
  if (wanted.publicPage) await student.ask("deny");
  const joined = await student.call(page.join, { ...grant("student"), ...(wanted.publicPage === "address" && { urls: [`https://${ipv4("relay1")}`] }) });
  if (joined.code || wanted.fails) {
    return { figures: `${joined.ms} ms: ${joined.message}`, wrong: [(joined.reason ?? joined.code) !== wanted.fails && `the error is ${joined.reason ?? joined.code}`] };
  }
  const rejoin = async () => {
    await tutor.call(() => Reflect.get(globalThis, "lesson").leave());
    await tutor.call(page.prepare, "https://relay1.test");
    await tutor.call(page.join, grant("tutor"));
  };
  const began = Date.now();
  const until = (/** @type {number} */ seconds) => sleep(began + 1000 * seconds - Date.now());
  for (const [at, step] of wanted.then ?? []) {
    await until(at);
    if (step === "kill") network.kill(network.api("GET", "").owner);
    else if (step === "rejoin") await rejoin();
    else network.firewall(step);
  }
  await until(wanted.seconds ?? USUAL_SECONDS);
  const connections = network.connections();
  const [least, most] = wanted.connections ?? [0, Infinity];
  const samples = await Promise.all([student, tutor].map(({ call }) => call(() => Reflect.get(globalThis, "samples"))));
  const [down, up] = samples.map(summary);
  writeFileSync(`${path}.json`, JSON.stringify({ began, samples }));
  const moves = network.api("GET", "").epoch - epoch;
  return {
    figures: `joins in ${joined.ms} ms, by ${down.transports}; gaps of ${down.gapS} and ${up.gapS} s; then ${down.frames} and ${up.frames} frames a second, on ${connections} connections`,
    wrong: [
      joined.ms > 1000 * (wanted.joinS ?? Infinity) && "a slow join",
      down.transports !== wanted.transports && `not by ${wanted.transports}`,
      (connections < least || connections > most) && `not ${least} to ${most} connections`,
      up.transports !== "udp" && "the tutor left UDP",
      Math.max(down.gapS, up.gapS) > (wanted.gapS ?? Infinity) && "a long gap",
      Math.min(down.sound, up.sound) < LEAST_SOUND && `${down.sound} and ${up.sound} packets of sound a second`,
      Math.min(wanted.tutorUnseen ? Infinity : down.frames, up.frames) < LEAST_FRAMES && "few frames",
      moves > (wanted.moves ?? 0) + (wanted.then ?? []).filter(([, step]) => step === "kill").length && `the room moved ${moves} times`,
    ],
  };
}

let interrupted = false;
const signalled = new Promise((_, reject) => {
  for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => ((interrupted = true), reject(new Error(signal))));
});
mkdirSync(join(bin, "firewalls"), { recursive: true });
for (const name of positionals.length > 0 ? positionals : Object.keys(CASES)) {
  const path = join(bin, "firewalls", `${name}${values.firefox ? "-firefox" : ""}`);
  const stage = new Stage(`${path}.log`);
  const { figures, wrong } = await Promise.race([run(stage, CASES[name], path), signalled]).catch((error) => ({ figures: `see ${path}.log`, wrong: [error] }));
  const faults = wrong.filter(Boolean).join(", ");
  console.log(`${faults ? "FAIL" : "ok  "} ${name}: ${figures}${faults && ` [${faults}]`}`);
  if (faults) process.exitCode = 1;
  await stage.clear();
  if (interrupted) break;
}
process.exit();
