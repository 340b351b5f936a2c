import { Player } from "./player.js";

/** @import { Connection, Receivers, Tracks } from "./connection.js" */
/** @import { MediaState } from "./protocol.js" */

/**
 * Someone in the lesson. The object and its elements stay the same until they leave.
 * @typedef {object} Person
 * @property {string} id the member id
 * @property {string} name text, never markup
 * @property {"tutor" | "student"} role
 * @property {boolean} self
 * @property {HTMLVideoElement} video their picture: put it in your page
 * @property {HTMLAudioElement} audio plays by itself; for `volume` and `setSinkId`
 * @property {boolean} audioMuted
 * @property {boolean} videoMuted
 * @property {boolean} screen the video is a shared screen
 * @property {boolean} videoPaused the relay holds their video back, because your link is too slow
 * @property {boolean} speaking always false for yourself
 */

/**
 * @typedef {object} PeopleEvents
 * @property {Person} joined someone else came, or was there already
 * @property {Person} left
 * @property {Person} changed one of a person's fields did, or one of yours
 * @property {{person: Person, track: MediaStreamTrack}} track a person has a new track
 * @property {Person} soundblocked the browser plays no sound until a click calls `playSound`
 */
/** @typedef {<Name extends keyof PeopleEvents>(name: Name, detail: PeopleEvents[Name]) => void} Emit */

/** After a cold failover, the others need a moment to find the new relay. */
export const REJOIN_GRACE_MS = 5000;
/** About -35 dBov, which is above a quiet room. */
const SPEAKING_LEVEL = 0.02;
/** Bridges the gaps between words. */
const SPEAKING_HOLD_MS = 600;

/** A Person, and what plays them. */
class Seat {
  // Audio has an element of its own: a video element plays no sound until it has a picture.
  audio = new Player("audio", () => this.#emit("soundblocked", this.person));
  video = new Player("video");
  #spokeAt = -Infinity;
  #emit;

  /**
   * @param {Partial<Person>} fields
   * @param {Emit} emit
   */
  constructor(fields, emit) {
    this.#emit = emit;
    /** @type {Person} */
    this.person = {
      id: "", name: "", role: "student", self: false, video: this.video.element, audio: this.audio.element,
      audioMuted: true, videoMuted: true, screen: false, videoPaused: false, speaking: false, ...fields,
    };
  }

  /** @param {Partial<Person>} fields */
  change(fields) {
    if (Object.entries(fields).every(([key, value]) => Reflect.get(this.person, key) === value)) return;
    this.#emit("changed", Object.assign(this.person, fields));
  }

  /**
   * @param {"audio" | "video"} kind
   * @param {MediaStreamTrack | null} track
   */
  setTrack(kind, track) {
    if (this[kind].track === track) return;
    this[kind].set(track);
    if (track) this.#emit("track", { person: this.person, track });
  }

  /** @param {Receivers} [receivers] */
  receive({ audio, video } = {}) {
    // A track that is not theirs any more may be handed to someone else.
    this.setTrack("audio", audio?.track ?? null);
    if (video || this.video.track?.readyState === "live") this.setTrack("video", video?.track ?? null);
  }

  /**
   * @param {RTCRtpReceiver | undefined} audio
   * @param {number} now
   */
  speaking(audio, now) {
    const [latest] = audio?.getSynchronizationSources() ?? [];
    if ((latest?.audioLevel ?? 0) >= SPEAKING_LEVEL) this.#spokeAt = now;
    return now - this.#spokeAt < SPEAKING_HOLD_MS;
  }
}

/** Turns the owner's roster and receivers into Persons, and hides that the owner changes. */
export class People {
  /** @type {Map<string, Seat>} everyone else, by member id */
  #others = new Map();
  #me;
  /** @type {Connection | undefined} */
  #owner;
  /** @type {Set<string>} those who have not yet appeared on the present owner */
  #awaited = new Set();
  #awaitedUntil = 0;
  #emit;

  /** @param {Emit} emit */
  constructor(emit) {
    this.#emit = emit;
    this.#me = new Seat({ self: true }, emit);
  }

  get me() {
    return this.#me.person;
  }

  get others() {
    return [...this.#others.values()].map(({ person }) => person);
  }

  /**
   * @param {Connection} owner
   * @param {string} myID
   */
  update(owner, myID) {
    const now = performance.now();
    if (owner !== this.#owner) {
      this.#owner = owner;
      this.#awaited = new Set(this.#others.keys());
      this.#awaitedUntil = now + REJOIN_GRACE_MS;
    }
    for (const [id, seat] of this.#others) {
      if (owner.roster?.some(({ member }) => member === id)) continue;
      // The new owner's roster may be stuck in TCP while their media flows.
      const receivers = owner.receivers.get(id);
      if (this.#awaited.has(id) && (!owner.roster || now < this.#awaitedUntil || isPlaying(receivers))) seat.receive(receivers);
      else this.#remove(id);
    }
    for (const { member: id, name = "", role, state = {} } of owner.roster ?? []) {
      this.#awaited.delete(id);
      if (id === myID) {
        this.#me.change({ id, name, role });
        continue;
      }
      const fields = { id, name, role, ...stateFields(state), videoPaused: owner.paused.has(id) };
      const seat = this.#others.get(id) ?? this.#add(fields);
      const receivers = owner.receivers.get(id);
      seat.change({ ...fields, speaking: !fields.audioMuted && seat.speaking(receivers?.audio, now) });
      seat.receive(receivers);
    }
  }

  /**
   * @param {Tracks} tracks
   * @param {MediaState} state
   */
  updateMe(tracks, state) {
    this.#me.setTrack("video", tracks.video);
    this.#me.change(stateFields(state));
  }

  play() {
    for (const seat of this.#others.values()) for (const player of [seat.audio, seat.video]) player.play();
  }

  clear() {
    for (const id of this.#others.keys()) this.#remove(id);
  }

  /** @param {Partial<Person> & {id: string}} fields */
  #add(fields) {
    const seat = new Seat(fields, this.#emit);
    this.#others.set(fields.id, seat);
    this.#emit("joined", seat.person);
    return seat;
  }

  /** @param {string} id */
  #remove(id) {
    const seat = this.#others.get(id);
    if (!seat) return;
    this.#others.delete(id);
    seat.setTrack("audio", null);
    seat.setTrack("video", null);
    this.#emit("left", seat.person);
  }
}

/** @param {Receivers} [receivers] */
function isPlaying({ audio, video } = {}) {
  return [audio, video].some((receiver) => receiver?.getSynchronizationSources().length);
}

/** @param {MediaState} state */
function stateFields({ audio_muted = false, video_muted = false, screen = false }) {
  return { audioMuted: audio_muted, videoMuted: video_muted, screen };
}
