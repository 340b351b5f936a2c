import { RelayClock } from "./connections/clock.js";
import { Preparation } from "./connections/preparation.js";
import { JOIN_TIMEOUT_MS } from "./connections/dials.js";
import { Relays } from "./connections/relays.js";
import { LOCAL, LocalDevices } from "./devices/local.js";
import { SMALL } from "./devices/publisher.js";
import { Emitter } from "./emitter.js";
import { LessonError } from "./errors.js";
import { People } from "./people/people.js";
import { isToken } from "./protocol.js";
import { TutorCalls } from "./tutor.js";

/** @import { Source } from "./devices/devices.js" */
/** @import { Effect } from "./devices/effect.js" */
/** @import { Devices } from "./devices/publisher.js" */
/** @import { LessonMessage, MessageData, SendOptions } from "./messages/endpoint.js" */
/** @import { Emit, PeopleEvents } from "./people/people.js" */
/** @import { Seat } from "./people/seat.js" */
/** @import { LinkReport, Permission, RosterLesson, TrackSource } from "./protocol.js" */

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

/**
 * What surrounds the core for one stay. An app gives only its kind of seat.
 * @template {Seat} S
 * @typedef {object} Host
 * @property {new (self: boolean, emit: Emit, refresh: () => void) => S} Seat
 * @property {Promise<void>} [ready] a dial waits for it, since that says what we can do
 * @property {(devices: Devices) => Devices} [outgoing] the tracks to publish in place of the devices' own
 * @property {(seats: S[]) => {faults: string[], measures: boolean}} [watch] how they play, for the lesson's report
 * @property {(microphones: RTCRtpReceiver[]) => Promise<object | undefined>} [playback] what it has counted since the last call
 * @property {() => {exact_camera?: boolean, steady_sound?: boolean}} [timing] what listeners need to date our frames
 * @property {(inLesson: boolean) => void} [attend]
 */
/**
 * @template {Seat} S
 * @typedef {{publish: () => void, end: (error: LessonError) => void, seats: () => S[]}} HostCalls
 */

/**
 * One stay in a lesson. It reconnects by itself until you leave or the cluster refuses you.
 * It touches no DOM, and nor does anything that it imports: test/imports.test.js.
 * @template {Seat} S
 * @template [MediaTrack=MediaStreamTrack]
 * @extends {Emitter<OwnEvents & PeopleEvents<S["person"], MediaTrack>>}
 */
export class LessonCore extends Emitter {
  /** @type {LessonState} */
  #state = "idle";
  /** @type {Relays | undefined} */
  #relays;
  /** @type {Preparation | undefined} */
  #preparation;
  /** @type {{resolve: () => void, reject: (error: LessonError) => void} | undefined} */
  #joining;
  #host;
  #people;
  #clock = new RelayClock();
  #local = new LocalDevices(this.#clock, () => this.#devicesChanged(), (error) => this.emit("deviceerror", error));
  #refreshing = false;
  #cameraBps = Infinity;
  /** @type {RosterLesson} as the page was last told */
  #told = {};
  #tutorCalls = new TutorCalls(() => this.#relays?.standing);

  /** @param {(calls: HostCalls<S>) => Host<S>} host */
  constructor(host) {
    super();
    this.#host = host({ publish: () => this.#publish(), end: (error) => this.#end(error), seats: () => this.#people.seats });
    /** @type {People<S>} */
    const people = new People(this.#host.Seat, (name, detail) => this.emit(name, /** @type {never} */ (detail)), () => this.#refreshSoon());
    this.#people = people;
  }

  /** Vue wraps only plain objects in a Proxy, through which private fields cannot be reached. */
  get [Symbol.toStringTag]() {
    return "Lesson";
  }

  get [LOCAL]() {
    return this.#local;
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

  /** The room's setting of what cameras spend on their pictures. */
  get video() {
    return this.#people.lesson.video ?? "balanced";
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
    return /** @type {Record<TrackSource, MediaTrack | null>} */ (this.#local.tracks);
  }

  /**
   * Connects ahead of `join`, which is then much quicker. Nobody sees or hears you until then, and you get nothing.
   * @param {JoinOptions} options
   * @returns {Promise<boolean>} false if nobody is in the lesson yet, or it cannot be reached. It then keeps trying.
   */
  async prepare(options) {
    this.#requireIdle();
    const preparation = new Preparation(checked(options, (error) => error), Promise.resolve(this.#host.ready));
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
      playback: async (microphones) => {
        this.#local.faults.listen(() => this.getStats()).catch(() => {}); // its connection has closed
        return this.#host.playback?.(microphones);
      },
      time: (time) => this.#clock.tell(time),
      token: (renewed) => this.emit("token", renewed),
      message: (message) => this.emit("message", message),
      refused: ({ code, message, reason, at }) => this.#end(new LessonError(code, message, { reason, at })),
    });
    this.#relays = relays;
    this.#local.joining();
    this.#devicesChanged();

    /** @param {number} addedMs the excused time that has been added to the wait */
    const expire = (addedMs) => {
      const { excusedMs } = relays;
      if (excusedMs > addedMs) timeout = setTimeout(expire, excusedMs - addedMs, excusedMs);
      else this.#end(relays.failure);
    };
    let timeout = setTimeout(expire, JOIN_TIMEOUT_MS, 0);
    this.#host.attend?.(true);
    await new Promise((resolve, reject) => {
      this.#joining = { resolve: () => resolve(undefined), reject };
      this.#setState("connecting");
      // It throws if the browser forbids the URL, as for http from an https page.
      Promise.resolve(this.#host.ready).then(() => this.#relays?.start()).catch((error) => this.#end(error));
    }).finally(() => clearTimeout(timeout));
  }

  /** Leaves for good, and releases the devices. */
  leave() {
    this.#end();
  }

  /**
   * Mutes, unmutes or chooses the microphone, before or after joining.
   * @param {Source<MediaTrack>} source
   */
  setMicrophone(source) {
    return this.#set("microphone", source);
  }

  /** @param {Source<MediaTrack>} source */
  setCamera(source) {
    return this.#set("camera", source);
  }

  /**
   * Shares a screen beside the camera. `true` opens the browser's picker, so it must follow a click.
   * @param {boolean | MediaTrack} source
   * @param {{audio?: boolean | MediaTrack}} [options] `true` also shares the sound of what is picked, if that has any. Or give a track.
   */
  setScreen(source, { audio = false } = {}) {
    return this.#set("screen", source, audio);
  }

  /**
   * Sends what `effect` makes of a device's track, and never that track itself. It is called again after each mute, lock and
   * change of device, until `null` ends it. If it fails, the device goes off.
   * @param {TrackSource} source
   * @param {Effect | null} effect
   */
  async setEffect(source, effect) {
    this.#requireNotEnded();
    await this.#local.setEffect(source, effect);
  }

  /**
   * Takes the effects and the chosen devices of a Lesson that has ended, and switches nothing on. Call it before any device.
   * @param {LessonCore<any, any>} former
   */
  inherit(former) {
    this.#local.inherit(former.#local);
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
   * @param {readonly Permission[]} sources
   * @param {{only?: Permission}} [options] changes that source alone, and leaves the others as they are by then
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

  /** The browser's own statistics for the present relay. They start again after a failover. */
  async getStats() {
    return this.#relays?.owner?.getStats();
  }

  /**
   * @param {Permission} kind
   * @param {Source<MediaTrack>} source
   * @param {boolean | MediaTrack} [sound]
   */
  async #set(kind, source, sound) {
    if (this.#state === "ended" && !source) this.#local.defer(kind, false); // a mute between two stays holds in the next
    this.#requireNotEnded();
    await this.#local.set(kind, /** @type {Source} */ (source), this.me.mayPublish, /** @type {boolean | MediaStreamTrack} */ (sound));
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
    const devices = this.#local.tracks;
    const published = this.#host.outgoing?.(devices) ?? devices;
    this.#relays?.publish(published, this.#cameraBps);
  }

  #devicesChanged() {
    this.#publish();
    this.#people.updateMe(this.#local.tracks);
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
    this.#local.look();
    const relays = this.#relays;
    if (relays?.owner && relays.member) this.#people.update(relays.owner, relays.member, relays.paths);
    const denials = this.#local.followPermissions(this.#people);
    if (denials) this.#relays?.confirmDenials(denials);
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
    const played = this.#host.watch?.(this.#people.seats);
    const faults = [...new Set([...this.#local.faults.list(this.me.mayPublish), ...(played?.faults ?? [])])];
    return { faults: faults.length > 0 ? faults : undefined, measures: played?.measures, ...this.#host.timing?.() };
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
    this.#host.attend?.(false);
    this.#relays?.leave();
    this.#relays = undefined;
    this.#preparation?.stop();
    this.#local.close();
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
