import { Encodings } from "./encodings.js";
import { Player } from "./player.js";
import { SIZES } from "../protocol.js";
import { trackOf } from "./reuse.js";
import { Seat } from "../people/seat.js";
import { bySource, isSound, PUBLISHABLE } from "../sources.js";
import { Tile } from "./tile.js";
import { holdsWithdrawn, leaseOf, withdraw } from "./withdrawn.js";

/** @import { Receivers } from "../connections/connection.js" */
/** @import { Emit } from "../people/people.js" */
/** @import { Link, PersonFields, TrackFields } from "../people/seat.js" */
/** @import { Size, TrackSource } from "../protocol.js" */
/** @import { Devices } from "../devices/publisher.js" */

/**
 * @typedef {object} PersonElements
 * @property {HTMLVideoElement} video their screen while they share it, and else their camera: put it in your page
 * @property {HTMLAudioElement} audio plays by itself; for `volume` and `setSinkId`
 * @property {{microphone: Track<HTMLAudioElement>, camera: Track, screen: Track, screen_audio: Track<HTMLAudioElement>}} tracks
 */
/** @typedef {PersonFields & PersonElements} Person someone in the lesson */
/**
 * @template {HTMLMediaElement} Element
 * @typedef {object} TrackElements
 * @property {Element} element plays this track alone
 * @property {(element: Element) => () => void} attach plays it in an element of yours, until you call the result
 */
/**
 * A person's microphone, camera, screen or screen's sound.
 * @template {HTMLMediaElement} [Element=HTMLVideoElement]
 * @typedef {TrackFields & TrackElements<Element>} Track
 */
/** @typedef {{source: TrackSource, player: Player<"audio" | "video">, tile?: Tile, attached?: boolean}} Outlet an element that plays one source, and how the page shows it */

/** An element plays one track at a time. @type {WeakMap<HTMLMediaElement, () => void>} */
const detachers = new WeakMap();

/**
 * A Person, and the elements that play them.
 * @extends {Seat<Person>}
 */
export class ElementSeat extends Seat {
  // Audio has an element of its own: a video element plays no sound until it has a picture.
  #audio = this.#player("audio");
  #video = this.#player("video");
  #videoTile = this.#tile(this.#video);
  /** Made when the page asks, since each costs a copy of every frame. @type {Set<Outlet>} */
  #outlets = new Set();
  /** The tile of each source's last element to be detached, which soon asks for nothing. @type {Map<TrackSource, Tile>} */
  #vacated = new Map();
  /** The sounds whose own element we have muted, and the page has not. @type {Set<TrackSource>} */
  #hushed = new Set();
  #encodings = bySource((source) => new Encodings(source, this.refresh));
  /** @type {Devices | undefined} only our own seat has any */
  #devices;
  #cleared = false;
  /** The output of their voice, as their screen's sound last followed it. */
  #sinkId = "";

  /**
   * @param {boolean} self
   * @param {Emit} emit
   * @param {() => void} refresh
   */
  constructor(self, emit, refresh) {
    super(self, emit, refresh);
    Object.assign(this.person, { video: this.#video.element, audio: this.#audio.element });
    for (const source of PUBLISHABLE) {
      /** @type {HTMLMediaElement | undefined} */
      let own = source === "microphone" ? this.#audio.element : undefined;
      const track = Object.assign(this.person.tracks[source], { attach: (/** @type {HTMLMediaElement} */ element) => this.#attach(source, element) });
      Object.defineProperty(track, "element", { enumerable: true, get: () => (own ??= this.#open(source).player.element) });
    }
  }

  /** @returns {import("./playback.js").Played} */
  get played() {
    const { sending, paused } = this.person.tracks.camera;
    const videos = this.#players.flatMap(({ element, shows }) => ("videoWidth" in element ? { element, showsCamera: shows === "camera" } : []));
    return { person: this.person, getsCamera: sending && !paused && this.size("camera") !== "off", videos, fault: this.#players.find(({ fault, element }) => fault && !element.muted)?.fault };
  }

  /**
   * @param {Receivers | undefined} receivers
   * @param {Link} link
   */
  receive(receivers = {}, link) {
    super.receive(receivers, link);
    if (this.person.tracks.screen_audio.sending) this.#playScreenSound();
    const theirs = Object.values(receivers).flat();
    /** @param {TrackSource} source */
    const stopped = (source) => source !== "microphone" && (!this.person.tracks[source].sending || (source === "camera" && this.renamed));
    for (const [source, id] of this.ids) if (stopped(source)) receivers[id]?.forEach(withdraw);
    const inPlay = (/** @type {MediaStreamTrack} */ track) => this.#players.some((player) => player.track === track);
    for (const source of PUBLISHABLE) {
      const id = this.ids.get(source);
      if (stopped(source)) for (const tile of this.#tilesOf(source)) tile.emptied();
      this.#encodings[source].update((id && receivers[id]) || [], stopped(source) ? "off" : this.size(source), link, inPlay);
    }
    /**
     * @param {Player<"audio" | "video">} player
     * @param {TrackSource} source
     */
    const play = (player, source) => {
      const [{ receiver: offered, covered }, size] = [this.#encodings[source], this.size(source)];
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
      for (const { source, player } of this.#outlets) play(player, source);
    });
    this.renamed = false;
  }

  /**
   * Shows our own devices.
   * @param {Devices} devices
   */
  preview(devices) {
    this.#devices = devices;
    for (const outlet of this.#outlets) this.#previewIn(outlet);
    this.#announcing(() => this.#video.set(devices.screen ?? devices.camera));
    super.preview(devices);
  }

  play() {
    for (const player of this.#players) player.play();
  }

  clear() {
    this.#cleared = true;
    for (const player of this.#players) player.set(null);
    for (const each of [...Object.values(this.#encodings), this.#videoTile, ...[...this.#outlets].map(({ tile }) => tile)]) each?.close();
  }

  /** It plays by itself, and follows their voice to another output. */
  #playScreenSound() {
    const [{ element }, { sinkId = "" }] = [this.person.tracks.screen_audio, this.#audio.element];
    if (sinkId !== this.#sinkId) element.setSinkId((this.#sinkId = sinkId)).catch(() => {}); // it has just gone, and the voice will move too
  }

  get #players() {
    return [this.#audio, this.#video, ...[...this.#outlets].map(({ player }) => player)];
  }

  /**
   * @protected
   * @param {TrackSource} source
   * @returns {Size}
   */
  autoSize(source) {
    // Only an element that the page has attached asks for a camera behind a screen.
    const behind = super.autoSize(source) === "off";
    const sizes = this.#tilesOf(source, behind).map((tile) => tile.size());
    const size = SIZES.findLast((size) => sizes.includes(size)) ?? (behind && sizes.length === 0 ? "off" : "large");
    // Where there is no smaller picture to be had, a small tile would only lose frames and sharpness.
    return size === "small" && source === "camera" && this.entry?.state?.small_camera ? "large" : size;
  }

  /**
   * @protected
   * @param {TrackSource} source
   */
  wishes(source) {
    const [cover, half] = [this.#encodings[source].wantsCover, source === "camera" && this.#hasHalfTiles];
    return cover || half ? { cover: cover || undefined, half_size: half || undefined } : undefined;
  }

  /** Whether every tile that needs their large camera shows it at half its size or less. */
  get #hasHalfTiles() {
    const large = this.#tilesOf("camera").filter((tile) => tile.size() === "large");
    return this.isAuto("camera") && large.length > 0 && large.every(({ halfSize }) => halfSize);
  }

  /** @param {TrackSource} source */
  #tilesOf(source, onlyAttached = false) {
    const outlets = [...this.#outlets].filter((outlet) => outlet.source === source && (outlet.attached || !onlyAttached));
    const inVideo = source === (this.person.screen ? "screen" : "camera");
    return [...outlets.map(({ tile }) => tile), this.#vacated.get(source), inVideo ? this.#videoTile : undefined].flatMap((tile) => tile ?? []);
  }

  /**
   * Tells the page of any new track that a change gives to `audio` or `video`.
   * @param {() => void} change
   */
  #announcing(change) {
    const before = [this.#audio.track, this.#video.track];
    change();
    for (const { track } of [this.#audio, this.#video]) {
      if (track && !before.includes(track)) this.emit("track", { person: this.person, track });
    }
  }

  /**
   * @template {"audio" | "video"} Kind
   * @param {Kind} kind
   * @param {HTMLElementTagNameMap[Kind]} [element]
   */
  #player(kind, element) {
    return new Player(kind, kind === "audio" ? () => this.emit("soundblocked", this.person) : undefined, element);
  }

  /** @param {Player<"audio" | "video">} player */
  #tile({ element }) {
    return this.person.self || !("videoWidth" in element) ? undefined : new Tile(element, this.refresh);
  }

  /** @param {Outlet} outlet of our own seat, which must not hear itself */
  #previewIn({ source, player }) {
    player.set(isSound(source) ? null : (this.#devices?.[source] ?? null));
  }

  /**
   * @param {TrackSource} source
   * @param {HTMLMediaElement} [element] the page's own
   */
  #open(source, element) {
    const player = this.#player(isSound(source) ? "audio" : "video", element);
    /** @type {Outlet} */
    const outlet = { source, player, tile: this.#cleared ? undefined : this.#tile(player), attached: Boolean(element) };
    this.#outlets.add(outlet);
    this.#vacated.delete(source);
    this.#previewIn(outlet);
    this.refresh();
    return outlet;
  }

  /**
   * @param {TrackSource} source
   * @param {HTMLMediaElement} element
   */
  #attach(source, element) {
    const kind = isSound(source) ? "audio" : "video";
    if (element?.localName !== kind) throw new TypeError(`a ${source} is attached to an <${kind}> element`);
    if (this.#players.some((player) => player.element === element) && !detachers.has(element)) throw new TypeError("that element is the SDK's own");
    detachers.get(element)?.();
    const outlet = this.#open(source, element);
    const detach = () => {
      if (!this.#outlets.delete(outlet)) return;
      detachers.delete(element);
      outlet.player.close();
      if (outlet.tile) this.#vacated.set(source, outlet.tile.vacate());
      if (kind === "audio") this.#playOnce(source);
      this.refresh();
    };
    detachers.set(element, detach);
    if (kind === "audio") this.#playOnce(source);
    return detach;
  }

  /**
   * A sound that two elements play has an echo, so ours is muted while the page has one attached.
   * @param {TrackSource} source
   */
  #playOnce(source) {
    const { element } = this.person.tracks[source];
    if ([...this.#outlets].some((outlet) => outlet.source === source && outlet.attached)) {
      if (!element.muted) this.#hushed.add(source);
      element.muted = true;
    } else if (this.#hushed.delete(source)) {
      element.muted = false;
    }
  }
}
