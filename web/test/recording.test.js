// Three browsers at 15% loss are recorded through a relay's death and a recorder's. Each flashes and beeps at once,
// so the exported file itself shows whether sound and picture are in step.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp } from "node:fs/promises";
import { createServer } from "node:http";
import { availableParallelism } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { API, verifyWebhook } from "../sdk/server/index.js";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { knownBug } from "./lib/known-bug.js";
import { build, ENOUGH_CORES, run, scratch, sleep, tether, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";
import { inTime, timed } from "./lib/timed.js";

/** @typedef {{from_ms: number, until_ms: number}} Span */
/** @typedef {{member: string, name: string, source: string, segments: (Span & {codec: string})[], gaps: (Span & {cause: string})[]}} Track */

const PHASE_MS = 9000;
const TONES = [500, 1300, 2900];
const FPS = 30;
/** A flash fades by a grey level in so long. An encoder at loss skips frames, and the first that it sends still tells when the flash began. */
const MS_PER_LEVEL = 2;
const FLASH_MS = 300;
const DARK = 55;
/** Of each person, so many must be judged. */
const LEAST_FLASHES = 10;
/** On fewer cores a flash is just over the bound in about one run of three. */
const JUDGES_SYNC = availableParallelism() >= ENOUGH_CORES;

/** Runs before a page's own code. Its devices flash and beep for 300 ms of each second. */
function clapperboard() {
  navigator.mediaDevices.getUserMedia = async (wanted) => {
    const made = Reflect.get(window, "board") ?? make();
    Object.assign(window, { board: made });
    return new MediaStream([wanted?.audio && made.audio.clone(), wanted?.video && made.video.clone()].filter(Boolean));
  };
  function make() {
    const audio = new AudioContext({ sampleRate: 48_000 });
    const [tone, gain] = [new OscillatorNode(audio, { frequency: Number(new URLSearchParams(location.search).get("tone")) }), new GainNode(audio, { gain: 0 })];
    const output = new MediaStreamAudioDestinationNode(audio, { channelCount: 1 });
    tone.connect(gain).connect(output);
    tone.start();
    const canvas = Object.assign(document.createElement("canvas"), { width: 320, height: 180 });
    const paint = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    const { stalls, flashes } = Object.assign(window, { stalls: /** @type {Span[]} */ ([]), flashes: /** @type {number[]} */ ([]) });
    // A canvas's own track has a picture only at the next paint, which on a busy machine is long after the beep.
    const video = new (Reflect.get(window, "MediaStreamTrackGenerator"))({ kind: "video" });
    const camera = video.writable.getWriter();
    let [last, onSince, offSince] = [Date.now(), 0, 0];
    setInterval(() => {
      if (Date.now() - last > 2.5 * 33) stalls.push({ from_ms: last, until_ms: Date.now() });
      last = Date.now();
      // A stall makes a flash or a pause longer, and never shorter.
      if (onSince && last - onSince >= 280) [onSince, offSince] = [0, last];
      else if (!onSince && last - offSince >= 680) flashes.push((onSince = last));
      paint.fillStyle = `rgb(${Array(3).fill(onSince ? 235 - (last - onSince) / 2 : 20)})`; // by MS_PER_LEVEL
      paint.fillRect(0, 0, canvas.width, canvas.height);
      for (let i = 0; i < 60; i++) { // enough for several packets a frame
        paint.fillStyle = `hsl(${Math.random() * 360} 80% 50%)`;
        paint.fillRect(Math.random() * canvas.width, Math.random() * canvas.height * 0.4, 7, 7);
      }
      camera.write(new VideoFrame(canvas, { timestamp: 1000 * performance.now() })).catch(() => {}); // it fails once the track has stopped
      gain.gain.value = onSince ? 0.25 : 0;
    }, 33);
    return { audio: output.stream.getTracks()[0], video };
  }
}

/**
 * @param {string} file
 * @param {string} args
 */
async function decode(file, args) {
  return (await run("ffmpeg", ["-v", "error", "-xerror", "-i", file, ...args.split(" "), "-"], { encoding: "buffer", maxBuffer: 1 << 28 })).stdout;
}

/**
 * The times at which a level rises, after at least 400 ms below.
 * @param {boolean[]} levels
 * @param {number} stepMs
 */
function onsets(levels, stepMs) {
  const quiet = Math.round(400 / stepMs);
  return levels.flatMap((on, i) => (on && i >= quiet && !levels.slice(i - quiet, i).includes(true) ? [i * stepMs] : []));
}

/** @param {number[]} levels of each picture */
function flashesIn(levels) {
  const seen = onsets(levels.map((level) => level > DARK), 1000 / FPS).map((at) => ({ at, level: levels[Math.round((at * FPS) / 1000)] }));
  const full = seen.map(({ level }) => level).sort((a, b) => a - b)[Math.floor(seen.length * 0.75)];
  return seen.map(({ at, level }) => at - (full - level) * MS_PER_LEVEL);
}

const nearest = (/** @type {number[]} */ times, /** @type {number} */ at) => times.reduce((a, b) => (Math.abs(a - at) < Math.abs(b - at) ? a : b), Infinity);

const isClearOf = (/** @type {Span[]} */ spans, /** @type {number} */ at) => !spans.some((span) => span.from_ms < at + FLASH_MS && span.until_ms > at - FLASH_MS);

/**
 * A page that has stalled skips frames, so its picture may freeze by itself, and its timestamps may leap.
 * @param {Tab} tab
 * @returns {Promise<Span[]>}
 */
const stallsOf = (tab) => tab.page.evaluate(() => /** @type {Span[]} */ (Reflect.get(window, "stalls")).map((stall) => ({ ...stall, until_ms: stall.until_ms + 200 })));

/**
 * @param {Buffer} sound 16 bits at 8 kHz
 * @param {number} hertz
 */
function beeps(sound, hertz) {
  const [RATE, WINDOW, STEP] = [8000, 80, 40];
  const levels = Array.from({ length: Math.floor((sound.length / 2 - WINDOW) / STEP) }, (_, step) => {
    let [sine, cosine] = [0, 0];
    for (let i = 0; i < WINDOW; i++) {
      const [sample, angle] = [sound.readInt16LE(2 * (step * STEP + i)) / 2 ** 15, (2 * Math.PI * hertz * i) / RATE];
      [sine, cosine] = [sine + sample * Math.sin(angle), cosine + sample * Math.cos(angle)];
    }
    return (2 * Math.hypot(sine, cosine)) / WINDOW > 0.08;
  });
  return onsets(levels, (1000 * STEP) / RATE);
}

/**
 * Starts `dev`, with a receiver for its webhooks.
 * @param {import("node:test").TestContext} t
 */
async function clusterWithEvents(t) {
  /** @type {Map<string, import("../sdk/server/index.js").WebhookEvent>} */
  const received = new Map();
  const receiver = createServer(async (request, response) => {
    const event = await verifyWebhook(cluster.info.webhook_key, request.headers, await buffer(request));
    received.set(event.id, event);
    response.end();
  }).listen(0, "127.0.0.1");
  t.after(() => void receiver.close());
  await once(receiver, "listening");
  const cluster = await clusterFor(t, `--webhook-url=http://127.0.0.1:${Object(receiver.address()).port}`);
  return { cluster, events: (/** @type {string} */ type) => [...received.values()].filter((event) => event.type === type).map(({ data }) => data) };
}

test("a recording outlasts a relay and a recorder, and exports with sound and picture in step", async (t) => {
  const folder = await mkdtemp(join(scratch, "recording-"));
  const { cluster, events } = await clusterWithEvents(t);
  const [{ archive, api_key, nodes }, file] = [cluster.info, join(folder, "-lesson: $(one).mp4")];
  const api = new API({ urls: nodes.map(({ url }) => url), key: api_key });
  const browser = await browserFor(t, chromium());
  const link = { name: "mobile15" };
  const name = "../Zoë \"<b>\"";
  const { id, members } = await cluster.room({ link, name }, { link }, { link });
  const tabs = [];
  for (const [i, tone] of TONES.entries()) {
    const hash = new URLSearchParams([["token", members[i].token], ...members[i].urls.map((url) => ["url", url])]);
    tabs.push(await Tab.open(browser, `${cluster.info.api}/?tone=${tone}#${hash}`, i ? 2 : 8, [clapperboard])); // the first sends AV1
    await tabs[i].click("#join");
  }
  await Promise.all(tabs.map(async (tab) => Promise.all([tab.plays(2), tab.isWarm()])));

  await api.putRoom(id, { record: true });
  await Promise.all(tabs.map((tab) => tab.page.waitForSelector("#recording", { visible: true })));
  const started = Date.now();
  await sleep(PHASE_MS);
  process.kill((await cluster.node(id, "owner")).pid, "SIGKILL");
  const relayDied = Date.now();
  await sleep(PHASE_MS / 2);
  // It has a spool of its own, as on another machine.
  const second = tether(spawn(await build("../cmd/brightrelay"), ["record", "--url", nodes.map(({ url }) => url).join(), "--api-key", api_key, "--spool", join(folder, "spool")], { stdio: "ignore" }));
  t.after(() => void second.kill());
  await sleep(PHASE_MS / 2 + 1600); // the worst moment is just before a flush
  process.kill(cluster.info.recorder_pid, "SIGSTOP"); // its sockets stay open, as when a machine is lost, and `dev` starts no other
  const recorderDied = Date.now();
  await sleep(PHASE_MS);
  process.kill(cluster.info.recorder_pid, "SIGKILL");
  const faults = [started, relayDied, recorderDied].map((at) => ({ from_ms: at - 2000, until_ms: at + 2000 }));
  await Promise.all(tabs.map((tab) => until("enough flashes", async () => {
    const flashes = /** @type {number[]} */ (await tab.page.evaluate(() => Reflect.get(window, "flashes")));
    return flashes.filter((at) => at > started && isClearOf(faults, at)).length;
  }, (count) => count >= 1.5 * LEAST_FLASHES))); // the links take some
  await api.putRoom(id, { record: false });
  const stalls = await Promise.all(tabs.map(stallsOf));
  const [ready] = await until("recording.ready", async () => events("recording.ready"), (all) => all.length);
  assert.equal(ready.location, `${archive}/rooms/${id}/recordings/`);
  const { members: attended } = await api.attendance(id);
  assert.deepEqual(attended.map(({ stays }) => [stays.length, Math.abs(Date.parse(stays[0].until) - Date.now()) < 3000]), members.map(() => [1, true]));
  assert.deepEqual(["lesson.started", "member.joined", "member.left", "recording.ready"].map((type) => events(type).length), [1, 3, 0, 1]);
  await closeWithoutErrors(tabs);

  const command = async (/** @type {string[]} */ ...args) => (await run(await build("../cmd/brightrelay"), ["recordings", ...args, "--archive", archive])).stdout;
  /** @type {{recordings: {start: string, length_ms: number, tracks: Track[]}[]}} */
  const { recordings: [{ start: began, length_ms, tracks }, ...others] } = JSON.parse(await command("manifest", id));
  assert.deepEqual([others, tracks.length, tracks[0].name], [[], 6, name]);
  assert.deepEqual(new Set(tracks.flatMap(({ segments }) => segments.map(({ codec }) => codec))), new Set(["opus", "av1", "vp8"]));
  await command("export", id, file);
  const probed = JSON.parse((await run("ffprobe", ["-v", "error", "-of", "json", "-show_streams", file])).stdout);
  assert.deepEqual(probed.streams.map((/** @type {Record<string, string>} */ s) => [s.codec_type, Math.abs(1000 * Number(s.duration) - length_ms) < 100]).sort(),
    [["audio", true], ["video", true]]);

  /** What a track lacks in the 5 s before and after a death, by the segments that are there. */
  const lostAround = (/** @type {Track} */ { segments }, /** @type {number} */ died) => {
    const at = died - Date.parse(began);
    return 10_000 - segments.reduce((sum, s) => sum + Math.max(0, Math.min(s.until_ms, at + 6000) - Math.max(s.from_ms, at - 4000)), 0);
  };
  const lost = { relay: tracks.map((track) => lostAround(track, relayDied)), recorder: tracks.map((track) => lostAround(track, recorderDied)) };

  const [tiles, sound] = await Promise.all([decode(file, "-vf scale=2:4:flags=area -pix_fmt gray -f rawvideo"), decode(file, "-ac 1 -ar 8000 -f s16le")]);
  const people = TONES.map((tone, i) => {
    const [microphone, camera] = tracks.filter(({ member }) => member === members[i].id)
      .map((track) => ({ ...track, gaps: track.gaps.filter(({ cause }) => cause !== "device") })); // a stall excuses nothing
    const stalled = stalls[i].map((stall) => ({ from_ms: stall.from_ms - Date.parse(began), until_ms: stall.until_ms - Date.parse(began) }));
    // The end may fall between a flash and its beep, as a gap may.
    const end = { from_ms: Math.min(...[microphone, camera].map(({ segments }) => segments[segments.length - 1].until_ms)), until_ms: Infinity };
    const isWhole = (/** @type {number} */ at) => isClearOf([...microphone.gaps, ...camera.gaps, end], at);
    const levels = Array.from({ length: tiles.length / 8 }, (_, n) => tiles[8 * n + [2, 3, 6][i]]); // of the lower half of their tile
    const flashes = flashesIn(levels);
    const heard = beeps(sound, tone);
    const whole = heard.filter(isWhole);
    const due = whole.filter((at) => isClearOf(stalled, at));
    // An encoder at loss may skip one flash, but only a frozen picture misses two in a row.
    const frozen = (/** @type {number[]} */ seen, wanted = due) => wanted.filter((at) => Math.abs(nearest(seen, at) - at) > 500).filter((at, n, missed) => at - missed[n - 1] < 1500);
    // A freeze of 2 s is put in at each beep in turn. It outlasts a flash that is held, but one that comes very late escapes it.
    const noticed = whole.filter((at, n) => whole[n + 1] - at < 1500).map((at) => {
      const from = Math.round((at / 1000 - 0.3) * FPS);
      const to = levels.findIndex((level, n) => n >= from + 2 * FPS && level <= DARK);
      return frozen(flashesIn([...levels].fill(levels[from], from, to)), whole).some((missed) => missed > at && missed < at + 1500);
    });
    return {
      // Every flash outside the listed gaps has its beep. Beside a stall, one that is out of step is the open bug, which the last part judges.
      late: [...new Set([...flashes.filter(isWhole), ...due.map((at) => nearest(flashes, at))])]
        .filter((flash) => isClearOf(stalled, flash) || Math.abs(nearest(heard, flash) - flash) <= 80)
        .map((flash) => Math.round(nearest(heard, flash) - flash)),
      unexcused: flashes.filter((at) => isClearOf([...microphone.gaps, ...camera.gaps], at)).map((flash) => Math.round(nearest(heard, flash) - flash)),
      frozenAt: frozen(flashes),
      wouldNotice: noticed.filter(Boolean).length > noticed.length / 2,
    };
  });
  t.diagnostic(JSON.stringify({ lost, stalls: stalls.map((all) => all.filter(({ until_ms }) => until_ms > Date.parse(began)).length), soundLateMs: people.map(({ late }) => late) }));

  for (const [cause, died] of /** @type {const} */ ([["relay", relayDied], ["recorder", recorderDied]])) {
    await inTime(t, `what the ${cause}'s death loses is`, [Math.max(...lost[cause])], 5000);
    const at = died - Date.parse(began);
    for (const { gaps } of tracks) {
      assert.ok(gaps.some((gap) => gap.cause === cause && gap.from_ms <= at + 200 && at <= gap.until_ms), `no gap of the ${cause} holds ${at}: ${JSON.stringify(gaps)}`);
    }
  }
  await timed(t, "within 80 ms, and with no freeze that the manifest leaves out", () => {
    for (const { late, frozenAt, wouldNotice } of people) {
      assert.deepEqual({ frozenAt, wouldNotice }, { frozenAt: [], wouldNotice: true });
      assert.ok(late.length >= 10 && late.every((ms) => Math.abs(ms) <= 80), `the sound is late by ${late} ms`);
    }
  }, { skip: !JUDGES_SYNC && `it needs ${ENOUGH_CORES} cores` });
  await timed(t, "beside stalls too, three flashes of four are in step", () => { // the open bug's ceiling
    const all = people.flatMap(({ unexcused }) => unexcused);
    assert.ok(all.filter((ms) => Math.abs(ms) > 80).length <= all.length / 4, `the sound is late by ${all} ms`);
  }, { skip: !JUDGES_SYNC && `it needs ${ENOUGH_CORES} cores` });
  await t.test("so it is beside a page's stalls, at the end, and on any machine", knownBug("recording-briefly-out-of-step"), () => {
    for (const { unexcused } of people) assert.ok(unexcused.length >= LEAST_FLASHES && unexcused.every((ms) => Math.abs(ms) <= 80), `the sound is late by ${unexcused} ms`);
  });
});
