/** @import { Size } from "../protocol.js" */

/** In the screen's own pixels. Up to this, the small encoding is stretched by half at most. */
const SMALL_TILE = { long: 480, short: 270 };
/** Up to this, the large encoding is shown at half its size. */
const HALF_TILE = { long: 640, short: 360 };
/** A tile that is moved about or scrolled past, or whose tab is left for a glance at another, keeps its video as it is. */
const GRACE_MS = 2000;
/** A tile that is scrolled toward the window is sharp before it is in view. */
const MARGIN = "50%";
/** Of a video element with no picture and no style. */
const DEFAULT = { width: 300, height: 150 };

/** Watches how a page shows a video element. */
export class Tile {
  #element;
  /** It has been in the page at some time. Until then, the page may be using the frames in another way. */
  #placed = false;
  #small = false;
  #half = false;
  /** It has shown a picture since its video last stopped. */
  #hadPicture = false;
  /** What its box has shown under its present style: the width at which it followed its picture, and the last box that did not. */
  #learnt = { style: "", followsAt: Infinity, styledBox: "" };
  /** When it was hidden, and when it was scrolled away. */
  #hiddenAt = Infinity;
  #awayAt = Infinity;
  #tabHiddenAt = Infinity;
  #observers;
  #changed;
  /** @type {{size: Size | undefined, until: number} | undefined} */
  #vacated;

  /**
   * @param {HTMLVideoElement} element
   * @param {() => void} changed `size` may differ
   */
  constructor(element, changed) {
    this.#element = element;
    this.#observers = [
      new ResizeObserver((entries) => {
        this.#measure(entries[entries.length - 1].contentRect);
        // A new track, or the page's listeners, may resize something. Within this call the browser reports that to the page as an error.
        setTimeout(changed);
      }),
      new IntersectionObserver((entries) => {
        this.#awayAt = entries[entries.length - 1].isIntersecting ? Infinity : performance.now();
        changed();
      }, { rootMargin: MARGIN }),
    ];
    for (const observer of this.#observers) observer.observe(element);
    document.addEventListener("visibilitychange", (this.#changed = () => changed()));
    // A new picture that leaves the box as it was shows that the page has sized it.
    element.addEventListener("resize", () => this.#measureAfterLayout());
  }

  /**
   * The size that it needs, if the page has placed it. Ask often.
   * @returns {Size | undefined}
   */
  size() {
    const [element, now] = [this.#element, performance.now()];
    if (this.#vacated) return now < this.#vacated.until ? this.#vacated.size : "off";
    if (!(this.#placed ||= element.isConnected)) return undefined;
    if (this.#style !== this.#learnt.style) this.#restyled();
    this.#tabHiddenAt = document.hidden && !this.#floats ? Math.min(this.#tabHiddenAt, now) : Infinity;
    if (this.#floats) return "large";
    if (now - this.#tabHiddenAt > GRACE_MS) return "off";
    if (element.isConnected && (element.checkVisibility?.({ visibilityProperty: true }) ?? true)) this.#hiddenAt = Infinity;
    // A page may hide the element until it has a picture, so the grace starts only then.
    else if (element.videoWidth > 0) this.#hiddenAt = Math.min(this.#hiddenAt, now);
    if (this.#hiddenAt < Infinity && this.#awayAt < Infinity) this.#awayAt = now; // hidden is not scrolled away
    if (now - this.#hiddenAt > GRACE_MS) return "off";
    return this.#small || now - this.#awayAt > GRACE_MS ? "small" : "large";
  }

  /** Whether its box is known to be half a large picture's, or less. */
  get halfSize() {
    return this.#half && !this.#floats;
  }

  /** It is in a window of its own, whose size is unknown. */
  get #floats() {
    return this.#element.ownerDocument !== document || document.pictureInPictureElement === this.#element;
  }

  /** What it shows has stopped, so the page may hide it until the next picture. */
  emptied() {
    this.#hadPicture = false;
    this.#hiddenAt = Infinity;
  }

  /** Its element plays the video no more. Another may be about to, as when a framework moves a tile. */
  vacate() {
    this.#vacated = { size: this.size(), until: performance.now() + GRACE_MS };
    this.close();
    return this;
  }

  close() {
    for (const observer of this.#observers.splice(0)) observer.disconnect();
    document.removeEventListener("visibilitychange", this.#changed);
  }

  get #style() {
    return ["style", "class", "width", "height"].map((name) => this.#element.getAttribute(name)).join();
  }

  /** A new style may leave the box as it was, and no observer tells of that. */
  #restyled() {
    this.#learnt = { style: this.#style, followsAt: Infinity, styledBox: "" };
    this.#measureAfterLayout();
  }

  /** Only in the observer's call are the box and the picture of the same moment, so it is made to call again. */
  #measureAfterLayout() {
    requestAnimationFrame(() => {
      const [resizes] = this.#observers;
      resizes?.unobserve(this.#element);
      resizes?.observe(this.#element);
    });
  }

  /** @param {DOMRectReadOnly} contentRect */
  #measure({ width, height }) {
    const { videoWidth, videoHeight } = this.#element;
    // Between two encodings it has no picture, and its box does not say what the next one needs.
    if (width === 0 || height === 0 || (this.#hadPicture && !videoWidth)) return;
    this.#hadPicture = videoWidth > 0;
    // An element that takes its size from its picture would stay small once it had a small one.
    const [learnt, box] = [this.#learnt, `${Math.round(width)} ${Math.round(height)}`];
    const unsized = box === `${videoWidth || DEFAULT.width} ${videoHeight || DEFAULT.height}` && box !== learnt.styledBox;
    if (videoWidth && unsized) learnt.followsAt = Math.min(learnt.followsAt, Math.round(width));
    else if (videoWidth) learnt.styledBox = box;
    // One with only a `max-width` would shrink to the small picture, and so ask for the large one again, without end.
    const shrinks = Math.round(width) > learnt.followsAt;
    const [long, short] = [Math.max(width, height), Math.min(width, height)].map((side) => side * devicePixelRatio);
    [this.#small, this.#half] = [SMALL_TILE, HALF_TILE].map((tile) => !unsized && !shrinks && long <= tile.long && short <= tile.short);
  }
}
