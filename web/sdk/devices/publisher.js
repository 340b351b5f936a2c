import { RED_PAYLOAD_TYPE, SOUNDS } from "./copies.js";
import { Lines } from "./lines.js";
import { QualityCap } from "./quality-cap.js";
import { ScreenProgress } from "./screen-progress.js";
import { bySource, FURTHER, isSound } from "../sources.js";
import { SoundSender } from "./sound-sender.js";
import { playsRED, PROCESSES_TRACKS, USES_LIBWEBRTC_SESSIONS } from "../abilities.js";
import { platform } from "../platform.js";

/** @import { Sound } from "./copies.js" */
/** @import { Demand } from "./demand.js" */
/** @import { MediaState, PublishedTrack, TrackSource, VideoSetting } from "../protocol.js" */
/** @typedef {Record<TrackSource, MediaStreamTrack | null>} Devices what is switched on */
/** @typedef {{devices: Devices, demand: Demand, sound: Sound, cameraBps: number, uplinkBps: number, heavyLoss?: boolean, video?: VideoSetting}} Output what to send to the owner */
/**
 * @typedef {import("./quality-cap.js").Encoded & {mid: string, bytesSent: number, pliCount?: number, framesSent?: number, framesPerSecond?: number,
 *   targetBitrate?: number, qualityLimitationReason?: string, frameWidth?: number, frameHeight?: number}} Sent
 */
/**
 * One encoding's m-line.
 * @typedef {object} Line
 * @property {TrackSource} source
 * @property {number} rank 0 for the large encoding, and 1 for the small one
 * @property {boolean} onDemand the relay says when it is needed
 * @property {RTCRtpSender} sender
 * @property {MediaStreamTrack | null} track the last that the sender was given, which its own `track` shows only later
 * @property {MediaStreamTrack | null} [device] whose pictures that track has
 * @property {SoundSender} [sound] unless it is a video
 * @property {number} keyframeRequests
 * @property {number} [bytesSent] as last seen
 * @property {RTCRtpCodecParameters} [codec] what it sends, since the last answer
 * @property {string} [applied] what it was last set to
 */

/** Our publishing m-lines, in order. A sender that cannot be scaled has no small encoding. */
export const layout = () => `microphone,camera,screen${platform.native?.setsParameters === false ? "" : ",camera"}`;

const AV1 = "video/AV1";

/** What relays are sized for: all of a person's video together. */
export const VIDEO_BPS = 1_500_000;
/**
 * Under heavy loss, a camera in AV1 leaves more of the link to repair. It is as sharp for it, since it needs fewer keyframes.
 * VP8 loses more by the lower rate. See journal/av1-cameras.md.
 */
const LOSSY_AV1_BPS = 1_000_000;
/** The camera's part of VIDEO_BPS while a screen is sent too. */
const CAMERA_BESIDE_SCREEN_BPS = 300_000;
/**
 * The small encoding. With more lines it stutters at this rate. Beside the large one, it takes at most `share` of the camera's rate.
 * It has every frame while someone watches it. As a mere cover it has fewer, which are sharper and have fewer packets to lose.
 */
export const SMALL = { lines: 180, coverFrameRate: 15, bps: 100_000, share: 1 / 3 };
/**
 * While the large encoding is held to under `belowBps`, and until it has `untilBps`, a mere cover in AV1 has only `bps`.
 * It is seldom seen, and would take a third of a thin link. See journal/swinging-links.md.
 */
const THIN_COVER = { bps: 45_000, belowBps: 450_000, untilBps: 650_000 };
/** An encoder that aims at this share of its cap by quality is held by that, and not by its link. */
const AT_THE_CAP = 0.8;
/** Viewers say "half size" of a picture with so many lines. */
const FULL_LINES = 720;
/** An encoder may crop a picture to this share of its lines. One that scales it takes a quarter or more. */
const CROPPED = 0.9;
/** What browsers send at most. Safari before 2026 keeps its last cap when it is given none. */
const ANY_FRAME_RATE = 60;
/**
 * Holds until the first frame is sent. A small keyframe is through sooner, and meets fewer bursts of loss.
 * With less than 500 kbit/s, Chromium would start at a lower resolution.
 */
const OPENING_VIDEO_BPS = 550_000;
/**
 * A new connection's encoder starts at the camera's full size, whose keyframe takes seconds on an uplink of under
 * `belowBps`. So it is given no more than `lines`, until the uplink carries `untilBps`.
 */
const THIN_UPLINK = { belowBps: 600_000, untilBps: 1_000_000, lines: 360 };
/** A browser that encodes RED by itself takes this off the sender's limit. */
const RED_OVERHEAD_BPS = 10_000;

/** @type {Devices} */
export const NO_DEVICES = bySource(() => null);

/** The sending half of one connection. */
export class Publisher {
  screen = new ScreenProgress();
  /** @type {Map<string, Line>} by mid */
  #lines = new Map();
  /** @type {Output | undefined} a standby's has none */
  #output;
  #opening = true;
  #thin = false;
  #thinCover = false;
  #resting = false;
  #cameraLines = new Lines();
  #cap = new QualityCap();
  /** Senders of one track share its frame rate and size, so the small encoding has a clone. @type {Record<"of" | "track", MediaStreamTrack> | undefined} */
  #clone;
  /** @type {{track: MediaStreamTrack, stop: () => void} | undefined} */
  #blank;
  /** A sender takes one change at a time. */
  #applying = Promise.resolve();
  #onFrame = () => void (this.#output && this.#apply().catch(() => {})); // the next `send` says what is wrong

  /**
   * Takes the publishing m-lines of an offer, before it is answered.
   * @param {PublishedTrack[]} offered
   * @param {(mid: string) => RTCRtpTransceiver | undefined} transceiverAt
   */
  accept(offered, transceiverAt) {
    for (const { source, encodings, on_demand: onDemand = false } of offered) {
      encodings.forEach(({ mid }, rank) => {
        const transceiver = transceiverAt(mid);
        if (!transceiver || this.#lines.has(mid)) return;
        transceiver.direction = "sendonly";
        const sound = isSound(source) ? new SoundSender(transceiver) : undefined;
        this.#lines.set(mid, { source, rank, onDemand, sender: transceiver.sender, track: null, sound, keyframeRequests: 0 });
      });
    }
  }

  /** Call it after each answer, which may have changed the codecs. */
  answered() {
    for (const line of this.#lines.values()) Object.assign(line, { applied: undefined, codec: line.sender.getParameters().codecs[0] });
    return this.#apply();
  }

  /**
   * Brings the senders up to date. It costs little if nothing has changed.
   * @param {Output} output
   */
  send(output) {
    this.#thin = this.#output && !this.#resting ? this.#thin && output.uplinkBps < THIN_UPLINK.untilBps : output.uplinkBps < THIN_UPLINK.belowBps;
    this.#output = output;
    this.#resting = false;
    return this.#apply();
  }

  /**
   * Sends nothing until the next `send`, which opens as on a new connection.
   * @param {Devices} [devices] if they have changed
   */
  rest(devices) {
    this.#output &&= { ...this.#output, devices: devices ?? this.#output.devices };
    this.#opening = true;
    this.#resting = true;
    this.#cap.lift();
    return this.#apply();
  }

  /** @param {Sent[]} videos the statistics of the video senders */
  observe(videos) {
    for (const { mid, bytesSent, pliCount = 0, framesSent = 0, ...frames } of videos) {
      const line = this.#lines.get(mid);
      if (!line) continue;
      // Chromium pads even an idle sender, and only `bytesSent` leaves that out.
      if (bytesSent > (line.bytesSent ?? 0)) this.#opening = false;
      line.bytesSent = bytesSent;
      if (line.source === "screen") this.screen.look(framesSent);
      if (pliCount > line.keyframeRequests) this.#output?.demand.requested(line.source, line.rank);
      line.keyframeRequests = pliCount;
      if (line.source === "camera" && line.rank === 0) this.#observeCamera(line, frames);
    }
  }

  /**
   * @param {Line} line the large encoding's
   * @param {Omit<Sent, "mid" | "bytesSent">} frames
   */
  #observeCamera(line, frames) {
    const [camera, targetBps] = [this.#sent(line), frames.targetBitrate || Infinity];
    const halfSize = this.#output?.demand.halfSize && linesOf(camera) >= FULL_LINES;
    // A picture that has shrunk for want of rate has a fine quantizer, and under a cap would never grow again.
    if (!camera || this.#thin || hasShrunk(frames, camera)) this.#cap.lift();
    else this.#cap.observe(frames, { codec: line.codec?.mimeType, setting: this.#output?.video, halfSize });
    const frameRate = camera?.getSettings().frameRate;
    if (!frameRate) return;
    const linkBps = targetBps < AT_THE_CAP * this.#cap.bps ? targetBps : Infinity;
    this.#cameraLines.observe(frames, frameRate);
    this.#thinCover = linkBps < (this.#thinCover ? THIN_COVER.untilBps : THIN_COVER.belowBps);
  }

  close() {
    this.#output = undefined;
    this.#cloneOf(null);
    this.#blank = void this.#blank?.stop();
    for (const { sound } of this.#lines.values()) sound?.close();
  }

  /** Rejects if a track cannot be sent. Settings that the browser refuses are tried again at the next call. */
  #apply() {
    const tracks = [...this.#lines.values()].map((line) => {
      const track = line.sound ? line.sound.trackFor(this.#device(line), this.#resting) : this.#videoTrack(line);
      return track === line.track ? undefined : line.sender.replaceTrack((line.track = track));
    });
    if (![...this.#lines.values()].some(({ track }) => track === this.#blank?.track)) this.#blank = void this.#blank?.stop();
    this.#applying = this.#applying.then(async () => {
      await Promise.allSettled([...this.#lines.values()].map((line) => this.#set(line)));
    });
    return Promise.all([...tracks, this.#applying]);
  }

  /**
   * Once Firefox's sender has had a track, it needs frames even while it is inactive: its device's, or else a Blank's.
   * It repeats its last picture until the next comes, which may be the bare camera's. So a new device takes over only once it has a frame.
   * @param {Line} line
   */
  #videoTrack(line) {
    const fed = !USES_LIBWEBRTC_SESSIONS && line.track && this.#output;
    const due = fed ? this.#device(line) : line.rank > 0 ? this.#sent(line) : this.#source(line);
    const device = (line.device = fed && due && due !== line.device && platform.page?.hasFrame(due, this.#onFrame) === false ? null : due);
    const track = line.rank > 0 ? (this.#cloneOf(device && (platform.native || needsOneTrack(device)) ? null : device) ?? device) : device;
    return track ?? ((fed && (this.#blank ??= platform.page?.blank())?.track) || null);
  }

  /** @param {Line} line */
  async #set(line) {
    if (platform.native?.setsParameters === false) return;
    const sound = this.#output?.sound ?? SOUNDS.plain;
    const wanted = line.sound ? { active: !this.#output || Boolean(this.#source(line)), ...sound } : this.#video(line);
    const keepsLines = line.source === "camera" && (line.rank > 0 || (line.codec?.mimeType === AV1 && this.#cameraLines.kept));
    const settings = JSON.stringify([wanted, keepsLines]);
    if (settings === line.applied) return;
    const parameters = line.sender.getParameters();
    const [encoding] = parameters.encodings;
    encoding.active = wanted.active;
    if (!line.sound) {
      Object.assign(encoding, wanted);
      // React Native takes no `undefined` here.
      parameters.degradationPreference = keepsLines ? "maintain-resolution" : platform.native && (line.source === "camera" ? "balanced" : "maintain-resolution");
    } else if (line.codec?.payloadType === RED_PAYLOAD_TYPE) {
      encoding.maxBitrate = sound.opusBps + (playsRED() ? RED_OVERHEAD_BPS : 0);
      line.sound.addCopies(sound.distancesMs);
    } else {
      encoding.maxBitrate = SOUNDS.plain.opusBps;
    }
    await line.sender.setParameters(parameters);
    line.applied = settings;
  }

  /**
   * @param {Line} line
   * @returns {RTCRtpEncodingParameters}
   */
  #video({ source, rank, ...line }) {
    const sends = (/** @type {TrackSource} */ source, /** @type {number} */ rank) =>
      [...this.#lines.values()].some((other) => other.source === source && other.rank === rank && this.#sent(other));
    const [large, small, screen] = [sends("camera", 0), sends("camera", 1), sends("screen", 0)];
    const aloneBps = this.#output?.heavyLoss && source === "camera" && line.codec?.mimeType === AV1 ? LOSSY_AV1_BPS : VIDEO_BPS;
    const cameraBps = Math.min(screen ? CAMERA_BESIDE_SCREEN_BPS : aloneBps, this.#output?.cameraBps || Infinity);
    const coverOnly = this.#output?.demand.coverOnly;
    const smallInAV1 = [...this.#lines.values()].some((other) => other.rank > 0 && other.codec?.mimeType === AV1);
    const smallBps = Math.round(Math.min(coverOnly && this.#thinCover && smallInAV1 ? THIN_COVER.bps : SMALL.bps, large ? cameraBps * SMALL.share : cameraBps));
    // Firefox repeats the last frame of a track that has been taken away, unless the encoding is inactive.
    const active = !this.#output || sends(source, rank);
    const camera = source === "camera" ? this.#output?.devices.camera : undefined;
    if (rank > 0) {
      const maxFramerate = this.#clone && coverOnly ? SMALL.coverFrameRate : ANY_FRAME_RATE;
      return { active, maxBitrate: smallBps, maxFramerate, ...scaling(camera, SMALL.lines) };
    }
    const beside = small ? smallBps : 0;
    const bps = source === "camera" ? Math.min(cameraBps - beside, this.#cap.bps) : VIDEO_BPS - (large ? cameraBps : beside);
    return { active, maxBitrate: this.#opening ? Math.min(bps, OPENING_VIDEO_BPS) : bps, ...scaling(camera, this.#thin ? THIN_UPLINK.lines : Infinity) };
  }

  /** @param {Line} line */
  #device({ source }) {
    return (this.#output?.devices ?? NO_DEVICES)[source];
  }

  /**
   * The device that an m-line may send.
   * @param {Line} line
   */
  #source(line) {
    return this.#resting ? null : this.#device(line);
  }

  /**
   * The device that an m-line sends now, if any.
   * @param {Line} line
   */
  #sent(line) {
    return !line.onDemand || this.#output?.demand.has(line.source, line.rank) ? this.#source(line) : null;
  }

  /** @param {MediaStreamTrack | null} track */
  #cloneOf(track) {
    if (this.#clone?.of !== track) {
      this.#clone?.track.stop();
      this.#clone = track ? { of: track, track: track.clone() } : undefined;
    }
    if (!track || !this.#clone) return null;
    this.#clone.track.enabled = track.enabled; // a page may blank its camera this way
    return this.#clone.track;
  }
}

/**
 * Whether a camera's two senders must share its track. Unless frames come straight from a device, Chromium stamps each
 * clone's by a clock of its own, and viewers could not order them. See journal/frame-order.md.
 * @param {MediaStreamTrack} camera
 */
function needsOneTrack(camera) {
  return PROCESSES_TRACKS && !camera.getSettings().groupId;
}

/**
 * Whether an encoder may have given up lines for want of rate. Firefox names no cause, so there any smaller picture counts.
 * @param {Pick<Sent, "qualityLimitationReason" | "frameWidth" | "frameHeight">} frames
 * @param {MediaStreamTrack} camera
 */
function hasShrunk({ qualityLimitationReason: cause, frameWidth = NaN, frameHeight = NaN }, camera) {
  return cause ? cause === "bandwidth" : Math.min(frameWidth, frameHeight) < CROPPED * linesOf(camera);
}

/**
 * The parameters that hold a camera's encoding to so many lines.
 * @param {MediaStreamTrack | null | undefined} camera
 * @param {number} lines
 */
function scaling(camera, lines) {
  const by = Math.max(1, linesOf(camera) / lines || 1);
  // A shared track shrinks when one encoding gives up lines, which a ratio would pass on to the other. Chromium needs a size for both or neither.
  const { width, height } = camera && needsOneTrack(camera) ? camera.getSettings() : {};
  return { scaleResolutionDownBy: by, scaleResolutionDownTo: width && height ? { maxWidth: Math.ceil(width / by), maxHeight: Math.ceil(height / by) } : undefined };
}

/**
 * What to tell relays of the devices.
 * @param {Devices} devices
 * @returns {MediaState}
 */
export function stateOf(devices) {
  const { microphone, camera, screen } = devices;
  const further = Object.fromEntries(FURTHER.flatMap((source) => (devices[source] ? [[source, true]] : [])));
  const state = { audio_muted: !microphone, video_muted: !camera, screen: Boolean(screen), ...further };
  return linesOf(camera) <= SMALL.lines ? { ...state, small_camera: true } : state;
}

/**
 * The shorter side of a video's picture, or NaN while that is unknown.
 * @param {MediaStreamTrack | null | undefined} track
 */
function linesOf(track) {
  const { width, height } = track?.getSettings() ?? {};
  return Math.min(width || NaN, height || NaN);
}
