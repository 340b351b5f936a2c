// Decides which sockets and media connections a client keeps, and which connection it uses.
// It is pure: events and the time go in, and actions come out.
//
// internal/client/failover is the same machine in Go. It explains each event and action, and both run the scripts in its testdata.

/** @import { Relay } from "../protocol.js" */
/** @typedef {{epoch: number, revision: number, owner: Relay, standbys: Relay[]}} Route */

/**
 * A socket is named by its URL, and a connection by its relay.
 * @typedef {{kind: "route", url: string, route: Route}
 *   | {kind: "welcome", url: string, relay: string, connection: string}
 *   | {kind: "error", url: string, code: string, final: boolean}
 *   | {kind: "isolated" | "spoke" | "disconnected", url: string}} SocketEvent
 * @typedef {{kind: "up" | "failed" | "media" | "announced" | "heard" | "quiet", relay: string, epoch?: number}} ConnectionEvent
 * @typedef {SocketEvent | ConnectionEvent | {kind: "offer", relay: string, connection: string} | {kind: "tick"}} Event
 */
/** @typedef {"stalled" | "silent"} Reason */
/**
 * @typedef {{kind: "dial", url: string, connection: string, unreached: string}
 *   | {kind: "hangup", url: string, reason?: Reason}
 *   | {kind: "open", relay: string, connection: string}
 *   | {kind: "close", relay: string, reason?: Reason}
 *   | {kind: "keep", relay: string}
 *   | {kind: "use", relay: string, epoch: number}
 *   | {kind: "switched", url: string, epoch: number}
 *   | {kind: "reopen", url: string, relay: string}
 *   | {kind: "searching", url: string}
 *   | {kind: "flowing" | "interrupted" | "end"}} Action
 */

/** @typedef {{url: string, failures: number, due: number}} Node a URL that may be dialled */
/**
 * @typedef {object} Socket
 * @property {string} url
 * @property {string} relay from its welcome
 * @property {number} epoch of the last route that it brought
 * @property {number} switched the last epoch that it has reported
 * @property {boolean} answered
 * @property {boolean} searching it has reported the present search
 * @property {number} dialledAt
 * @property {number} spokeAt
 */
/**
 * @typedef {object} Connection
 * @property {string} relay
 * @property {string} url
 * @property {string} id
 * @property {boolean} up
 * @property {number} upBy
 * @property {boolean} used
 * @property {number} heardAt
 * @property {number} silence
 * @property {boolean} kept
 * @property {number} keptUntil
 * @property {number} announced the last epoch that it has brought since it was kept
 * @property {number} strays moments in which it has brought packets since it was kept
 * @property {number} strayedAt
 * @property {number} near an epoch that is a little below any which it can announce
 */
/**
 * What outlasts the connections with one relay.
 * @typedef {object} History
 * @property {number} failures connections in a row that did not come up
 * @property {string} closed the id of the last one closed
 * @property {number} reopenAt
 * @property {boolean} expected until then, an offer should come unasked
 * @property {boolean} abandoned the relay may keep its end of the last one closed, and so offer nothing unasked
 */

/** A hidden tab's tick. A longer gap is the client's own freeze, and counts against nobody. */
const LONGEST_STEP_MS = 1000;
/** Longer than the gaps that are ordinary on a mobile link. */
const NOTICEABLE_SILENCE_MS = 600;
/** More than any takeover explains: the client's address has probably changed. */
const HOPELESS_SILENCE_MS = 4000;
/** Past this, the offer or the answer is probably deep in TCP's back-off, and a new socket is quicker. */
const OWNER_SETUP_MS = 2000;
/** Nobody waits for a standby's connection, so it gets longer. */
const STANDBY_SETUP_MS = 5000;
/** Both double with each failure in a row, in case the relay is only busy. */
const LONGEST_SETUP_MS = 16_000;
/** Spans an election in the store, or two lost TCP segments. */
const WELCOME_WITHIN_MS = 5000;
/** For the owner, whom the client is waiting for: a new dial beats TCP's back-off. */
const QUICK_TRY_MS = 2000;
/** Spans two of the owner's quality messages. */
const OWNER_SPEAKS_WITHIN_MS = 5000;
/** Spans two of the routes that keep a standby's socket open. */
const STANDBY_SPEAKS_WITHIN_MS = 60_000;
/** The pause between dials to one node doubles between these, with each failure in a row. */
const [FIRST_PAUSE_MS, LONGEST_PAUSE_MS] = [250, 2000];
/** Half of what TCP would wait for a lost SYN. */
const SEARCH_EVERY_MS = 500;
// A token names so many relays, and then a last resort, which is usually a member of the store. A crowd's dials would take that
// one's time just when the store is slow. So once a node has answered `unavailable`, it gets one turn in so many.
const [TOKEN_RELAYS, LAST_RESORT_EVERY] = [4, 32];
/** How long a relay that has a socket gets to announce a takeover. */
const TAKEOVER_WITHIN_MS = 1000;
/** So many tries at the owner rule out bad luck: with 15% loss, a few dials in a thousand stall for seconds. */
const ENOUGH_TRIES = 3;
/** Outlasts the time for which a relay keeps its end of a connection. */
const KEEP_FOR_MS = 15_000;
/** A kept connection may bring packets in so many moments, so far apart or more. */
const [MOST_STRAYS, STRAY_MOMENT_MS] = [5, 50];
/** The modulus of an announced epoch. */
export const EPOCH_CYCLE = 10_000;

/** @type {Relay} */
const NOBODY = { id: "", url: "" };
/** @type {Route} */
const NO_ROUTE = { epoch: 0, revision: 0, owner: NOBODY, standbys: [] };
/** The case against an owner whose socket does not open. A try is fair if another node answered meanwhile. */
const noTries = () => ({ failed: 0, fair: 0, othersAnswered: false });

/** One stay in a lesson. It dials at its first tick. */
export class Failover {
  /** @type {Action[]} */
  #actions = [];
  #keeps = false;
  #ended = false;
  #flowing = false;
  /** Leaves out the client's freezes. Every other time is on this clock. */
  #now = 0;
  #lastStep;
  #random;

  /** The highest that a relay has sent. */
  #told = NO_ROUTE;
  /** The one in force. */
  #route = NO_ROUTE;
  /** The route comes from a standby's media, and no relay has confirmed it. */
  #assumed = false;
  /** The highest that has come by UDP. */
  #announcedEpoch = 0;
  /** The epoch whose owner last said that it cannot reach the store, and when. */
  #isolated = { epoch: 0, at: 0 };

  /** @type {Node[]} in the order in which a search tries them */
  #nodes = [];
  // These two lists are replaced and never changed, so a loop over one may close what it visits.
  /** @type {Socket[]} */
  #sockets = [];
  /** @type {Connection[]} */
  #connections = [];
  /** @type {Map<string, History>} by relay */
  #histories = new Map();

  /** When the owner last changed, or lost a socket or a connection. */
  #ownerlessSince = 0;
  #nextSearch = 0;
  /** `unavailable`s since the last welcome. */
  #busyAnswers = 0;
  #lastResort;
  /** Searches that have passed it over. */
  #passed = 0;
  #wasLost = false;
  #tries = noTries();
  /** From a dial to its answer, which shows how slow the link is. */
  #othersTook = 0;

  /**
   * @param {number} now
   * @param {string[]} urls
   * @param {() => number} random gives numbers from 0 up to 1
   */
  constructor(now, urls, random) {
    this.#lastStep = now;
    this.#random = random;
    for (const url of urls) this.#node(url);
    this.#lastResort = this.#nodes.length > TOKEN_RELAYS ? this.#nodes.at(-1)?.url : undefined;
  }

  /** For a client that reports `announced`, and can `keep`. */
  keepConnections() {
    this.#keeps = true;
  }

  /**
   * Takes an event, and returns what to do about it. Do all of that before the next step.
   * @param {number} now
   * @param {Event} event
   * @returns {Action[]}
   */
  step(now, event) {
    if (this.#ended) return [];
    this.#now += Math.min(Math.max(0, now - this.#lastStep), LONGEST_STEP_MS);
    this.#lastStep = Math.max(this.#lastStep, now);
    this.#actions = [];
    if ("url" in event) {
      this.#onSocket(event);
    } else if (event.kind === "offer") {
      this.#offered(event.relay, event.connection);
    } else if (event.kind === "tick") {
      // Only a tick gives up: after a freeze, the next event in the queue may be the one awaited.
      this.#expireConnections();
      this.#expireKept();
      this.#expireSockets();
    } else {
      this.#onConnection(event);
    }
    if (this.#ended) return this.#actions;
    this.#useOwner();
    this.#arrangeSockets();
    this.#tellOwner();
    this.#showFlow();
    return this.#actions;
  }

  /** The route's epoch while its owner cannot reach the store, or zero. A client that leaves meanwhile names it, and tells only the owner. */
  get isolatedEpoch() {
    const { epoch, at } = this.#isolated;
    return epoch === this.#route.epoch && this.#now - at < QUICK_TRY_MS ? epoch : 0;
  }

  get ownerURL() {
    return this.#owner.url;
  }

  /** The highest route that a relay has sent, as each dial names it. */
  get seen() {
    return this.#told === NO_ROUTE ? "" : `${this.#told.epoch}.${this.#told.revision}`;
  }

  get #owner() {
    return this.#route.owner;
  }

  get #firstStandby() {
    return this.#route.standbys[0] ?? NOBODY;
  }

  /** @param {Action} action */
  #do(action) {
    this.#actions.push(action);
  }

  #useOwner() {
    const connection = this.#connectionWith(this.#owner.id);
    if (!connection || connection.used || !this.#mayUse(connection)) return;
    connection.used = true;
    connection.kept = false;
    connection.heardAt = this.#now;
    connection.upBy = Math.min(connection.upBy, this.#now + this.#setupTime(connection.relay));
    this.#do({ kind: "use", relay: connection.relay, epoch: this.#route.epoch });
  }

  #tellOwner() {
    const socket = this.#socketWith(this.#owner.id);
    if (!socket || this.#assumed) return;
    if (socket.switched !== this.#route.epoch) {
      socket.switched = this.#route.epoch;
      this.#do({ kind: "switched", url: socket.url, epoch: this.#route.epoch });
    }
    for (const { id } of this.#route.standbys) {
      const history = this.#history(id);
      if (this.#connectionWith(id) || this.#now < history.reopenAt) continue;
      Object.assign(history, { reopenAt: this.#now + STANDBY_SETUP_MS, expected: false });
      this.#do({ kind: "reopen", url: socket.url, relay: id });
    }
  }

  #ownerWorks() {
    const connection = this.#connectionWith(this.#owner.id);
    return Boolean(connection?.used && connection.up && connection.silence < NOTICEABLE_SILENCE_MS);
  }

  #showFlow() {
    if (this.#flowing === this.#ownerWorks()) return;
    this.#flowing = !this.#flowing;
    this.#do({ kind: this.#flowing ? "flowing" : "interrupted" });
  }

  // Routes

  /**
   * Follows a relay's route, if it is the highest so far.
   * @param {Route} route
   */
  #routed(route) {
    if (!isAfter(route, this.#told) || route.epoch < this.#announcedEpoch) return;
    this.#told = route;
    const confirms = this.#assumed && route.owner.id === this.#owner.id;
    if (confirms) this.#route = { ...this.#route, epoch: route.epoch }; // only the guess was different, so nothing has moved
    if (confirms || isAfter(route, this.#route)) {
      this.#assumed = false;
      this.#follow(route);
    }
  }

  /**
   * Takes a standby's media as word that it owns the room. That word comes by UDP, so no stall of TCP can hold it up.
   * @param {Connection} connection
   */
  #tookOver(connection) {
    // Each standby ahead of it may have had an epoch, and a late word of that must not win.
    const place = placeOf(this.#told.standbys, connection.relay);
    const epoch = this.#told.epoch + place + 1;
    // Its turn as the owner may be over already, unless it announces another.
    if (epoch <= Math.max(this.#route.epoch, this.#announcedEpoch)) this.#retire(connection);
    else this.#assume(epoch, this.#told.standbys[place]);
  }

  /**
   * @param {number} epoch
   * @param {Relay} owner
   */
  #assume(epoch, owner) {
    this.#assumed = true;
    this.#follow({ epoch, revision: 0, owner, standbys: this.#route.standbys.filter(({ id }) => id !== owner.id) });
  }

  /**
   * Puts a route in force, and retires what it has no place for.
   * @param {Route} route
   */
  #follow(route) {
    const old = this.#route;
    this.#route = route;
    const moved = route.epoch !== old.epoch || route.owner.id !== old.owner.id;
    for (const connection of this.#connections) {
      if ((moved && connection.used) || !this.#names(connection.relay)) this.#retire(connection);
    }
    for (const { id, url } of [...route.standbys].reverse()) {
      if (placeOf(old.standbys, id) < 0) this.#expectOffer(id);
      const node = this.#node(url);
      this.#nodes = [node, ...without(this.#nodes, node)];
    }
    if (!moved) return;
    this.#ownerlessSince = this.#now;
    this.#tries = noTries();
    Object.assign(this.#node(route.owner.url), { failures: 0, due: 0 });
    const socket = this.#socketWith(route.owner.id);
    if (socket) socket.spokeAt = this.#now; // a standby had nothing to say
  }

  /** @param {string} relay */
  #names(relay) {
    return relay === this.#owner.id || placeOf(this.#route.standbys, relay) >= 0;
  }

  /**
   * The relay that the route has at a URL, or "".
   * @param {string} url
   */
  #relayAt(url) {
    return [this.#owner, ...this.#route.standbys].find((relay) => relay.url === url)?.id ?? "";
  }

  // Connections

  /** @param {string} relay */
  #history(relay) {
    const history = this.#histories.get(relay) ?? { failures: 0, closed: "", reopenAt: 0, expected: false, abandoned: false };
    this.#histories.set(relay, history);
    return history;
  }

  /** @param {string} relay */
  #connectionWith(relay) {
    return this.#connections.find((connection) => connection.relay === relay);
  }

  /** @param {ConnectionEvent} event */
  #onConnection({ kind, relay, epoch = 0 }) {
    const connection = this.#connectionWith(relay);
    if (!connection) return;
    switch (kind) {
      case "up":
        if (connection.up) break;
        Object.assign(connection, { up: true, heardAt: this.#now, silence: 0 });
        this.#history(relay).failures = 0;
        break;
      case "failed":
        this.#giveUp(connection);
        break;
      case "media":
        if (connection.kept) return this.#strayed(connection);
        if (connection.used) break;
        connection.up = true; // a browser may report that later
        this.#tookOver(connection);
        break;
      case "announced":
        this.#announced(connection, epoch);
        break;
      case "heard":
        Object.assign(connection, { heardAt: this.#now, silence: 0 });
        break;
      case "quiet":
        if (connection.up && connection.used) connection.silence = this.#now - connection.heardAt;
        break;
    }
  }

  /**
   * @param {string} relay
   * @param {string} id
   */
  #offered(relay, id) {
    const history = this.#history(relay);
    if (history.expected && this.#hasClosed(relay, id)) history.reopenAt = this.#now; // the standby will offer no other until it is asked
    const standby = this.#route.standbys.find((standby) => standby.id === relay);
    if (!standby || this.#has(relay, id) || this.#hasClosed(relay, id)) return;
    this.#open(relay, id);
    // An earlier dial does not name the connection. If it arrived after a takeover, it would replace it.
    const socket = this.#socketAt(standby.url);
    if (socket) this.#hangUp(socket);
  }

  /**
   * @param {string} relay
   * @param {string} id
   */
  #has(relay, id) {
    return this.#connectionWith(relay)?.id === id;
  }

  /**
   * Whether a relay speaks of a connection whose end it has not yet noticed.
   * @param {string} relay
   * @param {string} id
   */
  #hasClosed(relay, id) {
    return this.#history(relay).closed === id;
  }

  /**
   * @param {string} relay
   * @param {string} id
   */
  #open(relay, id) {
    const old = this.#connectionWith(relay);
    if (old) this.#close(old);
    const upBy = this.#now + this.#setupTime(relay);
    const { url } = this.#route.standbys[placeOf(this.#route.standbys, relay)] ?? this.#owner;
    const unkept = { kept: false, keptUntil: 0, announced: 0, strays: 0, strayedAt: 0, near: this.#told.epoch };
    this.#connections = [...this.#connections, { relay, url, id, up: false, upBy, used: false, heardAt: 0, silence: 0, ...unkept }];
    this.#history(relay).abandoned = false;
    this.#do({ kind: "open", relay, connection: id });
  }

  /** @param {string} relay */
  #setupTime(relay) {
    return doubled(relay === this.#owner.id ? OWNER_SETUP_MS : STANDBY_SETUP_MS, this.#history(relay).failures, LONGEST_SETUP_MS);
  }

  #expireConnections() {
    for (const connection of this.#connections) {
      if (!this.#connections.includes(connection)) continue; // it went with an assumed route
      if (!connection.up && this.#now >= connection.upBy) {
        this.#giveUp(connection, "stalled");
      } else if (connection.silence >= HOPELESS_SILENCE_MS) {
        this.#giveUp(connection, "silent");
        this.#hangUpWelcomed(); // a change of address kills sockets without a word
      }
    }
  }

  /**
   * Gives a standby time to offer a connection by itself.
   * @param {string} relay
   */
  #expectOffer(relay) {
    const history = this.#history(relay);
    Object.assign(history, { reopenAt: this.#now + (history.abandoned ? 0 : STANDBY_SETUP_MS), expected: true });
  }

  /**
   * Closes a connection that the client would have liked to keep.
   * @param {Connection} connection
   * @param {Reason} [reason]
   */
  #giveUp(connection, reason) {
    const history = this.#history(connection.relay);
    Object.assign(history, { reopenAt: this.#now + this.#pause(history.failures), expected: false });
    if (!connection.up) history.failures++;
    const socket = this.#socketWith(connection.relay);
    if (socket) this.#backOff(socket);
    this.#close(connection, reason);
    if (connection.used && this.#assumed) {
      this.#assumed = false;
      this.#follow(this.#told);
    }
  }

  /**
   * Closes a connection, and the socket that belongs to it.
   * @param {Connection} connection
   * @param {Reason} [reason]
   */
  #close(connection, reason) {
    this.#connections = without(this.#connections, connection);
    this.#history(connection.relay).closed = connection.id;
    this.#do({ kind: "close", relay: connection.relay, reason });
    this.#release(connection);
  }

  /** @param {Connection} connection one that is closed or kept */
  #release(connection) {
    const socket = this.#socketWith(connection.relay);
    if (socket) this.#hangUp(socket);
    if (connection.used) this.#ownerlessSince = this.#now;
  }

  // Kept connections

  /**
   * Keeps a connection if it could serve again, and else closes it.
   * @param {Connection} connection
   */
  #retire(connection) {
    if (connection.kept) return;
    if (!this.#keeps || !connection.up) return this.#close(connection);
    this.#do({ kind: "keep", relay: connection.relay });
    this.#release(connection);
    Object.assign(connection, { used: false, kept: true, keptUntil: this.#now + KEEP_FOR_MS, announced: 0, silence: 0, strays: 0 });
  }

  /**
   * Closes a kept connection whose relay goes on sending, as one does that has not heard of the move.
   * @param {Connection} connection
   */
  #strayed(connection) {
    if (connection.strays > 0 && this.#now - connection.strayedAt < STRAY_MOMENT_MS) return;
    connection.strayedAt = this.#now;
    if (++connection.strays <= MOST_STRAYS) return;
    Object.assign(this.#history(connection.relay), { abandoned: true, reopenAt: this.#now });
    this.#close(connection);
  }

  /**
   * Whether the owner's connection is known to serve the route in force. Only its own relay's word shows that of a kept one.
   * @param {Connection} connection
   */
  #mayUse({ kept, announced, relay }) {
    const { epoch } = this.#route;
    return !kept || (epoch >= this.#announcedEpoch && (announced === epoch || this.#socketWith(relay)?.epoch === epoch));
  }

  /**
   * Takes a relay's word, by UDP, that it owns an epoch.
   * @param {Connection} connection
   * @param {number} remainder
   */
  #announced(connection, remainder) {
    const ahead = (remainder + EPOCH_CYCLE - (connection.near % EPOCH_CYCLE)) % EPOCH_CYCLE;
    const epoch = connection.near + ahead;
    if (ahead > EPOCH_CYCLE / 2 || epoch < Math.max(this.#told.epoch, this.#announcedEpoch)) return;
    Object.assign(connection, { up: true, near: epoch, announced: epoch });
    if (epoch === this.#told.epoch || epoch === this.#announcedEpoch) return;
    if (connection.used) {
      [this.#announcedEpoch, this.#assumed, this.#route] = [epoch, true, { ...this.#route, epoch }]; // it replaces a guess
    } else if (epoch > this.#route.epoch) {
      this.#announcedEpoch = epoch;
      this.#assume(epoch, { id: connection.relay, url: connection.url });
    }
  }

  #expireKept() {
    for (const connection of this.#connections) {
      if (this.#names(connection.relay)) connection.keptUntil = this.#now + KEEP_FOR_MS;
      else if (this.#now >= connection.keptUntil) this.#close(connection);
    }
  }

  // Sockets

  /** @param {string} url */
  #socketAt(url) {
    return this.#sockets.find((socket) => socket.url === url);
  }

  /**
   * The socket that a relay has welcomed.
   * @param {string} relay
   */
  #socketWith(relay) {
    return this.#sockets.find((socket) => socket.relay === relay && relay !== "");
  }

  /** @param {SocketEvent} event */
  #onSocket(event) {
    const socket = this.#socketAt(event.url);
    if (!socket) return;
    if (event.kind === "disconnected") return this.#lose(socket);
    if (!socket.answered) this.#noteAnswer(socket);
    socket.answered = true;
    socket.spokeAt = this.#now;
    switch (event.kind) {
      case "route":
        socket.epoch = event.route.epoch;
        this.#routed(event.route);
        break;
      case "welcome":
        this.#welcomed(socket, event.relay, event.connection);
        break;
      case "error":
        this.#refused(socket, event.code, event.final);
        break;
      case "isolated":
        this.#isolated = { epoch: socket.epoch, at: this.#now };
        if (!this.#socketWith(this.#firstStandby.id)) this.#search();
        break;
    }
  }

  /**
   * @param {Socket} socket
   * @param {string} relay
   * @param {string} id
   */
  #welcomed(socket, relay, id) {
    // Only the present owner makes connections. A former one that has not heard would send media, as if it had taken over.
    const isOwner = relay === this.#owner.id && socket.epoch === this.#told.epoch;
    if (!this.#has(relay, id) && (!isOwner || this.#hasClosed(relay, id))) return this.#lose(socket);
    // A node may have several URLs, and it keeps only a client's latest socket.
    for (const other of this.#sockets) {
      const rival = !other.relay && (this.#relayAt(other.url) || this.#owner.id) === relay;
      if (other !== socket && (other.relay === relay || rival)) this.#hangUp(other);
    }
    if (!this.#has(relay, id)) {
      this.#open(relay, id);
      // Its first offer brings them.
      for (const standby of this.#route.standbys) this.#expectOffer(standby.id);
    }
    socket.relay = relay;
    this.#busyAnswers = 0;
    if (relay === this.#owner.id) this.#tries = noTries();
  }

  /**
   * @param {Socket} socket
   * @param {string} code
   * @param {boolean} final
   */
  #refused(socket, code, final) {
    // Another node may not know a new signing key yet, or may have read the room before it was placed. Neither must end a lesson.
    const relay = socket.relay || this.#relayAt(socket.url);
    const served = this.#socketWith(this.#owner.id) || this.#ownerWorks();
    if (final && (!["bad_token", "full"].includes(code) || !served || relay === this.#owner.id)) {
      this.#ended = true;
      return this.#do({ kind: "end" });
    }
    if (code === "unavailable") this.#busyAnswers++;
    // Before its welcome, a node that is merely busy says nothing about the connection.
    // Nor does `elsewhere` about a kept one: it may be from before the room named that relay again.
    const ends = socket.relay || (code === "elsewhere" && !this.#connectionWith(relay)?.kept);
    if (code === "elsewhere" && relay !== this.#owner.id) {
      Object.assign(this.#node(socket.url), { failures: 0, due: socket.dialledAt + SEARCH_EVERY_MS }); // it has done what it was asked
      this.#hangUp(socket);
    } else {
      this.#lose(socket);
    }
    const connection = this.#connectionWith(relay);
    if (connection && ends) this.#giveUp(connection);
  }

  #expireSockets() {
    for (const socket of this.#sockets) {
      if (!this.#sockets.includes(socket)) continue; // it went with an earlier one
      if (!socket.relay && this.#now - socket.dialledAt >= this.#welcomeTime(socket)) this.#lose(socket, "stalled");
      else if (this.#fellSilent(socket)) {
        this.#lose(socket, "silent");
        // What killed it, such as a NAT, has probably killed the standby's.
        if (socket.relay === this.#owner.id && !this.#awaitsRoute(socket)) this.#hangUpWelcomed();
      }
    }
  }

  /** @param {Socket} socket */
  #welcomeTime(socket) {
    if (socket.url !== this.#owner.url || this.#tries.failed >= ENOUGH_TRIES) return WELCOME_WITHIN_MS;
    return Math.min(Math.max(QUICK_TRY_MS, 2 * this.#othersTook), WELCOME_WITHIN_MS);
  }

  /**
   * Finds a socket that is dead or deep in TCP's back-off, if another can take its place.
   * @param {Socket} socket
   */
  #fellSilent(socket) {
    const connection = this.#connectionWith(socket.relay);
    if (!connection?.up) return false;
    if (connection.relay !== this.#owner.id) return this.#now - socket.spokeAt >= STANDBY_SPEAKS_WITHIN_MS;
    // A takeover's route is overdue sooner, and new standbys wait behind it.
    return this.#now - socket.spokeAt >= (this.#awaitsRoute(socket) ? QUICK_TRY_MS : OWNER_SPEAKS_WITHIN_MS);
  }

  /**
   * Whether the owner has yet to announce its takeover on a socket.
   * @param {Socket} socket
   */
  #awaitsRoute(socket) {
    return this.#assumed || socket.epoch < this.#route.epoch;
  }

  #hangUpWelcomed() {
    for (const socket of this.#sockets) if (socket.relay) this.#hangUp(socket);
  }

  /**
   * Closes a socket that the client would have liked to keep.
   * @param {Socket} socket
   * @param {Reason} [reason]
   */
  #lose(socket, reason) {
    this.#backOff(socket);
    this.#hangUp(socket, reason);
    if (socket.url === this.#owner.url && !socket.answered) this.#noteFailedTry();
  }

  /**
   * @param {Socket} socket
   * @param {Reason} [reason]
   */
  #hangUp(socket, reason) {
    this.#sockets = without(this.#sockets, socket);
    this.#do({ kind: "hangup", url: socket.url, reason });
    if (socket.relay && socket.relay === this.#owner.id) this.#ownerlessSince = this.#now;
  }

  /**
   * Keeps a socket with the owner, and one with the first standby: that brings a
   * takeover's route as an event, which no throttled timer delays.
   */
  #arrangeSockets() {
    const [owner, first] = [this.#owner, this.#firstStandby];
    if (owner.id && !this.#socketWith(owner.id)) this.#dial(owner.url);
    if (first.id && !this.#socketWith(first.id) && (this.#connectionWith(first.id)?.up || this.#unreached() || this.#shutOut())) this.#dial(first.url);
    const [lost, standby] = [this.#lost(), this.#socketWith(first.id)];
    // A standby that was down a moment ago may be all that is left.
    if (lost && !this.#wasLost) for (const { url } of this.#route.standbys) this.#node(url).due = 0;
    this.#wasLost = lost;
    // The second standby learns of a search by its dial. The first has a socket already.
    if (standby && standby.searching !== lost) {
      standby.searching = lost;
      if (lost) this.#do({ kind: "searching", url: standby.url });
    }
    if (lost || this.#shutOut()) return this.#search();
    for (const socket of this.#sockets) {
      if (socket.relay && socket.relay !== owner.id && socket.relay !== first.id) this.#hangUp(socket);
    }
  }

  // The search

  /** @param {string} url */
  #node(url) {
    let node = this.#nodes.find((node) => node.url === url);
    if (!node) this.#nodes.push((node = { url, failures: 0, due: 0 }));
    return node;
  }

  /**
   * It has jitter, so that a dead relay's thousands of clients do not come back in step.
   * @param {number} failures
   */
  #pause(failures) {
    return doubled(FIRST_PAUSE_MS, failures, LONGEST_PAUSE_MS) * (0.75 + this.#random() / 2);
  }

  /**
   * Counts the pause from the dial, so that a socket which lasted is dialled again at once.
   * @param {Socket} socket
   */
  #backOff(socket) {
    const node = this.#node(socket.url);
    if (socket.relay && this.#now - socket.dialledAt >= WELCOME_WITHIN_MS) node.failures = 0; // its end is news
    else node.due = socket.dialledAt + this.#pause(node.failures++);
  }

  /**
   * Does nothing if the node has a socket, or failed a moment ago.
   * @param {string} url
   */
  #dial(url) {
    const node = this.#node(url);
    if (this.#now < node.due || this.#socketAt(url)) return false;
    this.#nodes = [...without(this.#nodes, node), node];
    // An unknown URL may lead to the owner, and a dial without the id would replace the connection.
    const kept = this.#connections.find((connection) => connection.kept && connection.url === url);
    const connection = this.#connectionWith(this.#relayAt(url) || kept?.relay || this.#owner.id)?.id ?? "";
    this.#sockets = [...this.#sockets, { url, relay: "", epoch: 0, switched: 0, answered: false, searching: false, dialledAt: this.#now, spokeAt: 0 }];
    this.#do({ kind: "dial", url, connection, unreached: this.#unreached() && url !== this.#owner.url ? this.#owner.id : "" });
    return true;
  }

  /** Whether the room may be somewhere that the client does not know. */
  #lost() {
    if (!this.#owner.id || this.#route.epoch < this.#announcedEpoch) return true;
    const socket = this.#socketWith(this.#owner.id);
    const connection = this.#connectionWith(this.#owner.id);
    if (connection?.kept) return this.#now - this.#ownerlessSince >= SEARCH_EVERY_MS;
    if (!connection?.up) return !socket && this.#now - this.#ownerlessSince >= SEARCH_EVERY_MS;
    // A first standby that has no socket may have no connection either, as after its restart. It then needs a dial to take the room.
    const first = this.#firstStandby.id;
    return connection.silence >= (this.#socketWith(first) || (!first && socket) ? TAKEOVER_WITHIN_MS : SEARCH_EVERY_MS);
  }

  /** Asks the next of the other nodes for its route. */
  #search() {
    // The cluster is reachable and overloaded, so more dials would only keep it so. A failover is never slowed.
    const crowded = this.#busyAnswers >= ENOUGH_TRIES && this.#connections.length === 0;
    if (this.#now < this.#nextSearch && (crowded || this.#owner.id || this.#sockets.length > 0)) return;
    const spares = (/** @type {string} */ url) =>
      url === this.#lastResort && this.#busyAnswers > 0 && !this.#relayAt(url) && ++this.#passed % LAST_RESORT_EVERY !== 0;
    const dials = (/** @type {Node} */ { url }) => !spares(url) && url !== this.#owner.url && !this.#socketWith(this.#relayAt(url)) && this.#dial(url);
    if (this.#nodes.some(dials)) this.#nextSearch = this.#now + (crowded ? 1.5 * this.#pause(this.#busyAnswers - 1) : SEARCH_EVERY_MS);
  }

  /** @param {Socket} socket */
  #noteAnswer(socket) {
    if (socket.url === this.#owner.url) {
      this.#tries.fair = 0; // even a refusal shows that it can be reached
    } else {
      this.#tries.othersAnswered = true;
      this.#othersTook = this.#now - socket.dialledAt;
    }
  }

  #noteFailedTry() {
    this.#tries.failed++;
    if (this.#ownerWorks()) {
      this.#tries.fair = 0;
    } else {
      if (this.#tries.othersAnswered) this.#tries.fair++;
      // A socket that is already open proves nothing. The standby has to answer a new dial, as the owner must.
      const socket = this.#socketWith(this.#firstStandby.id);
      if (socket) this.#hangUp(socket);
    }
    this.#tries.othersAnswered = false;
  }

  /** Whether the owner's media flows while no socket could bring a route. */
  #shutOut() {
    return this.#tries.failed >= ENOUGH_TRIES && this.#ownerWorks() && !this.#socketWith(this.#firstStandby.id);
  }

  #unreached() {
    return this.#tries.fair >= ENOUGH_TRIES && !this.#ownerWorks();
  }
}

/**
 * @param {Route} route
 * @param {Route} old
 */
function isAfter(route, old) {
  return route.epoch === old.epoch ? route.revision > old.revision : route.epoch > old.epoch;
}

/**
 * @param {Relay[]} relays
 * @param {string} id
 */
function placeOf(relays, id) {
  return relays.findIndex((relay) => relay.id === id);
}

/**
 * @param {number} first
 * @param {number} failures
 * @param {number} most
 */
function doubled(first, failures, most) {
  return Math.min(first * 2 ** failures, most);
}

/**
 * @template T
 * @param {T[]} list
 * @param {T} item
 */
function without(list, item) {
  return list.filter((other) => other !== item);
}
