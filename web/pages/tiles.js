import { find } from "./dom.js";
import { Speaker } from "./speaker.js";

/** @import { Person, Track } from "../sdk/index.js" */
/** @import { Choice } from "./choice.js" */

/** A face survives cropping to about this shape, so the layout aims for it. */
const TILE_ASPECT = 4 / 3;
/** The tiles under a large one take more rows before they get too narrow for a face and a name, if the grid is high enough. */
const STRIP = { leastWidth: 88, mostRows: 3, gridHeightPerRow: 120 };

/** Longer than a failover, and for a screen than Chromium takes to repeat a still one. */
const STALLED_AFTER_MS = { camera: 3000, screen: 6000 };
const LOOK_EVERY_MS = 500;
const LINKS = { good: "", unknown: "", fair: "Weak connection", poor: "Poor connection", lost: "Connection lost" };

/** One person's picture and name. */
export class Tile {
  root = find(".tile", HTMLElement, document.importNode(find("#tile", HTMLTemplateElement).content, true));
  #track;
  #video;
  #frameAt = performance.now();
  /** @type {Record<"microphone" | "camera", Choice> | undefined} only our own tile has any */
  #choices;

  /**
   * @param {Person} person
   * @param {Track} [track] to show in place of `person.video`
   */
  constructor(person, track) {
    this.person = person;
    this.#track = track;
    this.#video = track?.element ?? person.video;
    this.root.prepend(this.#video);
    const presented = () => {
      this.#frameAt = performance.now();
      if (this.root.isConnected) this.#video.requestVideoFrameCallback(presented);
    };
    if (!person.self) this.#video.requestVideoFrameCallback?.(presented);
    this.update();
  }

  get unseen() {
    return document.hidden && document.pictureInPictureElement !== this.#video;
  }

  /** The one on show. */
  get track() {
    return this.#track ?? this.person.tracks[this.person.screen ? "screen" : "camera"];
  }

  /** @param {Record<"microphone" | "camera", Choice>} choices a device that is starting is not shown as off */
  follow(choices) {
    this.#choices = choices;
    for (const choice of Object.values(choices)) choice.addEventListener("change", () => this.update());
    this.update();
  }

  /** Says when the picture is an old one. A hidden tab is shown no frames, so it cannot tell. */
  watch() {
    const [{ source, sending, paused }, now] = [this.track, performance.now()];
    if (this.person.self || !sending || paused || document.hidden || !this.#video.requestVideoFrameCallback) this.#frameAt = now;
    const stalled = now - this.#frameAt > STALLED_AFTER_MS[source === "screen" ? "screen" : "camera"];
    Object.assign(find(".stalled", HTMLElement, this.root), { hidden: !stalled, textContent: `No new picture for ${Math.floor((now - this.#frameAt) / 1000)} s` });
  }

  update() {
    const { name, self, role, speaking, audioMuted, quality } = this.person;
    const { source, sending, paused } = this.track;
    const screen = source === "screen";
    const shown = name || (self ? "You" : "Guest");
    for (const [style, on] of Object.entries({ self, screen, speaking, silent: audioMuted && !this.#choices?.microphone.on })) {
      this.root.classList.toggle(style, on);
    }
    const part = (/** @type {string} */ selector) => find(selector, HTMLElement, this.root);
    part(".name").textContent = self && name ? `${name} (you)` : shown;
    part(".badge").textContent = role === "tutor" ? "Tutor" : role === "assistant" ? "Assistant" : "";
    Object.assign(part(".link"), { textContent: self ? "" : LINKS[quality], className: `link ${quality}` }); // one's own has a meter
    part(".initial").textContent = initialOf(shown);
    part(".cover").hidden = sending && !paused;
    const off = role === "assistant" ? "A program that hears the lesson" : this.#choices?.camera.on ? "Starting camera…" : "Camera off";
    part(".reason").textContent = sending ? "Video paused: your connection is slow" : off;
  }
}

/**
 * The first character that a reader sees, with its accents.
 * @param {string} name
 */
function initialOf(name) {
  const visible = name.replace(/^[\s\p{Default_Ignorable_Code_Point}]+/u, "");
  return (new Intl.Segmenter().segment(visible).containing(0)?.segment ?? "").toUpperCase();
}

/** Lays out the tiles. The latest screen to be shared, or a tile that was tapped since, is shown large. With neither, a class shows its speaker large. */
export class Grid {
  /** @type {Map<Person, Tile>} */
  tiles = new Map();
  /** @type {Map<Person, Tile>} the cameras of those whose own tile shows a screen */
  #cameras = new Map();
  /** @type {Tile | undefined} */
  #pinned;
  /** @type {Tile[]} those of the others that show a screen */
  #screens = [];
  #speaker = new Speaker();
  /** @type {Tile | undefined} */
  #speakers;
  #root;

  /** @param {HTMLElement} root */
  constructor(root) {
    this.#root = root;
    new ResizeObserver(() => this.#layOut()).observe(root);
    document.addEventListener("visibilitychange", () => this.#layOut());
    setInterval(() => {
      for (const tile of this.#all) tile.watch();
      if (this.#speakersTile() !== this.#speakers) this.#layOut();
    }, LOOK_EVERY_MS);
  }

  /** @param {Tile} tile */
  add(tile) {
    this.tiles.set(tile.person, tile);
    this.#place(tile);
    this.update(tile.person);
  }

  /** @param {Person} person */
  update(person) {
    const { camera } = person.tracks;
    if (!person.screen || !camera.sending) {
      this.#drop(this.#cameras, person);
    } else if (!this.#cameras.has(person)) {
      this.#cameras.set(person, this.#place(new Tile(person, camera)));
    }
    for (const tiles of [this.tiles, this.#cameras]) tiles.get(person)?.update();
    this.#layOut();
  }

  /** @param {Person} person */
  remove(person) {
    for (const tiles of [this.tiles, this.#cameras]) this.#drop(tiles, person);
    this.#layOut();
  }

  get #all() {
    return [...this.tiles.values(), ...this.#cameras.values()];
  }

  /** @param {Tile} tile */
  #place(tile) {
    Object.assign(tile.root, { tabIndex: 0, role: "button" });
    tile.root.onclick = () => { // one's own tile may be placed again
      this.#pinned = this.#pinned === tile || this.#all.length === 1 ? undefined : tile;
      this.#layOut();
    };
    tile.root.onkeydown = ({ key, repeat }) => void (!repeat && (key === "Enter" || key === " ") && tile.root.click());
    if (tile.person.role === "tutor") this.#root.prepend(tile.root);
    else this.#root.append(tile.root);
    return tile;
  }

  /**
   * @param {Map<Person, Tile>} tiles
   * @param {Person} person
   */
  #drop(tiles, person) {
    const tile = tiles.get(person);
    if (tile === this.#pinned) this.#pinned = undefined;
    tile?.root.remove();
    tiles.delete(person);
  }

  /** A pair stays side by side. */
  #speakersTile() {
    const others = [...this.tiles.keys()].filter(({ self }) => !self);
    const speaker = this.#speaker.choose(others, performance.now());
    return speaker && this.tiles.size > 2 ? this.tiles.get(speaker) : undefined;
  }

  #layOut() {
    const tiles = this.#all;
    const screens = tiles.filter(({ person, track }) => track.source === "screen" && !person.self);
    const begun = screens.filter((tile) => !this.#screens.includes(tile));
    const pinnedEnded = this.#screens.some((tile) => tile === this.#pinned && !screens.includes(tile));
    if (begun.length > 0 || pinnedEnded) this.#pinned = undefined;
    this.#screens = [...begun, ...this.#screens.filter((tile) => screens.includes(tile))];
    this.#speakers = this.#speakersTile();
    const large = this.#pinned ?? this.#screens[0] ?? this.#speakers;
    for (const tile of tiles) tile.root.ariaPressed = String(tile.root.classList.toggle("large", tile === large && tiles.length > 1));

    const { width, height } = this.#root.getBoundingClientRect();
    const size = (/** @type {number} */ columns) =>
      Math.min(width / columns, (height / Math.ceil(tiles.length / columns)) * TILE_ASPECT);
    let columns = 1;
    for (let other = 2; other <= tiles.length; other++) if (size(other) > size(columns)) columns = other;
    this.#root.style.setProperty("--columns", String(columns));
    this.#root.style.setProperty("--rows", String(Math.ceil(tiles.length / columns)));
    const stripRows = Math.min(STRIP.mostRows, Math.floor(height / STRIP.gridHeightPerRow), Math.ceil((tiles.length - 1) / Math.max(1, Math.floor(width / STRIP.leastWidth)))) || 1;
    this.#root.style.setProperty("--strip-rows", String(stripRows));
    this.#root.style.setProperty("--strip", String(Math.ceil((tiles.length - 1) / stripRows)));
    // The SDK goes by each element's size, but fetches a camera behind a screen only when asked.
    for (const person of this.tiles.keys()) {
      const beside = this.#cameras.get(person);
      if (beside) person.tracks.camera.view(beside.unseen ? "off" : beside === large ? "large" : "small");
      else person.tracks.camera.view("auto");
    }
  }
}
