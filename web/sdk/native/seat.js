import { Seat } from "../people/seat.js";
import { platform } from "../platform.js";
import { bufferFor } from "../rendering/buffer.js";
import { latestSource } from "../rendering/reuse.js";
import { isSound, PUBLISHABLE } from "../sources.js";

/** @import { Receivers } from "../connections/connection.js" */
/** @import { Devices } from "../devices/publisher.js" */
/** @import { Emit } from "../people/people.js" */
/** @import { Link, PersonFields, TrackFields } from "../people/seat.js" */
/** @import { TrackSource } from "../protocol.js" */

/**
 * A person's microphone, camera, screen or screen's sound.
 * @template Stream, MediaTrack
 * @typedef {TrackFields & {track: MediaTrack | null, stream: Stream | null}} Track `stream` has `track` alone, and is new with each
 */
/**
 * Someone in the lesson. `video` is their screen while they share it, and else their camera.
 * @template Stream, MediaTrack
 * @typedef {PersonFields & {video: Stream | null, tracks: Record<TrackSource, Track<Stream, MediaTrack>>}} Person
 */

/** An encoding has stalled once the other has had a frame so much later. Readings are 100 ms apart, and a lossy path's buffer outlasts two. */
const STALLED_MS = 150;
/** One that returns from a stall has filled its buffer again by then. */
const REFILLS_MS = 400;
/** Each change of a buffer is a message to the relays. */
const BUFFER_STEP_MS = 50;

/**
 * A Person, and the streams that an app shows them by. libwebrtc plays their sound by itself.
 * @template Stream, MediaTrack
 * @extends {Seat<Person<Stream, MediaTrack>>}
 */
export class StreamSeat extends Seat {
  /** @type {Link} */
  #link = { loss: 0 };
  /** @type {WeakMap<RTCRtpReceiver, number>} */
  #stalledAt = new WeakMap();

  /**
   * @param {boolean} self
   * @param {Emit} emit
   * @param {() => void} refresh
   */
  constructor(self, emit, refresh) {
    super(self, emit, refresh);
    this.person.video = null;
    for (const track of Object.values(this.person.tracks)) Object.assign(track, { track: null, stream: null });
  }

  /**
   * @param {Receivers | undefined} receivers
   * @param {Link} link
   */
  receive(receivers = {}, link) {
    super.receive(receivers, link);
    this.#link = link;
    this.#show((source) => {
      const [id, size] = [this.ids.get(source), this.size(source)];
      const stopped = source !== "microphone" && !this.person.tracks[source].sending;
      if (!id || stopped || size === "off") return null;
      const offered = receivers[id] ?? [];
      return (offered.length > 1 ? this.#choose(size === "small" ? [...offered].reverse() : offered) : offered[0])?.track ?? null;
    });
  }

  /**
   * The relay may send the small encoding in place of the large at any time, and says nothing. On a lossy path it sends both.
   * Frames are counted as they enter the buffer, so a stall is known before it would be seen.
   * @param {RTCRtpReceiver[]} receivers
   */
  #choose([asked, other]) {
    const [now, lead] = [performance.now(), cameAt(other) - cameAt(asked)];
    if (lead > STALLED_MS) this.#stalledAt.set(asked, now);
    return now - (this.#stalledAt.get(asked) ?? -Infinity) < REFILLS_MS && !(lead < -STALLED_MS) ? other : asked;
  }

  /**
   * An app cannot set a receiver's buffer, so the relay does, in each packet. The sound then waits for its picture.
   * @protected
   * @param {TrackSource} source
   */
  wishes(source) {
    const ms = isSound(source) ? null : bufferFor(source, this.#link.loss, this.#link.pageMs);
    return ms ? { buffer_ms: BUFFER_STEP_MS * Math.ceil(ms / BUFFER_STEP_MS), cover: source === "camera" || undefined } : undefined;
  }

  /** @param {Devices} devices */
  preview(devices) {
    super.preview(devices);
    this.#show((source) => devices[source]);
  }

  clear() {
    for (const source of PUBLISHABLE) this.#give(source, null);
    this.person.video = null;
  }

  /** @param {(source: TrackSource) => MediaStreamTrack | null} trackOf */
  #show(trackOf) {
    const { person } = this;
    const changed = PUBLISHABLE.filter((source) => this.#give(source, trackOf(source)));
    person.video = person.tracks[person.screen ? "screen" : "camera"].stream;
    for (const { track } of changed.map((source) => person.tracks[source])) {
      if (track) this.emit("track", { person, track: /** @type {any} */ (track) });
    }
    if (changed.length > 0) this.emit("changed", person);
  }

  /**
   * @param {TrackSource} source
   * @param {MediaStreamTrack | null} track
   * @returns {boolean} whether that is a change
   */
  #give(source, track) {
    const given = this.person.tracks[source];
    if (track === given.track) return false;
    /** @type {{release?: (tracksToo: boolean) => void} | null} */ (given.stream)?.release?.(false); // React Native collects none by itself
    Object.assign(given, { track, stream: track && new platform.webrtc.MediaStream([track]) });
    return true;
  }
}

/** @param {RTCRtpReceiver | undefined} receiver */
function cameAt(receiver) {
  return (receiver && latestSource(receiver)?.timestamp) ?? -Infinity;
}
