// A page whose camera draws the time, and which reads it back from the tutor's picture.

/** @import { Lesson } from "../../sdk/index.js" */
/** @typedef {{captured: number, lines: number, width: number}} Shown */
/** @typedef {{camera?: boolean, screen?: boolean, hint?: string, rows?: number, policy?: string, safari?: boolean, channel?: boolean, skewMs?: number}} Options */

/**
 * Runs in a page, and joins. Its camera draws the time since `epoch` as rows of 24 bars, and with `screen` is shared as one. AV1 now and then leaves a block
 * as it was (journal/bugs/av1-wrong-blocks.md), so each row has the bits in other places, and most rows decide.
 * @param {{urls: string[], token: string, epoch: number} & Options} options
 */
export async function join({ urls, token, epoch, camera = false, screen = false, hint = "detail", rows = 5, policy, skewMs }) {
  const [BITS, WIDTH, HEIGHT] = [24, 480, 270];
  const time = () => Date.now() - epoch;
  /** @type {(bit: number, row: number) => number} */
  const column = (bit, row) => (bit + 5 * row) % BITS;
  const upTo = (/** @type {number} */ length) => Array.from({ length }, (_, i) => i);
  const newPen = (/** @type {number} */ width, /** @type {number} */ height) =>
    /** @type {CanvasRenderingContext2D} */ (Object.assign(document.createElement("canvas"), { width, height }).getContext("2d", { willReadFrequently: true }));
  if (policy) document.head.append(Object.assign(document.createElement("meta"), { httpEquiv: "Content-Security-Policy", content: policy }));

  // The large encoding can be held up on its way out, and then comes in a rush, as after a repair.
  // Three frames of sound in ten can be lost on their way in, for good.
  const faults = policy ? undefined : new Worker(URL.createObjectURL(new Blob([`
    let fault;
    onmessage = ({ data }) => (fault = data);
    const kept = []; // or Chromium may collect one, and no frame ever passes
    onrtctransform = ({ transformer, transformer: { readable, writable, options: kind } }) => kept.push(transformer) && readable.pipeThrough(new TransformStream({
      async transform(frame, out) {
        while (kind === "video" && fault === "stall") await new Promise((resolve) => setTimeout(resolve, 10));
        if (kind === "video" || fault !== "bursts" || Math.floor(frame.timestamp / 960) % 10 >= 3) out.enqueue(frame);
      },
    })).pipeTo(writable).catch(() => {});`])));
  window.RTCPeerConnection = class extends RTCPeerConnection {
    /** @param {any} [options] @returns {Promise<any>} */
    async createAnswer(options) {
      for (const { mid, sender, receiver } of faults && "MediaStreamTrackGenerator" in window ? this.getTransceivers() : []) {
        const end = mid === "1" ? sender : mid !== "0" && receiver.track.kind === "audio" && receiver;
        if (end && faults) end.transform ??= new RTCRtpScriptTransform(faults, receiver.track.kind);
      }
      return super.createAnswer(options);
    }
  };

  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  // A join waits only so long for the SDK's worker, and a swamped machine may take longer.
  const helper = await import(`${location.origin}/sdk/worker.js`);
  while (!policy && !helper.worker) await new Promise((resolve) => setTimeout(resolve, 20));
  /** @type {string | undefined} the last relay to say how the clocks of the tutor's encodings differ */
  let alignedBy;
  window.WebSocket = class extends WebSocket {
    /** @param {ConstructorParameters<typeof WebSocket>} args */
    constructor(...args) {
      super(...args);
      super.addEventListener("message", ({ data }) => JSON.parse(data).people?.[0].small_offset && (alignedBy = lesson.relay));
    }

    /** The offset is out by `skewMs`. With none, Chromium is never told it, as behind a stalled socket, and must go by the frames' own times. @param {any[]} args */
    addEventListener(...[type, listener, options]) {
      const hide = (/** @type {string} */ key, /** @type {any} */ value) => (key === "small_offset" && (skewMs || "MediaStreamTrackGenerator" in window) ? skewMs && value + 90 * skewMs : value);
      const heed = (/** @type {any} */ event) => listener(type === "message" ? { data: JSON.stringify(JSON.parse(event.data, hide)) } : event);
      super.addEventListener(type, heed, options);
    }
  };
  /** @type {Shown[]} */
  const shown = [];
  const reader = newPen(BITS * 4, rows);
  /** @param {CanvasImageSource} picture */
  function captureTime(picture) {
    reader.drawImage(picture, 0, 0, BITS * 4, rows);
    const { data } = reader.getImageData(0, 0, BITS * 4, rows);
    const votes = (/** @type {number} */ bit) => upTo(rows).filter((row) => data[16 * (BITS * row + column(bit, row)) + 8] > 128).length;
    return upTo(BITS).reduce((sum, bit) => sum + (Number(votes(bit) > rows / 2) << bit), 0);
  }
  /** @type {Map<MediaStreamTrack, object>} */
  const processors = new Map();
  /** Reads a track afresh, since frames that are still queued from before it was taken up were never shown. @param {MediaStreamTrack} track */
  async function watch(track) {
    const processor = new (Reflect.get(window, "MediaStreamTrackProcessor"))({ track, maxBufferSize: 30 });
    processors.set(track, processor);
    for await (const frame of processor.readable) {
      const outdated = processors.get(track) !== processor;
      const inPlay = !outdated && /** @type {MediaStream | null} */ (video()?.srcObject)?.getTrackById(track.id);
      if (inPlay) shown.push({ captured: captureTime(frame), lines: frame.visibleRect.height, width: frame.displayWidth });
      frame.close();
      if (outdated) return;
    }
  }
  lesson.on("track", ({ track }) => track.kind === "video" && "MediaStreamTrackGenerator" in window && watch(track));
  lesson.on("joined", ({ role, video }) => role === "tutor" && document.body.replaceChildren(video));
  const video = () => /** @type {HTMLVideoElement} */ (document.querySelector("body > video"));
  const pen = newPen(WIDTH, HEIGHT);
  /** @type {number[]} */
  const drawn = [];
  if (camera) {
    setInterval(() => {
      const now = time();
      drawn.push(now);
      const [width, height] = [WIDTH / BITS, HEIGHT / rows];
      for (const bit of upTo(BITS)) {
        pen.fillStyle = (now >> bit) & 1 ? "white" : "black";
        for (const row of upTo(rows)) pen.fillRect(column(bit, row) * width, row * height, width, height);
      }
    }, 50);
    // The SDK sends a generated track as it is, like a real camera's.
    const track = new (Reflect.get(window, "MediaStreamTrackGenerator"))({ kind: "video" });
    // A frame comes late as an encoding starts, as on a busy machine. Given a clone, Chromium then stamps one encoding too early for good.
    const FIRST_FRAME_LATE_MS = 250;
    let lateMs = 0;
    const { replaceTrack } = RTCRtpSender.prototype;
    RTCRtpSender.prototype.replaceTrack = function (next) {
      if (next?.kind === "video") lateMs = FIRST_FRAME_LATE_MS;
      return replaceTrack.call(this, next);
    };
    const hiccup = new TransformStream({
      async transform(frame, out) {
        if (lateMs) await new Promise((resolve) => setTimeout(resolve, lateMs));
        lateMs = 0;
        out.enqueue(frame);
      },
    });
    new (Reflect.get(window, "MediaStreamTrackProcessor"))({ track: pen.canvas.captureStream().getTracks()[0] }).readable.pipeThrough(hiccup).pipeTo(track.writable);
    // With this hint, a busy machine drops frames and keeps the size, by which the test tells the encodings apart.
    await (screen ? lesson.setScreen(track) : lesson.setCamera(Object.assign(track, { contentHint: hint })));
  }
  // A steady sound fills each frame of Opus, as speech does.
  const audio = new AudioContext();
  const [voice, microphone] = [new OscillatorNode(audio, { type: "sawtooth", frequency: 217 }), audio.createMediaStreamDestination()];
  voice.connect(microphone);
  voice.start();
  // Firefox's Web Audio is silent on a machine with no sound card, but its fake microphone has a tone.
  await lesson.setMicrophone(("mozInnerScreenX" in window ? await navigator.mediaDevices.getUserMedia({ audio: true }) : microphone.stream).getTracks()[0]);
  await lesson.join({ url: urls, token });

  const connected = () => /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections")).filter(({ connectionState }) => connectionState === "connected");
  const senders = () => connected().flatMap((connection) => connection.getSenders());
  /** A connection that has rested has new tracks, and a machine that stalls may move the room at any time. @type {(receiver: RTCRtpReceiver) => MediaStreamTrack} */
  const trackOf = (await import(`${location.origin}/sdk/rendering/reuse.js`)).trackOf;
  /** Kept from one reading to the next, since the large encoding waits for the sound, and may be seconds behind. @type {Map<RTCPeerConnection, Map<number, number>[]>} */
  const twins = new Map();
  /** @type {(receiver: RTCRtpReceiver, stamps?: Map<number, number>) => Promise<Map<number, number>>} adds a second's times of capture, by picture */
  async function readStamps(receiver, stamps = new Map()) {
    const write = (/** @type {any} */ frame) => {
      const [{ rtpTimestamp, captureTimestamp }] = /** @type {any[]} */ (receiver.getSynchronizationSources());
      stamps.set(captureTime(frame), captureTimestamp + ((frame.metadata().rtpTimestamp - rtpTimestamp) | 0) / 90);
      frame.close();
    };
    const { readable } = new (Reflect.get(window, "MediaStreamTrackProcessor"))({ track: trackOf(receiver) });
    await readable.pipeTo(new WritableStream({ write }), { signal: AbortSignal.timeout(1000) }).catch(() => {});
    return stamps;
  }
  /** @type {string[]} unlike an exception, a ResizeObserver's error reaches only the page's own listeners */
  const errors = [];
  addEventListener("error", ({ message }) => errors.push(message));
  let [returnMs, soundAt] = [0, 0];
  Object.assign(window, {
    remote: {
      errors: () => errors,
      relay: () => lesson.relay,
      /** The frames since the last call. */
      shown: () => shown.splice(0),
      /** Notes what is on screen from now on, for a browser that cannot read a track's frames. */
      poll: () => void setInterval(() => shown.push({ captured: captureTime(video()), lines: video().videoHeight, width: video().videoWidth }), 30),
      /** How long ago the picture on screen was drawn. */
      ageMs: () => time() - captureTime(video()),
      /** The track in play gets no buffer, whatever the SDK asks for. It says whether that is a receiver's. */
      hurry() {
        const [track] = /** @type {MediaStream} */ (video().srcObject).getTracks();
        const [receiver] = connected().flatMap((connection) => connection.getReceivers()).filter((receiver) => trackOf(receiver) === track);
        if (receiver) Object.defineProperty(Object.assign(receiver, { jitterBufferTarget: 0 }), "jitterBufferTarget", { value: 0, writable: true });
        return Boolean(receiver);
      },
      /** Every other video gets a long buffer, as after a stall. */
      delayOthers() {
        const [track] = /** @type {MediaStream} */ (video().srcObject).getTracks();
        for (const receiver of connected().flatMap((connection) => connection.getReceivers())) {
          if (receiver.track.kind !== "video" || trackOf(receiver) === track) continue;
          Object.defineProperty(Object.assign(receiver, { jitterBufferTarget: 1000 }), "jitterBufferTarget", { value: 1000, writable: true });
        }
      },
      drawn: () => drawn,
      view: (/** @type {"large"} */ size) => lesson.people[0].tracks.camera.view(size),
      /** Times the first painted picture after the tab is next shown. */
      timeReturn() {
        returnMs = 0;
        document.addEventListener("visibilitychange", () => {
          const shownAt = time();
          video().requestVideoFrameCallback(function painted() {
            if (captureTime(video()) >= shownAt) returnMs = time() - shownAt;
            else video().requestVideoFrameCallback(painted);
          });
        }, { once: true });
      },
      returnMs: () => returnMs,
      /** Notes when another relay's sound plays. */
      timeSound() {
        const [before, { audio }] = [lesson.relay, lesson.people[0]];
        const old = audio.srcObject;
        audio.addEventListener("timeupdate", () => lesson.relay !== before && audio.srcObject !== old && (soundAt ||= Date.now()));
      },
      soundAt: () => soundAt,
      /** Reads both encodings for a second. It gives by how much their times of capture differ, for each picture that both have brought so far. */
      async twinsApartMs() {
        await Promise.all(connected().map(async (connection) => {
          const videos = connection.getReceivers().filter((one) => one.track.kind === "video" && one.getSynchronizationSources().length > 0);
          if (videos.length === 2) twins.set(connection, await Promise.all(videos.map((receiver, i) => readStamps(receiver, twins.get(connection)?.[i]))));
        }));
        return [...twins.values()].flatMap(([one, other]) =>
          [...one].flatMap(([picture, stamp]) => (other.has(picture) ? String(Math.abs(stamp - Number(other.get(picture)))) : [])));
      },
      fault: (/** @type {string} */ name) => faults?.postMessage(name),
      style: (/** @type {string} */ text) => void (video().style.cssText = text),
      limit: (/** @type {number} */ bps) => lesson.limitCamera(bps),
      shrink: (/** @type {boolean} */ on) => void Object.assign(pen.canvas, on ? { width: 320, height: 180 } : { width: WIDTH, height: HEIGHT }),
      enlarge: () => void Object.assign(pen.canvas, { width: 1280, height: 720 }),
      blank: (/** @type {boolean} */ on) => void Object.assign(lesson.devices.camera ?? {}, { enabled: !on }),
      /** A connection that rests keeps its track and its last rate. */
      opusBps: () => senders().flatMap((sender) => (sender.track?.kind === "audio" ? sender.getParameters().encodings : [])).find(({ active }) => active)?.maxBitrate,
      /** The limit of each video encoding that is being sent, in kbit/s, and any on its frame rate. */
      sending: () => senders().flatMap((sender) => (sender.track?.kind === "video" ? sender.getParameters().encodings : []))
        .flatMap(({ active, maxBitrate = 0, maxFramerate = 60 }) => (active ? `${maxBitrate / 1000}${maxFramerate !== 60 ? ` at ${maxFramerate}` : ""}` : [])).join(),
      /** The lines of the picture, if it moves. */
      moving: () => new Promise((resolve) => {
        video().requestVideoFrameCallback(() => video().requestVideoFrameCallback(() => resolve(video().videoHeight)));
        setTimeout(resolve, 700, 0);
      }),
      /** Whether `video` plays a track that the SDK has made, and could show the small encoding on it. */
      covered: () => alignedBy === lesson.relay && /** @type {MediaStream | null} */ (video().srcObject)?.getTracks().some((track) => ("writable" in track || "canvas" in track || track.label === "") && track.readyState === "live"),
    },
  });
}

/** Runs in a page. It reports what makes Firefox stop drawing now and then: see journal/bugs/firefox-stops-drawing.md. */
export function watchFrameCallbacks() {
  const [{ requestVideoFrameCallback }, { captureStream }, { drawImage }] = [HTMLVideoElement.prototype, HTMLCanvasElement.prototype, CanvasRenderingContext2D.prototype];
  const captured = new WeakSet();
  let within = false;
  HTMLVideoElement.prototype.requestVideoFrameCallback = function (callback) {
    return requestVideoFrameCallback.call(this, (...args) => {
      within = true;
      callback(...args);
      within = false;
    });
  };
  HTMLCanvasElement.prototype.captureStream = function (...args) {
    captured.add(this);
    return captureStream.apply(this, args);
  };
  CanvasRenderingContext2D.prototype.drawImage = function (/** @type {any[]} */ ...args) {
    if (within && captured.delete(this.canvas)) reportError(new Error("a captured canvas was drawn within a frame callback"));
    Reflect.apply(drawImage, this, args);
  };
}
