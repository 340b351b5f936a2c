// Runs the scripts that hold the SDK's failover machine and the Go client's together. Their README describes them.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Failover } from "../sdk/connections/failover.js";

/** @import { Event } from "../sdk/connections/failover/state.js" */
/** @typedef {Record<string, string>} Arguments */

const SCRIPTS = join(import.meta.dirname, "../../internal/client/failover/testdata");
const read = (/** @type {string} */ name) => readFileSync(join(SCRIPTS, name), "utf8").trimEnd().split("\n");

class Runner {
  /** @type {Failover | undefined} */
  #machine;
  #now = 0;
  #random = 0;
  /** @type {string[]} */
  #output = [];

  /**
   * Returns the script with the machine's actions in place of the expected ones.
   * @param {string[]} lines
   */
  run(lines) {
    for (const line of lines.filter((line) => !line.startsWith(" "))) {
      this.#output.push(line);
      const [command, ...words] = line.split(" ");
      if (command && !command.startsWith("#")) this.#command(command, Object.fromEntries(words.map((word) => word.split("="))));
    }
    return this.#output;
  }

  /**
   * @param {string} command
   * @param {Arguments} args
   */
  #command(command, args) {
    switch (command) {
      case "start":
        [this.#now, this.#random] = [0, 0.5];
        this.#machine = new Failover(0, args.urls.split(","), () => this.#random);
        return this.#step({ kind: "tick" });
      case "keeps":
        return this.#machine?.keepConnections();
      case "given": {
        const kept = this.#output.length;
        return this.run(read(`${args.script}.txt`)).splice(kept);
      }
      case "random":
        return (this.#random = Number(args.percent) / 100);
      case "skip":
        return (this.#now += Number(args.ms));
      case "wait":
        return this.#wait(args);
      default:
        return this.#step(eventOf(command, args));
    }
  }

  /** @param {Arguments} args */
  #wait({ ms, every = "50", heard, quiet, spoke }) {
    for (const end = this.#now + Number(ms); this.#now < end;) {
      this.#now = Math.min(end, this.#now + Number(every));
      if (heard) this.#step({ kind: "heard", relay: heard });
      if (quiet) this.#step({ kind: "quiet", relay: quiet });
      if (spoke) this.#step({ kind: "spoke", url: spoke });
      this.#step({ kind: "tick" });
    }
  }

  /** @param {Event} event */
  #step(event) {
    for (const action of this.#machine?.step(this.#now, event) ?? []) {
      const fields = ["url", "relay", "connection", "unreached", "epoch", "reason"].filter((key) => Reflect.get(action, key));
      this.#output.push([`  ${this.#now}`, action.kind, ...fields.map((key) => `${key}=${Reflect.get(action, key)}`)].join(" "));
    }
  }
}

/**
 * @param {string} kind
 * @param {Arguments} args
 */
function eventOf(kind, { epoch, revision = "1", owner, standbys, final, connection = "", ...rest }) {
  const relay = (/** @type {string} */ id) => ({ id, url: `@${id}` });
  const route = { epoch: Number(epoch), revision: Number(revision), owner: relay(owner), standbys: standbys?.split(",").map(relay) ?? [] };
  return /** @type {Event} */ ({ kind, route, epoch: route.epoch, final: final === "true", connection, ...rest });
}

const names = readdirSync(SCRIPTS).filter((name) => name.endsWith(".txt"));
assert.notEqual(names.length, 0);
for (const name of names) test(`the failover script ${name}`, () => assert.deepEqual(new Runner().run(read(name)), read(name)));
