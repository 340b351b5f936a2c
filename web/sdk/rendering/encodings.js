import { buffer, bufferFor } from "./buffer.js";
import { CanvasCover } from "./canvas-cover.js";
import { Cover } from "./cover.js";
import { latestSource, trackOf } from "./reuse.js";
import { holdsWithdrawn, leaseOf, withdraw } from "./withdrawn.js";
import { worker } from "../worker.js";

/** @import { Size, TrackSource } from "../protocol.js" */
/** @import { Lease } from "./withdrawn.js" */
/** @typedef {{loss: number, smallOffset?: number, pageMs?: number}} Link what has been measured of the way from a member */

/**
 * An encoding is left once the other has a frame that is `behindMs` newer, and the one that was asked for
 * is taken up again once it has moved for `steadyMs`. While only one is sent, any switch is the relay's, and is followed at once.
 * While both are, each switch would cost a gap, and one that came too soon would step back in time.
 */
const [ONE_SENT, BOTH_SENT] = [{ behindMs: 100, steadyMs: 0 }, { behindMs: 400, steadyMs: 500 }];
/** An encoding whose frames are further apart has stopped in between. A hidden tab looks once a second. */
const PAUSE_MS = 400;
/** No buffer holds a frame for so long. A cover that has not shown by then may never do so. */
const CATCH_UP_MS = 2000;

/** Chooses what to play of one track's encodings. The relay may send the small one in place of the large at any time, and says nothing. */
export class Encodings {
  /** @type {RTCRtpReceiver | undefined} the one to play */
  receiver;
  /** @type {MediaStreamTrack | undefined} a track that is made of both encodings, to play in place of the receiver's */
  covered;
  /** Whether to ask the relay for the small encoding beside the large one. */
  wantsCover = false;
  /** Until when the large encoding, which is taking over from the small one, may be behind it. */
  #behindUntil = 0;
  /** @type {Cover | CanvasCover | undefined} */
  #cover;
  /** When each had its latest frame, and since when it has moved. @type {{receiver: RTCRtpReceiver, track: MediaStreamTrack, lease?: Lease, at: number, since: number}[]} */
  #frames = [];
  #lookedAt = 0;
  #source;

  /** @param {TrackSource} source */
  constructor(source) {
    this.#source = source;
  }

  /** Whether to keep the picture still, since the next would be an older one. */
  get catchingUp() {
    return performance.now() < this.#behindUntil && Boolean(this.#cover);
  }

  /** @param {MediaStreamTrack | null} track */
  made(track) {
    return track === this.#cover?.track;
  }

  /**
   * @param {RTCRtpReceiver[]} receivers the largest first
   * @param {Size} size
   * @param {Link} link
   * @param {(track: MediaStreamTrack) => boolean} inPlay whether an element has a track. It takes the chosen one only with its next frame.
   */
  update(receivers, size, { loss, smallOffset, pageMs }, inPlay) {
    if (receivers.length !== this.#frames.length || this.#frames.some(({ track, lease }, i) => track !== trackOf(receivers[i]) || lease?.ended)) {
      this.close();
      this.#frames = receivers.map((receiver) => ({ receiver, track: trackOf(receiver), lease: leaseOf(receiver), at: -Infinity, since: -Infinity }));
      this.receiver = undefined;
    }
    const coverable = size === "large" && this.#source === "camera" && receivers.length > 1;
    const Maker = coverable && (loss || this.#cover) && (worker ? Cover : CanvasCover.usable && CanvasCover);
    this.wantsCover = Boolean(Maker && loss);
    const played = this.#frames.find(({ receiver, at }) => receiver === this.receiver && at > -Infinity)?.receiver;
    this.#choose(size, inPlay);
    // The picture that an unplayed one may have kept is old by the time it is played again. The first of all to come is played at once.
    for (const receiver of receivers) if (size === "off" || (played && receiver !== played)) withdraw(receiver);
    // The large encoding waits for its sound, so the small one by itself runs ahead. A new cover tells when the large one has caught up.
    const [large, small] = this.#frames;
    const leavesSmall = this.wantsCover && played === small.receiver && this.receiver !== played && inPlay(small.track);
    if (leavesSmall && large.at - small.at <= BOTH_SENT.behindMs) {
      this.close();
      this.#behindUntil = performance.now() + CATCH_UP_MS;
    }
    // A cover outlasts the loss, since each change of the element's track costs a gap.
    if (!Maker) this.close();
    else if (this.receiver === large.receiver && large.at > -Infinity && !holdsWithdrawn(large.receiver)) this.#cover ??= new Maker(receivers);
    if (smallOffset !== undefined) this.#cover?.align(smallOffset);
    // It is taken up only from the large encoding, whose time it keeps. Until the relay has said how the clocks differ, it can show no other.
    const aligned = this.#cover?.offset !== undefined;
    this.covered = this.#cover?.showing && (this.receiver === large.receiver || (aligned && this.covered)) ? this.#cover.track : undefined;
    if (this.covered || this.receiver !== receivers[0]) this.#behindUntil = 0;
    // A cover holds the small frames itself, and can still use one that comes late.
    receivers.forEach((receiver, rank) => buffer(receiver, rank > 0 && aligned && this.covered ? null : bufferFor(this.#source, loss, pageMs)));
  }

  close() {
    this.#cover?.close();
    this.#cover = this.covered = undefined;
    this.#behindUntil = 0;
  }

  /**
   * @param {Size} size
   * @param {(track: MediaStreamTrack) => boolean} inPlay
   */
  #choose(size, inPlay) {
    const asked = this.#frames.at(size === "small" ? -1 : 0);
    this.receiver ??= asked?.receiver;
    if (this.#frames.length < 2 || size === "off") return; // each look waits for another of the browser's threads
    const unseenMs = performance.now() - this.#lookedAt;
    this.#lookedAt += unseenMs;
    const largeWasAt = this.#frames[0].at;
    for (const frames of this.#frames) {
      const at = latestSource(frames.receiver)?.timestamp ?? frames.at;
      if (at - frames.at > PAUSE_MS + unseenMs) frames.since = at;
      frames.at = at;
    }
    const [playing, other] = this.receiver === this.#frames[0].receiver ? this.#frames : this.#frames.toReversed();
    const { behindMs, steadyMs } = this.wantsCover ? BOTH_SENT : ONE_SENT;
    const isBack = other === asked && other.at >= playing.at && other.at - other.since >= steadyMs;
    // The small one may be the older by now, so a large one that moves before the element has taken the small one is kept.
    const stays = this.wantsCover && other === asked && other.at > largeWasAt && !this.covered && !inPlay(playing.track);
    if (isBack || stays || other.at - playing.at > behindMs) this.receiver = other.receiver;
  }
}
