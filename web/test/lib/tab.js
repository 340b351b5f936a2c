import { until } from "./support.js";

/** @import { Browser, Page } from "puppeteer-core" */
/** @import { Member } from "./cluster.js" */
/** @typedef {Record<string, any>} Stats */

/** Runs before a page's own code, so that tests can read its connections and media elements. */
function recordConnections() {
  const connections = Object.assign(window, { connections: /** @type {RTCPeerConnection[]} */ ([]) }).connections;
  const elements = Object.assign(window, { elements: new Set() }).elements;
  const { play } = HTMLMediaElement.prototype;
  HTMLMediaElement.prototype.play = function () {
    elements.add(this);
    return play.call(this);
  };
  // A kept connection's video is played from a clone.
  const originals = Object.assign(window, { originals: new WeakMap() }).originals;
  const { clone } = MediaStreamTrack.prototype;
  MediaStreamTrack.prototype.clone = function () {
    const copy = clone.call(this);
    originals.set(copy, originals.get(this) ?? this);
    return copy;
  };
  window.RTCPeerConnection = class extends RTCPeerConnection {
    /** @type {Set<() => void>} */
    #readers = new Set();

    /** @param {RTCConfiguration} [config] */
    constructor(config) {
      super(config);
      // A path test has no configuration and carries no lesson. The SDK makes one whenever a join takes over 100 ms.
      if (config) connections.push(this);
    }

    /** Firefox never settles a `getStats` that `close` overtakes. The page's own calls must still meet that. */
    statsWhileOpen() {
      return new Promise((resolve) => {
        const none = () => resolve([]);
        if (this.signalingState === "closed") return none();
        this.#readers.add(none);
        this.getStats().then((report) => resolve([...report.values()]), none).finally(() => this.#readers.delete(none));
      });
    }

    close() {
      super.close();
      for (const end of this.#readers) end();
    }
  };
}

/** Runs in a page. Counts the others' elements that present a picture, or play sound, within a second. */
async function playingElements() {
  /** @type {RTCPeerConnection[]} */
  const connections = Reflect.get(window, "connections");
  const open = connections.filter(({ signalingState }) => signalingState !== "closed");
  const received = open.flatMap((connection) => connection.getReceivers()).map(({ track }) => track);
  const playing = { audio: 0, video: 0 };
  await Promise.all([.../** @type {Set<HTMLMediaElement>} */ (Reflect.get(window, "elements"))].map(async (element) => {
    const [track] = /** @type {MediaStream | null} */ (element.srcObject)?.getTracks() ?? [];
    // A cover is a generated track or a canvas's, which in Firefox has no label.
    const isCover = track && ("writable" in track || "canvas" in track || track.label === "") && track.readyState === "live";
    const isClone = received.includes(Reflect.get(window, "originals").get(track)) && track.readyState === "live";
    if (!received.includes(track) && !isClone && !isCover) return;
    const isVideo = element instanceof HTMLVideoElement;
    if (isVideo && !element.isConnected) return; // Firefox's cover plays both encodings unseen
    const advanced = await new Promise((resolve) => {
      if (isVideo) element.requestVideoFrameCallback(() => resolve(true));
      else element.addEventListener("timeupdate", () => resolve(!element.paused), { once: true });
      setTimeout(resolve, 1000, false);
    });
    if (advanced) playing[isVideo ? "video" : "audio"]++;
  }));
  return playing;
}

/** A page in a window of its own, seen from outside. */
export class Tab {
  /** @type {string[]} uncaught exceptions */
  errors = [];

  /**
   * @param {Browser} browser
   * @param {string} url
   * @param {number} [cores] what the page is told, so that its camera's codec is the same on any machine. It is VP8 by default, which
   *   costs less. Set CORES=8 to see everything with AV1.
   * @param {(() => void)[]} [scripts] run before the page's own, at each load
   */
  static async open(browser, url, cores = Number(process.env.CORES ?? 2), scripts = []) {
    const context = await browser.createBrowserContext();
    const tab = new Tab(await context.newPage({ type: "window" }));
    for (const script of [recordConnections, ...scripts]) await tab.page.evaluateOnNewDocument(script);
    await tab.page.evaluateOnNewDocument((value) => void Object.defineProperty(navigator, "hardwareConcurrency", { value }), cores);
    await tab.page.goto(url);
    return tab;
  }

  /**
   * Opens the classroom with a member's token.
   * @param {Browser} browser
   * @param {string} origin
   * @param {Pick<Member, "token" | "urls">} member
   * @param {(() => void)[]} [scripts]
   */
  static lobby(browser, origin, { token, urls }, scripts) {
    return Tab.open(browser, `${origin}/#${new URLSearchParams([["token", token], ...urls.map((url) => ["url", url])])}`, undefined, scripts);
  }

  /**
   * Opens the classroom, and joins.
   * @param {Parameters<typeof Tab.lobby>} args
   */
  static async join(...args) {
    const tab = await Tab.lobby(...args);
    await tab.click("#join");
    return tab;
  }

  /** @param {Page} page */
  constructor(page) {
    this.page = page;
    page.on("pageerror", (error) => {
      // Firefox logs each WebSocket that fails or is cut, and each request to a dead node, as if it were an exception.
      if (!/connection to (the server at )?ws:|Cross-Origin Request Blocked.*\/(sdk\/index\.js|v1\/(ticket|hello|prepare))/.test(String(error))) this.errors.push(String(error));
    });
  }

  /** @param {string} selector */
  click(selector) {
    return this.page.click(selector);
  }

  /** @param {string | RegExp} text */
  shows(text) {
    const matches = (/** @type {string} */ seen) => (typeof text === "string" ? seen.includes(text) : text.test(seen));
    return until(`the text ${text}`, () => this.page.evaluate(() => document.body.innerText), matches);
  }

  /**
   * The browser's own statistics for each connection that the page has made. A closed one has none.
   * @returns {Promise<Stats[][]>}
   */
  statsByConnection() {
    return this.page.evaluate(() => {
      /** @type {{statsWhileOpen: () => Promise<Stats[]>}[]} */
      const connections = Reflect.get(window, "connections");
      return Promise.all(connections.map(async (one) => (await one.statsWhileOpen()).map((stats) => ({ ...stats }))));
    });
  }

  /**
   * The browser's own statistics, over the connections that are open.
   * @param {string} type
   * @param {"audio" | "video"} [kind]
   * @returns {Promise<Stats[]>}
   */
  async stats(type, kind) {
    return (await this.statsByConnection()).flat().filter((stats) => stats.type === type && stats.kind === kind && stats.packetsReceived !== 0);
  }

  /** The kinds of local candidate that packets have arrived by. Others may be gathered and never used. */
  async pathsUsed() {
    const used = (await this.stats("candidate-pair")).filter(({ bytesReceived }) => bytesReceived > 0);
    const candidates = (await this.stats("local-candidate")).filter(({ id }) => used.some((pair) => pair.localCandidateId === id));
    return new Set(candidates.map(({ candidateType, relayProtocol }) => `${candidateType} ${relayProtocol}`));
  }

  /** The state of every connection that the page has made for the lesson. */
  connections() {
    return this.page.evaluate(() => /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections")).map((c) => c.connectionState));
  }

  /**
   * Waits until the connections with the owner and its standbys are up.
   * @param {number} relays how many are alive
   */
  isWarm(relays = 3) {
    return until("warm standbys", () => this.connections(), (all) => all.filter((state) => state === "connected").length === relays);
  }

  /**
   * Waits until so many other people are both seen and heard, from now on.
   * @param {number} others
   */
  async plays(others) {
    /**
     * @param {"audio" | "video"} kind
     * @param {string} field
     * @param {number} enough
     */
    const advances = async (kind, field, enough) => {
      const before = new Map((await this.stats("inbound-rtp", kind)).map((stats) => [stats.ssrc, stats[field] ?? 0]));
      const gains = async () => (await this.stats("inbound-rtp", kind)).map((stats) => stats[field] - (before.get(stats.ssrc) ?? 0));
      await until(`${field} of ${others} ${kind} streams`, gains, (all) => all.filter((gain) => gain >= enough).length >= others);
    };
    await Promise.all([advances("video", "framesDecoded", 5), advances("audio", "packetsReceived", 25)]);
    await until("the elements to play", () => this.page.evaluate(playingElements), ({ audio, video }) => Math.min(audio, video) >= others);
  }

  /**
   * Starts to watch the others' video elements. The result waits until each has
   * presented a frame from another connection, and gives the time of the last.
   */
  async watchForNewPictures() {
    await this.page.evaluate(() => {
      const videos = /** @type {HTMLVideoElement[]} */ ([...document.querySelectorAll(".tile:not(.self) video")]);
      const back = Object.assign(window, { picturesBack: videos.map(() => 0) }).picturesBack;
      const isLeft = (/** @type {RTCPeerConnection} */ one) =>
        one.signalingState === "closed" || one.getReceivers().every(({ track }) => !track.enabled || track.readyState === "ended");
      // Only the connection in use has the devices. While it lasts, an element may change to its other encoding, or to a cover.
      const inUse = /** @type {RTCPeerConnection[]} */ (Reflect.get(window, "connections"))
        .find((one) => !isLeft(one) && one.getSenders().some(({ track }) => track));
      if (!inUse) throw new Error("this tab sends nothing");
      videos.forEach((video, i) => {
        video.requestVideoFrameCallback(function presented() {
          const track = /** @type {MediaStream | null} */ (video.srcObject)?.getTracks()[0];
          if (isLeft(inUse) && track?.readyState === "live" && track.enabled) back[i] = Date.now();
          else video.requestVideoFrameCallback(presented);
        });
      });
    });
    return async () => {
      const read = () => this.page.evaluate(() => /** @type {number[]} */ (Reflect.get(window, "picturesBack")));
      return Math.max(...(await until("the pictures to come back", read, (times) => times.length > 0 && times.every(Boolean))));
    };
  }

  close() {
    return this.page.browserContext().close();
  }
}
