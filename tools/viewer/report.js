// Prints a row for each run and stream, with tabs between its columns.
//
//   node report.js [--means] [--columns all|NAME,NAME] RUN.json...

import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { CELLS } from "./cells.js";
import { figures, sum } from "./figures.js";

const USUAL = "frozen%,late%,concealed%,psnr,keys/min,delayMs,earMs,fps,small%,back,downKbps,upKbps,encodedFps";
const { values, positionals: paths } = parseArgs({
  options: { means: { type: "boolean" }, columns: { type: "string", default: USUAL } }, allowPositionals: true,
});

/** @type {Map<string, Record<string, number>[]>} */
const groups = new Map();
for (const path of paths) {
  /** @type {import("./record.js").Run} */
  const run = JSON.parse(readFileSync(path, "utf8"));
  for (const viewer of CELLS[run.cell].judged) {
    for (const who of [...CELLS[run.cell].tiles.keys()].filter((who) => who !== viewer)) {
      const stream = `${run.cell}${run.trace ? ` ${run.trace}` : ""} ${who}>${viewer} ${run.label}${values.means ? "" : ` ${run.seed}`}`;
      groups.set(stream, [...(groups.get(stream) ?? []), figures(run, viewer, who)]);
    }
  }
}
const known = Object.keys([...groups.values()][0]?.[0] ?? {});
const columns = values.columns === "all" ? known : values.columns.split(",");
if (paths.length === 0 || !columns.every((column) => known.includes(column))) {
  console.error(paths.length === 0 ? "name the .json files of some runs" : `the columns are ${known.join(", ")}`);
  process.exit(2);
}

/** @param {number} value */
const format = (value) => value.toFixed(Math.abs(value) >= 100 ? 0 : 2);
console.log(["stream", "runs", ...columns].join("\t"));
for (const [stream, rows] of [...groups].sort(([a], [b]) => a.localeCompare(b))) {
  console.log([stream, rows.length, ...columns.map((column) => format(sum(rows.map((row) => row[column])) / rows.length))].join("\t"));
}
