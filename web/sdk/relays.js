import { Nodes } from "./nodes.js";
import { isHigher } from "./protocol.js";
import { Pulse } from "./pulse.js";
import { Session } from "./session.js";
import { Suspicion } from "./suspicion.js";

/** @import { Tracks } from "./connection.js" */
/** @import { Failure, LinkReport, MediaState, Message, Relay, Route, Welcome } from "./protocol.js" */

// The protocol's timings.
const TICK_MS = 50;
const SUSPECT_SILENCE_MS = 250;
const SUSPECT_UNREACHED_MS = 2000;
const OWNER_RETRIES = 2;
const SEARCH_EVERY_MS = 500;
/** When to ask another node for the route, if the new owner's word of a standby has not come. */
const ASK_AFTER_TAKEOVER_MS = [2500, 3500, 4500];

/** Shorter silences are ordinary on a mobile link, and not worth showing. */
const NOTICEABLE_SILENCE_MS = 600;
/** No takeover explains a silence this long: our own address has probably changed. */
const HOPELESS_SILENCE_MS = 4000;
/** Allows for two lost TCP segments. */
const DIAL_TIMEOUT_MS = 5000;

/**
 * @typedef {object} RelayHooks
 * @property {() => void} changed `owner`, `flowing` or the owner's people may differ
 * @property {(report: LinkReport) => void} quality
 * @property {(failure: Failure) => void} refused the stay is over
 */

/** Keeps a session with the room's owner and one with its standby, and follows the room when it moves. */
export class Relays {
  /** @type {Session | undefined} the session that we publish on and play from */
  owner;
  /** @type {string | undefined} our own member id */
  member;
  /** @type {unknown} why the latest session was lost */
  lastFailure;

  /** @type {Set<Session>} those still dialling too */
  #sessions = new Set();
  /** @type {Route | undefined} */
  #route;
  /** No relay has yet confirmed the route's epoch. */
  #guessed = false;
  /** @type {Pulse | undefined} */
  #pulse;
  /** @type {Suspicion | undefined} */
  #suspicion;
  /** @type {Tracks} */
  #tracks = { audio: null, video: null };
  /** @type {MediaState} */
  #state = {};
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #timer;
  #client = crypto.getRandomValues(new Uint32Array(3)).join("-").padEnd(8, "-");
  #began = Date.now();
  #ownerlessSince = 0;
  /** How many more times the owner is dialled afresh before it counts as unreachable. */
  #ownerRetries = 0;
  #dialledAt = -Infinity;
  /** @type {number[]} */
  #askAt = [];
  #pings = 0;
  #nodes;
  #token;
  #hooks;
  #forceTurn;
  #wantsTurn;

  /**
   * @param {{urls: string[], token: string, forceTurn: boolean}} options
   * @param {RelayHooks} hooks
   */
  constructor({ urls, token, forceTurn }, hooks) {
    this.#nodes = new Nodes(urls);
    this.#token = token;
    this.#hooks = hooks;
    this.#forceTurn = this.#wantsTurn = forceTurn;
  }

  /** Whether the owner's packets are arriving. */
  get flowing() {
    // Not the connection's state: on a lossy link Firefox calls it disconnected while media flows.
    return Boolean(this.#pulse?.beating && this.#pulse.silentMs < NOTICEABLE_SILENCE_MS);
  }

  start() {
    this.#ownerlessSince = performance.now();
    this.#search(this.#ownerlessSince);
    this.#timer = setInterval(() => this.#tick(), TICK_MS);
  }

  /**
   * @param {Tracks} tracks
   * @param {MediaState} state
   */
  publish(tracks, state) {
    this.#tracks = tracks;
    this.#state = state;
    this.owner?.publish(tracks);
    for (const session of this.#sessions) if (session.relay) session.send({ type: "state", state });
  }

  leave() {
    clearInterval(this.#timer);
    this.#timer = undefined;
    this.owner?.connection?.close(); // `leave` promises that we have stopped publishing
    for (const session of this.#sessions) {
      session.send({ type: "leave" });
      this.#drop(session);
    }
  }

  #tick() {
    const now = performance.now();
    this.#dropStuck(now);
    this.#retryOwner(now);
    this.#watchOwner(now);
    this.#reconcile();
  }

  /** Makes the sessions match the route. */
  #reconcile() {
    if (this.#timer === undefined) return;
    const now = performance.now();
    const named = [this.#route?.owner, this.#route?.standby].filter((relay) => relay !== undefined);
    for (const session of this.#sessions) {
      if (session.relay && !named.some(({ id }) => id === session.relay)) this.#drop(session);
    }
    if (!this.owner) this.#switchTo(this.#sessionWith(this.#route?.owner));
    for (const relay of named) {
      const wanted = this.#nodes.learn(relay.url);
      if (!this.#sessionWith(relay)) this.#dial(now, (url) => url === wanted);
    }
    this.#search(now);
    this.#hooks.changed();
  }

  /** @param {Session | undefined} session */
  #switchTo(session) {
    if (!session?.connection) return;
    this.owner = session;
    this.#pulse = new Pulse(session.connection);
    this.#suspicion = undefined;
    session.publish(this.#tracks);
    session.send({ type: "switched", epoch: this.#route?.epoch });
  }

  /**
   * The cold path: asks any other node where the room is.
   * @param {number} now
   */
  #search(now) {
    const alone = ![...this.#sessions].some((session) => session.relay);
    const forsaken = this.#suspicion && (!this.#sessionWith(this.#route?.standby) || this.#suspicion.standbySilent(now));
    if (now >= this.#askAt[0]) {
      this.#askAt.shift();
      if (!this.#route?.standby) this.#dial(now, () => true);
    }
    if (!alone && !forsaken) return;
    if (this.#sessions.size === 0 || now - this.#dialledAt >= SEARCH_EVERY_MS) this.#dial(now, () => true);
  }

  /**
   * Browsers queue handshakes to one host, so a node is never dialled twice at once.
   * @param {number} now
   * @param {(url: string) => boolean} suits
   */
  #dial(now, suits) {
    const busy = [...this.#sessions].map((session) => session.url);
    const url = this.#nodes.take(now, (url) => suits(url) && !busy.includes(url));
    if (!url) return;
    this.#dialledAt = now;
    const query = new URLSearchParams({
      client: this.#client,
      age: String(Math.max(0, Date.now() - this.#began)),
      presets: "1",
    });
    const session = new Session(url, { token: this.#token, query }, {
      configure: (welcome) => this.#configure(welcome),
      message: (from, message) => this.#receive(from, message),
      changed: (from) => {
        if (from.connected) this.#nodes.succeeded(from.url);
        this.#hooks.changed();
      },
      lost: (from, cause) => {
        this.#fail(from, cause);
        this.#reconcile();
      },
    });
    this.#sessions.add(session);
  }

  /**
   * TURN waits until UDP has failed once, or each client would hold TCP connections that it never uses.
   * @param {Welcome} welcome
   * @returns {RTCConfiguration}
   */
  #configure(welcome) {
    if (!this.#wantsTurn) return {};
    return { iceServers: welcome.ice_servers ?? [], iceTransportPolicy: this.#forceTurn ? "relay" : "all" };
  }

  /**
   * @param {Session} session
   * @param {Message} message
   */
  #receive(session, message) {
    switch (message.type) {
      case "route":
        this.#follow(message.route);
        break;
      case "welcome":
        this.member = message.member;
        for (const other of this.#sessions) if (other !== session && other.relay === message.relay) this.#drop(other);
        session.send({ type: "state", state: this.#state });
        if (!this.owner) this.#giveOwnerAFreshStart(session);
        break;
      case "isolated":
        if (!this.#sessionWith(this.#route?.standby)) this.#dial(performance.now(), () => true);
        break;
      case "token":
        this.#token = message.token;
        break;
      case "pong":
        this.#suspicion?.ponged(message.id, performance.now());
        break;
      case "quality":
        if (session === this.owner) this.#hooks.quality(message.quality);
        break;
      case "error": {
        const spared = message.error.code === "bad_token" && this.owner && this.owner !== session;
        if (message.error.final && !spared) this.#hooks.refused(message.error);
        break;
      }
    }
    this.#reconcile();
  }

  /**
   * The standby's welcome may mark the end of our own outage. Earlier tries at
   * the owner then prove nothing, and sit in TCP's back-off.
   * @param {Session} welcomed
   */
  #giveOwnerAFreshStart(welcomed) {
    if (!this.#route || welcomed.relay === this.#route.owner.id) return;
    this.#ownerRetries = OWNER_RETRIES;
    this.#redialOwner(performance.now(), this.#route.owner);
  }

  /**
   * On a lossy link, one connection in TCP's back-off says nothing against the relay.
   * @param {number} now
   */
  #retryOwner(now) {
    const standby = this.#sessionWith(this.#route?.standby);
    if (!this.#route || !standby || this.owner || this.#ownerRetries === 0) return;
    if (now - this.#ownerlessSince < Math.max(SUSPECT_UNREACHED_MS, 2 * standby.openedInMs)) return;
    this.#ownerRetries--;
    this.#redialOwner(now, this.#route.owner);
  }

  /**
   * @param {number} now
   * @param {Relay} owner
   */
  #redialOwner(now, owner) {
    const url = this.#nodes.learn(owner.url);
    this.#ownerlessSince = now;
    this.#nodes.hurry(url);
    for (const session of this.#sessions) {
      if (session.url === url && !session.relay && now - session.since >= SEARCH_EVERY_MS) this.#drop(session);
    }
  }

  /** @param {Route} route */
  #follow(route) {
    if (route.epoch >= (this.#route?.epoch ?? 0)) this.#guessed = false;
    if (!isHigher(route, this.#route)) return;
    if (route.epoch !== this.#route?.epoch) {
      if (this.owner) this.#drop(this.owner);
      this.#suspicion = undefined;
      this.#ownerlessSince = performance.now();
      if (this.#route) this.#askAt = ASK_AFTER_TAKEOVER_MS.map((wait) => this.#ownerlessSince + wait);
      this.#nodes.hurry(this.#nodes.learn(route.owner.url));
    }
    this.#route = route;
  }

  /** @param {number} now */
  #watchOwner(now) {
    if (this.owner?.wasConnected) this.#pulse?.read(now);
    const standby = this.#sessionWith(this.#route?.standby);
    const suspect = this.owner
      ? standby?.unheard || (this.#pulse?.silentMs ?? 0) >= SUSPECT_SILENCE_MS
      : this.#route && !(standby && this.#ownerRetries > 0) && now - this.#ownerlessSince >= SUSPECT_UNREACHED_MS;
    this.#suspicion = suspect ? (this.#suspicion ?? new Suspicion(now)) : undefined;

    if (!this.#suspicion || !standby) return;
    this.#suspicion.pinged(++this.#pings, now);
    standby.send({ type: "ping", id: this.#pings });
    if (this.#suspicion.proven) standby.send({ type: "complain", epoch: this.#route?.epoch, id: this.#suspicion.lastPong });
    this.#noticeTakeover(standby);
  }

  /**
   * A standby that has taken over shows it by UDP, while its route may be stuck in TCP.
   * @param {Session} standby
   */
  async #noticeTakeover(standby) {
    const route = this.#route;
    const active = await standby.connection?.isActive().catch(() => false);
    if (!active || route !== this.#route || !route?.standby || !this.#sessions.has(standby)) return;
    this.#follow({ epoch: route.epoch + 1, owner: route.standby });
    this.#guessed = true;
    this.#reconcile();
  }

  /** @param {number} now */
  #dropStuck(now) {
    if (this.owner && (this.#pulse?.silentMs ?? 0) >= HOPELESS_SILENCE_MS) {
      const standby = this.#sessionWith(this.#route?.standby);
      if (standby && this.#suspicion?.standbySilent(now)) this.#drop(standby);
      this.#fail(this.owner, "the relay fell silent");
    }
    for (const session of this.#sessions) {
      const patience = session.relay ? this.#nodes.patience(session.url) : DIAL_TIMEOUT_MS;
      if (session.wasConnected || now - session.since < patience) continue;
      if (session.connection?.pathless) this.#wantsTurn = true;
      this.#fail(session, `timed out connecting to ${session.url}`);
    }
  }

  /** @param {Relay | undefined} relay */
  #sessionWith(relay) {
    return relay && [...this.#sessions].find((session) => session.relay === relay.id);
  }

  /**
   * @param {Session} session
   * @param {unknown} cause
   */
  #fail(session, cause) {
    this.lastFailure = cause;
    this.#nodes.failed(session.url, performance.now());
    this.#drop(session);
  }

  /** @param {Session} session */
  #drop(session) {
    session.close();
    this.#sessions.delete(session);
    if (session !== this.owner) return;
    this.owner = this.#pulse = undefined;
    this.#ownerRetries = session.wasConnected ? 0 : OWNER_RETRIES; // an interrupted lesson has no time for them
    if (this.#guessed && this.#route) this.#route = { ...this.#route, epoch: this.#route.epoch - 1 };
    this.#guessed = false;
    this.#ownerlessSince = performance.now();
  }
}
