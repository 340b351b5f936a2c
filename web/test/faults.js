// Does faults to the relay of a lesson between real browsers, and times every picture's return.
// docs/performance.md describes it, and has the figures.
//
//   npm run faults -- [--seed 1] [--rounds 1] [--link mobile15] [--cast chromium,firefox-hidden]...
//                     [--kind kill]... [--moment settled]... [--trace-over 3000] [--released COMMIT] [--binary FILE]

import { mkdtempSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { Students } from "./faults/students.js";
import { Cluster } from "./lib/cluster.js";
import { PATIENCE_MS, scratch, sleep, until } from "./lib/support.js";

/** @import { Student } from "./faults/students.js" */
/** @typedef {{viewer: string, kind: string, moment: string, ms: number, pictureMs: number, leaves: number}} Resume */

const LIMIT_MS = 3000;
const MEDIAN_LIMIT_MS = 600;
/** A fault lasts until every picture is back, or this long. */
const LONGEST_FAULT_MS = 10_000;
/** Long enough for a takeover. */
const FIRST_PAUSE_MS = 800;

const { values } = parseArgs({
  options: {
    seed: { type: "string", default: "1" },
    rounds: { type: "string", default: "1" },
    link: { type: "string", default: "mobile15" },
    cast: { type: "string", multiple: true, default: [
      "chromium,chromium", "chromium-hidden,chromium-hidden", "firefox,chromium", "firefox-hidden,firefox-hidden",
      "chromium,chromium-hidden,firefox",
    ] },
    kind: { type: "string", multiple: true, default: ["kill", "pause", "cut-cluster", "cut-in", "cut-out", "cut-both", "drain"] },
    moment: { type: "string", multiple: true, default: ["settled", "after-join", "after-takeover"] },
    "trace-over": { type: "string", default: String(LIMIT_MS) },
    released: { type: "string" },
    binary: { type: "string" },
  },
});

/** @param {Student[]} students */
const statuses = (students) => Promise.all(students.map((student) => student.status()));
/** @param {Awaited<ReturnType<Student["status"]>>} status */
const allBack = ({ resumes }) => resumes.every(({ picture, sound }) => picture && sound);

/** @param {Student[]} students */
async function allPlay(students) {
  const together = (/** @type {Awaited<ReturnType<typeof statuses>>} */ all) =>
    all.every(({ others, state, relay }) => others === students.length - 1 && state === "connected" && relay === all[0].relay);
  await until("everyone to meet", () => statuses(students), together);
  await Promise.all(students.map((student) => student.watch(false)));
  await until("everyone to play", () => statuses(students), (all) => all.every(allBack));
}

/**
 * What comes just before a fault. Only `settled` waits for standbys: the others begin as soon as the last node is ready again.
 * @type {Record<string, (cluster: Cluster, students: Student[], turn: number) => Promise<unknown>>}
 */
const MOMENTS = {
  async settled(_, students) {
    await Promise.all(students.map((student) => student.isWarm()));
    await sleep(500);
  },
  async "after-join"(_, students, turn) {
    const student = students[turn % students.length];
    await student.leave();
    await until("the others to notice", () => statuses(students), (all) => all.every(({ others }) => others < students.length - 1));
    await student.join();
  },
  async "after-takeover"(cluster, students) {
    const { relay } = await students[0].status();
    await cluster.rig("/fault", { kind: "pause", node: relay });
    await sleep(FIRST_PAUSE_MS);
    await cluster.rig("/heal");
    await sleep(FIRST_PAUSE_MS / 2);
  },
};

/**
 * @param {Cluster} cluster
 * @param {Student[]} students
 * @param {string} kind
 */
async function timeFault(cluster, students, kind) {
  await allPlay(students);
  await Promise.all(students.map((student) => student.watch(true)));
  const { relay } = await students[0].status();
  /** @type {number} */
  const began = await cluster.rig("/fault", { kind, node: relay });
  const over = () => Date.now() > began + LONGEST_FAULT_MS;
  const all = await until("the pictures", () => statuses(students), (all) => all.every(allBack) || over());
  const since = (/** @type {number[]} */ times) => Math.max(...times.map((at) => (at ? at - began : Infinity)));
  const times = all.map(({ resumes, leaves }) => ({
    leaves,
    ms: since(resumes.flatMap(({ picture, sound }) => [picture, sound])),
    pictureMs: since(resumes.map(({ picture }) => picture)),
  }));
  return { relay, began, times };
}

/**
 * Prints what the pages and the nodes did around a fault, in order.
 * @param {Cluster} cluster
 * @param {string} directory
 * @param {Student[]} students
 * @param {number} began
 */
async function printTrace(cluster, directory, students, began) {
  const since = began - LIMIT_MS;
  /** @type {[number, string][]} */
  const lines = [];
  for (const student of students) lines.push(...(await student.trace(since)));
  for (const { id } of cluster.info.nodes) {
    for (const line of readFileSync(join(directory, `${id}.log`), "utf8").split("\n")) {
      const at = Date.parse(/"time":"(.*?)"/.exec(line)?.[1] ?? "");
      if (at >= since) lines.push([at, `${id} ${line.slice(line.indexOf('"msg"'), 300)}`]);
    }
  }
  for (const [at, text] of lines.sort(([a], [b]) => a - b)) console.log(String(at - began).padStart(10), text);
}

/**
 * @param {string} cast
 * @param {number} seed
 */
async function play(cast, seed) {
  const directory = mkdtempSync(join(scratch, "cluster"));
  const cluster = await Cluster.startForFaults({ directory, seed, binary: values.binary });
  const browsers = new Students(values.released);
  /** @type {Resume[]} */
  const resumes = [];
  /** @type {Student[]} */
  const students = [];
  try {
    const roles = cast.split(",");
    const { members } = await cluster.room(...roles.map(() => ({ link: { name: values.link } })));
    for (const [i, role] of roles.entries()) students.push(await browsers.seat(role, members[i]));
    await allPlay(students);
    for (const student of students) await student.requireSlowTimersIfHidden();

    const faults = values.moment.flatMap((moment) => values.kind.map((kind) => ({ moment, kind })));
    for (let turn = 0; turn < faults.length * Number(values.rounds); turn++) {
      const { moment, kind } = faults[turn % faults.length];
      await MOMENTS[moment](cluster, students, turn);
      const { relay, began, times } = await timeFault(cluster, students, kind);
      console.log(`${cast}: ${kind} of ${relay}, ${moment}: ${times.map(({ ms }) => ms).join(" ")} ms`);
      if (times.some(({ ms, leaves }) => leaves > 0 || ms > Number(values["trace-over"]))) await printTrace(cluster, directory, students, began);
      resumes.push(...times.map((time, i) => ({ viewer: roles[i], kind, moment, ...time })));
      await cluster.rig("/heal", { wait: true });
      await allPlay(students);
    }
  } catch (error) {
    await printTrace(cluster, directory, students, Date.now() - PATIENCE_MS - LIMIT_MS);
    throw error;
  } finally {
    await Promise.all([browsers.close(), cluster.stop()]);
  }
  return resumes;
}

/** @param {Resume[]} resumes */
function figures(resumes) {
  const sorted = (/** @type {"ms" | "pictureMs"} */ field) => resumes.map((resume) => resume[field]).sort((a, b) => a - b);
  const times = sorted("ms");
  return {
    resumes: times.length, median: times[times.length >> 1], "median picture": sorted("pictureMs")[times.length >> 1],
    p90: times[Math.floor(times.length * 0.9)], worst: times[times.length - 1], late: times.filter((ms) => ms > LIMIT_MS).length,
    "false leaves": resumes.filter(({ leaves }) => leaves > 0).length,
  };
}

for (const moment of values.moment) {
  if (!MOMENTS[moment]) throw new Error(`choose a moment among ${Object.keys(MOMENTS).join(", ")}, not ${moment}`);
}
/** @type {Resume[]} */
const resumes = [];
for (const [i, cast] of values.cast.entries()) resumes.push(...(await play(cast, 1000 * Number(values.seed) + 10 * i)));
const groups = /** @type {const} */ (["viewer", "kind", "moment"]).flatMap((field) =>
  [...new Set(resumes.map((resume) => resume[field]))].map((name) => [name, figures(resumes.filter((resume) => resume[field] === name))]));
const all = figures(resumes);
console.table({ ...Object.fromEntries(groups), all });
if (all.late > 0) console.error(`MISSED: every picture and sound is back within ${LIMIT_MS} ms`);
if (all.median > MEDIAN_LIMIT_MS) console.error(`MISSED: the median is ${MEDIAN_LIMIT_MS} ms or less`);
process.exitCode = Number(all.late > 0 || all.median > MEDIAN_LIMIT_MS);
