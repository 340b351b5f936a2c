// Three nodes with TLS in one namespace, and people behind emulated links.

import { execFileSync } from "node:child_process";
import { X509Certificate, createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { RELAY_ADDRESS } from "../relay.js";
import { ip } from "../stage.js";

/** @import { Stage } from "../stage.js" */
/** @typedef {{link: import("../cells.js").Link, seats: number, seed: string, browser: string, checkout: string}} Options */

const PORTS = [7440, 7540, 7640];
const BALANCER_PORT = 7400;
export const BALANCER_URL = `https://${RELAY_ADDRESS}:${BALANCER_PORT}`;
/** Until all nodes have registered, a room would get no standby. */
const REGISTER_MS = 5000;

/**
 * @param {Stage} stage
 * @param {Options} options
 */
export async function startWorld(stage, { link, seats, seed, browser, checkout }) {
  const [binary, linkemu, keys, certificate, tlsKey] = ["brightrelay", "linkemu", "keys", "tls.crt", "tls.key"].map((name) => join(stage.scratch, name));
  execFileSync("go", ["build", "-o", binary, "./cmd/brightrelay"], { cwd: checkout });
  execFileSync("go", ["build", "-o", linkemu, "../linkemu"], { cwd: import.meta.dirname });
  execFileSync(binary, ["keys", keys]);
  execFileSync("openssl", [
    "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=relay",
    "-addext", `subjectAltName=IP:${RELAY_ADDRESS}`, "-out", certificate, "-keyout", tlsKey,
  ], { stdio: "pipe" });
  const keyHash = createHash("sha256").update(new X509Certificate(readFileSync(certificate)).publicKey.export({ type: "spki", format: "der" })).digest("base64");

  const hub = stage.namespace("hub");
  await stage.start(hub, [linkemu, seed, JSON.stringify(Array(seats).fill(link))]).ask("loss");
  ip(`-n ${hub} addr add ${RELAY_ADDRESS}/16 dev hub`);
  ip(`-n ${hub} link set hub up`);
  const store = PORTS.map((port) => `relay${port}=${RELAY_ADDRESS}:${port + 2}`).join();
  for (const port of PORTS) {
    stage.start(hub, [
      binary, "serve", `--name=relay${port}`, `--url=https://${RELAY_ADDRESS}:${port}`, `--keys=${keys}`, `--tls-cert=${certificate}`, `--tls-key=${tlsKey}`,
      `--data-dir=${stage.scratch}/${port}`, `--peer-listen=${RELAY_ADDRESS}:${port + 1}`, `--store-members=${store}`, `--media-port=${port + 10}`, "--shards=1",
      `--cluster-url=${BALANCER_URL}`,
      ...(link.noUDP ? [`--turn-listen=${RELAY_ADDRESS}:${port + 3}`] : []),
    ]);
  }
  stage.start(hub, [process.execPath, join(import.meta.dirname, "balancer.js"), RELAY_ADDRESS, ...[BALANCER_PORT, ...PORTS].map(String)]);
  await sleep(REGISTER_MS);

  const [apiKey] = readFileSync(join(keys, "api.key"), "utf8").split("\n");
  /** @type {(method: string, path: string, body: object) => any} */
  const api = (method, path, body) => JSON.parse(execFileSync("ip", [
    "netns", "exec", hub, "curl", "-sSf", "--noproxy", "*", "--cacert", certificate, "--retry", "15", "--retry-delay", "1", "--retry-all-errors",
    "-X", method, "-H", `Authorization: Bearer ${apiKey}`, "-d", JSON.stringify(body), `https://${RELAY_ADDRESS}:${PORTS[0]}/v1/rooms/${path}`,
  ], { encoding: "utf8", stdio: "pipe" }));

  return {
    /** @type {(room: string, member: string) => {url: string[], token: string}} */
    invite(room, member) {
      api("PUT", room, { members: [...new Set(["tutor", member])].map((id) => ({ id, name: id })) });
      const { urls, token } = api("POST", `${room}/members/${member}/token`, {});
      return { url: urls, token };
    },
    /** @param {number} i */
    seat(i) {
      const namespace = stage.namespace(`p${i}`);
      ip(`-n ${hub} link set seat${i} netns ${namespace}`);
      for (const command of [`link set seat${i} name eth0`, `addr add 10.88.1.${i + 1}/16 dev eth0`, "link set eth0 up", "route add default dev eth0"]) ip(`-n ${namespace} ${command}`);
      const driver = stage.start(namespace, [process.execPath, join(import.meta.dirname, "driver.js"), browser, join(checkout, "web/sdk"), keyHash]);
      stage.atEnd(() => driver.ask("close"));
      return {
        refresh: () => driver.ask("fresh"),
        /** @type {(method: string, argument?: object) => Promise<any>} */
        call: async (method, argument) => JSON.parse(await driver.ask(`person.${method}(${JSON.stringify(argument) ?? ""})`)),
      };
    },
  };
}
