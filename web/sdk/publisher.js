/** @import { MediaState, PublishedTrack, TrackSource } from "./protocol.js" */
/** @typedef {Record<TrackSource, MediaStreamTrack | null>} Devices what is switched on */

/** Our publishing m-lines, in order. */
export const LAYOUT = "microphone,camera,screen";
/** What a relay takes if it does not know tracks. @type {PublishedTrack[]} */
const PLAIN = [{ source: "microphone", encodings: [{ mid: "0" }] }, { source: "camera", encodings: [{ mid: "1" }] }];

/** What relays are sized for. */
const [AUDIO_BPS, VIDEO_BPS] = [64_000, 1_500_000];
/** The camera's part of VIDEO_BPS while a screen is sent too. It is enough for a small tile. */
const CAMERA_BESIDE_SCREEN_BPS = 300_000;
/**
 * Holds until the first frame is sent. A small keyframe is through sooner, and meets fewer bursts of loss.
 * With less than 500 kbit/s, Chromium would start at a lower resolution.
 */
const OPENING_VIDEO_BPS = 550_000;

/** @type {Devices} */
export const NO_DEVICES = { microphone: null, camera: null, screen: null };

/** The sending half of one connection. */
export class Publisher {
  /** @type {{source: TrackSource, sender: RTCRtpSender}[]} */
  #senders = [];
  #devices = NO_DEVICES;
  /** The relay takes one video, so a screen goes in the camera's place. */
  #plain = false;
  #opening = true;
  #refused = false;
  /** A sender takes one change of parameters at a time. */
  #capping = Promise.resolve();

  /**
   * Takes the publishing m-lines of an offer, before it is answered.
   * @param {PublishedTrack[] | undefined} offered
   * @param {(mid: string) => RTCRtpTransceiver | undefined} transceiverAt
   */
  accept(offered, transceiverAt) {
    this.#plain = !offered;
    this.#senders = (offered ?? PLAIN).flatMap(({ source, encodings }) => encodings.flatMap(({ mid }) => {
      const transceiver = transceiverAt(mid);
      if (!transceiver) return [];
      transceiver.direction = "sendonly";
      return { source, sender: transceiver.sender };
    }));
  }

  /** @param {Devices} devices */
  async send(devices) {
    this.#devices = devices;
    const carried = this.#carried(devices);
    await Promise.all([...this.#senders.map(({ source, sender }) => sender.replaceTrack(carried[source])), this.cap()]);
  }

  /**
   * What to tell this relay of the devices.
   * @param {Devices} devices
   * @returns {MediaState}
   */
  state(devices) {
    return { audio_muted: !devices.microphone, video_muted: !this.#carried(devices).camera, screen: Boolean(devices.screen) };
  }

  /** Call it at each sign that video has been sent. */
  sent() {
    if (!this.#opening && !this.#refused) return;
    this.#opening = this.#refused = false;
    this.cap();
  }

  /** Brings each sender's bitrate limit up to date. `sent` tries again if the browser refuses. */
  cap() {
    return (this.#capping = this.#capping.then(async () => {
      await Promise.all(this.#senders.map(async ({ source, sender }) => {
        const parameters = sender.getParameters();
        const [encoding] = parameters.encodings;
        if (encoding.maxBitrate === this.#limit(source)) return;
        encoding.maxBitrate = this.#limit(source);
        await sender.setParameters(parameters);
      })).catch(() => (this.#refused = true));
    }));
  }

  /** @param {TrackSource} source */
  #limit(source) {
    if (source === "microphone") return AUDIO_BPS;
    const { camera, screen } = this.#carried(this.#devices);
    let bps = VIDEO_BPS;
    if (camera && screen) bps = source === "camera" ? CAMERA_BESIDE_SCREEN_BPS : VIDEO_BPS - CAMERA_BESIDE_SCREEN_BPS;
    return this.#opening ? Math.min(bps, OPENING_VIDEO_BPS) : bps;
  }

  /**
   * @param {Devices} devices
   * @returns {Devices} what each source's m-line carries
   */
  #carried(devices) {
    return this.#plain ? { ...devices, camera: devices.screen ?? devices.camera, screen: null } : devices;
  }
}
