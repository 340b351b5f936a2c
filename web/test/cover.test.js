// What the SDK sends, fetches and shows, by loss and by the size of a tile.

import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { knownBug } from "./lib/known-bug.js";
import { withoutChannel } from "./lib/sockets.js";
import { likeSafari } from "./lib/like-safari.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Browser } from "puppeteer-core" */
/** @import { Lesson } from "../sdk/index.js" */
/** @import { Member } from "./lib/cluster.js" */
/** @typedef {{captured: number, lines: number, width: number}} Shown */
/** @typedef {{camera?: boolean, hint?: string, rows?: number, policy?: string, safari?: boolean, channel?: boolean, skewMs?: number}} Options */

/**
 * Runs in a page, and joins. Its camera draws the time since `epoch` as rows of 24 bars. AV1 now and then leaves a block
 * as it was (journal/bugs/av1-wrong-blocks.md), so each row has the bits in other places, and most rows decide.
 * @param {{urls: string[], token: string, epoch: number} & Options} options
 */
async function join({ urls, token, epoch, camera = false, hint = "detail", rows = 5, policy, skewMs }) {
  const [BITS, WIDTH, HEIGHT] = [24, 480, 270];
  const time = () => Date.now() - epoch;
  /** @type {(bit: number, row: number) => number} */
  const column = (bit, row) => (bit + 5 * row) % BITS;
  const upTo = (/** @type {number} */ length) => Array.from({ length }, (_, i) => i);
  const newPen = (/** @type {number} */ width, /** @type {number} */ height) =>
    /** @type {CanvasRenderingContext2D} */ (Object.assign(document.createElement("canvas"), { width, height }).getContext("2d", { willReadFrequently: true }));
  if (policy) document.head.append(Object.assign(document.createElement("meta"), { httpEquiv: "Content-Security-Policy", content: policy }));

  // The large encoding can be held up on its way out, and then comes in a rush, as after a repair.
  // Three frames of sound in ten can be lost on their way in, for good.
  const faults = policy ? undefined : new Worker(URL.createObjectURL(new Blob([`
    let fault;
    onmessage = ({ data }) => (fault = data);
    const kept = []; // or Chromium may collect one, and no frame ever passes
    onrtctransform = ({ transformer, transformer: { readable, writable, options: kind } }) => kept.push(transformer) && readable.pipeThrough(new TransformStream({
      async transform(frame, out) {
        while (kind === "video" && fault === "stall") await new Promise((resolve) => setTimeout(resolve, 10));
        if (kind === "video" || fault !== "bursts" || Math.floor(frame.timestamp / 960) % 10 >= 3) out.enqueue(frame);
      },
    })).pipeTo(writable).catch(() => {});`])));
  window.RTCPeerConnection = class extends RTCPeerConnection {
    /** @param {any} [options] @returns {Promise<any>} */
    async createAnswer(options) {
      for (const { mid, sender, receiver } of faults && "MediaStreamTrackGenerator" in window ? this.getTransceivers() : []) {
        const end = mid === "1" ? sender : mid !== "0" && receiver.track.kind === "audio" && receiver;
        if (end && faults) end.transform ??= new RTCRtpScriptTransform(faults, receiver.track.kind);
      }
      return super.createAnswer(options);
    }
  };

  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  // A join waits only so long for the SDK's worker, and a swamped machine may take longer.
  const helper = await import(`${location.origin}/sdk/worker.js`);
  while (!policy && !helper.worker) await new Promise((resolve) => setTimeout(resolve, 20));
  /** @type {string | undefined} the last relay to say how the clocks of the tutor's encodings differ */
  let alignedBy;
  window.WebSocket = class extends WebSocket {
    /** @param {ConstructorParameters<typeof WebSocket>} args */
    constructor(...args) {
      super(...args);
      super.addEventListener("message", ({ data }) => JSON.parse(data).people?.[0].small_offset && (alignedBy = lesson.relay));
    }

    /** The offset is out by `skewMs`. With none, Chromium is never told it, as behind a stalled socket, and must go by the frames' own times. @param {any[]} args */
    addEventListener(...[type, listener, options]) {
      const hide = (/** @type {string} */ key, /** @type {any} */ value) => (key === "small_offset" && (skewMs || "MediaStreamTrackGenerator" in window) ? skewMs && value + 90 * skewMs : value);
      const heed = (/** @type {any} */ event) => listener(type === "message" ? { data: JSON.stringify(JSON.parse(event.data, hide)) } : event);
      super.addEventListener(type, heed, options);
    }
  };
  /** @type {Shown[]} */
  const shown = [];
  const reader = newPen(BITS * 4, rows);
  /** @param {CanvasImageSource} picture */
  function captureTime(picture) {
    reader.drawImage(picture, 0, 0, BITS * 4, rows);
    const { data } = reader.getImageData(0, 0, BITS * 4, rows);
    const votes = (/** @type {number} */ bit) => upTo(rows).filter((row) => data[16 * (BITS * row + column(bit, row)) + 8] > 128).length;
    return upTo(BITS).reduce((sum, bit) => sum + (Number(votes(bit) > rows / 2) << bit), 0);
  }
  /** @type {Map<MediaStreamTrack, object>} */
  const processors = new Map();
  /** Reads a track afresh, since frames that are still queued from before it was taken up were never shown. @param {MediaStreamTrack} track */
  async function watch(track) {
    const processor = new (Reflect.get(window, "MediaStreamTrackProcessor"))({ track, maxBufferSize: 30 });
    processors.set(track, processor);
    for await (const frame of processor.readable) {
      const outdated = processors.get(track) !== processor;
      const inPlay = !outdated && /** @type {MediaStream | null} */ (video()?.srcObject)?.getTrackById(track.id);
      if (inPlay) shown.push({ captured: captureTime(frame), lines: frame.visibleRect.height, width: frame.displayWidth });
      frame.close();
      if (outdated) return;
    }
  }
  lesson.on("track", ({ track }) => track.kind === "video" && "MediaStreamTrackGenerator" in window && watch(track));
  lesson.on("joined", ({ role, video }) => role === "tutor" && document.body.replaceChildren(video));
  const video = () => /** @type {HTMLVideoElement} */ (document.querySelector("body > video"));
  const pen = newPen(WIDTH, HEIGHT);
  /** @type {number[]} */
  const drawn = [];
  if (camera) {
    setInterval(() => {
      const now = time();
      drawn.push(now);
      const [width, height] = [WIDTH / BITS, HEIGHT / rows];
      for (const bit of upTo(BITS)) {
        pen.fillStyle = (now >> bit) & 1 ? "white" : "black";
        for (const row of upTo(rows)) pen.fillRect(column(bit, row) * width, row * height, width, height);
      }
    }, 50);
    // The SDK sends a generated track as it is, like a real camera's.
    const track = new (Reflect.get(window, "MediaStreamTrackGenerator"))({ kind: "video" });
    // A frame comes late as an encoding starts, as on a busy machine. Given a clone, Chromium then stamps one encoding too early for good.
    const FIRST_FRAME_LATE_MS = 250;
    let lateMs = 0;
    const { replaceTrack } = RTCRtpSender.prototype;
    RTCRtpSender.prototype.replaceTrack = function (next) {
      if (next?.kind === "video") lateMs = FIRST_FRAME_LATE_MS;
      return replaceTrack.call(this, next);
    };
    const hiccup = new TransformStream({
      async transform(frame, out) {
        if (lateMs) await new Promise((resolve) => setTimeout(resolve, lateMs));
        lateMs = 0;
        out.enqueue(frame);
      },
    });
    new (Reflect.get(window, "MediaStreamTrackProcessor"))({ track: pen.canvas.captureStream().getTracks()[0] }).readable.pipeThrough(hiccup).pipeTo(track.writable);
    // With this hint, a busy machine drops frames and keeps the size, by which the test tells the encodings apart.
    await lesson.setCamera(Object.assign(track, { contentHint: hint }));
  }
  // A steady sound fills each frame of Opus, as speech does.
  const audio = new AudioContext();
  const [voice, microphone] = [new OscillatorNode(audio, { type: "sawtooth", frequency: 217 }), audio.createMediaStreamDestination()];
  voice.connect(microphone);
  voice.start();
  // Firefox's Web Audio is silent on a machine with no sound card, but its fake microphone has a tone.
  await lesson.setMicrophone(("mozInnerScreenX" in window ? await navigator.mediaDevices.getUserMedia({ audio: true }) : microphone.stream).getTracks()[0]);
  await lesson.join({ url: urls, token });

  const connected = () => /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections")).filter(({ connectionState }) => connectionState === "connected");
  const senders = () => connected().flatMap((connection) => connection.getSenders());
  /** @type {string[]} unlike an exception, a ResizeObserver's error reaches only the page's own listeners */
  const errors = [];
  addEventListener("error", ({ message }) => errors.push(message));
  Object.assign(window, {
    remote: {
      errors: () => errors,
      relay: () => lesson.relay,
      /** The frames since the last call. */
      shown: () => shown.splice(0),
      /** Notes what is on screen from now on, for a browser that cannot read a track's frames. */
      poll: () => void setInterval(() => shown.push({ captured: captureTime(video()), lines: video().videoHeight, width: video().videoWidth }), 30),
      /** How long ago the picture on screen was drawn. */
      ageMs: () => time() - captureTime(video()),
      /** The track in play gets no buffer, whatever the SDK asks for. */
      hurry() {
        const [track] = /** @type {MediaStream} */ (video().srcObject).getTracks();
        const [receiver] = connected().flatMap((connection) => connection.getReceivers()).filter((receiver) => receiver.track === track);
        Object.defineProperty(Object.assign(receiver, { jitterBufferTarget: 0 }), "jitterBufferTarget", { value: 0, writable: true });
      },
      /** Every other video gets a long buffer, as after a stall. */
      delayOthers() {
        const [track] = /** @type {MediaStream} */ (video().srcObject).getTracks();
        for (const receiver of connected().flatMap((connection) => connection.getReceivers())) {
          if (receiver.track.kind !== "video" || receiver.track === track) continue;
          Object.defineProperty(Object.assign(receiver, { jitterBufferTarget: 1000 }), "jitterBufferTarget", { value: 1000, writable: true });
        }
      },
      drawn: () => drawn,
      /** By how much the two encodings' times of capture differ, for each picture that both bring in a second. */
      async twinsApartMs() {
        const videos = connected().flatMap((one) => one.getReceivers()).filter((one) => one.track.kind === "video" && one.getSynchronizationSources().length > 0);
        const [large, small] = await Promise.all(videos.map(async (receiver) => {
          /** @type {Map<number, number>} */
          const stamps = new Map();
          const write = (/** @type {any} */ frame) => {
            const [{ rtpTimestamp, captureTimestamp }] = /** @type {any[]} */ (receiver.getSynchronizationSources());
            stamps.set(captureTime(frame), captureTimestamp + ((frame.metadata().rtpTimestamp - rtpTimestamp) | 0) / 90);
            frame.close();
          };
          const { readable } = new (Reflect.get(window, "MediaStreamTrackProcessor"))({ track: receiver.track });
          await readable.pipeTo(new WritableStream({ write }), { signal: AbortSignal.timeout(1000) }).catch(() => {});
          return stamps;
        }));
        return [...(small ?? [])].flatMap(([picture, stamp]) => (large.has(picture) ? String(Math.abs(stamp - Number(large.get(picture)))) : []));
      },
      fault: (/** @type {string} */ name) => faults?.postMessage(name),
      style: (/** @type {string} */ text) => void (video().style.cssText = text),
      limit: (/** @type {number} */ bps) => lesson.limitCamera(bps),
      shrink: (/** @type {boolean} */ on) => void Object.assign(pen.canvas, on ? { width: 320, height: 180 } : { width: WIDTH, height: HEIGHT }),
      blank: (/** @type {boolean} */ on) => void Object.assign(lesson.devices.camera ?? {}, { enabled: !on }),
      opusBps: () => senders().find(({ track }) => track?.kind === "audio")?.getParameters().encodings[0].maxBitrate,
      /** The limit of each video encoding that is being sent, in kbit/s, and any on its frame rate. */
      sending: () => senders().flatMap((sender) => (sender.track?.kind === "video" ? sender.getParameters().encodings : []))
        .flatMap(({ active, maxBitrate = 0, maxFramerate = 60 }) => (active ? `${maxBitrate / 1000}${maxFramerate !== 60 ? ` at ${maxFramerate}` : ""}` : [])).join(),
      /** The lines of the picture, if it moves. */
      moving: () => new Promise((resolve) => {
        video().requestVideoFrameCallback(() => video().requestVideoFrameCallback(() => resolve(video().videoHeight)));
        setTimeout(resolve, 700, 0);
      }),
      /** Whether `video` plays a track that the SDK has made, and could show the small encoding on it. */
      covered: () => alignedBy === lesson.relay && /** @type {MediaStream | null} */ (video().srcObject)?.getTracks().some((track) => ("writable" in track || "canvas" in track || track.label === "") && track.readyState === "live"),
    },
  });
}

const [LARGE, SMALL] = [270, 180];
/** Longer than any picture takes. */
const STALL_MS = 1000;

/** @type {(tab: Tab, name: string, ...args: unknown[]) => Promise<any>} */
const call = (tab, name, ...args) => tab.page.evaluate((name, args) => Reflect.get(window, "remote")[name](...args), name, args);
/** @type {(tab: Tab, name: string, wanted: unknown) => Promise<unknown>} */
const becomes = (tab, name, wanted) => until(`${name} to be ${wanted}`, () => call(tab, name), (value) => value === wanted);

/** @param {Shown[]} shown */
const stepsBack = (shown) => shown.flatMap(({ captured }, i) => (captured < shown[i - 1]?.captured ? [shown.slice(Math.max(0, i - 3), i + 2)] : []));

/**
 * Waits until a tab shows five frames of one size, and adds all that it has shown to a list.
 * @param {Tab} tab
 * @param {Shown[]} shown
 * @param {number} lines
 */
function showsLines(tab, shown, lines) {
  const from = shown.length;
  return until(`frames of ${lines} lines`, async () => {
    shown.push(...(await call(tab, "shown")));
    return shown.slice(from).slice(-5);
  }, (last) => last.length === 5 && last.every((frame) => frame.lines === lines));
}

/** What a page is told of its machine, so that its camera has a codec. */
const CORES = { VP8: 2, AV1: 8 };
/** @type {(tab: Tab, codec: string) => Promise<unknown>} */
const plays = (tab, codec) => until(`a picture in ${codec}`, async () => {
  const [[video], codecs] = [await tab.stats("inbound-rtp", "video"), await tab.stats("codec")];
  return codecs.some(({ id, mimeType }) => id === video?.codecId && mimeType === `video/${codec}`);
});

/**
 * How much some counters of a tab's streams grow in a second.
 * @param {Tab} tab
 * @param {string} type
 * @param {"audio" | "video"} kind
 * @param {number[]} [ssrcs] only these streams'
 */
async function growth(tab, type, kind, ssrcs) {
  await sleep(60); // Chromium answers from a cache for 50 ms, which the SDK's own readings fill
  const before = await tab.stats(type, kind);
  await sleep(1000);
  const after = await tab.stats(type, kind);
  const sum = (/** @type {typeof after} */ all, /** @type {string} */ field) =>
    all.filter(({ ssrc }) => ssrcs?.includes(ssrc) ?? true).reduce((total, stats) => total + (stats[field] ?? 0), 0);
  return (/** @type {string} */ field) => sum(after, field) - sum(before, field);
}

/**
 * Waits until a tab hears another. With copies, its packets are large though Opus has a low rate.
 * @param {Tab} listener
 * @param {Tab} speaker
 * @param {boolean} copies
 */
function hears(listener, speaker, copies) {
  return until(`sound with${copies ? "" : "out"} copies`, async () => {
    const opusBps = await call(speaker, "opusBps");
    const voice = (await speaker.stats("outbound-rtp", "audio")).map(({ ssrc }) => ssrc);
    const grew = await growth(listener, "inbound-rtp", "audio", voice);
    return { opusBps, packets: grew("packetsReceived"), bytes: grew("bytesReceived") / grew("packetsReceived"), energy: grew("totalAudioEnergy") };
  }, ({ opusBps, packets, bytes, energy }) => packets > 25 && energy > 0 && (copies ? opusBps < 40_000 && bytes > 130 : opusBps >= 64_000));
}

/**
 * Waits until a tab has lost 40 packets of sound, and has concealed under half as much.
 * @param {Tab} tab
 */
async function playsCopies(tab) {
  const [first] = await tab.stats("inbound-rtp", "audio");
  await until("the copies to fill in for lost sound", async () => {
    const [last] = await tab.stats("inbound-rtp", "audio");
    return { lost: last.packetsLost - first.packetsLost, concealed: (last.concealedSamples - first.concealedSamples) / 960 };
  }, ({ lost, concealed }) => lost >= 40 && concealed < lost / 2);
}

/** Runs in a page. It reports what makes Firefox stop drawing now and then: see journal/bugs/firefox-stops-drawing.md. */
function watchFrameCallbacks() {
  const [{ requestVideoFrameCallback }, { captureStream }, { drawImage }] = [HTMLVideoElement.prototype, HTMLCanvasElement.prototype, CanvasRenderingContext2D.prototype];
  const captured = new WeakSet();
  let within = false;
  HTMLVideoElement.prototype.requestVideoFrameCallback = function (callback) {
    return requestVideoFrameCallback.call(this, (...args) => {
      within = true;
      callback(...args);
      within = false;
    });
  };
  HTMLCanvasElement.prototype.captureStream = function (...args) {
    captured.add(this);
    return captureStream.apply(this, args);
  };
  CanvasRenderingContext2D.prototype.drawImage = function (/** @type {any[]} */ ...args) {
    if (within && captured.delete(this.canvas)) reportError(new Error("a captured canvas was drawn within a frame callback"));
    Reflect.apply(drawImage, this, args);
  };
}

test("loss and tiles", async (t) => {
  const [cluster, chrome] = await Promise.all([clusterFor(t), browserFor(t, chromium())]);
  const epoch = Date.now();
  /** @type {(browser: Browser, member: Member, options?: Options, cores?: number) => Promise<Tab>} */
  async function enter(browser, { urls, token }, options, cores) {
    const tab = await Tab.open(browser, `${cluster.info.api}/operator`, cores, [watchFrameCallbacks, ...(options?.channel ? [] : [withoutChannel])]); // it only lends its origin, and has made no Lesson
    await tab.page.evaluate(() => document.querySelectorAll("link[rel=stylesheet]").forEach((link) => link.remove()));
    if (options?.safari) await tab.page.evaluate(likeSafari);
    await tab.page.evaluate(join, { urls, token, epoch, ...options });
    return tab;
  }
  const [clean, lossy] = [{ name: "clean" }, { name: "wifi8" }];

  /** @param {keyof typeof CORES} codec */
  async function coversLoss(codec) {
    const { id, members } = await cluster.room({}, { link: clean });
    const [tutor, student] = [await enter(chrome, members[0], { camera: true }, CORES[codec]), await enter(chrome, members[1])];
    await Promise.all([hears(student, tutor, false), becomes(student, "moving", LARGE), becomes(tutor, "sending", "1500"), plays(student, codec)]);

    await members[1].setLink(lossy);
    await Promise.all([hears(student, tutor, true), becomes(student, "covered", true), becomes(tutor, "sending", "1400,100")]);
    const apartMs = /** @type {number[]} */ ([]);
    await until("pictures in both encodings", async () => apartMs.push(...(await call(student, "twinsApartMs"))) >= 5);
    assert.ok(Math.max(...apartMs) < 4, `the encodings' clocks are ${apartMs} ms apart`);
    await call(student, "fault", "bursts");
    await until("the copies to fill in for lost sound", async () => {
      const grew = await growth(student, "inbound-rtp", "audio");
      return grew("concealedSamples") / grew("totalSamplesReceived");
    }, (share) => share < 0.1);

    /** @type {Shown[]} */
    const shown = [];
    const shows = (/** @type {number} */ lines) => showsLines(student, shown, lines);
    async function isCovered() {
      shown.push(...(await call(student, "shown"))); // these may be from before the cover
      await shows(LARGE);
      await call(tutor, "fault", "stall");
      await shows(SMALL);
      assert.equal(shown.at(-1)?.width, 480, `the element must keep its size: ${JSON.stringify(shown.slice(-12))}`);
      await call(tutor, "fault", "none");
      await shows(LARGE);
    }
    // A small tile plays the small encoding by itself, which is ahead of the large one when the tile grows.
    await call(student, "style", "width: 160px");
    await until("the small encoding by itself", async () => (await call(student, "shown")).at(-1)?.width === 320);
    await call(student, "hurry");
    await shows(SMALL);
    await call(student, "style", "width: 600px");
    await Promise.all([becomes(student, "covered", true), shows(LARGE)]);
    assert.deepEqual(await call(student, "errors"), []);

    await (await student.page.browserContext().newPage()).bringToFront();
    await until("the tab to hide", () => student.page.evaluate(() => document.hidden));
    await isCovered();

    await Promise.all([tutor.isWarm(), student.isWarm()]);
    const owner = await cluster.node(id, "owner");
    process.kill(owner.pid, "SIGSTOP");
    try {
      await until("the next relay", () => call(student, "relay"), (relay) => relay && relay !== owner.id);
    } finally {
      process.kill(owner.pid, "SIGCONT");
    }
    await Promise.all([hears(student, tutor, true), becomes(student, "covered", true)]);
    await isCovered();
    for (let i = 0; i < 2; i++) await isCovered();
    const drawn = new Set(await call(tutor, "drawn"));
    assert.deepEqual(shown.filter(({ captured }) => !drawn.has(captured)), [], "times that were never drawn");
    assert.deepEqual(stepsBack(shown), [], "steps back in time");
    await closeWithoutErrors([tutor, student]);
  }
  for (const codec of /** @type {const} */ (["VP8", "AV1"])) {
    await t.test(`in ${codec}, a lossy path gets copies of the sound and a cover, in a hidden tab and after a failover too`, () => coversLoss(codec));
  }

  await t.test("with no loss too, a large encoding that comes late does not take the picture back", async () => {
    const { members } = await cluster.room({}, {});
    const [tutor, student] = [await enter(chrome, members[0], { camera: true }), await enter(chrome, members[1])];
    /** @type {Shown[]} */
    const shown = [];
    await showsLines(student, shown, LARGE);
    for (let round = 0; round < 2; round++) {
      await call(student, "style", "width: 160px");
      await Promise.all([showsLines(student, shown, SMALL), becomes(student, "moving", SMALL), becomes(tutor, "sending", "100")]);
      await Promise.all([call(student, "delayOthers"), call(tutor, "fault", "stall")]);
      await call(student, "style", "width: 600px");
      await until("the large encoding to start", () => call(tutor, "sending"), (sending) => sending !== "100");
      await sleep(STALL_MS);
      await call(tutor, "fault", "none");
      await showsLines(student, shown, LARGE);
    }
    assert.deepEqual(stepsBack(shown), []);
    await closeWithoutErrors([tutor, student]);
  });

  await t.test("a camera in AV1 with no content hint shows only what was drawn", knownBug("av1-wrong-blocks"), async (t) => {
    const { members } = await cluster.room({}, {});
    const [tutor, student] = [await enter(chrome, members[0], { camera: true, hint: "", rows: 1 }, CORES.AV1), await enter(chrome, members[1], { rows: 1 })];
    t.after(() => closeWithoutErrors([tutor, student]));
    await plays(student, "AV1");
    let frames = 0;
    await until("200 frames", async () => {
      /** @type {[Shown[], number[]]} */
      const [shown, drawn] = [await call(student, "shown"), await call(tutor, "drawn")];
      assert.deepEqual(shown.filter(({ captured }) => !drawn.includes(captured)), []);
      return (frames += shown.length) >= 200;
    });
  });

  await t.test("a page with no worker is covered, and Firefox hears everyone, ends nobody's copies, and is covered", async (t) => {
    const { id, members } = await cluster.room({}, { link: lossy }, { link: lossy });
    const fox = browserFor(t, firefox());
    const [tutor, strict] = [await enter(chrome, members[0], { camera: true }), await enter(chrome, members[1], { policy: "worker-src 'none'" })];
    await hears(strict, tutor, true); // it needs no worker to play them
    await Promise.all([hears(tutor, strict, false), becomes(strict, "moving", LARGE), becomes(tutor, "sending", "1400,100")]);

    const other = await enter(await fox, members[2]);
    await until("two voices", async () => (await other.stats("inbound-rtp", "audio")).filter((stats) => stats.totalAudioEnergy > 0).length === 2);
    await hears(strict, tutor, true);
    await until("sound that Firefox can decode", async () => {
      const grew = await growth(other, "inbound-rtp", "audio");
      return grew("concealedSamples") / grew("totalSamplesReceived");
    }, (concealed) => concealed < 0.2);
    async function isCovered() {
      await Promise.all([becomes(other, "covered", true), becomes(strict, "covered", true), becomes(other, "moving", LARGE)]);
      await call(tutor, "fault", "stall");
      await sleep(STALL_MS);
      await until("a picture from after the stall began", () => call(other, "ageMs"), (ms) => ms >= 0 && ms < STALL_MS);
      assert.deepEqual([await call(other, "covered"), await call(strict, "covered")], [true, true]);
      await call(tutor, "fault", "none");
    }
    await isCovered();
    const owner = await cluster.node(id, "owner");
    await cluster.api("PUT", `relays/${owner.id}/drain`);
    await until("the next relay", () => call(other, "relay"), (relay) => relay && relay !== owner.id);
    await cluster.api("DELETE", `relays/${owner.id}/drain`);
    await isCovered();
    await call(other, "style", "width: 160px");
    await becomes(other, "moving", SMALL);
    await closeWithoutErrors([tutor, strict, other]);
  });

  await t.test("with no resends, Firefox and Chromium play each other's copies of the sound", async (t) => {
    const { id, members } = await cluster.room({ link: clean }, { link: clean });
    const tabs = [await enter(chrome, members[0]), await enter(await browserFor(t, firefox()), members[1])];
    await cluster.api("PATCH", `rooms/${id}/budget`, { ratio: 0, burst_bytes: 0 });
    await Promise.all(members.map(({ setLink }) => setLink({ name: "mobile15" })));
    await Promise.all([hears(tabs[0], tabs[1], true), hears(tabs[1], tabs[0], true)]);
    await Promise.all(tabs.map(playsCopies));
    await closeWithoutErrors(tabs);
  });

  await t.test("a stand-in for Safari sends and gets copies of the sound, and is covered", async () => {
    const { members } = await cluster.room({}, { link: lossy });
    const [tutor, student] = [await enter(chrome, members[0], { camera: true }), await enter(chrome, members[1], { safari: true })];
    await Promise.all([hears(student, tutor, true), hears(tutor, student, true), becomes(student, "covered", true), becomes(student, "moving", LARGE)]);
    await call(tutor, "fault", "stall");
    await sleep(STALL_MS);
    await until("a picture from after the stall began", () => call(student, "ageMs"), (ms) => ms >= 0 && ms < STALL_MS);
    assert.equal(await call(student, "covered"), true);
    await closeWithoutErrors([tutor, student]);
  });

  await t.test("an observer who lacks AV1 sees the small encoding, and the class keeps AV1", async () => {
    const { id, members } = await cluster.room({}, {}, {});
    await cluster.api("PUT", `rooms/${id}/members/${members[2].id}`, { role: "observer" });
    const [tutor, student] = [await enter(chrome, members[0], { camera: true }, CORES.AV1), await enter(chrome, members[1])];
    const observer = await enter(chrome, members[2], { safari: true });
    await becomes(observer, "moving", SMALL);
    await plays(student, "AV1");
    await closeWithoutErrors([tutor, student, observer]);
  });

  await t.test("a tile's size chooses the encoding, and one that nobody needs is not sent", async () => {
    const { id, members } = await cluster.room({ link: clean }, {});
    const [tutor, student] = [await enter(chrome, members[0], { camera: true }), await enter(chrome, members[1])];
    await becomes(student, "moving", LARGE);
    await call(student, "style", "width: 160px");
    await Promise.all([becomes(student, "moving", SMALL), becomes(tutor, "sending", "100")]);
    await call(tutor, "blank", true);
    await until("a black picture", async () => (await call(student, "shown")).at(-1)?.captured === 0);
    await call(tutor, "blank", false);
    await call(tutor, "shrink", true); // so it has no smaller picture
    await becomes(tutor, "sending", "1500");
    await call(tutor, "shrink", false);

    await call(tutor, "limit", 240_000);
    await call(student, "style", "width: 600px");
    await becomes(tutor, "sending", "240");
    await assert.rejects(call(tutor, "limit", 240), /at least 100000 bits a second/);
    await call(tutor, "limit", 1e9);

    await call(student, "style", "display: none");
    await becomes(tutor, "sending", "");
    assert.equal((await growth(tutor, "outbound-rtp", "video"))("framesSent"), 0);

    // With no style it takes its picture's size. The request for a keyframe alone must start the camera.
    await members[0].stall((await cluster.node(id, "owner")).url);
    await call(student, "style", "");
    await becomes(student, "moving", LARGE);
    await closeWithoutErrors([tutor, student]);
  });

  await t.test("with the control channel, or with an offset that is far out, a cover does not step back", async () => {
    for (const options of [{ channel: true }, { skewMs: 250 }, { skewMs: -350 }]) {
      const { members } = await cluster.room({}, { link: lossy });
      const [tutor, student] = [await enter(chrome, members[0], { camera: true, channel: true }), await enter(chrome, members[1], options)];
      await Promise.all([becomes(student, "covered", true), becomes(tutor, "sending", "1400,100")]);
      const shown = await call(student, "shown");
      for (const [fault, lines] of /** @type {const} */ ([["none", LARGE], ["stall", SMALL], ["none", LARGE]])) {
        await call(tutor, "fault", fault);
        await showsLines(student, shown, lines);
      }
      assert.deepEqual(stepsBack(shown), [], JSON.stringify(options));
      await closeWithoutErrors([tutor, student]);
    }
  });

  await t.test("nor does Firefox's, which has no capture times to go by", knownBug("checks-not-proven-steady"), async (t) => {
    const fox = await browserFor(t, firefox());
    for (const skewMs of [600, -600]) {
      const { members } = await cluster.room({}, { link: lossy });
      const [tutor, student] = [await enter(chrome, members[0], { camera: true }, CORES.VP8), await enter(fox, members[1], { skewMs })];
      await Promise.all([becomes(student, "covered", true), becomes(tutor, "sending", "1400,100")]);
      await becomes(student, "moving", LARGE);
      await call(student, "poll");
      for (const fault of ["stall", "none"]) {
        await call(tutor, "fault", fault);
        await sleep(2 * STALL_MS);
        await until("a picture from after the change", () => call(student, "ageMs"), (ms) => ms >= 0 && ms < 2 * STALL_MS);
      }
      assert.deepEqual(stepsBack(await call(student, "shown")), [], `with the offset ${skewMs} ms out`);
      await closeWithoutErrors([tutor, student]);
    }
  });
});
