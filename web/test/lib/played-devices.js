// A binding of WebRTC and a cluster, both played, for a Lesson in Node.js.

/** Holds back what is slow in a browser: a permission prompt, a picker, an effect's model. */
export class Gate {
  /** @type {(() => void)[] | undefined} */
  #held;

  get shut() {
    return Boolean(this.#held);
  }

  /** @returns {Promise<void>} */
  passed() {
    return new Promise((resolve) => (this.#held ? this.#held.push(resolve) : resolve()));
  }

  hold() {
    this.#held ??= [];
  }

  open() {
    for (const resolve of this.#held ?? []) resolve();
    this.#held = undefined;
  }
}

export class Track extends EventTarget {
  readyState = "live";
  enabled = true;
  contentHint = "";
  released = false;

  /**
   * @param {string} kind
   * @param {string} label
   * @param {MediaTrackSettings} [settings]
   */
  constructor(kind, label, settings = {}) {
    super();
    this.kind = kind;
    this.label = label;
    this.getSettings = () => settings;
  }

  stop() {
    this.readyState = "ended";
  }

  release() {
    this.released = true;
  }

  clone() {
    return Object.assign(new Track(this.kind, this.label), { enabled: this.enabled });
  }
}

/** As react-native-webrtc on Android, it does not survive a stream that is released after its track. */
export function playedBinding() {
  const [gate, opened, crashes] = [new Gate(), /** @type {Track[]} */ ([]), /** @type {string[]} */ ([])];
  class MediaStream {
    /** @param {Track[]} tracks */
    constructor(tracks) {
      this.getTracks = () => tracks;
    }

    release() {
      for (const { label, released } of this.getTracks()) if (released) crashes.push(`a stream was released after its track, ${label}`);
    }
  }
  /** @param {Track[]} tracks */
  async function open(...tracks) {
    await gate.passed();
    opened.push(...tracks);
    return new MediaStream(tracks);
  }
  const mediaDevices = {
    /** @param {Record<string, {deviceId?: {exact: string}}>} wish */
    getUserMedia: ({ audio, video }) => open(new Track(audio ? "audio" : "video", (audio ?? video).deviceId?.exact ?? "default", { groupId: "ours" })),
    /** @param {{audio?: object}} wish */
    getDisplayMedia: ({ audio }) => open(new Track("video", "tab", { displaySurface: "browser" }), ...(audio ? [new Track("audio", "tab")] : [])),
  };
  return { gate, opened, crashes, webrtc: { RTCPeerConnection: class {}, MediaStream, mediaDevices } };
}

/** Takes the place of the SDK's own, for a test that has this module imported in place of connections/relays.js. */
export class Relays {
  /** @type {Relays} */
  static latest;
  /** @type {Record<string, Track | null>} */
  published = {};
  member = "ann";
  flowing = false;
  excusedMs = 0;
  /** @type {{rosterAt: number, roster: object[], lesson: object} | undefined} */
  owner;
  messages = { follow() {} };

  /**
   * @param {unknown} _options
   * @param {{changed: () => void, time: (time: string) => void}} events
   */
  constructor(_options, events) {
    this.events = events;
    Relays.latest = this;
  }

  /** @param {object} entry what the roster says of the member */
  tell(entry) {
    this.owner = Object.assign(this.owner ?? {}, { rosterAt: performance.now(), roster: [{ member: this.member, role: "student", ...entry }], lesson: {} });
    this.flowing = true;
    this.events.time(new Date(Date.now()).toISOString());
    this.events.changed();
  }

  /** @param {Record<string, Track | null>} devices */
  publish(devices) {
    this.published = devices;
  }

  start() {}
  leave() {}
  view() {}
  confirmDenials() {}
  confirmRecording() {}
}
