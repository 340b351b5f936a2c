// Three relays, a tutor and a student, each on a network of their own behind one router. The student's side of it is the firewall.

import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { ip } from "../stage.js";

/** @import { Stage } from "../stage.js" */

const RELAYS = ["relay1", "relay2", "relay3"];
const HOSTS = [...RELAYS, "tutor", "student", "proxy"];
/** Until the nodes of a cluster have all registered, a room would get no standby. */
const REGISTER_MS = 4000;
/** A browser keeps the connections that loaded the SDK for minutes. */
const IDLE_MS = 15_000;

/** @type {(host: string, last?: number) => string} */
export const ipv4 = (host, last = 2) => `10.88.${HOSTS.indexOf(host) + 1}.${last}`;
/** @type {(host: string, last?: number) => string} */
const ipv6 = (host, last = 2) => `fd88:${HOSTS.indexOf(host) + 1}::${last}`;

export class Network {
  #stage;
  #router;
  /** @type {Map<string, string>} by host */
  #namespaces = new Map();
  /** @type {Map<string, {kill: () => unknown}>} */
  #relays = new Map();

  /**
   * @param {Stage} stage
   * @param {{ipv6Only?: boolean, proxied?: boolean}} student which gets no names of its own if it is proxied
   */
  constructor(stage, { ipv6Only, proxied }) {
    this.#stage = stage;
    this.#router = stage.namespace("router");
    this.#run(this.#router, ["sysctl", "-w", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1", "net.ipv6.conf.default.accept_dad=0"]);
    for (const host of HOSTS) {
      const namespace = stage.namespace(host);
      const six = host === "student" && ipv6Only;
      this.#namespaces.set(host, namespace);
      ip(`-n ${this.#router} link add ${host} up type veth peer eth0 netns ${namespace}`);
      ip(`-n ${namespace} link set eth0 up gso_max_segs 1`); // or the firewall would take a batch of datagrams for one
      for (const address of [`${ipv4(host, 1)}/24`, `${ipv6(host, 1)}/64`]) ip(`-n ${this.#router} addr add ${address} dev ${host}`);
      if (!six) for (const line of [`addr add ${ipv4(host)}/24 dev eth0`, `route add default via ${ipv4(host, 1)}`]) ip(`-n ${namespace} ${line}`);
      if (six || RELAYS.includes(host)) {
        for (const line of [`addr add ${ipv6(host)}/64 dev eth0 nodad`, `route add default via ${ipv6(host, 1)}`]) ip(`-n ${namespace} -6 ${line}`);
      }
      // On IPv6 alone, names lead to IPv6 addresses, as DNS64 makes them. The media addresses stay IPv4.
      const names = host === "student" && proxied ? [] : RELAYS.map((relay) => `${(six ? ipv6 : ipv4)(relay)} ${relay}.test ${relay}.test.`);
      writeFileSync(join(stage.scratch, `${host}.hosts`), ["127.0.0.1 localhost", ...names, ""].join("\n"));
    }
  }

  /**
   * Starts a program on a host.
   * @param {string} host
   * @param {string[]} command
   */
  start(host, command) {
    return this.#stage.start(this.#namespaces.get(host) ?? "", this.#withNames(host, command));
  }

  /**
   * Replaces the firewall's rules for the student's packets. Each is a line of nftables.
   * @param {{up?: string[], down?: string[], both?: string[]}} rules
   */
  firewall({ up = [], down = [], both = [] } = {}) {
    const lines = [...[...both, ...up].map((rule) => `iifname student ${rule}`), ...[...both, ...down].map((rule) => `oifname student ${rule}`)];
    const input = `flush ruleset\ntable inet school { chain passing { type filter hook forward priority 0;\n${lines.join("\n")}\n}\n}\n`;
    this.#run(this.#router, ["nft", "-f", "-"], input);
  }

  /**
   * Starts the cluster, with HTTPS on port 443 and otherwise its default settings.
   * @param {string} binary
   * @param {string[]} settings
   */
  async startRelays(binary, settings) {
    const keys = join(this.#stage.scratch, "keys");
    execFileSync(binary, ["keys", keys, ...RELAYS.map((relay) => `--host=${relay}.test`)]);
    const store = RELAYS.map((relay) => `${relay}=${ipv4(relay)}:7442`).join(",");
    for (const relay of RELAYS) {
      this.#relays.set(relay, this.start(relay, [
        binary, "serve", `--name=${relay}`, `--url=https://${relay}.test`, `--media-advertise=${ipv4(relay)}`, "--shards=1",
        `--keys=${keys}`, `--data-dir=${this.#stage.scratch}/${relay}`, `--store-members=${store}`, ...settings.map((one) => one.replace("ADDRESS", ipv4(relay))),
      ]));
    }
    await sleep(REGISTER_MS);
  }

  /** How many TCP connections the student uses with the relays, directly or by the proxy. */
  connections() {
    const lists = ["student", "proxy"].map((host) => this.#run(this.#namespaces.get(host) ?? "", ["ss", "-HtniO", "state", "established", "dport", ":443"]));
    return lists.join("").split("\n").filter((line) => line && Number(/lastrcv:(\d+)/.exec(line)?.[1] ?? 0) < IDLE_MS).length;
  }

  /** @param {string} relay */
  kill(relay) {
    this.#relays.get(relay)?.kill();
    this.#relays.delete(relay);
  }

  /**
   * Calls the API about the lesson's room.
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   */
  api(method, path, body) {
    const keys = join(this.#stage.scratch, "keys");
    const [[key], [relay]] = [readFileSync(join(keys, "api.key"), "utf8").split("\n"), this.#relays.keys()];
    return JSON.parse(this.#run(this.#namespaces.get("tutor") ?? "", this.#withNames("tutor", [
      "curl", "-sSf", "--noproxy", "*", "--retry", "15", "--retry-delay", "1", "--retry-all-errors", "--cacert", join(keys, "ca.crt"),
      "-X", method, "-H", `Authorization: Bearer ${key}`, `https://${relay}.test/v1/rooms/lesson${path}`, ...(body ? ["-d", JSON.stringify(body)] : []),
    ])));
  }

  /**
   * `ip netns exec` gives each program mounts of its own, so nobody else sees these. With no name server, other names fail at once.
   * @param {string} host
   * @param {string[]} command
   */
  #withNames(host, command) {
    return ["sh", "-c", 'mount --bind "$0" /etc/hosts && mount --bind /dev/null /etc/resolv.conf && exec "$@"', join(this.#stage.scratch, `${host}.hosts`), ...command];
  }

  /**
   * @param {string} namespace
   * @param {string[]} command
   */
  #run(namespace, command, input = "") {
    return execFileSync("ip", ["netns", "exec", namespace, ...command], { encoding: "utf8", stdio: "pipe", input });
  }
}
