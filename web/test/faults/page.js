// One student's page for faults.js. It times their pictures and sound, and keeps a trace of the SDK's doings.

/** @import { Lesson, Person } from "../../sdk/index.js" */

/** @type {[number, string][]} */
const trace = [];
const note = (/** @type {string} */ text) => trace.push([Date.now(), text]);
/** @type {WeakMap<MediaStreamTrack, RTCRtpReceiver>} */
const receivers = new WeakMap();
/** @type {WeakMap<object, RTCPeerConnection | undefined>} by track */
const origins = new WeakMap();
/** @type {RTCPeerConnection[]} */
const connections = [];

/** @param {string} data */
function summary(data) {
  const { type, route, id, standbys, relay, error, epoch } = parse(data);
  const names = (/** @type {{id?: string, relay?: string}[]} */ all = []) => all.map((one) => one.id ?? one.relay);
  const where = route && `${route.epoch}.${route.revision} ${route.owner.id} ${names(route.standbys)}`;
  return [type, where, id, epoch, relay, names(standbys).join(), error?.code].filter(Boolean).join(" ");
}

window.WebSocket = class extends WebSocket {
  /** @param {ConstructorParameters<typeof WebSocket>} args */
  constructor(...args) {
    super(...args);
    const { port, searchParams } = new URL(this.url);
    note(`:${port} dial ${["connection", "unreached"].filter((key) => searchParams.has(key))}`);
    this.addEventListener("close", () => note(`:${port} closed`));
    this.addEventListener("message", ({ data }) => note(`:${port} < ${summary(data)}`));
  }

  /** @param {string} data */
  send(data) {
    note(`:${new URL(this.url).port} > ${summary(data)}`);
    super.send(data);
  }
};

/** Makes every resume a cold one. */
let hidesStandbys = false;

// A message is parsed whichever carrier brings it.
const { parse } = JSON;
JSON.parse = (text, reviver) => {
  const message = parse(text, reviver);
  if (message?.type && message.type !== "quality") note(`< ${summary(text)}`);
  if (message?.[0]?.mid) note("< lines");
  if (hidesStandbys && message?.route) Object.assign(message.route, { standby: undefined, standbys: [] });
  return hidesStandbys && message?.type === "offer" ? { ...message, standbys: [] } : message;
};

window.RTCPeerConnection = class extends RTCPeerConnection {
  /** @param {RTCConfiguration} [config] */
  constructor(config) {
    super(config);
    const name = `connection ${connections.push(this)}`;
    note(`${name} made`);
    this.addEventListener("connectionstatechange", () => note(`${name} ${this.connectionState}`));
    this.addEventListener("track", ({ track, receiver }) => {
      receivers.set(track, receiver);
      origins.set(track, this);
      track.addEventListener("unmute", async () => {
        note(`${name} ${track.kind} unmuted`);
        while (track.readyState === "live" && receiver.getSynchronizationSources().length === 0) await tick();
        note(`${name} ${track.kind} decoded`);
      });
    });
  }

  close() {
    note(`connection ${connections.indexOf(this) + 1} closed`);
    super.close();
  }
};

// A kept connection's video is played from a clone.
const { clone } = MediaStreamTrack.prototype;
MediaStreamTrack.prototype.clone = function () {
  const [copy, receiver] = [clone.call(this), receivers.get(this)];
  if (!receiver) return copy;
  receivers.set(copy, receiver);
  origins.set(copy, origins.get(this));
  return copy;
};

/** A worker's timer is not slowed in a hidden tab, as the SDK's own are. */
const clock = new Worker(URL.createObjectURL(new Blob(["setInterval(() => postMessage(0), 10)"], { type: "text/javascript" })));
const tick = () => new Promise((resolve) => clock.addEventListener("message", resolve, { once: true }));
const trackOf = (/** @type {HTMLMediaElement} */ element) => /** @type {MediaStream | null} */ (element.srcObject)?.getTracks()[0];

/** @type {Lesson | undefined} */
let lesson;

/**
 * Resolves when someone's element plays a track of another connection than the given one's. A hidden tab paints
 * nothing, so there a picture counts once it is decoded and handed to the element.
 * @param {string} member
 * @param {"audio" | "video"} kind
 * @param {MediaStreamTrack} [old]
 */
async function plays(member, kind, old) {
  let paintedAt = 0;
  // A connection may serve again, and then still lists what it played the last time.
  const latest = (/** @type {RTCRtpReceiver} */ receiver) => receiver.getSynchronizationSources()[0]?.rtpTimestamp;
  const before = new Map(connections.flatMap((one) => (old ? one.getReceivers() : [])).map((receiver) => [receiver, latest(receiver)]));
  const isNew = (/** @type {RTCRtpReceiver | undefined} */ receiver) => !receiver || ![undefined, before.get(receiver)].includes(latest(receiver));
  for (let watched; !paintedAt; await tick()) {
    const element = lesson?.people.find(({ id }) => id === member)?.[kind]; // another one, if they left and came back
    const track = element && trackOf(element);
    if (!track || (old && origins.get(track) === origins.get(old))) continue;
    if (element instanceof HTMLVideoElement && !document.hidden) {
      if (element.srcObject !== watched) element.requestVideoFrameCallback(() => (paintedAt ||= Date.now()));
      watched = element.srcObject;
    } else if (!element.paused && isNew(receivers.get(track))) {
      return Date.now();
    }
  }
  return paintedAt;
}

/** How often someone was said to have left since `watch`. */
let leaves = 0;
/** @type {{picture: number, sound: number}[]} */
let resumes = [];

export const student = {
  /** @param {{sdk: string, urls: string[], token: string, cold: boolean, hidden: boolean}} options */
  async join({ sdk, urls, token, cold, hidden }) {
    hidesStandbys = cold;
    const joining = (lesson = /** @type {Lesson} */ (new (await import(sdk)).Lesson()));
    joining.on("state", (state) => note(`${state} ${joining.relay ?? ""}`));
    joining.on("track", ({ person, track }) => {
      note(`${track.kind} track of ${person.id}`);
      // A cover is made of the tracks of the connection that brings the sound, once it has frames.
      if (!origins.has(track)) origins.set(track, origins.get(trackOf(person.audio) ?? track));
    });
    joining.on("left", (person) => {
      note(`${person.id} left`);
      leaves++;
      person.video.remove();
    });
    joining.on("joined", (person) => {
      person.audio.volume = 0; // a tab that makes sound keeps its timers
      document.body.append(Object.assign(person.video, { width: 160 }));
      if (person.role === "tutor") person.tracks?.camera.view("large"); // the students' tiles are small
      else if (hidden) person.tracks?.camera.view("small"); // a hidden tab gets only the video that it asks for
    });
    await Promise.all([joining.setCamera(true), joining.setMicrophone(true)]);
    await joining.join({ url: urls, token });
  },

  leave() {
    lesson?.leave();
  },

  /**
   * Starts to time everyone else's picture and sound.
   * @param {boolean} anew only a new track counts
   */
  watch(anew) {
    leaves = 0;
    resumes = (lesson?.people ?? []).map((person) => {
      const back = { picture: 0, sound: 0 };
      for (const [what, kind] of /** @type {const} */ ([["picture", "video"], ["sound", "audio"]])) {
        plays(person.id, kind, anew ? trackOf(person[kind]) : undefined).then((at) => {
          back[what] = at;
          if (anew) note(`${what} of ${person.id}`);
        });
      }
      return back;
    });
  },

  status() {
    const people = (lesson?.people ?? []).filter((/** @type {Person} */ { video }) => trackOf(video)?.readyState === "live");
    const connected = connections.filter(({ connectionState }) => connectionState === "connected").length;
    return { connected, relay: lesson?.relay, state: lesson?.state, others: people.length, leaves, resumes };
  },

  /** @param {number} since */
  async trace(since) {
    for (const { id, video } of lesson?.people ?? []) {
      const track = trackOf(video);
      note(`video of ${id}: track ${track?.readyState}, muted ${track?.muted}, paused ${video.paused}, ready ${video.readyState}`);
    }
    const fields = ["type", "packetsReceived", "framesDecoded", "keyFramesDecoded", "framesSent", "keyFramesEncoded", "pliCount"];
    (await lesson?.getStats())?.forEach((stats) => stats.kind === "video" && stats.type.endsWith("bound-rtp") && note(JSON.stringify(stats, fields)));
    return trace.filter(([at]) => at >= since);
  },

  /** How long a short timer really takes. */
  async timerMs() {
    await new Promise((resolve) => setTimeout(resolve, 50));
    const began = performance.now();
    await new Promise((resolve) => setTimeout(resolve, 50));
    return Math.round(performance.now() - began);
  },
};

Object.assign(window, { student });
