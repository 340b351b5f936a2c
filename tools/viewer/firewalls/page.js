// What runs in each person's page. These functions are sent there as text, so they use nothing from outside themselves.

/** @typedef {{at: number, transport?: string, relay?: string, sound: number, frames: number}} Sample what has come since the last */

/** Logs each change of a PeerConnection's state, and each WebSocket's start. */
export function trace() {
  const log = (/** @type {string} */ text) => console.log(`${new Date().toISOString()} ${text}`);
  let made = 0;
  window.RTCPeerConnection = class extends RTCPeerConnection {
    /** @param {RTCConfiguration} [config] */
    constructor(config) {
      super(config);
      const name = `connection ${++made} (${config ? (config.iceServers?.[0].urls ?? "UDP") : "path test"})`;
      log(`${name} is made`);
      for (const event of ["iceconnectionstatechange", "connectionstatechange", "icecandidate", "icecandidateerror"]) {
        this.addEventListener(event, (detail) => log(`${name} ${event}: ICE ${this.iceConnectionState}, ${this.connectionState} ${Reflect.get(detail, "errorText") ?? ""}`));
      }
    }
  };
  window.WebSocket = class extends WebSocket {
    /** @param {ConstructorParameters<typeof WebSocket>} given */
    constructor(...given) {
      super(...given);
      log(`dials ${new URL(given[0]).host}`);
      this.addEventListener("message", ({ data }) => /"(quality|error|pong|offer)"/.test(data) && log(data.slice(0, 400)));
    }
  };
}

/**
 * Loads the SDK, and switches on a microphone and a camera whose noise fills any bit rate.
 * @param {string} url
 */
export async function prepare(url) {
  const lesson = new (await import(`${url}/sdk/index.js`)).Lesson();
  lesson.on("joined", (/** @type {{video: HTMLElement}} */ { video }) => document.body.append(Object.assign(video, { width: 640 })));
  const canvas = Object.assign(document.createElement("canvas"), { width: 480, height: 270 });
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  setInterval(() => {
    for (let i = 0; i < 100; i++) {
      pen.fillStyle = `hsl(${360 * Math.random()} 50% 50%)`;
      pen.fillRect(480 * Math.random(), 270 * Math.random(), 20, 20);
    }
  }, 50);
  await lesson.setCamera(canvas.captureStream().getTracks()[0]);
  await lesson.setMicrophone((await navigator.mediaDevices.getUserMedia({ audio: { noiseSuppression: false } })).getTracks()[0]);

  /** @type {Sample[]} */
  const samples = [];
  /** @type {Map<string, number>} */
  const totals = new Map();
  setInterval(async () => {
    const sample = { at: Date.now(), transport: lesson.transport, relay: lesson.relay, sound: 0, frames: 0 };
    for (const { type, kind, ssrc, packetsReceived, framesDecoded } of (await lesson.getStats())?.values() ?? []) {
      if (type !== "inbound-rtp") continue;
      const [total, before] = [(kind === "audio" ? packetsReceived : framesDecoded) ?? 0, totals.get(ssrc) ?? 0];
      sample[kind === "audio" ? "sound" : "frames"] += total >= before ? total - before : total;
      totals.set(ssrc, total);
    }
    samples.push(sample);
  }, 100);
  Object.assign(globalThis, { lesson, samples });
}

/**
 * @param {{urls: string[], token: string}} grant
 * @returns {Promise<{ms: number, code?: string, reason?: string, message?: string}>}
 */
export async function join({ urls, token }) {
  const began = Date.now();
  const { code, reason, message } = await Reflect.get(globalThis, "lesson").join({ url: urls, token }).then(() => ({}), (/** @type {Error} */ error) => error);
  return { ms: Date.now() - began, code, reason, message };
}
