import { find } from "./dom.js";

/** @import { Person } from "../sdk/index.js" */

/** A face survives cropping to about this shape, so the layout aims for it. */
const TILE_ASPECT = 4 / 3;

/** One person's picture and name. */
export class Tile {
  root = find(".tile", HTMLElement, document.importNode(find("#tile", HTMLTemplateElement).content, true));

  /** @param {Person} person */
  constructor(person) {
    this.person = person;
    this.root.prepend(person.video);
    this.update();
  }

  update() {
    const { name, self, role, screen, speaking, audioMuted, videoMuted, videoPaused } = this.person;
    const shown = name || (self ? "You" : "Guest");
    for (const [style, on] of Object.entries({ self, screen, speaking, silent: audioMuted })) {
      this.root.classList.toggle(style, on);
    }
    const part = (/** @type {string} */ selector) => find(selector, HTMLElement, this.root);
    part(".name").textContent = self && name ? `${name} (you)` : shown;
    part(".badge").textContent = role === "tutor" ? "Tutor" : "";
    part(".initial").textContent = [...shown][0].toUpperCase();
    part(".cover").hidden = !videoMuted && !videoPaused;
    part(".reason").textContent = videoMuted ? "Camera off" : "Video paused: your connection is slow";
  }
}

/** Lays out the tiles. A shared screen, or a tile that was tapped, is shown large. */
export class Grid {
  /** @type {Map<Person, Tile>} */
  tiles = new Map();
  /** @type {Tile | undefined} */
  #pinned;
  #root;

  /** @param {HTMLElement} root */
  constructor(root) {
    this.#root = root;
    new ResizeObserver(() => this.#layOut()).observe(root);
  }

  /** @param {Tile} tile */
  add(tile) {
    this.tiles.set(tile.person, tile);
    tile.root.addEventListener("click", () => {
      this.#pinned = this.#pinned === tile ? undefined : tile;
      this.#layOut();
    });
    if (tile.person.role === "tutor") this.#root.prepend(tile.root);
    else this.#root.append(tile.root);
    this.#layOut();
  }

  /** @param {Person} person */
  update(person) {
    this.tiles.get(person)?.update();
    this.#layOut();
  }

  /** @param {Person} person */
  remove(person) {
    const tile = this.tiles.get(person);
    if (tile === this.#pinned) this.#pinned = undefined;
    tile?.root.remove();
    this.tiles.delete(person);
    this.#layOut();
  }

  #layOut() {
    const tiles = [...this.tiles.values()];
    const large = this.#pinned ?? tiles.find(({ person }) => person.screen && !person.self);
    for (const tile of tiles) tile.root.classList.toggle("large", tile === large && tiles.length > 1);

    const { width, height } = this.#root.getBoundingClientRect();
    const size = (/** @type {number} */ columns) =>
      Math.min(width / columns, (height / Math.ceil(tiles.length / columns)) * TILE_ASPECT);
    let columns = 1;
    for (let other = 2; other <= tiles.length; other++) if (size(other) > size(columns)) columns = other;
    this.#root.style.setProperty("--columns", String(columns));
    this.#root.style.setProperty("--rows", String(Math.ceil(tiles.length / columns)));
    this.#root.style.setProperty("--strip", String(tiles.length - 1));
  }
}
