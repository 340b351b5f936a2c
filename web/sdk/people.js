/** @import { Session } from "./session.js" */
/** @import { Tracks } from "./connection.js" */
/** @import { MediaState } from "./protocol.js" */

/**
 * Someone in the lesson. The object and its two streams stay the same until they leave.
 * @typedef {object} Person
 * @property {string} id the member id
 * @property {string} name text, never markup
 * @property {"tutor" | "student"} role
 * @property {boolean} self
 * @property {MediaStream} video for a muted video element
 * @property {MediaStream} audio for an audio element; empty for yourself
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
 * @property {{person: Person, track: MediaStreamTrack}} track a person's stream has a new track
 */

/** After a cold failover, the others need a moment to find the new relay. */
const REJOIN_GRACE_MS = 5000;
/** About -35 dBov, which is above a quiet room. */
const SPEAKING_LEVEL = 0.02;
/** Bridges the gaps between words. */
const SPEAKING_HOLD_MS = 600;

/** Turns the owner's roster and receivers into Persons, and hides that the owner changes. */
export class People {
  /** @type {Map<string, Person>} everyone else, by member id */
  others = new Map();
  me = newPerson("", true);

  /** @type {Session | undefined} */
  #owner;
  /** @type {Set<string>} those who have not yet appeared on the present owner */
  #awaited = new Set();
  #awaitedUntil = 0;
  /** @type {WeakMap<Person, number>} */
  #spokeAt = new WeakMap();
  #emit;

  /** @param {<Name extends keyof PeopleEvents>(name: Name, detail: PeopleEvents[Name]) => void} emit */
  constructor(emit) {
    this.#emit = emit;
  }

  /**
   * @param {Session} owner
   * @param {string} myID
   */
  update(owner, myID) {
    const now = performance.now();
    if (owner !== this.#owner) {
      this.#owner = owner;
      this.#awaited = new Set(this.others.keys());
      this.#awaitedUntil = now + REJOIN_GRACE_MS;
    }
    for (const { member, name = "", role, state = {} } of owner.roster) {
      this.#awaited.delete(member);
      if (member === myID) {
        this.#change(this.me, { id: member, name, role });
        continue;
      }
      const known = this.others.get(member);
      const fields = { name, role, ...stateFields(state), videoPaused: owner.paused.has(member) };
      const person = known ?? { ...newPerson(member, false), ...fields };
      if (!known) {
        this.others.set(member, person);
        this.#emit("joined", person);
      }
      const { audio, video } = owner.connection?.receivers.get(member) ?? {};
      this.#change(person, { ...fields, speaking: !fields.audioMuted && this.#speaking(person, audio, now) });
      if (audio) this.#setTrack(person, person.audio, audio.track);
      if (video) this.#setTrack(person, person.video, video.track);
    }
    for (const id of this.others.keys()) {
      const awaited = this.#awaited.has(id) && now < this.#awaitedUntil;
      if (!awaited && !owner.roster.some(({ member }) => member === id)) this.#remove(id);
    }
  }

  /**
   * @param {Tracks} tracks
   * @param {MediaState} state
   */
  updateMe(tracks, state) {
    this.#setTrack(this.me, this.me.video, tracks.video);
    this.#change(this.me, stateFields(state));
  }

  clear() {
    for (const id of this.others.keys()) this.#remove(id);
  }

  /** @param {string} id */
  #remove(id) {
    const person = this.others.get(id);
    if (!person) return;
    this.others.delete(id);
    // The relay hands these tracks to the next person who joins.
    this.#setTrack(person, person.audio, null);
    this.#setTrack(person, person.video, null);
    this.#emit("left", person);
  }

  /**
   * @param {Person} person
   * @param {Partial<Person>} fields
   */
  #change(person, fields) {
    if (Object.entries(fields).every(([key, value]) => Reflect.get(person, key) === value)) return;
    this.#emit("changed", Object.assign(person, fields));
  }

  /**
   * @param {Person} person
   * @param {MediaStream} stream
   * @param {MediaStreamTrack | null} track
   */
  #setTrack(person, stream, track) {
    const [old = null] = stream.getTracks();
    if (old === track) return;
    if (track) stream.addTrack(track); // first: an element stops playing a stream that was once empty
    if (old) stream.removeTrack(old);
    if (track) this.#emit("track", { person, track });
  }

  /**
   * @param {Person} person
   * @param {RTCRtpReceiver | undefined} audio
   * @param {number} now
   */
  #speaking(person, audio, now) {
    const [latest] = audio?.getSynchronizationSources() ?? [];
    if ((latest?.audioLevel ?? 0) >= SPEAKING_LEVEL) this.#spokeAt.set(person, now);
    return now - (this.#spokeAt.get(person) ?? -Infinity) < SPEAKING_HOLD_MS;
  }
}

/** @param {MediaState} state */
function stateFields({ audio_muted = false, video_muted = false, screen = false }) {
  return { audioMuted: audio_muted, videoMuted: video_muted, screen };
}

/**
 * Audio has a stream of its own, since an element plays nothing of a stream whose video has no frame yet.
 * @param {string} id
 * @param {boolean} self
 * @returns {Person}
 */
function newPerson(id, self) {
  return {
    id, self, name: "", role: "student", video: new MediaStream(), audio: new MediaStream(),
    audioMuted: true, videoMuted: true, screen: false, videoPaused: false, speaking: false,
  };
}
