import { check } from "./check/check.js";
import { Device } from "./devices/devices.js";
import { DeviceFaults } from "./devices/faults.js";
import { EffectStage } from "./devices/effect.js";
import { Emitter } from "./emitter.js";
import { LessonError } from "./errors.js";
import { People } from "./rendering/people.js";
import { Playback } from "./rendering/playback.js";
import { Preparation } from "./connections/preparation.js";
import { RelayClock } from "./connections/clock.js";
import { SMALL } from "./devices/publisher.js";
import { JOIN_TIMEOUT_MS, Relays } from "./connections/relays.js";
import { StillTracks } from "./devices/still.js";
import { isToken, SOURCES } from "./protocol.js";
import { TutorCalls } from "./tutor.js";
import { Upright } from "./devices/upright.js";
import { startWorker } from "./worker.js";

/** @import { Source } from "./devices/devices.js" */
/** @import { Effect } from "./devices/effect.js" */
/** @import { LessonMessage, MessageData, SendOptions } from "./messages/endpoint.js" */
/** @import { PeopleEvents } from "./rendering/people.js" */
/** @import { LinkReport, RosterLesson, TrackSource } from "./protocol.js" */

/**
 * @typedef {object} JoinOptions
 * @property {string | string[]} url the base URL of one or more nodes
 * @property {string} token from the HTTP API
 * @property {boolean} [forceTurn] use only TURN over TCP or TLS, never UDP. It saves under a second on a network that blocks UDP, but
 *   elsewhere each loss would stall the whole connection. Set it to test TURN: journal/choosing-a-transport.md.
 */

/** @typedef {"idle" | "connecting" | "connected" | "reconnecting" | "ended"} LessonState */

/**
 * Your own link, as the relay measures it.
 * @typedef {object} Quality
 * @property {"good" | "fair" | "poor" | "unknown"} level
 * @property {number} loss the share of packets lost on the way to you, before repair
 * @property {number} uplinkLoss
 * @property {number} estimateBps
 * @property {number} uplinkEstimateBps
 * @property {number} rttMs
 * @property {number} resends packets resent to you by the present relay
 * @property {number} refusals resends that it refused
 */

/**
 * @typedef {object} OwnEvents
 * @property {LessonState} state
 * @property {Quality} quality every 2 s
 * @property {string} token a renewed one, with which to join again
 * @property {LessonMessage} message another member's
 * @property {boolean} recording
 * @property {boolean} awaitstutor
 * @property {Date | undefined} closes
 * @property {LessonError} deviceerror a device that was in use stopped, or is no longer allowed
 * @property {LessonError} ended the lesson is over for you, and not because you left
 */
/** @typedef {OwnEvents & PeopleEvents} LessonEvents */

/**
 * One stay in a lesson. It reconnects by itself until you leave or the cluster refuses you.
 * @extends {Emitter<LessonEvents>}
 */
export class Lesson extends Emitter {
  /** @type {LessonState} */
  #state = "idle";
  /** @type {Relays | undefined} */
  #relays;
  /** @type {Preparation | undefined} */
  #preparation;
  /** @type {{resolve: () => void, reject: (error: LessonError) => void} | undefined} */
  #joining;
  #people = new People((name, detail) => this.emit(name, /** @type {never} */ (detail)), () => this.#refreshSoon());
  #playback = new Playback();
  #faults = new DeviceFaults();
  #clock = new RelayClock();
  /** @type {Map<Device, number>} when the page last switched each on, by that clock */
  #askedAt = new Map();
  #refreshing = false;
  #cameraBps = Infinity;
  /** Started early, since a join must say what the worker lets us do. */
  #workerStarted = startWorker();
  #microphone = new Device("microphone", (lost) => this.#devicesChanged(lost));
  #camera = new Device("camera", (lost) => this.#devicesChanged(lost));
  #screen = new Device("screen", (lost) => this.#devicesChanged(lost));
  #allDevices = [this.#microphone, this.#camera, this.#screen];
  #effects = SOURCES.map((kind, i) => new EffectStage(kind, () => this.#devicesChanged(), (error) => this.#allDevices[i].fail(error)));
  /** @type {readonly TrackSource[]} as the devices last followed it */
  #mayPublish = SOURCES;
  /** @type {number[] | undefined} likewise */
  #denials;
  #wasIn = false;
  /** @type {RosterLesson} as the page was last told */
  #told = {};
  #tutorCalls = new TutorCalls(() => this.#relays?.standing);
  #stills = new StillTracks();
  #upright = new Upright(() => this.#publish());
  #onPageHide = () => this.#end(new LessonError("page_hidden", "the page was closed or put away"));

  /**
   * Tests the devices, the network and the token before a lesson. It does not enter the room, and nobody there notices it.
   * @param {import("./check/check.js").CheckOptions} options
   */
  static check(options) {
    return check(options);
  }

  /** Vue wraps only plain objects in a Proxy, through which private fields cannot be reached. */
  get [Symbol.toStringTag]() {
    return "Lesson";
  }

  get state() {
    return this.#state;
  }

  /** Yourself. The id, name and role are known once you have joined. */
  get me() {
    return this.#people.me;
  }

  /** Everyone else. */
  get people() {
    return this.#people.others;
  }

  /** Whether the lesson is recorded. Your page must show that. */
  get recording() {
    return Boolean(this.#people.lesson.recording);
  }

  /** Whether the room needs a tutor and has none, so that students get nothing from each other. */
  get awaitsTutor() {
    return Boolean(this.#people.lesson.awaits_tutor);
  }

  /** When the lesson ends, if the room has such a time. */
  get closes() {
    const { closes } = this.#people.lesson;
    return closes ? new Date(closes) : undefined;
  }

  /** The time by the relay's clock, to compare with `closes`. Before `join` it is the device's. */
  get now() {
    return new Date(this.#clock.timeAt(this.#clock.mark()) ?? Date.now());
  }

  /** The id of the relay that carries the lesson now. */
  get relay() {
    return this.#relays?.owner?.relay;
  }

  /**
   * How the media travels now.
   * @returns {"udp" | "turn" | undefined}
   */
  get transport() {
    const owner = this.#relays?.owner;
    return owner && (owner.viaTurn ? "turn" : "udp");
  }

  /** The tracks that are sent, after any effect. */
  get devices() {
    const [microphone, camera, screen] = this.#effects.map(({ track }) => track);
    return { microphone, camera, screen };
  }

  /**
   * Connects ahead of `join`, which is then much quicker. Nobody sees or hears you until then, and you get nothing.
   * @param {JoinOptions} options
   * @returns {Promise<boolean>} false if nobody is in the lesson yet, or it cannot be reached. It then keeps trying.
   */
  async prepare(options) {
    this.#requireIdle();
    const preparation = new Preparation(checked(options, (error) => error), this.#workerStarted);
    this.#preparation?.stop();
    this.#preparation = preparation;
    return preparation.first;
  }

  /**
   * Resolves once the relay is connected. Rejects with a LessonError, which ends this Lesson.
   * @param {JoinOptions} options
   * @returns {Promise<void>}
   */
  async join(options) {
    this.#requireIdle();
    const join = checked(options, (error) => this.#end(error));
    this.#preparation?.stop(join);
    const relays = new Relays({ ...join, preparation: this.#preparation }, {
      changed: () => this.#relaysChanged(),
      quality: (report) => this.emit("quality", quality(report)),
      playback: (microphones) => {
        this.#faults.listen(() => this.getStats()).catch(() => {}); // its connection has closed
        return this.#playback.take(microphones);
      },
      time: (time) => this.#clock.tell(time),
      token: (renewed) => this.emit("token", renewed),
      message: (message) => this.emit("message", message),
      refused: ({ code, message, reason, at }) => this.#end(new LessonError(code, message, { reason, at })),
    });
    this.#relays = relays;
    for (const device of this.#allDevices) device.joining();
    this.#devicesChanged();
    this.#faults.notePermission();

    /** @param {number} addedMs the excused time that has been added to the wait */
    const expire = (addedMs) => {
      const { excusedMs } = relays;
      if (excusedMs > addedMs) timeout = setTimeout(expire, excusedMs - addedMs, excusedMs);
      else this.#end(relays.failure);
    };
    let timeout = setTimeout(expire, JOIN_TIMEOUT_MS, 0);
    addEventListener("pagehide", this.#onPageHide);
    await new Promise((resolve, reject) => {
      this.#joining = { resolve: () => resolve(undefined), reject };
      this.#setState("connecting");
      // It throws if the browser forbids the URL, as for http from an https page.
      this.#workerStarted.then(() => this.#relays?.start()).catch((error) => this.#end(error));
    }).finally(() => clearTimeout(timeout));
  }

  /** Leaves for good, and releases the devices. */
  leave() {
    this.#end();
  }

  /**
   * Mutes, unmutes or chooses the microphone, before or after joining.
   * @param {Source} source
   */
  setMicrophone(source) {
    return this.#set(this.#microphone, source);
  }

  /** @param {Source} source */
  setCamera(source) {
    return this.#set(this.#camera, source);
  }

  /**
   * Shares a screen beside the camera. `true` opens the browser's picker, so it must follow a click.
   * @param {boolean | MediaStreamTrack} source
   */
  setScreen(source) {
    return this.#set(this.#screen, source);
  }

  /**
   * Sends what `effect` makes of a device's track, and never that track itself. It is called again after each mute, lock and
   * change of device, until `null` ends it. If it fails, the device goes off.
   * @param {TrackSource} source
   * @param {Effect | null} effect
   */
  async setEffect(source, effect) {
    this.#requireNotEnded();
    const stage = this.#effects[SOURCES.indexOf(source)];
    if (!stage) throw new TypeError(`a source is one of ${SOURCES.join(", ")}, not ${source}`);
    await stage.after(() => {
      stage.set(effect);
      this.#devicesChanged();
    });
  }

  /**
   * Caps what the camera sends, before or after joining. `Infinity` lifts the cap.
   * @param {number} bitsPerSecond
   */
  limitCamera(bitsPerSecond) {
    if (typeof bitsPerSecond !== "number" || !(bitsPerSecond >= SMALL.bps)) {
      throw new RangeError(`a camera's limit is at least ${SMALL.bps} bits a second, not ${bitsPerSecond}`);
    }
    this.#cameraBps = Math.floor(bitsPerSecond);
    this.#publish();
  }

  /**
   * Sends text or bytes to the room, or to the members in `to`. Those who stay in the lesson get it once, and in the order of
   * the calls. It resolves once they all have it, and otherwise rejects with a LessonError within 30 s.
   * @param {MessageData} data at most 32 KiB
   * @param {SendOptions} [options]
   */
  async send(data, options) {
    this.#requireNotEnded();
    if (!this.#relays) throw new LessonError("not_joined", "call join before you send a message");
    await this.#relays.messages.send(data, options);
  }

  /**
   * For a tutor: says all that another member may publish. Like `admit` and `remove`, it resolves once that is in force.
   * @param {string} id
   * @param {readonly TrackSource[]} sources
   * @param {{only?: TrackSource}} [options] changes that source alone, and leaves the others as they are by then
   */
  async allow(id, sources, { only } = {}) {
    if (!Array.isArray(sources)) throw new LessonError("invalid", "sources must be an array out of microphone, camera and screen");
    await this.#tutorCalls.make("PATCH", id, { may_publish: [...sources] }, only === undefined ? "" : `?${new URLSearchParams({ only })}`);
  }

  /**
   * For a tutor: lets in a member who waits.
   * @param {string} id
   */
  admit(id) {
    return this.#tutorCalls.make("PATCH", id, { waiting: false });
  }

  /**
   * For a tutor: sends another member back to the waiting room. Their tokens stay valid.
   * @param {string} id
   */
  sendBack(id) {
    return this.#tutorCalls.make("PATCH", id, { waiting: true });
  }

  /**
   * For a tutor: removes another member from the room, which voids their tokens.
   * @param {string} id
   */
  remove(id) {
    return this.#tutorCalls.make("DELETE", id);
  }

  /** For a tutor: ends the lesson for everyone, this page too, with `closed`. Their tokens stay valid for the next. */
  end() {
    return this.#tutorCalls.end();
  }

  /** Call it from a click, after a `soundblocked` event. */
  playSound() {
    this.#people.play();
  }

  /** The browser's own statistics for the present relay. They start again after a failover. */
  async getStats() {
    return this.#relays?.owner?.getStats();
  }

  /**
   * @param {Device} device
   * @param {Source} source
   */
  async #set(device, source) {
    this.#requireNotEnded();
    const kind = SOURCES[this.#allDevices.indexOf(device)];
    if (source && typeof source !== "string" && !this.me.mayPublish.includes(kind)) throw forbidden(kind);
    if (source && (typeof source !== "string" || !this.#askedAt.has(device))) this.#askedAt.set(device, this.#clock.mark());
    await this.#effects[SOURCES.indexOf(kind)].after(() => device.set(source)).catch((error) => {
      this.#faults.note(error);
      throw error;
    });
  }

  /** A device that is no longer allowed is switched off, so that only its owner can switch it on again. */
  #followPermissions() {
    const counts = this.#people.denials;
    if (!counts) return;
    if (this.me.waiting && this.#wasIn) this.#screen.set(false); // it would return by itself, large for the whole class
    this.#wasIn = !this.me.waiting;
    const [before, heeded] = [this.#mayPublish, this.#denials];
    const denials = SOURCES.map((_, i) => Math.max(counts[i] ?? 0, heeded?.[i] ?? 0));
    [this.#mayPublish, this.#denials] = [this.me.mayPublish, denials];
    for (const [i, kind] of SOURCES.entries()) {
      // The counts show a denial that has come and gone. The first are from before this stay, so there its date decides.
      const device = this.#allDevices[i];
      const missed = heeded ? denials[i] > heeded[i] : this.#people.unlocked[i] > Number(this.#clock.timeAt(this.#askedAt.get(device) ?? Infinity));
      if ((this.#mayPublish.includes(kind) && !missed) || !before.includes(kind)) continue;
      const wasOn = device.track;
      device.forbid();
      if (wasOn) this.emit("deviceerror", forbidden(kind));
    }
    if (denials.some((count, i) => count > (heeded?.[i] ?? 0))) this.#relays?.confirmDenials(denials);
  }

  #tellOfLesson() {
    const [before, now] = [this.#told, this.#people.lesson];
    this.#told = now;
    if (now.recording !== before.recording) {
      this.emit("recording", this.recording);
      this.#relays?.confirmRecording(this.recording);
    }
    if (now.awaits_tutor !== before.awaits_tutor) this.emit("awaitstutor", this.awaitsTutor);
    if (now.closes !== before.closes) this.emit("closes", this.closes);
  }

  #requireIdle() {
    this.#requireNotEnded();
    if (this.#state !== "idle") throw new LessonError("already_joined", "a Lesson joins once");
  }

  #requireNotEnded() {
    if (this.#state === "ended") throw new LessonError("ended", "this Lesson has ended: make a new one");
  }

  #publish() {
    const published = this.#stills.replace({ ...this.devices, camera: this.#upright.replace(this.devices.camera) });
    this.#relays?.publish(published, this.#cameraBps);
  }

  /** @param {LessonError} [lost] */
  #devicesChanged(lost) {
    this.#effects.forEach((stage, i) => stage.follow(this.#allDevices[i].track));
    this.#publish();
    this.#people.updateMe(this.devices);
    this.#faults.follow(this.devices);
    if (lost) this.#faults.note(lost);
    if (lost) this.emit("deviceerror", lost);
  }

  /** A page that lays out all its tiles at once then costs one message. */
  #refreshSoon() {
    if (this.#refreshing) return;
    this.#refreshing = true;
    queueMicrotask(() => {
      this.#refreshing = false;
      this.#relaysChanged();
    });
  }

  #relaysChanged() {
    for (const each of [...this.#allDevices, ...this.#effects]) each.noticeEnd();
    const relays = this.#relays;
    if (relays?.owner && relays.member) this.#people.update(relays.owner, relays.member, relays.paths);
    this.#followPermissions();
    this.#tellOfLesson();
    if (this.#state === "ended") return this.#people.clear(); // a listener left in mid-update
    relays?.view(this.#people.views, this.#health());
    relays?.messages.follow(relays.owner);
    if (this.#joining && relays?.flowing) {
      this.#joining.resolve();
      this.#joining = undefined;
    }
    if (this.#state !== "idle" && !this.#joining) this.#setState(relays?.flowing ? "connected" : "reconnecting");
  }

  #health() {
    const { played } = this.#people;
    const faults = [...new Set([...this.#faults.list(this.me.mayPublish), ...played.flatMap(({ fault }) => fault ?? [])])];
    return { faults: faults.length > 0 ? faults : undefined, measures: this.#playback.watch(played) };
  }

  /** @param {LessonState} state */
  #setState(state) {
    if (state === this.#state) return;
    this.#state = state;
    this.emit("state", state);
  }

  /** @param {LessonError} [error] */
  #end(error) {
    if (this.#state === "ended") return error;
    const joined = this.#state !== "idle" && !this.#joining;
    removeEventListener("pagehide", this.#onPageHide);
    this.#relays?.leave();
    this.#relays = undefined;
    this.#preparation?.stop();
    for (const device of this.#allDevices) device.close();
    this.#setState("ended");
    this.#devicesChanged();
    this.#people.clear();
    this.#joining?.reject(error ?? new LessonError("ended", "left before the join was complete"));
    if (error && joined) this.emit("ended", error);
    return error;
  }
}

/**
 * @param {JoinOptions} options
 * @param {(error: LessonError) => unknown} refuse returns what to throw for a bad token
 */
function checked({ url, token, forceTurn = false }, refuse) {
  if (!isToken(token)) throw refuse(new LessonError("bad_token", "the token is missing or malformed"));
  const urls = [url].flat();
  if (urls.length === 0) throw new TypeError("url names no node");
  return { urls, token, forceTurn };
}

/** @param {TrackSource} kind */
function forbidden(kind) {
  return new LessonError(`${kind}_forbidden`, `this member may not publish a ${kind}`);
}

/**
 * @param {LinkReport} report
 * @returns {Quality}
 */
function quality(report) {
  return {
    level: report.level,
    loss: report.loss ?? 0,
    uplinkLoss: report.uplink_loss ?? 0,
    estimateBps: report.estimate_bps ?? 0,
    uplinkEstimateBps: report.uplink_estimate_bps ?? 0,
    rttMs: report.rtt_ms ?? 0,
    resends: report.resends ?? 0,
    refusals: report.refusals ?? 0,
  };
}
