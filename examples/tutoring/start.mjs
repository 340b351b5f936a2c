// Runs the application beside a throwaway cluster: see docs/example.md.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdir } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { API } from "@brightbay/brightrelay/server";
import { backend } from "./backend.mjs";
import { School } from "./school.mjs";

const BILLS_WITHIN_MS = 45_000;
const SAVE_EVERY_MS = 2000;

function build() {
  const checkout = join(import.meta.dirname, "../..");
  console.log("Building brightrelay…");
  execFileSync("go", ["build", "-o", "bin/brightrelay", "./cmd/brightrelay"], { cwd: checkout, stdio: "inherit" });
  return join(checkout, "bin/brightrelay");
}

/** @param {School} school */
async function billRunningLessons(school) {
  console.log("Ending the running lessons…");
  const late = sleep(BILLS_WITHIN_MS).then(() => Promise.reject(new Error("the cluster took too long")));
  await Promise.race([school.close(), late]).catch((error) => {
    console.error(`A bill may be missing: ${error.message}`);
    process.exitCode = 1;
  });
}

async function main() {
  const { values: flags } = parseArgs({
    options: {
      port: { type: "string", default: "3000" },
      data: { type: "string", default: join(import.meta.dirname, "data") },
      archive: { type: "string" },
      brightrelay: { type: "string" },
    },
  });
  const binary = flags.brightrelay ?? build();
  const archive = flags.archive ?? join(flags.data, "archive");
  if (!archive.includes("://")) await mkdir(archive, { recursive: true, mode: 0o700 });

  // The cluster needs this server's address for its webhooks, so the server comes first.
  const server = createServer().listen(Number(flags.port), "127.0.0.1");
  await once(server, "listening").catch((error) => {
    throw error.code === "EADDRINUSE" ? new Error(`Port ${flags.port} is in use. Choose another with --port.`) : error;
  });
  const origin = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  server.on("request", (_, response) => response.writeHead(503).end("The service is starting. Try again in a moment."));

  // It is detached, or Ctrl-C would stop it before the running lessons are billed.
  // So it ends with its standard input, which closes even if this process is killed.
  const args = ["dev", "--json", "--port=0", `--webhook-url=${origin}/webhooks`, `--archive=${archive}`];
  const dev = spawn(binary, args, { stdio: ["pipe", "pipe", "inherit"], env: { ...process.env, BRIGHTRELAY_ENDS_WITH_STDIN: "1" }, detached: true });
  dev.on("exit", (code) => process.exit(process.exitCode || (code ?? 1)));
  process.on("exit", () => dev.kill());
  /** @type {School[]} the first signal takes it, so a second stops at once */
  const unbilled = [];
  for (const signal of ["SIGINT", "SIGTERM", "SIGHUP", "SIGQUIT"]) {
    process.on(signal, () => Promise.all(unbilled.splice(0).map(billRunningLessons)).then(() => dev.kill()));
  }
  await once(dev, "spawn");

  /** @type {{api: string, api_key: string, webhook_key: string, archive: string, nodes: {id: string, url: string, pid: number}[]}} */
  const cluster = JSON.parse((await once(createInterface(dev.stdout), "line"))[0]);
  const api = new API({ urls: cluster.nodes.map(({ url }) => url), key: cluster.api_key });
  const school = new School({ api, directory: flags.data, print: console.log });
  await school.open();
  unbilled.push(school);
  server.removeAllListeners("request").on("request", backend({ api, school, webhookKey: cluster.webhook_key }));

  console.log(`Operator's page  ${cluster.api}/operator`);
  console.log(`API key          ${cluster.api_key}`);
  console.log(`Archive          ${cluster.archive}`);
  for (const { id, pid } of cluster.nodes) console.log(`Relay ${id.padEnd(10)} pid ${pid}`);
  console.log(`\nSchedule a lesson at ${origin}/`);
  for (;;) {
    await sleep(SAVE_EVERY_MS);
    await school.saveAttendance().catch((error) => console.error(`Attendance was not saved: ${error.message}`));
  }
}

await main().catch((error) => {
  console.error(error.message);
  process.exit(1);
});
