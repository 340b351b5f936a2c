import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join, relative } from "node:path";
import { chromium, firefox } from "../lib/browser.js";
import { run, until, WEB } from "../lib/support.js";

/** @import { Browser, Page } from "puppeteer-core" */
/** @import { Member } from "../lib/cluster.js" */
/** @typedef {typeof import("./page.js").student} Remote */

/** The future default of Chromium, which refuses any edit of a local description's SSRCs. */
const NO_SSRC_EDITS = "--force-fieldtrials=WebRTC-NoSdpMangleReject/Enabled,27/";
/** A timer of 50 ms that takes this long is held to one tick a second. */
const SLOW_TIMER_MS = 900;

/** One browser each, and the server of their page. */
export class Students {
  /** @type {Browser[]} */
  #browsers = [];
  #server;
  #listening;

  /** @param {string} [released] the commit whose SDK a role with `-released` gets */
  constructor(released) {
    /** @param {string} path */
    const read = async (path) => {
      if (path === "/") return '<!doctype html><script type="module" src="page.js"></script>';
      if (path === "/page.js") return readFile(join(import.meta.dirname, "page.js"));
      if (path.startsWith("/sdk/")) return readFile(join(WEB, path));
      return (await run("git", ["show", `${released}:web/sdk/${relative("/released", path)}`], { cwd: WEB })).stdout;
    };
    this.#server = createServer(async ({ url = "" }, response) => {
      response.setHeader("Content-Type", url.endsWith(".js") ? "text/javascript" : "text/html");
      response.end(await read(url).catch(() => void (response.statusCode = 404)));
    });
    this.#listening = once(this.#server.listen(0, "127.0.0.1"), "listening");
  }

  /**
   * @param {string} role a browser's name, and then any of `-hidden`, `-released` and `-cold`
   * @param {Member} member
   */
  async seat(role, member) {
    const [name, ...traits] = role.split("-");
    if (!["chromium", "firefox"].includes(name)) throw new Error(`choose chromium or firefox, not ${name}`);
    const browser = await (name === "firefox" ? firefox() : chromium({ busyWidth: 640, args: [NO_SSRC_EDITS] }));
    this.#browsers.push(browser);
    await this.#listening;
    const page = await browser.newPage();
    page.on("pageerror", (error) => /connection to (the server at )?ws:/.test(String(error)) || console.error(role, error));
    await page.goto(`http://localhost:${/** @type {import("node:net").AddressInfo} */ (this.#server.address()).port}/`);
    const student = new Student(browser, page, member, traits);
    await student.join();
    return student;
  }

  async close() {
    await Promise.all(this.#browsers.map((browser) => browser.close()));
    this.#server.close();
  }
}

/** Calls page.js in one tab. */
export class Student {
  #browser;
  #page;
  #member;
  #traits;

  /**
   * @param {Browser} browser
   * @param {Page} page
   * @param {Member} member
   * @param {string[]} traits
   */
  constructor(browser, page, member, traits) {
    this.#browser = browser;
    this.#page = page;
    this.#member = member;
    this.#traits = traits;
  }

  /** Joins in front, since browsers open no camera for a hidden tab. */
  async join() {
    const { urls, token } = this.#member;
    await this.#page.bringToFront();
    const sdk = this.#traits.includes("released") ? "/released/index.js" : "/sdk/index.js";
    await this.#call("join", { sdk, urls, token, cold: this.#traits.includes("cold"), hidden: this.#traits.includes("hidden") });
    if (!this.#traits.includes("hidden")) return;
    await (await this.#browser.pages())[0].bringToFront();
    await until("the tab to hide", () => this.#page.evaluate(() => document.hidden));
  }

  leave() {
    return this.#call("leave");
  }

  async requireSlowTimersIfHidden() {
    if (this.#traits.includes("hidden")) await until("slow timers", () => this.#call("timerMs"), (ms) => ms >= SLOW_TIMER_MS);
  }

  /** Waits for a connection with every relay. The released SDK has only one standby. */
  isWarm() {
    const wanted = this.#traits.includes("cold") ? 1 : this.#traits.includes("released") ? 2 : 3;
    return until("warm standbys", () => this.status(), ({ connected }) => connected >= wanted);
  }

  /** @param {boolean} anew */
  watch(anew) {
    return this.#call("watch", anew);
  }

  status() {
    return this.#call("status");
  }

  /**
   * @param {number} since
   * @returns {Promise<[number, string][]>}
   */
  async trace(since) {
    return (await this.#call("trace", since)).map(([at, text]) => [at, `${this.#member.id} ${text}`]);
  }

  /**
   * @template {keyof Remote} Name
   * @param {Name} name
   * @param {Parameters<Remote[Name]>} args
   * @returns {Promise<Awaited<ReturnType<Remote[Name]>>>}
   */
  #call(name, ...args) {
    return this.#page.evaluate((name, args) => Reflect.get(window, "student")[name](...args), name, /** @type {unknown[]} */ (args));
  }
}
