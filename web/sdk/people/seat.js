import { bySource, isSound, PUBLISHABLE } from "../sources.js";
import { SIZES, SOURCES } from "../protocol.js";
import { Voice } from "./voice.js";

/** @import { Receivers } from "../connections/connection.js" */
/** @import { Emit } from "./people.js" */
/** @import { Permission, Role, RosterEntry, Size, TrackSource, View } from "../protocol.js" */
/** @import { Devices } from "../devices/publisher.js" */
/** @typedef {{loss: number, voiceLoss?: number, tunnelled?: boolean, smallOffset?: number, pageMs?: number}} Link what has been measured of the way from a member */

/**
 * What a Person has on every platform. The object and its tracks stay the same until they leave.
 * @typedef {object} PersonFields
 * @property {string} id the member id
 * @property {string} name text, never markup
 * @property {Role} role
 * @property {readonly Permission[]} mayPublish
 * @property {boolean} waiting they have yet to be let in. Only a tutor is shown others who wait.
 * @property {boolean} self
 * @property {boolean} audioMuted
 * @property {boolean} videoMuted they send neither camera nor screen
 * @property {boolean} screen the video is a shared screen
 * @property {boolean} videoPaused the relay holds their video back, because your link is too slow
 * @property {"good" | "fair" | "poor" | "lost" | "unknown"} quality their link, as the relay measures it
 * @property {boolean} speaking always false for yourself
 */
/**
 * What a Track has on every platform.
 * @typedef {object} TrackFields
 * @property {TrackSource} source
 * @property {boolean} sending
 * @property {boolean} paused the relay holds it back, because your link is too slow
 * @property {(size: Size | "auto") => void} view says how large you show it
 */
/** @typedef {PersonFields & {tracks: Record<TrackSource, TrackFields>}} AnyPerson */

/** A link has 2 s to connect before it is lost, and is sampled within 2 s more. A roster follows if it is not good. */
const FIRST_SAMPLE_MS = 4200;

/**
 * A Person as the roster describes them. A subclass adds what plays them: elements in a page, and streams in an app.
 * @template {AnyPerson} [Person=AnyPerson]
 */
export class Seat {
  /** @type {RosterEntry | undefined} the latest that described them */
  entry;
  /** @protected @type {Map<TrackSource, TrackSource>} the id of the track that carries each source */
  ids = new Map();
  /** @protected The id may have passed to someone else while we had no socket. */
  renamed = false;
  /** @type {Map<TrackSource, Size | "auto">} what the application has asked for */
  #asked = new Map();
  #voice = new Voice();
  /** @type {number | undefined} from when a roster's silence about their link means that it is good */
  #measuredAt;

  /**
   * @param {boolean} self
   * @param {Emit} emit
   * @param {() => void} refresh the application wants something else played
   */
  constructor(self, emit, refresh) {
    /** @protected */
    this.emit = emit;
    /** @protected */
    this.refresh = refresh;
    this.person = /** @type {Person} */ (/** @type {AnyPerson} */ ({
      id: "", name: "", role: "student", mayPublish: [...SOURCES], waiting: false, self,
      audioMuted: true, videoMuted: true, screen: false, videoPaused: false, speaking: false, quality: "unknown",
      tracks: bySource((source) => this.#track(source)),
    }));
  }

  /**
   * What the relay must be told, which leaves out what is large and no more.
   * @returns {View[]}
   */
  get views() {
    return [...this.ids].flatMap(([source, track]) => {
      const view = { member: this.person.id, track, size: this.size(source) };
      const more = view.size === "off" ? undefined : this.wishes(source);
      return view.size !== "large" || more ? [{ ...view, ...more }] : [];
    });
  }

  /**
   * Takes what the room's record says of the person.
   * @param {RosterEntry} entry
   * @returns {boolean} whether anything changed
   */
  identify({ member: id, name = "", role, denied = [], waiting = false, quality }) {
    const [before, allowed] = [this.person.mayPublish, SOURCES.filter((source) => !denied.includes(source))];
    return assign(/** @type {AnyPerson} */ (this.person), { id, name, role, waiting, quality: this.#qualityOf(quality), mayPublish: String(allowed) === String(before) ? before : allowed });
  }

  /**
   * @param {RosterEntry} entry
   * @param {number} rosterAt when that was last known to be up to date
   * @param {Set<TrackSource>} [paused] ids
   * @returns {boolean} whether anything changed
   */
  describe(entry, rosterAt, paused) {
    const { name = "", state: { audio_muted = false, video_muted = false, screen = false } = {} } = entry;
    this.renamed = Boolean(this.entry) && name !== this.person.name;
    this.entry = entry;
    const audioMuted = audio_muted && !this.#voice.heardSince(rosterAt);
    const listed = (entry.tracks ?? []).map((track) => (track.source === "microphone" ? { ...track, sending: !audioMuted } : track));
    this.ids = new Map(listed.map((track) => [track.source, track.id]));
    const changes = PUBLISHABLE.map((source) => {
      const track = listed.find((track) => track.source === source);
      return assign(this.person.tracks[source], { sending: Boolean(track?.sending), paused: Boolean(track && paused?.has(track.id)) });
    });
    const videoPaused = this.person.tracks[screen ? "screen" : "camera"].paused;
    const speaking = !audioMuted && this.size("microphone") !== "off" && this.#voice.speaking;
    changes.push(this.identify(entry));
    return assign(/** @type {AnyPerson} */ (this.person), { audioMuted, videoMuted: video_muted, screen, videoPaused, speaking }) || changes.includes(true);
  }

  /**
   * @param {Receivers | undefined} receivers
   * @param {number} now
   */
  listen(receivers, now) {
    this.#voice.listen(receivers?.microphone?.[0], now);
  }

  /**
   * Plays what the owner sends of them.
   * @param {Receivers | undefined} receivers
   * @param {Link} _link
   */
  receive(receivers, _link) {
    for (const source of PUBLISHABLE.filter(isSound)) {
      for (const { track } of receivers?.[source] ?? []) track.enabled = this.person.tracks[source].sending; // what is shown as off is not heard
    }
  }

  /**
   * Shows our own devices.
   * @param {Devices} devices
   */
  preview(devices) {
    const changes = PUBLISHABLE.map((source) => assign(this.person.tracks[source], { sending: Boolean(devices[source]) }));
    Object.assign(this.person, { audioMuted: !devices.microphone, videoMuted: !devices.screen && !devices.camera, screen: Boolean(devices.screen) });
    if (changes.includes(true)) this.emit("changed", this.person);
  }

  /** Their link is to a relay that has yet to measure it. */
  relinked() {
    this.#measuredAt = performance.now() + FIRST_SAMPLE_MS;
  }

  /** @param {RosterEntry["quality"]} told */
  #qualityOf(told) {
    if (told === "lost" || this.#measuredAt === undefined) this.relinked();
    if (told) return told;
    if (performance.now() >= Number(this.#measuredAt)) return "good";
    return this.person.quality === "lost" ? "unknown" : this.person.quality;
  }

  /** They have left. */
  clear() {}

  /**
   * @protected
   * @param {TrackSource} source
   * @returns {Size}
   */
  size(source) {
    const asked = this.#asked.get(source) ?? "auto";
    if (asked !== "auto") return asked;
    return isSound(source) ? "large" : this.autoSize(source);
  }

  /**
   * Whether the application leaves a track's size to the SDK.
   * @protected
   * @param {TrackSource} source
   */
  isAuto(source) {
    return (this.#asked.get(source) ?? "auto") === "auto";
  }

  /**
   * @protected
   * @param {TrackSource} source a video
   * @returns {Size}
   */
  autoSize(source) {
    return source === "camera" && this.person.screen ? "off" : "large";
  }

  /**
   * What else to ask of the relay for a track.
   * @protected
   * @param {TrackSource} _source
   * @returns {Pick<View, "cover" | "buffer_ms" | "half_size"> | undefined}
   */
  wishes(_source) {
    return undefined;
  }

  /**
   * @param {TrackSource} source
   * @returns {TrackFields}
   */
  #track(source) {
    return {
      source,
      sending: false,
      paused: false,
      view: (size) => {
        if (size !== "auto" && !SIZES.includes(size)) throw new TypeError(`a size is off, small, large or auto, not ${size}`);
        if (size === this.#asked.get(source)) return;
        this.#asked.set(source, size);
        this.refresh();
      },
    };
  }
}

/**
 * @template {object} Target
 * @param {Target} target
 * @param {Partial<Target>} fields
 * @returns {boolean} whether any was different
 */
export function assign(target, fields) {
  const differs = Object.entries(fields).some(([key, value]) => Reflect.get(target, key) !== value);
  Object.assign(target, fields);
  return differs;
}
