// Bundles the SDK's worker into a string. With --check, it only fails if that is out of date.

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { buildSync } from "esbuild";

const folder = join(import.meta.dirname, "sdk/worker");
const path = join(folder, "script.js");
const { outputFiles } = buildSync({ entryPoints: [join(folder, "main.js")], bundle: true, minifyWhitespace: true, target: "es2022", write: false });
const module = `// Code generated from main.js by \`npm run generate\`. DO NOT EDIT.\n/** @type {string} */\nconst script = ${JSON.stringify(outputFiles[0].text)};\nexport default script;\n`;

if (!process.argv.includes("--check")) {
  writeFileSync(path, module);
} else if (readFileSync(path, "utf8") !== module) {
  console.error(`${path} is out of date: run \`npm run generate\` in web/`);
  process.exitCode = 1;
}
