// Plays cells in turn, and saves a record of each run for report.js. It needs root.

import { existsSync, mkdirSync, writeFileSync } from "node:fs";
import { join, parse, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { CELLS } from "./cells.js";
import { playLesson } from "./lesson.js";
import { Stage } from "./stage.js";

const USAGE = `usage: node play.js [--relay BINARY] [--label NAME] [--seeds 1,2] [--seconds 50] [--vp8] [--clip NAME] [--video best] [--trace FILE]... [--work DIRECTORY] CELL...
cells: ${Object.keys(CELLS).join(" ")}`;
/** What a run may take beyond its measured time. */
const SET_UP_MS = 90_000;

/** @param {string} problem */
function refuse(problem) {
  console.error(`${problem}\n${USAGE}`);
  return process.exit(2);
}

function readArguments() {
  const bin = join(import.meta.dirname, "../../bin");
  /** @type {(usual: string) => {type: "string", default: string}} */
  const text = (usual) => ({ type: "string", default: usual });
  const options = { relay: text(join(bin, "brightrelay")), label: text("run"), seeds: text("1"), seconds: text("50"), clip: text("camera"), video: text(""), work: text(join(bin, "viewer")) };
  try {
    return parseArgs({ options: { ...options, vp8: { type: "boolean", default: false }, trace: { type: "string", multiple: true } }, allowPositionals: true });
  } catch (error) {
    return refuse(/** @type {Error} */ (error).message);
  }
}

const { values, positionals: cells } = readArguments();
const [binary, work, seconds, seeds] = [resolve(values.relay), resolve(values.work), Number(values.seconds), values.seeds.split(",").map(Number)];
if (cells.length === 0 || !cells.every((cell) => Object.hasOwn(CELLS, cell))) refuse("name one or more of the cells");
if (![seconds, ...seeds].every((n) => Number.isSafeInteger(n) && n > 0)) refuse("the seconds and the seeds must be positive whole numbers");
const traces = values.trace?.map((file) => resolve(file));
for (const file of traces ?? []) if (!existsSync(file)) refuse(`there is no ${file}`);
if (!existsSync(binary)) refuse(`there is no ${binary}: run make build`);
if (!existsSync(join(work, `clips/${values.clip}.y4m`))) refuse(`there is no clip ${values.clip} in ${work}: run tools/viewer/prepare`);
if (process.getuid?.() !== 0) refuse("network namespaces need root");

let interrupted = false;
const signalled = new Promise((_, reject) => {
  for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => ((interrupted = true), reject(new Error(signal))));
});
mkdirSync(join(work, "runs"), { recursive: true });
for (const { cell, trace, seed } of cells.flatMap((cell) => (traces ?? [undefined]).flatMap((trace) => seeds.map((seed) => ({ cell, trace, seed }))))) {
  const path = join(work, "runs", [cell, trace && parse(trace).name, values.label, seed].filter(Boolean).join("-"));
  const stage = new Stage(`${path}.log`);
  try {
    const late = sleep(seconds * 1000 + SET_UP_MS).then(() => Promise.reject(new Error("timed out")));
    const run = await Promise.race([playLesson(stage, { cell, label: values.label, seed, seconds, binary, work, vp8: values.vp8, clip: values.clip, video: values.video, trace }), signalled, late]);
    writeFileSync(`${path}.json`, JSON.stringify(run));
    console.log(`${path}.json`);
  } catch (error) {
    console.error(path, error);
    process.exitCode = 1;
  }
  await stage.clear();
  if (interrupted) break;
}
process.exit();
