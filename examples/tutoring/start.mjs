// Runs the application beside a throwaway cluster: see docs/example.md.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { API } from "@brightbay/brightrelay/server";
import { backend } from "./backend.mjs";

const { values: flags } = parseArgs({
  options: { port: { type: "string", default: "3000" }, archive: { type: "string" }, brightrelay: { type: "string" } },
});

function build() {
  const checkout = join(import.meta.dirname, "../..");
  console.log("Building brightrelay…");
  execFileSync("go", ["build", "-o", "bin/brightrelay", "./cmd/brightrelay"], { cwd: checkout, stdio: "inherit" });
  return join(checkout, "bin/brightrelay");
}

// The cluster needs this server's address for its webhooks, so the server comes first.
const binary = flags.brightrelay ?? build();
const server = createServer().listen(Number(flags.port), "127.0.0.1");
await once(server, "listening");
const origin = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;

const args = ["dev", "--json", "--port=0", `--webhook-url=${origin}/webhooks`, ...(flags.archive ? [`--archive=${flags.archive}`] : [])];
const dev = spawn(binary, args, { stdio: ["ignore", "pipe", "inherit"] });
dev.on("exit", (code) => process.exit(code ?? 1));
for (const event of ["SIGINT", "SIGTERM", "exit"]) process.on(event, () => dev.kill());

/** @type {{api: string, api_key: string, webhook_key: string, archive: string, nodes: {id: string, url: string, pid: number}[]}} */
const cluster = JSON.parse((await once(createInterface(dev.stdout), "line"))[0]);
const api = new API({ urls: cluster.nodes.map(({ url }) => url), key: cluster.api_key });
server.on("request", backend({ api, webhookKey: cluster.webhook_key, print: console.log }));

console.log(`Operator's page  ${cluster.api}/operator`);
console.log(`API key          ${cluster.api_key}`);
console.log(`Archive          ${cluster.archive}`);
for (const { id, pid } of cluster.nodes) console.log(`Relay ${id.padEnd(10)} pid ${pid}`);
console.log(`\nSchedule a lesson at ${origin}/`);
