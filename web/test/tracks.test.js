import assert from "node:assert/strict";
import { test } from "node:test";
import { chromium, firefox } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { withoutChannel } from "./lib/sockets.js";
import { sleep, until } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Browser } from "puppeteer-core" */
/** @import { Lesson, Size } from "../sdk/index.js" */
/** @import { Member } from "./lib/cluster.js" */

/**
 * Runs in a page, and joins. Its screen is square, which no camera is.
 * @param {{urls: string[], token: string, layout?: string}} options
 *   the layout takes the place of the SDK's, and with "" the relay takes the page for a plain client
 */
async function join({ urls, token, layout }) {
  let offers = 0;
  const { setRemoteDescription } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.setRemoteDescription = function (/** @type {RTCSessionDescriptionInit} */ offer) {
    offers++;
    return Reflect.apply(setRemoteDescription, this, [offer]);
  };
  window.WebSocket = class extends WebSocket {
    /** @param {ConstructorParameters<typeof WebSocket>} args */
    constructor(...[url, protocols]) {
      super(String(url).replace(/&tracks=[^&]*&features=[^&]*/, (own) => (layout === undefined ? own : layout && `&tracks=${layout}`)), protocols);
    }
  };
  if (layout === "") { // the SDK reads only tracks, so it is shown its offers and rosters as those
    const { parse } = JSON;
    const publish = [{ source: "microphone", encodings: [{ mid: "0" }] }, { source: "camera", encodings: [{ mid: "1" }] }];
    const tracksOf = (/** @type {Record<string, unknown>} */ { member, audio_mid, video_mid, audio_ssrc, video_ssrc }) => [
      { member, id: "microphone", encodings: [{ mid: audio_mid, ssrc: audio_ssrc }] },
      { member, id: "camera", encodings: [{ mid: video_mid, ssrc: video_ssrc }] },
    ];
    const sentIn = (/** @type {Record<string, boolean>} */ state) => [
      { id: "microphone", source: "microphone", sending: !state.audio_muted },
      { id: "camera", source: state.screen ? "screen" : "camera", sending: !state.video_muted },
    ];
    JSON.parse = (text) => parse(text, (_, value) => {
      if (value?.sdp) return { ...value, publish, tracks: value.streams?.flatMap(tracksOf) };
      return value?.role ? { ...value, tracks: sentIn(value.state ?? {}) } : value;
    });
  }

  /** @type {Lesson} */
  const lesson = new (await import(`${location.origin}/sdk/index.js`)).Lesson();
  lesson.on("joined", ({ video, tracks }) => {
    document.body.prepend(...[video, tracks.camera.element, tracks.screen.element].map((element) => Object.assign(element, { width: 60 })));
  });
  const canvas = Object.assign(document.createElement("canvas"), { width: 160, height: 160 });
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  setInterval(() => Object.assign(pen, { fillStyle: `hsl(${Date.now() % 360} 50% 50%)` }).fillRect(0, 0, 160, 160), 100);
  const screen = Object.assign(canvas.captureStream().getTracks()[0], { contentHint: "detail" });
  await Promise.all([lesson.setCamera(true), lesson.setMicrophone(true)]);
  await lesson.join({ url: urls, token });

  /** @param {HTMLVideoElement} video */
  const moving = (video) => new Promise((resolve) => {
    const frame = (/** @type {() => void} */ then) => video.requestVideoFrameCallback(then);
    frame(() => frame(() => resolve(video.videoWidth === video.videoHeight ? "screen" : "camera")));
    setTimeout(() => resolve(video.readyState >= video.HAVE_CURRENT_DATA ? "still" : "nothing"), 700);
  });
  const remote = {
    offers: () => offers,
    relay: () => lesson.relay,
    share: (/** @type {boolean} */ on) => lesson.setScreen(on && screen),
    camera: (/** @type {boolean} */ on) => lesson.setCamera(on),
    /** The camera stays on, and sends no more frames. */
    stall() {
      const blank = document.createElement("canvas");
      blank.getContext("2d");
      return lesson.setCamera(blank.captureStream(0).getTracks()[0]);
    },
    view: (/** @type {"microphone" | "camera" | "screen"} */ source, /** @type {Size | "auto"} */ size) => lesson.people[0].tracks[source].view(size),
    hears: () => Boolean(lesson.people[0].audio.srcObject),
    /** What the other person sends, and what moves in their `video` and in each track's element. */
    async sees() {
      const [person] = lesson.people;
      if (!person) return {};
      const { camera, screen } = person.tracks;
      const [video, ...tracks] = await Promise.all([person.video, camera.element, screen.element].map(moving));
      const sending = [camera, screen].filter(({ sending }) => sending).map(({ source }) => source);
      return { sending: sending.join(), video, tracks: tracks.filter((what) => what === "camera" || what === "screen").join() };
    },
  };
  Object.assign(window, { remote });
  return /** @type {typeof remote} */ (/** @type {unknown} */ (null)); // only for its type
}

/** @typedef {Awaited<ReturnType<typeof join>>} Remote */

/**
 * @template {keyof Remote} Name
 * @param {Tab} tab
 * @param {Name} name
 * @param {Parameters<Remote[Name]>} args
 * @returns {Promise<Awaited<ReturnType<Remote[Name]>>>}
 */
function call(tab, name, ...args) {
  return tab.page.evaluate((name, args) => Reflect.get(window, "remote")[name](...args), name, /** @type {unknown[]} */ (args));
}

/**
 * @param {Tab} tab
 * @param {{sending: string, video: string, tracks: string}} wanted
 */
function sees(tab, wanted) {
  return until(JSON.stringify(wanted), () => call(tab, "sees"), (seen) => Object.entries(wanted).every(([key, value]) => Reflect.get(seen, key) === value));
}

/**
 * Waits until exactly so many streams of a kind bring bytes.
 * @param {Tab} tab
 * @param {"audio" | "video"} kind
 * @param {number} count
 * @returns {Promise<number[]>} their SSRCs
 */
function receives(tab, kind, count) {
  return until(`${count} ${kind} streams`, async () => {
    const before = new Map((await tab.stats("inbound-rtp", kind)).map(({ ssrc, bytesReceived }) => [ssrc, bytesReceived]));
    await sleep(600);
    return (await tab.stats("inbound-rtp", kind)).filter(({ ssrc, bytesReceived }) => bytesReceived > (before.get(ssrc) ?? 0)).map(({ ssrc }) => ssrc);
  }, (ssrcs) => ssrcs.length === count);
}

const CAMERA = { sending: "camera", video: "camera", tracks: "camera" };
const SCREEN = { sending: "screen", video: "screen", tracks: "screen" };
const CAMERA_BEHIND = { ...SCREEN, sending: "camera,screen" };
const BOTH = { ...CAMERA_BEHIND, tracks: "camera,screen" };

test("tracks", async (t) => {
  const [cluster, chrome, fox] = await Promise.all([clusterFor(t), browserFor(t, chromium()), browserFor(t, firefox())]);

  /**
   * @param {Browser} browser
   * @param {Member} member
   * @param {string} [layout]
   * @param {number} [cores]
   */
  async function enter(browser, { urls, token }, layout, cores) {
    const tab = await Tab.open(browser, cluster.info.api, cores, layout === "" ? [withoutChannel] : []); // with no token, the classroom only lends its origin
    await tab.page.evaluate(join, { urls, token, layout });
    return tab;
  }

  await t.test("a plain client gets a screen in the camera's place, and then the camera again", async () => {
    const { members } = await cluster.room({}, {});
    const [plain, other] = [await enter(chrome, members[0], ""), await enter(chrome, members[1])];
    await call(other, "share", true);
    await sees(plain, SCREEN);
    await call(other, "share", false);
    await Promise.all([sees(plain, CAMERA), sees(other, CAMERA)]);
    await closeWithoutErrors([plain, other]);
  });

  await t.test("a computer's camera is AV1, through a takeover too, until someone joins who cannot play that", async () => {
    const { id, members } = await cluster.room({}, {}, {});
    const [tutor, student] = [await enter(chrome, members[0], undefined, 8), await enter(chrome, members[1], undefined, 2)];
    /** @type {(viewer: Tab, type: string) => Promise<unknown>} */
    const decodes = (viewer, type) => until(`a camera in ${type}`, async () => {
      const before = new Map((await viewer.stats("inbound-rtp", "video")).map(({ ssrc, framesDecoded }) => [ssrc, framesDecoded]));
      await sleep(400);
      const [got, codecs] = [await viewer.stats("inbound-rtp", "video"), await viewer.stats("codec")];
      const moving = got.filter(({ ssrc, framesDecoded }) => framesDecoded > before.get(ssrc));
      return moving.map(({ codecId }) => codecs.find((codec) => codec.id === codecId)?.mimeType);
    }, (types) => types.length > 0 && types.every((one) => one === type));
    await Promise.all([decodes(student, "video/AV1"), decodes(tutor, "video/VP8"), tutor.isWarm(), student.isWarm()]);

    const owner = await cluster.node(id, "owner");
    process.kill(owner.pid, "SIGSTOP");
    try {
      await until("the next relay", () => call(student, "relay"), (relay) => Boolean(relay) && relay !== owner.id);
      await decodes(student, "video/AV1");
    } finally {
      process.kill(owner.pid, "SIGCONT");
    }
    const plain = await enter(chrome, members[2], "");
    await Promise.all([decodes(student, "video/VP8"), decodes(plain, "video/VP8")]);
    await closeWithoutErrors([tutor, student, plain]);
  });

  await t.test("a screen is AV1 until someone joins who cannot play that, and then goes on as VP8", async () => {
    const { members } = await cluster.room({}, {}, {});
    const [tutor, student] = [await enter(chrome, members[0]), await enter(fox, members[1])];
    await Promise.all([call(tutor, "camera", false), call(tutor, "share", true)]);
    /** @param {string} type */
    const screenIs = (type) => until(`a screen in ${type}`, async () => {
      const [sent, codecs] = [await tutor.stats("outbound-rtp", "video"), await tutor.stats("codec")];
      const screen = sent.find(({ mid, framesSent }) => mid === "2" && framesSent > 0);
      return codecs.some(({ id, mimeType }) => id === screen?.codecId && mimeType === type);
    }).then(() => sees(student, SCREEN));
    await screenIs("video/AV1");
    const plain = await enter(chrome, members[2], "");
    await Promise.all([screenIs("video/VP8"), sees(plain, SCREEN)]);
    await closeWithoutErrors([tutor, student, plain]);
  });

  await t.test("Firefox's camera and voice go on when someone joins who plays neither AV1 nor RED", async () => {
    const { members } = await cluster.room({}, {}, {});
    const [tutor, student] = [await enter(fox, members[0], undefined, 8), await enter(chrome, members[1])];
    /** @type {(tab: Tab, type: string) => Promise<void>} */
    async function gets(tab, type) {
      const read = async () => ({ videos: await tab.stats("inbound-rtp", "video"), voices: await tab.stats("inbound-rtp", "audio"), codecs: await tab.stats("codec") });
      const ssrcs = [...(await tutor.stats("outbound-rtp", "video")), ...(await tutor.stats("outbound-rtp", "audio"))].map(({ ssrc }) => ssrc);
      /** @param {Record<string, any>[]} voices */
      const decoded = (voices) => voices.reduce((sum, one) => sum + (ssrcs.includes(one.ssrc) ? one.totalSamplesReceived - one.concealedSamples : 0), 0);
      const before = await until(`a camera in ${type}`, read, ({ videos, codecs }) =>
        videos.some(({ ssrc, codecId }) => ssrcs.includes(ssrc) && codecs.some(({ id, mimeType }) => id === codecId && mimeType === type)));
      await until("a second of the voice", read, ({ voices }) => decoded(voices) > decoded(before.voices) + 48_000);
      await sees(tab, CAMERA);
    }
    await sees(student, CAMERA);
    await gets(student, "video/AV1");
    const plain = await enter(chrome, members[2], "");
    await Promise.all([gets(student, "video/VP8"), gets(plain, "video/VP8")]);
    await closeWithoutErrors([tutor, student, plain]);
  });

  await t.test("a small view plays a camera's second encoding, and a picture stays until the next one comes", async () => {
    const { members } = await cluster.room({}, {});
    const [viewer, sender] = [await enter(chrome, members[0]), await enter(chrome, members[1], "microphone,camera,screen,camera")];
    await sees(viewer, CAMERA);
    await call(viewer, "view", "camera", "large");
    await until("the large encoding", () => viewer.page.evaluate(() => document.querySelector("video")?.videoHeight ?? 0), (lines) => lines > 180);
    const [large] = await receives(viewer, "video", 1);
    await call(viewer, "view", "camera", "small");
    await until("the other encoding", () => receives(viewer, "video", 1), ([ssrc]) => ssrc !== large);
    await sees(viewer, CAMERA);
    await call(sender, "stall");
    const last = { sending: "camera", video: "still", tracks: "" };
    await sees(viewer, last);
    await call(viewer, "view", "camera", "large");
    assert.deepEqual(await call(viewer, "sees"), last);
    await closeWithoutErrors([viewer, sender]);
  });

  const link = { name: "clean" };
  const { id, members } = await cluster.room({ link }, { link });
  const tabs = [await enter(chrome, members[0]), await enter(fox, members[1])];
  /** @type {<T>(step: (tab: Tab) => Promise<T>) => Promise<T[]>} */
  const both = (step) => Promise.all(tabs.map(step));

  await t.test("a camera behind a screen is fetched only for a page that asks, and the two share one cap", async () => {
    await both((tab) => Promise.all([sees(tab, CAMERA), tab.isWarm()]));
    const { url } = await cluster.node(id, "standby");
    for (const member of members) await member.stall(url); // so the standby's roster never tells of the screens
    await both((tab) => call(tab, "share", true));
    await both((tab) => Promise.all([sees(tab, CAMERA_BEHIND), receives(tab, "video", 1)]));
    await both((tab) => call(tab, "view", "camera", "small"));
    await both((tab) => sees(tab, BOTH));
    const caps = (/** @type {Tab} */ tab) => tab.page.evaluate(() => /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections"))
      .flatMap((connection) => connection.getSenders()).filter(({ track }) => track?.kind === "video")
      .flatMap((sender) => sender.getParameters().encodings).flatMap(({ active, maxBitrate }) => (active ? maxBitrate : [])).join());
    await both((tab) => until("the caps of a screen and a small camera", () => caps(tab), (caps) => caps === "1400000,100000"));
    await both((tab) => call(tab, "view", "camera", "large"));
    await both((tab) => until("the caps of a large camera and a screen", () => caps(tab), (caps) => caps === "300000,1200000"));
  });

  await t.test("off stops a track's bytes and empties its element, and on brings it back, with no offer", async () => {
    const offers = await both((tab) => call(tab, "offers"));
    await both(async (tab) => {
      await Promise.all([call(tab, "view", "screen", "off"), call(tab, "view", "microphone", "off")]);
      await Promise.all([receives(tab, "video", 1), receives(tab, "audio", 0), sees(tab, { ...BOTH, video: "nothing", tracks: "camera" })]);
      assert.equal(await call(tab, "hears"), false);
      await Promise.all([call(tab, "view", "screen", "large"), call(tab, "view", "microphone", "auto")]);
      await Promise.all([sees(tab, BOTH), tab.plays(1)]);
      await assert.rejects(call(tab, "view", "camera", /** @type {Size} */ ("huge")), /off, small, large or auto/);
    });
    assert.deepEqual(await both((tab) => call(tab, "offers")), offers);
  });

  await t.test("camera and screen both move after a takeover with no signalling", async () => {
    const owner = await cluster.node(id, "owner");
    process.kill(owner.pid, "SIGKILL");
    await both((tab) => until("the next relay", () => call(tab, "relay"), (relay) => relay && relay !== owner.id));
    await both((tab) => sees(tab, BOTH));
  });

  await closeWithoutErrors(tabs);
});
