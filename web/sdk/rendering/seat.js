import { Encodings } from "./encodings.js";
import { Player } from "./player.js";
import { SIZES, SOURCES } from "../protocol.js";
import { trackOf } from "./reuse.js";
import { Tile } from "./tile.js";
import { Voice } from "./voice.js";
import { holdsWithdrawn, leaseOf, withdraw } from "./withdrawn.js";

/** @import { Receivers } from "../connections/connection.js" */
/** @import { Link } from "./encodings.js" */
/** @import { Emit } from "./people.js" */
/** @import { Role, RosterEntry, Size, TrackSource, View } from "../protocol.js" */
/** @import { Devices } from "../devices/publisher.js" */

/**
 * Someone in the lesson. The object, its tracks and their elements stay the same until they leave.
 * @typedef {object} Person
 * @property {string} id the member id
 * @property {string} name text, never markup
 * @property {Role} role
 * @property {readonly TrackSource[]} mayPublish
 * @property {boolean} waiting they have yet to be let in. Only a tutor is shown others who wait.
 * @property {boolean} self
 * @property {HTMLVideoElement} video their screen while they share it, and else their camera: put it in your page
 * @property {HTMLAudioElement} audio plays by itself; for `volume` and `setSinkId`
 * @property {boolean} audioMuted
 * @property {boolean} videoMuted they send neither camera nor screen
 * @property {boolean} screen the video is a shared screen
 * @property {boolean} videoPaused the relay holds their video back, because your link is too slow
 * @property {boolean} speaking always false for yourself
 * @property {{microphone: Track<HTMLAudioElement>, camera: Track, screen: Track}} tracks
 */

/**
 * A person's microphone, camera or screen.
 * @template {HTMLMediaElement} [Element=HTMLVideoElement]
 * @typedef {object} Track
 * @property {TrackSource} source
 * @property {boolean} sending
 * @property {boolean} paused the relay holds it back, because your link is too slow
 * @property {Element} element plays this track alone
 * @property {(size: Size | "auto") => void} view says how large you show it; `auto` goes by its element, and is off for a camera behind a screen
 */

/** A Person, and what plays them. */
export class Seat {
  /** @type {RosterEntry | undefined} the latest that described them */
  entry;
  // Audio has an element of its own: a video element plays no sound until it has a picture.
  #audio = new Player("audio", () => this.#emit("soundblocked", this.person));
  #video = new Player("video");
  /** Made when the page first asks, since each costs a copy of every frame. @type {Map<TrackSource, Player<"video">>} */
  #extras = new Map();
  /** @type {Map<Player<"video">, Tile>} how the page shows each of someone else's videos */
  #tiles = new Map();
  #encodings = { microphone: new Encodings("microphone"), camera: new Encodings("camera", () => this.#refresh()), screen: new Encodings("screen") };
  /** @type {Map<TrackSource, Size | "auto">} what the page has asked for */
  #asked = new Map();
  /** @type {Map<TrackSource, TrackSource>} the id of the track that carries each source */
  #ids = new Map();
  /** @type {Devices | undefined} only our own seat has any */
  #devices;
  #voice = new Voice();
  /** The id may have passed to someone else while we had no socket. */
  #renamed = false;
  #emit;
  #refresh;

  /**
   * @param {boolean} self
   * @param {Emit} emit
   * @param {() => void} refresh the page wants something else played
   */
  constructor(self, emit, refresh) {
    this.#emit = emit;
    this.#refresh = refresh;
    /** @type {Person} */
    this.person = {
      id: "", name: "", role: "student", mayPublish: [...SOURCES], waiting: false, self, video: this.#video.element, audio: this.#audio.element,
      audioMuted: true, videoMuted: true, screen: false, videoPaused: false, speaking: false,
      tracks: {
        microphone: this.#track("microphone", () => this.#audio.element),
        camera: this.#track("camera", () => this.#extra("camera").element),
        screen: this.#track("screen", () => this.#extra("screen").element),
      },
    };
    this.#watch(this.#video);
  }

  /**
   * What the relay must be told, which leaves out what is large and no more.
   * @returns {View[]}
   */
  get views() {
    return [...this.#ids].flatMap(([source, track]) => {
      const view = { member: this.person.id, track, size: this.#size(source) };
      if (view.size !== "large") return [view];
      return this.#encodings[source].wantsCover ? [{ ...view, cover: true }] : [];
    });
  }

  /** @returns {import("./playback.js").Played} */
  get played() {
    const { sending, paused } = this.person.tracks.camera;
    const videos = [this.#video, ...this.#extras.values()].map(({ element, shows }) => ({ element, showsCamera: shows === "camera" }));
    return { person: this.person, getsCamera: sending && !paused && this.#size("camera") !== "off", videos, fault: this.#audio.fault };
  }

  /**
   * Takes what the room's record says of the person.
   * @param {RosterEntry} entry
   * @returns {boolean} whether anything changed
   */
  identify({ member: id, name = "", role, denied = [], waiting = false }) {
    const [before, allowed] = [this.person.mayPublish, SOURCES.filter((source) => !denied.includes(source))];
    return assign(this.person, { id, name, role, waiting, mayPublish: String(allowed) === String(before) ? before : allowed });
  }

  /**
   * @param {RosterEntry} entry
   * @param {number} rosterAt when that was last known to be up to date
   * @param {Set<TrackSource>} [paused] ids
   * @returns {boolean} whether anything changed
   */
  describe(entry, rosterAt, paused) {
    const { name = "", state: { audio_muted = false, video_muted = false, screen = false } = {} } = entry;
    this.#renamed = Boolean(this.entry) && name !== this.person.name;
    this.entry = entry;
    const audioMuted = audio_muted && !this.#voice.heardSince(rosterAt);
    const listed = (entry.tracks ?? []).map((track) => (track.source === "microphone" ? { ...track, sending: !audioMuted } : track));
    this.#ids = new Map(listed.map((track) => [track.source, track.id]));
    const changes = SOURCES.map((source) => {
      const track = listed.find((track) => track.source === source);
      return assign(this.person.tracks[source], { sending: Boolean(track?.sending), paused: Boolean(track && paused?.has(track.id)) });
    });
    const videoPaused = this.person.tracks[screen ? "screen" : "camera"].paused;
    const speaking = !audioMuted && this.#size("microphone") !== "off" && this.#voice.speaking;
    changes.push(this.identify(entry));
    return assign(this.person, { audioMuted, videoMuted: video_muted, screen, videoPaused, speaking }) || changes.includes(true);
  }

  /**
   * @param {Receivers | undefined} receivers
   * @param {number} now
   */
  listen(receivers, now) {
    this.#voice.listen(receivers?.microphone?.[0], now);
  }

  /**
   * @param {Receivers | undefined} receivers
   * @param {Link} link
   */
  receive(receivers = {}, link) {
    const theirs = Object.values(receivers).flat();
    /** @param {TrackSource} source */
    const stopped = (source) => source !== "microphone" && (!this.person.tracks[source].sending || (source === "camera" && this.#renamed));
    for (const { track } of receivers.microphone ?? []) track.enabled = !this.person.audioMuted; // whoever is shown as muted is not heard
    for (const [source, id] of this.#ids) if (stopped(source)) receivers[id]?.forEach(withdraw);
    const inPlay = (/** @type {MediaStreamTrack} */ track) => this.#players.some((player) => player.track === track);
    for (const source of SOURCES) {
      const id = this.#ids.get(source);
      if (stopped(source)) for (const tile of this.#tilesOf(source)) tile.emptied();
      this.#encodings[source].update((id && receivers[id]) || [], stopped(source) ? "off" : this.#size(source), link, inPlay);
    }
    /**
     * @param {Player<"audio" | "video">} player
     * @param {TrackSource} source
     */
    const play = (player, source) => {
      const [{ receiver: offered, covered }, size] = [this.#encodings[source], this.#size(source)];
      if (player.lease?.ended || (player.shows && stopped(player.shows))) player.set(null);
      if (size === "off" || stopped(source)) return player.set(null); // what is off still brings a packet now and then
      if (covered) return player.set(covered, source, leaseOf(offered));
      const receiver = offered && !holdsWithdrawn(offered) ? offered : undefined;
      const showsThem = theirs.some((one) => trackOf(one) === player.track) || this.#encodings.camera.made(player.track);
      // Their last picture stays until the next one comes. A screen is not waited for, as its first frame may be its only one.
      if (showsThem && (offered ? !receiver || (source === "camera" && player.awaitsFrame(receiver)) : player === this.#video)) return;
      if (receiver || source === "microphone" || player.track?.readyState === "live") player.set(receiver ? trackOf(receiver) : null, receiver && source, leaseOf(receiver));
    };
    this.#announcing(() => {
      play(this.#audio, "microphone");
      play(this.#video, this.person.screen ? "screen" : "camera");
      for (const [source, player] of this.#extras) play(player, source);
    });
    this.#renamed = false;
  }

  /**
   * Shows our own devices.
   * @param {Devices} devices
   */
  preview(devices) {
    this.#devices = devices;
    const video = devices.screen ?? devices.camera;
    for (const [source, player] of this.#extras) player.set(devices[source]);
    this.#announcing(() => this.#video.set(video));
    const changes = SOURCES.map((source) => assign(this.person.tracks[source], { sending: Boolean(devices[source]) }));
    assign(this.person, { audioMuted: !devices.microphone, videoMuted: !video, screen: Boolean(devices.screen) });
    if (changes.includes(true)) this.#emit("changed", this.person);
  }

  play() {
    for (const player of this.#players) player.play();
  }

  clear() {
    for (const player of this.#players) player.set(null);
    for (const each of [...Object.values(this.#encodings), ...this.#tiles.values()]) each.close();
  }

  get #players() {
    return [this.#audio, this.#video, ...this.#extras.values()];
  }

  /**
   * @param {TrackSource} source
   * @returns {Size}
   */
  #size(source) {
    const asked = this.#asked.get(source) ?? "auto";
    if (asked !== "auto") return asked;
    if (source === "microphone") return "large";
    if (source === "camera" && this.person.screen) return "off";
    const sizes = this.#tilesOf(source).map((tile) => tile.size());
    const size = SIZES.findLast((size) => sizes.includes(size)) ?? "large";
    // Where there is no smaller picture to be had, a small tile would only lose frames and sharpness.
    return size === "small" && source === "camera" && this.entry?.state?.small_camera ? "large" : size;
  }

  /** @param {TrackSource} source */
  #tilesOf(source) {
    const inVideo = source === (this.person.screen ? "screen" : "camera");
    return [this.#extras.get(source), inVideo ? this.#video : undefined].flatMap((player) => (player && this.#tiles.get(player)) ?? []);
  }

  /** @param {Player<"video">} player */
  #watch(player) {
    if (!this.person.self) this.#tiles.set(player, new Tile(player.element, this.#refresh));
  }

  /**
   * Tells the page of any new track that a change gives to `audio` or `video`.
   * @param {() => void} change
   */
  #announcing(change) {
    const before = [this.#audio.track, this.#video.track];
    change();
    for (const { track } of [this.#audio, this.#video]) {
      if (track && !before.includes(track)) this.#emit("track", { person: this.person, track });
    }
  }

  /** @param {TrackSource} source */
  #extra(source) {
    let player = this.#extras.get(source);
    if (!player) {
      this.#extras.set(source, (player = new Player("video")));
      player.set(this.#devices?.[source] ?? null);
      this.#watch(player);
      this.#refresh();
    }
    return player;
  }

  /**
   * @template {HTMLMediaElement} Element
   * @param {TrackSource} source
   * @param {() => Element} element
   * @returns {Track<Element>}
   */
  #track(source, element) {
    return {
      source,
      sending: false,
      paused: false,
      get element() {
        return element();
      },
      view: (size) => {
        if (size !== "auto" && !SIZES.includes(size)) throw new TypeError(`a size is off, small, large or auto, not ${size}`);
        if (size === this.#asked.get(source)) return;
        this.#asked.set(source, size);
        this.#refresh();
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
