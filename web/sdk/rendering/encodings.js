import { buffer, bufferFor } from "./buffer.js";
import { CanvasCover } from "./canvas-cover.js";
import { Cover } from "./cover.js";
import { follows, LARGE, SMALL, Timeline } from "./frame-order.js";
import { latestSource, trackOf } from "./reuse.js";
import { holdsWithdrawn, leaseOf, withdraw } from "./withdrawn.js";
import { worker } from "../worker.js";

/** @import { Size, TrackSource } from "../protocol.js" */
/** @import { Frame } from "./frame-order.js" */
/** @import { Lease } from "./withdrawn.js" */
/** @typedef {{loss: number, smallOffset?: number, pageMs?: number}} Link what has been measured of the way from a member */
/** @typedef {{receiver: RTCRtpReceiver, track: MediaStreamTrack, lease?: Lease, timeline: Timeline, frame?: Frame, at: number}} Encoding with its latest frame, and when that came */

/** An encoding has stopped once the other has had a frame so much more recently. */
const BEHIND_MS = 100;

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
  #coverFailed = false;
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
      this.#encodings = receivers.map((receiver) => ({ receiver, track: trackOf(receiver), lease: leaseOf(receiver), timeline: new Timeline(), at: -Infinity }));
      this.#playing = this.#made = undefined;
      this.#coverFailed = false;
    }
    const hasChoice = size !== "off" && receivers.length > 1;
    const Maker = hasChoice && this.#source === "camera" && !this.#coverFailed && (worker ? Cover : CanvasCover.usable && CanvasCover);
    this.wantsCover = Boolean(Maker && size === "large" && link.loss);
    this.#followCover(size);
    if (!Maker) this.close();

    const played = this.#playing?.frame && this.receiver;
    const asked = this.#encodings.at(size === "small" ? -1 : 0);
    this.#playing = size === "off" ? undefined : (this.#playing ?? asked);
    if (hasChoice && !this.#cover) this.#choose(asked, Maker, link, inPlay); // each look waits for another of the browser's threads
    // The picture that an unplayed one may have kept is old by the time it is played again. The first of all to come is played at once.
    for (const receiver of receivers) if (size === "off" || (played && receiver !== played)) withdraw(receiver);

    const bufferMs = bufferFor(this.#source, link.loss, link.pageMs);
    // A cover holds the small frames itself, and can still use one that comes late. It must not fall behind an element that still plays them.
    const holdsSmall = size === "large" && (this.covered || this.#playing === this.#encodings[LARGE]);
    this.#cover?.configure({ offset: link.smallOffset, soundMs: holdsSmall ? (bufferMs ?? 0) : undefined });
    receivers.forEach((receiver, rank) => buffer(receiver, rank === SMALL && this.covered ? null : bufferMs));
  }

  close() {
    this.#cover?.close();
    this.#cover = this.covered = this.#shows = undefined;
  }

  /**
   * @param {Encoding | undefined} asked
   * @param {typeof Cover | typeof CanvasCover | false} Maker
   * @param {Link} link
   * @param {(track: MediaStreamTrack) => boolean} inPlay
   */
  #choose(asked, Maker, { smallOffset }, inPlay) {
    this.#encodings.forEach(look);
    const [playing, other] = this.#playing === this.#encodings[LARGE] ? this.#encodings : this.#encodings.toReversed();
    const otherIsSent = other.frame && other.at - playing.at > (other === asked ? -1 : BEHIND_MS);
    // With nothing on screen, any frame will do.
    const shown = this.#encodings.some(({ track }) => inPlay(track)) || (this.#made && inPlay(this.#made));
    if (!playing.frame || !shown || holdsWithdrawn(playing.receiver)) {
      if (otherIsSent) this.#playing = other;
    } else if (!Maker) {
      if (otherIsSent && other.frame && follows(other.frame, playing.frame, smallOffset)) this.#playing = other;
    } else if (otherIsSent || other === asked || this.wantsCover) {
      const onScreen = { frame: playing.frame, ageMs: Math.max(0, performance.now() - playing.at) };
      this.#cover = new Maker(this.#encodings, onScreen, (shows) => {
        if (shows === "failed") this.#coverFailed = true;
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
  encoding.at = source.timestamp - performance.timeOrigin;
  encoding.frame = { ...encoding.timeline.place(source.rtpTimestamp, encoding.at), rank };
}
