import { Answers } from "./answers.js";
import { MESSAGES } from "./channel.js";
import { Connection } from "./connection.js";
import { Demand } from "../devices/demand.js";
import { Diagnosis } from "./diagnosis.js";
import { Dials, JOIN_TIMEOUT_MS } from "./dials.js";
import { eventOf } from "./events.js";
import { Failover } from "./failover.js";
import { Messages } from "../messages/messages.js";
import { Network } from "./network.js";
import { Paths } from "./paths.js";
import { platform } from "../platform.js";
import { baseURL, SOURCES } from "../protocol.js";
import { NO_DEVICES, VIDEO_BPS, stateOf } from "../devices/publisher.js";
import { newClientID } from "./query.js";
import { Stalls, startTicker } from "./ticker.js";
import { Transport } from "./transport.js";
import { PROCESSES_TRACKS } from "../abilities.js";
import { worker } from "../worker.js";

/** @import { Action, Event } from "./failover/state.js" */
/** @import { Failure, LinkReport, Message, Offer, Relay, View } from "../protocol.js" */
/** @import { Preparation } from "./preparation.js" */
/** @import { Socket } from "./socket.js" */
/** @import { Devices } from "../devices/publisher.js" */

/** Browsers cache their statistics for 50 ms, and the owner sends something every 100 ms. */
const TICK_MS = 100;
/** A reading costs up to 2 ms of script. While the owner is heard, a takeover is unlikely, and the standbys get fewer. */
const READ_STANDBYS_EVERY_MS = 250;
/** While nobody sends media, a silence costs nothing, and a busy relay's signs of life are few. */
const IDLE_SILENCE_MS = 2000;

/**
 * @typedef {object} RelayHooks
 * @property {() => void} changed `owner`, `flowing` or the owner's people may differ
 * @property {(report: LinkReport) => void} quality
 * @property {(time?: string) => void} [time] a relay's time of day
 * @property {(microphones: RTCRtpReceiver[]) => Promise<object | undefined>} [playback] what the page has counted since the last call
 * @property {(token: string) => void} token
 * @property {(message: import("../messages/endpoint.js").LessonMessage) => void} message
 * @property {(failure: Omit<Failure, "at"> & {reason?: string, at?: string | Date}) => void} refused the stay is over
 */
/** @typedef {{error?: Failure, ice_servers?: RTCIceServer[]}} InHand the message, or the part of one, that caused an event */

/** Tells the failover machine what the sockets and connections do, and carries out what it decides. */
export class Relays {
  /** @type {Connection | undefined} the one that we publish on and play from */
  owner;
  /** @type {string | undefined} our own member id */
  member;
  #room = "";
  paths = new Paths();
  messages = new Messages((message) => this.#hooks.message(message), () => parseInt(this.#machine.seen) || 0);

  /** @type {Map<string, Socket>} by URL */
  #sockets = new Map();
  /** @type {Map<string, Connection>} by relay */
  #connections = new Map();
  #devices = NO_DEVICES;
  #cameraBps = VIDEO_BPS;
  #demand = new Demand();
  /** @type {View[]} */
  #views = [];
  #toldOfRecording = false;
  /** @type {number[] | undefined} */
  #denials;
  /** @type {{faults?: string[], measures?: boolean}} */
  #health = {};
  /** @type {(() => void) | undefined} */
  #stopTicker;
  #answers = new Answers({
    open: (part) => {
      this.#step({ kind: "offer", relay: part.relay, connection: part.connection }, part);
      return this.#connections.get(part.relay);
    },
    inUse: (socket) => this.#sockets.get(socket.url) === socket,
    answered: () => this.#hooks.changed(),
  });
  /** @type {Preparation | undefined} until the first connection is opened */
  #preparation;
  #stalls = new Stalls();
  #dials;
  #flowing = false;
  /** Media has flowed in this stay. */
  #joined = false;
  /** @type {Set<string>} standbys whose connections were given up with the owner's, and who do not know that */
  #givenUp = new Set();
  /** @type {Relay[]} those of the latest route to arrive */
  #routed = [];
  #standbysDue = 0;
  #machine;
  #hooks;
  #transport;
  #network = new Network();
  #diagnosis;
  /** @type {unknown} why the latest socket or connection was lost */
  #lastFailure;

  /**
   * @param {{urls: string[], token: string, forceTurn: boolean, preparation?: Preparation}} options
   * @param {RelayHooks} hooks
   */
  constructor({ urls, token, forceTurn, preparation }, hooks) {
    this.#machine = new Failover(performance.now(), [...(preparation?.connection ? [preparation.url] : []), ...urls.map(baseURL)], Math.random);
    this.#preparation = preparation;
    this.#dials = new Dials(preparation?.client ?? newClientID(), token);
    this.#hooks = hooks;
    this.messages.pace.onBusy = () => this.owner?.publish(this.#output);
    this.#transport = new Transport(forceTurn, () => this.#startOver(), () => this.#dials.token);
    this.#diagnosis = new Diagnosis(urls.map(baseURL));
  }

  /** Whether the owner's packets are arriving. */
  get flowing() {
    const { owner } = this;
    if (!owner?.beating) return false;
    const idle = () => owner.roster?.every(({ member, tracks = [] }) => member === this.member || !tracks.some(({ sending }) => sending));
    return this.#flowing || (this.#joined && owner.up && owner.silentMs < IDLE_SILENCE_MS && Boolean(idle()));
  }

  /** For calls of the HTTP API, once a relay has welcomed us. */
  get standing() {
    return this.#room ? { urls: this.#routed.map(({ url }) => url.replace(/^ws/, "http")), token: this.#dials.token, room: this.#room } : undefined;
  }

  /** Why the join has not succeeded. */
  get failure() {
    return this.#diagnosis.error(this.#lastFailure);
  }

  /** The time that a join gets on top of JOIN_TIMEOUT_MS. One that gave up in line would only start again at its end. */
  get excusedMs() {
    return this.#answeringMs + this.#dials.excusedMs;
  }

  /** How long this device's own work on offers has held up its connections. That says nothing of a relay or the way to it. */
  get #answeringMs() {
    return this.#answers.setupMs;
  }

  start() {
    // Any browser with either has the statistics that show an announced epoch. Firefox needs the worker to rest its microphone.
    this.#dials.keeps = !platform.native && (PROCESSES_TRACKS || Boolean(worker));
    if (this.#dials.keeps) this.#machine.keepConnections();
    this.#step({ kind: "tick" });
    this.#network.listen();
    this.#stopTicker = startTicker(() => this.#tick(), TICK_MS);
  }

  /**
   * @param {Devices} devices
   * @param {number} [cameraBps] the page's limit
   */
  publish(devices, cameraBps = VIDEO_BPS) {
    const switched = SOURCES.some((source) => !devices[source] !== !this.#devices[source]);
    this.#devices = devices;
    this.#cameraBps = cameraBps;
    this.#tell(); // first, since a relay forwards no track that it takes for off
    for (const connection of this.#connections.values()) connection.rest(devices);
    this.owner?.publish(this.#output);
    for (const socket of this.#sockets.values()) if (switched && this.#connections.has(socket.relay ?? "")) socket.confirm();
  }

  /**
   * @param {View[]} views
   * @param {{faults?: string[], measures?: boolean}} [health] for the lesson's report
   */
  view(views, health = {}) {
    [this.#views, this.#health] = [views, health];
    this.#tell();
  }

  /** @param {boolean} told whether the page knows that the lesson is recorded. Until then the recorder gets nothing of it. */
  confirmRecording(told) {
    this.#toldOfRecording = told;
    this.#tell();
  }

  /** @param {number[]} denials those for which the devices have been switched off. Until then the relays forward nothing of those. */
  confirmDenials(denials) {
    this.#denials = denials;
    this.#tell();
  }

  leave() {
    this.#stopTicker?.();
    this.#network.close();
    this.#transport.close();
    this.messages.close();
    for (const connection of this.#connections.values()) connection.stopMedia(); // `leave` promises that we have stopped publishing
    const { isolatedEpoch: epoch, ownerURL: url } = this.#machine;
    this.#dials.leave([...this.#sockets.values()], this.#routed, { epoch, url, relay: this.owner?.relay });
    for (const connection of this.#connections.values()) connection.close();
    this.#connections.clear();
    this.#sockets.clear();
    this.owner = undefined;
  }

  get #output() {
    const { sound, uplinkBps, heavyLoss } = this.paths;
    const cameraBps = Math.min(this.#cameraBps, this.messages.pace.cameraBps(performance.now()));
    return { devices: this.#devices, cameraBps, demand: this.#demand, sound, uplinkBps, heavyLoss, video: this.owner?.lesson?.video };
  }

  /** Brings every relay that has welcomed us up to date. */
  #tell() {
    for (const socket of this.#sockets.values()) {
      if (!this.#connections.has(socket.relay ?? "")) continue;
      socket.tell({ type: "state", state: { ...stateOf(this.#devices), told: this.#toldOfRecording || undefined, denials: this.#denials, ...this.#health } });
      socket.tell({ type: "view", views: this.#views });
    }
  }

  #tick() {
    const now = performance.now();
    this.#dials.tick();
    this.#stalls.tick(now - this.#answeringMs);
    const all = now >= this.#standbysDue;
    if (all) this.#standbysDue = now + READ_STANDBYS_EVERY_MS;
    for (const connection of this.#connections.values()) if (all || connection === this.owner || connection.straying) connection.read();
    for (const socket of this.#sockets.values()) socket.showWork(now);
    for (const { url, stalled } of [...this.#sockets.values()]) if (stalled) this.#step({ kind: "disconnected", url });
    this.#step({ kind: "tick" });
    this.#chooseTransport();
    this.#hooks.changed();
  }

  #chooseTransport() {
    const socket = [...this.#sockets.values()].find(({ relay }) => relay === this.owner?.relay);
    this.#transport.tick(this.owner, socket, [...this.#connections.values()]);
    this.#giveUp(({ viaTurn, iceServers }) => viaTurn !== this.#transport.wantsTurn(iceServers.length > 0));
  }

  /**
   * @param {Event} event
   * @param {InHand} [inHand]
   */
  #step(event, inHand = {}) {
    const actions = this.#machine.step(this.#stalls.leftOutOf(performance.now() - this.#answeringMs), event);
    // Closing the old connection blocks for about 15 ms, in which the first keyframe can be encoded.
    for (const action of actions) {
      if (action.kind !== "use" || actions.some((other) => other.kind === "keep" && other.relay === action.relay)) continue;
      this.#demand.moved();
      this.#connections.get(action.relay)?.publish(this.#output);
    }
    for (const action of actions) this.#do(action, inHand);
    this.#bondSockets();
  }

  /** @param {string} url */
  #connectionAt(url) {
    return this.#connections.get(this.#routed.find((relay) => relay.url === url)?.id ?? "");
  }

  /** Offers each socket the channel of its relay's connection. */
  #bondSockets() {
    for (const socket of this.#sockets.values()) {
      const connection = socket.relay ? this.#connections.get(socket.relay) : this.#connectionAt(socket.url);
      if (connection?.hasChannel && (socket.relay || socket.connection === connection.id)) socket.useChannel((envelope) => connection.send(envelope));
    }
  }

  /**
   * @param {Action} action
   * @param {InHand} inHand
   */
  #do(action, { error, ice_servers }) {
    switch (action.kind) {
      case "dial":
        this.#dial(action);
        break;
      case "hangup":
        if (action.reason) this.#lastFailure = `timed out waiting for ${action.url}`;
        this.#diagnosis.socketFailed().then((error) => error && this.#hooks.refused(error));
        this.#sockets.get(action.url)?.close();
        this.#sockets.delete(action.url);
        break;
      case "open":
        this.#open(action, ice_servers);
        break;
      case "close":
        this.#close(action);
        break;
      case "keep":
        if (this.owner?.relay === action.relay) this.owner = undefined;
        this.#connections.get(action.relay)?.keep();
        break;
      case "use":
        this.owner = this.#connections.get(action.relay);
        this.owner?.publish(this.#output);
        this.owner?.read();
        break;
      case "switched":
        this.#sockets.get(action.url)?.send({ type: "switched", epoch: action.epoch });
        break;
      case "reopen":
        this.#sockets.get(action.url)?.send({ type: "reopen", relay: action.relay });
        break;
      case "searching":
        this.#sockets.get(action.url)?.send({ type: "searching" });
        break;
      case "flowing":
      case "interrupted":
        this.#flowing = action.kind === "flowing";
        this.#joined ||= this.#flowing;
        break;
      case "end":
        if (error) this.#hooks.refused(error);
        break;
    }
  }

  /** @param {Action & {kind: "dial"}} action */
  #dial({ url, connection, unreached }) {
    const [{ seen }, { age }] = [this.#machine, this.#dials];
    // Timers stand still in a sleep. With no route to show, a woken device would replace one that has joined meanwhile.
    // An owner without its store gives no revision even to a page that has joined, and then only a sleep counts.
    if ((!seen || seen.endsWith(".0")) && (this.#joined ? age.sleptMs : age.ms - this.excusedMs) > JOIN_TIMEOUT_MS) {
      return this.#hooks.refused(this.failure);
    }
    const prepared = url === this.#preparation?.url ? this.#preparation.connection : undefined;
    try {
      const socket = this.#dials.dial(url, { seen, connection, unreached, prepared: prepared?.id }, {
        message: (message) => this.#receive(socket, message),
        lost: (cause) => this.#report({ kind: "disconnected", url }, cause),
      });
      this.#sockets.set(url, socket);
      if (prepared) socket.usePrepared(prepared);
      // A connection's channel carries the dial once it is up, but a kept one's relay may have restarted.
      const carrier = this.#connectionAt(url);
      const toOwner = url === this.#machine.ownerURL;
      if (!carrier?.up || (carrier.kept && toOwner)) this.#dials.requestTicket(socket, toOwner);
    } catch (error) {
      // The browser forbids the URL. At the start that is the caller's mistake, and later the dial just times out.
      if (!this.#stopTicker) throw error;
    }
  }

  /**
   * @param {Action & {kind: "open"}} action
   * @param {RTCIceServer[]} [iceServers]
   */
  #open({ relay, connection: id }, iceServers = []) {
    const transport = { iceServers, viaTurn: this.#transport.wantsTurn(iceServers.length > 0) };
    /** @type {import("./connection.js").Report} */
    const report = (kind, cause, epoch) => {
      if (kind === "quiet") this.#standbysDue = 0;
      if (kind === "failed" && connection === this.owner && !connection.beating) this.#transport.stalled(connection);
      this.#report({ kind, relay, epoch }, cause);
      if (kind !== "quiet" || !this.#network.addressLost(connection.heardAt)) return;
      this.#transport.forget();
      this.#startOver();
    };
    const connection = this.#preparation?.handOver(id, report) ?? new Connection({ relay, id }, transport, report);
    this.#preparation = undefined;
    if (connection.viaTurn && !transport.viaTurn) this.#transport.fault = "blocked";
    connection.pace = this.messages.pace;
    connection.onValue = (lane, value) => lane === MESSAGES && this.messages.receive(value, connection);
    connection.onEnvelope = (envelope) => [...this.#sockets.values()].find(({ id }) => id === envelope.socket)?.deliver(envelope);
    connection.onReceivers = () => this.#hooks.changed();
    connection.onMissedScreens = (members) => this.#restartScreens(relay, members);
    this.#connections.set(relay, connection);
  }

  /**
   * A page cannot ask for a keyframe, but a video that is viewed afresh begins with one.
   * @param {string} relay
   * @param {string[]} members
   */
  #restartScreens(relay, members) {
    const others = this.#views.filter(({ member, track }) => track !== "screen" || !members.includes(member));
    const views = [...others, ...members.map((member) => ({ member, track: "screen", size: "off" }))];
    for (const socket of this.#sockets.values()) if (socket.relay === relay) socket.tell({ type: "view", views });
    this.#tell();
  }

  /**
   * Gives up some connections at once. The standbys' are asked for again with the owner's next welcome, since a takeover needs them.
   * @param {(connection: Connection) => boolean} matches
   */
  #giveUp(matches) {
    for (const connection of [...this.#connections.values()].filter(matches)) {
      if (connection !== this.owner) this.#givenUp.add(connection.relay);
      this.#step({ kind: "failed", relay: connection.relay });
    }
  }

  /** Gives up every connection and socket at once, where the machine would wait for seconds. */
  #startOver() {
    const sockets = [...this.#sockets.values()];
    this.#giveUp(() => true);
    for (const socket of sockets) if (this.#sockets.get(socket.url) === socket) this.#step({ kind: "disconnected", url: socket.url });
    this.#hooks.changed();
  }

  /** @param {Action & {kind: "close"}} action */
  #close({ relay, reason }) {
    const connection = this.#connections.get(relay);
    if (reason) this.#lastFailure = `no media from ${relay}: check that its media address can be reached`;
    if (connection && connection === this.owner) {
      if (reason === "stalled") this.#transport.stalled(connection);
      if (!connection.up) this.#diagnosis.connectionFailed(connection);
      this.owner = undefined;
    }
    connection?.close();
    this.#connections.delete(relay);
  }

  /**
   * @param {Event} event
   * @param {unknown} [cause]
   */
  #report(event, cause) {
    this.#lastFailure = cause ?? this.#lastFailure;
    this.#step(event);
    this.#hooks.changed();
  }

  /**
   * @param {Socket} socket
   * @param {Message} message
   */
  #receive(socket, message) {
    this.#diagnosis.socketSpoke();
    if (message.type === "error") this.#lastFailure = message.error.message;
    this.#dials.hear(socket, message);
    const event = eventOf(socket.url, message);
    if (event.kind === "route") this.#routed = [event.route.owner, ...event.route.standbys];
    this.#step(event, /** @type {InHand} */ (message));
    if (this.#sockets.get(socket.url) === socket) this.#take(socket, message);
    if (message.type === "pong") this.#chooseTransport(); // a join on a blocked network waits for two
    this.#hooks.changed();
  }

  /**
   * Does the part of a message that the machine has no say in.
   * @param {Socket} socket
   * @param {Message} message
   */
  #take(socket, message) {
    if (message.type === "token") this.#hooks.token((this.#dials.token = message.token));
    if (message.type === "welcome") socket.relay = message.relay;
    const connection = this.#connections.get(socket.relay ?? "");
    if (!connection) return;
    if (message.type !== "welcome") connection.rosterAt = performance.now(); // any change would have come before this
    switch (message.type) {
      case "welcome":
        [this.member, this.#room] = [message.member, message.room];
        this.#dials.noteWelcome();
        this.#hooks.time?.(message.time);
        connection.paused.clear(); // a `resumed` may have gone down with the last socket
        this.#tell();
        if (connection !== this.owner) break;
        for (const relay of this.#givenUp) if (!this.#connections.has(relay)) socket.send({ type: "reopen", relay });
        this.#givenUp.clear();
        break;
      case "offer":
        this.#answers.answer(socket, connection, message);
        break;
      case "roster":
        connection.roster = [...(message.people ?? []), ...(message.waiting ?? [])];
        connection.lesson = message.lesson ?? {};
        connection.paused = new Map([...connection.paused].filter(([id]) => message.people?.some(({ member }) => member === id)));
        break;
      case "paused":
        connection.paused.set(message.member, new Set(connection.paused.get(message.member)).add(message.track ?? "camera"));
        break;
      case "resumed":
        connection.paused.get(message.member)?.delete(message.track ?? "camera");
        break;
      case "quality":
        if (connection !== this.owner) break;
        this.#dials.learn(this.#routed); // not before, so that it slows no join
        this.paths.update(message.quality);
        this.messages.pace.follow(performance.now(), message.quality, connection.bytes.sent);
        this.#demand.settle();
        connection.publish(this.#output);
        if (connection.screen.isLostAfter(message.quality.screen_seq)) socket.send({ type: "screen_lost", seq: message.quality.screen_seq });
        this.#hooks.quality(message.quality);
        this.#hooks.playback?.([...connection.receivers.values()].flatMap(({ microphone }) => microphone ?? []))
          .then((playback) => playback && socket.send({ type: "playback", playback }));
        this.#transport.report(connection, socket, message.quality);
        break;
      case "value":
        this.messages.receive(message.value, connection, socket);
        break;
      case "needs":
        if (connection !== this.owner) break;
        this.#demand.tell(message.needs ?? []);
        connection.publish(this.#output);
        break;
    }
  }
}
