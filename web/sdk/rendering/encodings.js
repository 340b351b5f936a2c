import { buffer, bufferFor } from "./buffer.js";
import { CanvasCover } from "./canvas-cover.js";
import { Cover } from "./cover.js";
import { follows, LARGE, LONGEST_TRANSIT_MS, offsetBetween, SMALL } from "./frame-order.js";
import { keepStaleSound, overtakenBuffer } from "./redundancy.js";
import { latestSource, trackOf } from "./reuse.js";
import { latestFrame, holdsWithdrawn, leaseOf, withdraw } from "./withdrawn.js";

/** @import { Size, TrackSource } from "../protocol.js" */
/** @import { Frame, Stamps } from "./frame-order.js" */
/** @import { Lease } from "./withdrawn.js" */
/** @import { Link } from "../people/seat.js" */
/** @typedef {{receiver: RTCRtpReceiver, track: MediaStreamTrack, lease?: Lease, frame?: Frame, stamps?: Stamps}} Encoding with its latest frame, and the latest that said when it was captured */

/** An encoding has stopped once the other has had a frame so much more recently. */
const BEHIND_MS = 100;
/** A cover that shows nothing while frames come for `afterMs` is given up, and another is tried after `forMs`. */
const STUCK = { afterMs: LONGEST_TRANSIT_MS + 1000, forMs: 30_000 };
/** A longer time between two frames is an outage, which is no fault of a cover. */
const FRAME_GAP_MS = 250;
/** Both encodings come for longer than this only as a cover, which the relay sends unasked on a link whose rate moves. */
const HANDOVER_MS = 1500;

/**
 * Chooses what to play of one track's encodings. The relay may send the small one in place of the large at any time, and says nothing.
 *
 * Each receiver has a buffer of its own, so two tracks are never at the same instant. The first encoding to come is played as it is.
 * A change to the other is left to a cover, which decides frame by frame. See journal/frame-order.md.
 */
export class Encodings {
  /** @type {MediaStreamTrack | undefined} a track that is made of both encodings, to play in place of the receiver's */
  covered;
  /** Whether to ask the relay for the small encoding beside the large one. */
  wantsCover = false;
  /** @type {Encoding[]} */
  #encodings = [];
  /** @type {Encoding | undefined} */
  #playing;
  /** @type {Cover | CanvasCover | undefined} */
  #cover;
  /** The last track that a cover has made. @type {MediaStreamTrack | undefined} */
  #made;
  /** The rank of the encoding in its track. @type {number | undefined} */
  #shows;
  /** For how long frames have come since the cover last said that it shows them. */
  #unshownMs = 0;
  #uncoveredUntil = 0;
  /** For how long both encodings have come side by side. */
  #bothMs = 0;
  /** The last frame before it was off, until there is another. @type {{frame?: number} | undefined} */
  #rested;
  #source;
  #changed;

  /**
   * @param {TrackSource} source
   * @param {() => void} [changed] there is something else to play
   */
  constructor(source, changed = () => {}) {
    this.#source = source;
    this.#changed = changed;
  }

  /** The one to play. */
  get receiver() {
    return this.#playing?.receiver;
  }

  /** @param {MediaStreamTrack | null} track */
  made(track) {
    return track === this.#made;
  }

  /**
   * @param {RTCRtpReceiver[]} receivers the largest first
   * @param {Size} size
   * @param {Link} link
   * @param {(track: MediaStreamTrack) => boolean} inPlay whether an element has a track. It takes the chosen one only with its next frame.
   */
  update(receivers, size, link, inPlay) {
    if (receivers.length !== this.#encodings.length || this.#encodings.some(({ track, lease }, i) => track !== trackOf(receivers[i]) || lease?.ended)) {
      this.close();
      this.#encodings = receivers.map((receiver) => ({ receiver, track: trackOf(receiver), lease: leaseOf(receiver) }));
      this.#playing = this.#made = undefined;
      this.#uncoveredUntil = 0;
    }
    const hasChoice = size !== "off" && receivers.length > 1;
    if (hasChoice) this.#look(); // each look waits for another of the browser's threads
    const stamped = offsetBetween(this.#encodings[LARGE]?.stamps, this.#encodings[SMALL]?.stamps);
    const offset = stamped ?? link.smallOffset;
    const Maker = hasChoice && this.#source === "camera" && performance.now() >= this.#uncoveredUntil && (Cover.usable ? Cover : CanvasCover.usable && CanvasCover);
    this.wantsCover = Boolean(Maker && size === "large" && link.loss);
    this.#followCover(size);
    if (!Maker) this.close();

    const shown = this.#encodings.some(({ track }) => inPlay(track)) || Boolean(this.#made && inPlay(this.#made));
    const played = shown && this.#playing?.frame && this.receiver;
    const asked = this.#encodings.at(size === "small" ? -1 : 0);
    this.#playing = size === "off" ? undefined : (this.#playing ?? asked);
    if (hasChoice && !this.#cover) this.#choose(asked, Maker, offset, shown);
    // The picture that an unplayed one may have kept is old by the time it is played again. An empty element must not wait for each in turn.
    for (const receiver of receivers) if (size === "off" || (played && receiver !== played)) withdraw(receiver);

    const forLoss = bufferFor(this.#source, this.#source === "microphone" ? (link.voiceLoss ?? link.loss) : link.loss, link.pageMs);
    // On UDP only resends are overtaken, and those of one dip must not leave a lasting delay.
    const forBond = link.tunnelled ? overtakenBuffer(receivers[LARGE]) : 0;
    const bufferMs = Math.max(forLoss ?? 0, forBond) || null;
    // A cover holds the small frames itself, and can still use one that comes late. It must not fall behind an element that still plays them.
    const holdsSmall = size === "large" && (this.covered || this.#playing === this.#encodings[LARGE]);
    this.#cover?.configure({ offset, exact: stamped !== undefined, soundMs: holdsSmall ? (bufferMs ?? 0) : undefined });
    const returning = this.#awaitsReturn(receivers[LARGE], size);
    receivers.forEach((receiver, rank) => buffer(receiver, returning || (rank === SMALL && this.covered) ? null : bufferMs));
    for (const receiver of receivers) keepStaleSound(receiver, Boolean(link.tunnelled));
  }

  /**
   * Whether a screen has had no frame since it was off. There is no picture to keep steady, so the next must not wait.
   * @param {RTCRtpReceiver | undefined} receiver
   * @param {Size} size
   */
  #awaitsReturn(receiver, size) {
    if (!receiver || this.#source !== "screen" || (size !== "off" && !this.#rested)) return false;
    const frame = latestFrame(receiver);
    if (size === "off") this.#rested = { frame };
    else if ((frame ?? this.#rested?.frame) !== this.#rested?.frame) this.#rested = undefined;
    return Boolean(this.#rested);
  }

  close() {
    this.#cover?.close();
    this.#cover = this.covered = this.#shows = undefined;
    this.#unshownMs = 0;
  }

  /** Notes each encoding's latest frame, and gives up a cover that shows none of them. */
  #look() {
    const newest = () => Math.max(...this.#encodings.map(cameAt));
    const before = newest();
    this.#encodings.forEach(look);
    const passed = Math.min(newest() - before, FRAME_GAP_MS);
    this.#bothMs = this.#encodings.every((encoding) => before - cameAt(encoding) < FRAME_GAP_MS) ? this.#bothMs + passed : 0;
    if (this.#cover) this.#unshownMs += passed;
    if (this.#unshownMs > STUCK.afterMs) this.#uncoveredUntil = performance.now() + STUCK.forMs;
  }

  /**
   * @param {Encoding | undefined} asked
   * @param {typeof Cover | typeof CanvasCover | false} Maker
   * @param {number | undefined} offset
   * @param {boolean} shown whether an element has any of their tracks
   */
  #choose(asked, Maker, offset, shown) {
    const [playing, other] = this.#playing === this.#encodings[LARGE] ? this.#encodings : this.#encodings.toReversed();
    const otherIsSent = other.frame && cameAt(other) - cameAt(playing) > (other === asked ? -1 : BEHIND_MS);
    // With nothing on screen, any frame will do.
    if (!playing.frame || !shown || holdsWithdrawn(playing.receiver)) {
      if (otherIsSent) this.#playing = other;
    } else if (!Maker) {
      if (otherIsSent && other.frame && follows(other.frame, playing.frame, offset)) this.#playing = other;
    } else if (otherIsSent || other === asked || this.wantsCover || this.#bothMs > HANDOVER_MS) {
      const { rank, rtp, at } = playing.frame;
      this.#cover = new Maker(this.#encodings, { rank, rtp, ageMs: Math.max(0, performance.now() - at) }, (shows) => {
        this.#unshownMs = 0;
        if (shows === this.#shows) return;
        if (shows === "failed") this.#uncoveredUntil = Infinity;
        else this.#shows = shows;
        this.#changed();
      });
    }
  }

  /**
   * The element moves only between a cover and the encoding which that shows.
   * A cover outlasts its cause, since each change of the element's track costs a gap. A small tile does without its work.
   * @param {Size} size
   */
  #followCover(size) {
    if (this.#shows === undefined) return;
    this.#playing = this.#encodings[this.#shows];
    if (size === "large") this.#made = this.covered = this.#cover?.track;
    else if (this.#shows === SMALL) this.close();
  }
}

/**
 * @param {Encoding} encoding
 * @param {number} rank
 */
function look(encoding, rank) {
  const source = latestSource(encoding.receiver);
  if (!source || source.rtpTimestamp === encoding.frame?.rtp) return;
  encoding.frame = { rank, rtp: source.rtpTimestamp, at: source.timestamp - performance.timeOrigin };
  if (Reflect.get(source, "captureTimestamp")) encoding.stamps = source;
}

/** @param {Encoding} encoding */
function cameAt({ frame }) {
  return frame?.at ?? -Infinity;
}
