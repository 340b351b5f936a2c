// Draws what a user, a React page and a tutor do, and checks after each step that what is sent is what the user last asked for and may send.
// SEEDS=5000 draws more, and SEED=17 plays one.

import assert from "node:assert/strict";
import { register } from "node:module";
import { test } from "node:test";
import { playedBinding, Relays, Track } from "./lib/played-devices.js";

const played = new URL("lib/played-devices.js", import.meta.url);
const hooks = `export const resolve = (path, from, next) => next(path.endsWith("connections/relays.js") ? "${played}" : path, from);`;
register(`data:text/javascript,${encodeURIComponent(hooks)}`);
// React needs this much of a page to render nothing.
const container = /** @type {any} */ ({ nodeType: 1, tagName: "DIV", addEventListener() {} });
container.ownerDocument = container;
const { createRoot } = await import("react-dom/client");
Object.assign(globalThis, { window: { HTMLIFrameElement: class {} }, WebSocket: class {}, IS_REACT_ACT_ENVIRONMENT: true });
const [{ act, createElement, StrictMode }, { Lesson }, { useLesson }] = await Promise.all([import("react"), import("../sdk/native/index.js"), import("../sdk/react/index.js")]);

const KINDS = /** @type {const} */ (["microphone", "camera", "screen"]);
const STEPS = 60;
let now = 0;
performance.now = () => now;
Date.now = () => 1_800_000_000_000 + now;

/** What the manual says of one source. */
class Wish {
  on = false;
  /** It was asked for while news of a lock was on its way, so it may be on or off. */
  doubted = false;
  /** @type {string | Track} */
  source = "default";
  /** The sources that may still be sent while the next one opens. @type {Set<string>} */
  earlier = new Set();
  /** @type {string | undefined} */
  effect;

  get label() {
    return typeof this.source === "string" ? this.source : this.source.label;
  }

  /** @param {string} label */
  through(label) {
    return this.effect ? `${this.effect}(${label})` : label;
  }

  /** @param {string | Track} source */
  choose(source) {
    if (this.on) this.earlier.add(this.label);
    this.source = source;
  }

  off() {
    this.on = this.doubted = false;
    this.earlier.clear();
  }
}

/** @param {number} seed */
async function play(seed) {
  let state = seed;
  const draw = (/** @type {number} */ below) => Math.floor(((state = (Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32) * below);
  /** @type {<T>(...choices: T[]) => T} */
  const pick = (...choices) => choices[draw(choices.length)];
  const { gate, opened, crashes, webrtc } = playedBinding();
  const wishes = { microphone: new Wish(), camera: new Wish(), screen: new Wish(), screen_audio: new Wish() };
  const room = { locked: new Set(), waiting: false, denials: [0, 0, 0], unlocked: [0, 0, 0], online: true, unheard: new Set() };
  const options = { url: "ws://relay", token: "", microphone: pick(true, false), camera: pick(true, false), create: () => new Lesson({ webrtc }) };
  /** The page's sound, if the microphone under it has closed with a stay. @type {unknown} */
  let orphan;
  /** @type {any} */
  let stay;
  let made = 0;
  const Page = () => ((stay = useLesson(options)), null);
  const root = createRoot(container);
  const render = () => root.render(createElement(StrictMode, null, createElement(Page)));
  /** @type {(name: string, ...given: unknown[]) => void} */
  const call = (name, ...given) => void stay.lesson[name](...given).catch((/** @type {any} */ error) => assert.match(error.code, /_forbidden|microphone_missing/));

  /** @type {(source: keyof typeof wishes, needs: string[]) => void} */
  function want(source, needs) {
    const wish = wishes[source];
    if (needs.some((kind) => room.locked.has(kind)) || wish.source === orphan) return wish.off();
    wish.doubted = needs.some((kind) => room.unheard.has(kind));
    wish.on = true;
  }

  /** @param {"microphone" | "camera" | "screen"} kind */
  function deny(kind) {
    room.denials[KINDS.indexOf(kind)]++;
    room.unheard.add(kind);
    wishes[kind].off();
    if (kind !== "camera") wishes.screen_audio.off();
  }

  /** @type {Record<string, (kind: "microphone" | "camera") => unknown>} each returns what it drew */
  const steps = {
    press(kind) {
      const on = pick(true, true, false);
      call(kind === "camera" ? "setCamera" : "setMicrophone", on);
      return on ? want(kind, [kind]) : wishes[kind].off(), on;
    },
    option(kind) {
      options[kind] = !options[kind];
      render();
      return options[kind] ? want(kind, [kind]) : wishes[kind].off(), options[kind];
    },
    device(kind) {
      const id = pick("usb", "built-in");
      call(kind === "camera" ? "setCamera" : "setMicrophone", id);
      return wishes[kind].choose(id), id;
    },
    own(kind) {
      const track = kind === "camera" ? new Track("video", `own${++made}`, { groupId: "theirs" }) : new Track("audio", `own${++made}`);
      if (stay.lesson.me.mayPublish.includes(kind)) wishes[kind].choose(track);
      call(kind === "camera" ? "setCamera" : "setMicrophone", track);
      return want(kind, [kind]), track.label;
    },
    disable(kind) {
      const { source } = wishes[kind];
      return typeof source !== "string" && (source.enabled = !source.enabled);
    },
    effect() {
      const [source, name, waits] = [pick(...KINDS, "screen_audio"), pick(`blur${++made}`, `blur${++made}`, undefined), pick(true, false)];
      const make = (/** @type {Track} */ input) => new Track(input.kind, `${name}(${input.label})`);
      call("setEffect", source, name ? (/** @type {Track} */ input) => (waits ? gate.passed().then(() => make(input)) : make(input)) : null);
      wishes[/** @type {keyof typeof wishes} */ (source)].effect = name;
      return [source, name, waits];
    },
    share() {
      const [picture, audio] = [pick(/** @type {boolean | Track} */ (true), new Track("video", `board${++made}`), false), pick(/** @type {boolean | Track} */ (true), new Track("audio", `tune${++made}`), false)];
      const sound = audio === true ? picture === true && "tab" : audio;
      const { screen, screen_audio } = wishes;
      call("setScreen", picture, { audio });
      if (!picture) return screen.off(), screen_audio.off(), false;
      screen.choose(picture === true ? "tab" : picture);
      want("screen", ["screen"]);
      screen_audio.choose(sound || "");
      want("screen_audio", ["screen", "microphone"]);
      if (picture !== true) screen_audio.earlier.clear();
      return [screen.label, screen_audio.label];
    },
    lock() {
      const kind = pick(...KINDS);
      if (room.locked.delete(kind)) room.unlocked[KINDS.indexOf(kind)] = Date.now();
      else if (draw(2)) return undefined;
      else room.locked.add(kind);
      deny(kind);
      return [kind, room.locked.has(kind)];
    },
    wait() {
      room.waiting = !room.waiting;
      // Before its first roster, a page has not been in the lesson.
      if (room.waiting && Relays.latest.owner) deny("screen");
      return room.waiting;
    },
    token() {
      const { microphone, screen, screen_audio } = wishes;
      if (typeof microphone.source !== "string" && opened.some(({ kind, label, readyState }) => kind === "audio" && label !== "tab" && readyState === "live")) orphan = microphone.source;
      for (const wish of [screen, screen_audio, ...(microphone.source === orphan ? [microphone] : [])]) wish.off();
      options.token = `a.token${++made}.b`;
      render();
    },
    tokenAndOption: (kind) => (steps.token(kind), steps.option(kind)),
    outage: () => (room.online = !room.online || draw(2) === 0),
    slow: () => (gate.shut ? gate.open() : gate.hold(), gate.shut),
  };

  function check() {
    assert.deepEqual(crashes, []);
    if (!room.online) return;
    const sent = Relays.latest.published;
    for (const [source, wish] of Object.entries(wishes)) {
      const track = sent[source];
      const due = wish.on && wish.label ? wish.through(wish.label) : undefined;
      const allowed = [due, ...(gate.shut || wish.doubted ? [undefined] : []), ...(gate.shut ? [...wish.earlier].map((label) => wish.through(label)) : [])];
      assert.ok(allowed.includes(track?.label), `the ${source} sends ${track?.label}, and not ${due}`);
      assert.equal(stay.me.tracks[source].sending, Boolean(track), `what the page shows of the ${source}`);
      if (track) assert.equal(track.readyState, "live");
      if (track && track.label === due && typeof wish.source !== "string") assert.equal(track.enabled, wish.source.enabled, `whether the ${source} is enabled`);
      if (gate.shut) continue;
      if (!track) wish.off();
      wish.doubted = false;
      wish.earlier.clear();
    }
    if (gate.shut) return;
    const lit = opened.filter(({ kind, readyState }) => kind === "video" && readyState === "live").map(({ label }) => label);
    const needed = [wishes.camera, wishes.screen].flatMap(({ on, source }) => (on && typeof source === "string" ? source : []));
    assert.deepEqual(lit.sort(), needed.sort(), "the pictures that are captured");
  }

  const story = [];
  try {
    for (const kind of /** @type {const} */ (["microphone", "camera"])) wishes[kind].on = options[kind];
    story.push(`microphone ${options.microphone}, camera ${options.camera}`);
    for (let i = 0; i < STEPS; i++) {
      const name = i === 0 ? "token" : pick(...Object.keys(steps), "press", "share");
      const kind = draw(2) ? "camera" : "microphone";
      now += 100;
      await act(async () => void story.push(`${name} ${kind} ${steps[name](kind)}`));
      await act(async () => {
        if (!room.online) return;
        Relays.latest.tell({ denied: [...room.locked], waiting: room.waiting, denials: [...room.denials], unlocked: [...room.unlocked] });
        room.unheard.clear();
      });
      check();
    }
  } catch (error) {
    assert.fail(`seed ${seed}: ${/** @type {Error} */ (error).message}\n${story.join("\n")}`);
  } finally {
    await act(async () => (root.unmount(), gate.open()));
  }
  assert.deepEqual([crashes, opened.filter(({ released }) => !released)], [[], []], `seed ${seed}: what is left after the stay`);
}

test("what is sent is what the user last asked for and may send", async () => {
  const { SEED, SEEDS = 300 } = process.env;
  for (const seed of SEED ? [Number(SEED)] : Array.from({ length: Number(SEEDS) }, (_, i) => i + 1)) await play(seed);
});

test("React Native's refusals have the codes of a browser's", async () => {
  for (const [method, refusal, code] of /** @type {const} */ ([
    ["setScreen", { name: "Error", message: "NotAllowedError" }, "screen_denied"],
    ["setCamera", { name: "DOMException", message: "AbortError" }, "camera_missing"],
    ["setMicrophone", { name: "SecurityError", message: "Permission denied." }, "microphone_denied"],
  ])) {
    const refuse = () => Promise.reject(refusal);
    const lesson = new Lesson({ webrtc: { ...playedBinding().webrtc, mediaDevices: { getUserMedia: refuse, getDisplayMedia: refuse } } });
    await assert.rejects(lesson[method](true), { code, message: new RegExp(`${refusal.message}$`) });
  }
});
