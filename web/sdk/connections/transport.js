// Chooses between UDP and TURN. The rule: leave the one in use when it does not deliver and the other shows that it would.
// An outage stops both, so it shows nothing. See journal/choosing-a-transport.md.

import { Inquiry } from "./inquiry.js";
import { Starvation } from "./starvation.js";
import { PathTest, TurnTest, tcpIsSteady } from "./trials.js";

/** @import { LinkReport } from "../protocol.js" */
/** @import { Connection } from "./connection.js" */
/** @import { Socket } from "./socket.js" */

/**
 * Why UDP was left. A path test fails on one that is `blocked`, and so shows when that ends. It passes on the others:
 * one that is `cut` after a while, one too `narrow` for video's packets, and one that is `starved` of bandwidth.
 * @typedef {"blocked" | "cut" | "narrow" | "starved"} Fault
 */

/** Most connections are up by then, and so cost no inquiry. */
const SETUP_DOUBT_MS = 100;
/** A silence is looked into after the first, and acted on after the second: by then a takeover has come, or a tunnel has ended. */
const [SILENCE_DOUBT_MS, SILENCE_PROOF_MS] = [1000, 2500];
/** A silence is the connection's own once it has lasted the first, and has outlasted a new flow's success by the second. */
const [DEAD_FLOW_MS, OUTLASTS_MS] = [3500, 1000];
/** A policer that drops so much can silence a connection and fail its path test, which passes once the lesson has left. */
const CHOKED_LOSS = 0.5;
/** One dead flow may be a NAT's restart, and one slow handshake a busy relay. */
const MISSES_TO_LEAVE = 2;
/** On a link that loses nothing, a handshake that lags a whole path test by this much is being stopped. */
const HANDSHAKE_LAG_MS = 1200;
/** TURN has this long to show that it can be reached, before UDP that still delivers is given up for it. */
const TURN_TEST_MS = 8000;
/** UDP that has served this long is forgiven its past. */
const FORGIVEN_AFTER_MS = 300_000;
/** How long UDP is left alone, by how often it has been left. Where only trying it shows whether it works, that begins at the third. */
const HOLDS_MS = [0, 10_000, 30_000, 90_000, 270_000, 900_000];
const FIRST_BLIND_HOLD = 2;
/** On TURN, UDP is tested this often at first, and later less. A test lasts for PATH_TEST_MS. */
const [TEST_EVERY_MS, EAGER_FOR_MS, TEST_LATER_EVERY_MS, PATH_TEST_MS] = [4000, 120_000, 15_000, 2000];
/** The first test leaves the processor to the connection's setup, and ends before that times out. */
const FIRST_TEST_MS = 1000;
/** So many failed tests in a row are no bad luck. */
const FAILURES_TO_BLOCK = 2;
/** A relay resets a connection to TURN that has stalled for about this long, and so may a proxy at any time. */
const RESET_AFTER_MS = 2000;
/** TURN delivers badly if TCP has stalled so long, so often, in so much time. */
const [STALL_MS, STALLS, STALLS_WITHIN_MS] = [300, 3, 30_000];

/** The transport of one lesson's connections. */
export class Transport {
  /** @type {Fault | undefined} while UDP is left for TURN */
  fault;
  #forced;
  #reconnect;
  #token;

  #departures = 0;
  #leftAt = 0;
  #misses = 0;
  /** By the last report on UDP. */
  #choked = false;
  #turnStalls = 0;
  /** TURN found no path, so UDP is not left before then if it delivers anything. */
  #turnHeldUntil = 0;

  /** @type {Connection | undefined} the owner's, of which the rest is known */
  #watched;
  #watchedSince = 0;
  /** @type {Inquiry | undefined} on UDP */
  #inquiry;
  /** @type {{steady: boolean} | undefined} what a row of pings has shown while the handshake lags */
  #tcp;
  /** @type {{fault: Fault, test: TurnTest} | undefined} why UDP is to be left, once TURN has passed a test */
  #leaving;
  /** How long the relay had not heard us, though we send, by the report that came at a time. */
  #unheard = { ms: 0, at: 0 };
  #starvation = new Starvation();
  /** @type {PathTest | undefined} on TURN */
  #test;
  #testAt = 0;
  #failedTests = 0;
  #pingedAt = -Infinity;
  /** @type {number[]} when TCP's last stalls began */
  #stalls = [];

  /**
   * @param {boolean} forced to use TURN alone
   * @param {() => void} reconnect gives up every connection
   * @param {() => string} token the member's latest
   */
  constructor(forced, reconnect, token) {
    this.#forced = forced;
    this.#reconnect = reconnect;
    this.#token = token;
  }

  /**
   * Whether a connection should go through TURN.
   * @param {boolean} offered its relay serves TURN
   */
  wantsTurn(offered) {
    return this.#forced || (offered && this.fault !== undefined);
  }

  /**
   * @param {Connection | undefined} owner
   * @param {Socket | undefined} socket the owner's
   * @param {Connection[]} all
   */
  tick(owner, socket, all) {
    if (owner !== this.#watched) this.#watch(owner);
    if (owner?.viaTurn) this.#replaceIfReset(owner, socket);
    if (!owner || this.#forced) return;
    this.#leaveIfTurnWorks(owner);
    if (owner.viaTurn) this.#judgeTurn(owner);
    else this.#judgeUDP(owner, socket, all);
  }

  /**
   * Takes the owner's report on the link.
   * @param {Connection} owner
   * @param {Socket} socket
   * @param {LinkReport} report
   */
  report(owner, socket, report) {
    if (owner !== this.#watched || this.#forced) return;
    const sending = this.#starvation.measure(owner.bytes, report);
    this.#unheard = { ms: sending ? (report.unheard_ms ?? 0) : 0, at: performance.now() };
    this.#choked = !owner.viaTurn && Math.max(report.loss ?? 0, report.uplink_loss ?? 0) >= CHOKED_LOSS;
    if (owner.viaTurn || this.#leaving || owner.iceServers.length === 0 || performance.now() < this.#turnHeldUntil) return;
    const fault = report.narrow_path ? "narrow" : this.#starvation.tcpIsBetter(socket, report) && "starved";
    if (fault) this.#leaving = { fault, test: new TurnTest(socket.url, this.#token(), owner.candidates) };
  }

  /**
   * Takes the end of the owner's connection that did not come up in time.
   * @param {Connection} owner
   */
  stalled(owner) {
    if (owner.viaTurn) {
      // A narrow path is better than none. And a relay of an older release answers no path test.
      if (++this.#turnStalls % 2 === 0 || this.#test?.passed) this.#abandonTurn();
    } else if (performance.now() - (this.#inquiry?.openAt ?? Infinity) >= OUTLASTS_MS) {
      this.#missed(owner);
    } else if (owner.pathless && this.#inquiry?.verdict !== "open") {
      this.#leaveUDP("blocked", owner); // TCP was too lossy for a verdict, but it did bring the offer
    }
  }

  /** What was learnt of one network says nothing of the next. */
  forget() {
    this.#choked = false;
    this.fault = undefined;
    this.#departures = this.#misses = this.#turnHeldUntil = 0;
  }

  close() {
    this.#watch(undefined);
  }

  /** @param {Connection | undefined} owner */
  #watch(owner) {
    this.#inquiry?.close();
    this.#test?.close();
    this.#leaving?.test.close();
    this.#leaving = this.#tcp = undefined;
    [this.#watched, this.#watchedSince, this.#inquiry, this.#test] = [owner, performance.now(), undefined, undefined];
    [this.#unheard.ms, this.#testAt, this.#failedTests, this.#stalls] = [0, this.#watchedSince + FIRST_TEST_MS, 0, []];
    this.#starvation.restart();
  }

  /**
   * @param {Connection} owner
   * @param {Socket | undefined} socket
   * @param {Connection[]} all
   */
  #judgeUDP(owner, socket, all) {
    const now = performance.now();
    const { ms: silentMs, at: knownAt } = this.#unheard.ms > owner.silentMs ? this.#unheard : { ms: owner.silentMs, at: now };
    if (owner.up ? silentMs < SILENCE_DOUBT_MS : now - owner.answeredAt < SETUP_DOUBT_MS) {
      this.#inquiry?.close();
      this.#inquiry = undefined;
      if (now - this.#watchedSince > FORGIVEN_AFTER_MS) this.#departures = this.#misses = 0;
      return;
    }
    if (owner.iceServers.length === 0) return;
    // If only the owner is out of reach, the cluster moves the room, and needs the standbys' connections for that.
    this.#inquiry ??= new Inquiry(all.flatMap(({ candidates }) => candidates));
    const verdict = this.#inquiry.advance(socket);
    if (verdict === "blocked" && (!owner.up || silentMs >= SILENCE_PROOF_MS)) {
      this.#leaveUDP("blocked", owner);
    } else if (silentMs >= DEAD_FLOW_MS && knownAt - this.#inquiry.openAt >= OUTLASTS_MS) {
      this.#missed(owner);
      this.#reconnect();
    } else if (verdict === "open" && socket && !all.some(({ up }) => up) && this.#handshakeIsStopped(owner, socket, now - this.#inquiry.openAt)) {
      this.#leaveUDP("cut", owner);
    }
  }

  /**
   * Loss, a busy relay and a busy device all slow a handshake too, but they also make pings uneven.
   * @param {Connection} owner
   * @param {Socket} socket
   * @param {number} lagMs since a path test passed
   */
  #handshakeIsStopped(owner, socket, lagMs) {
    if (!owner.handshaking) return false;
    if (!this.#tcp) {
      const tcp = (this.#tcp = { steady: false });
      tcpIsSteady(socket).then((steady) => Object.assign(tcp, { steady }));
    }
    return this.#tcp.steady && lagMs >= HANDSHAKE_LAG_MS;
  }

  /** @param {Connection} owner */
  #leaveIfTurnWorks(owner) {
    if (!this.#leaving) return;
    const { fault, test } = this.#leaving;
    const passed = test.advance();
    if (!passed && performance.now() - test.begunAt < TURN_TEST_MS) return;
    test.close();
    this.#leaving = undefined;
    if (passed) this.#leaveUDP(fault, owner);
    else this.#abandonTurn();
  }

  /** @param {Connection} owner it failed, though a path test passed */
  #missed(owner) {
    if (++this.#misses >= MISSES_TO_LEAVE) this.#leaveUDP("cut", owner);
  }

  /**
   * @param {Fault} fault
   * @param {Connection} owner
   */
  #leaveUDP(fault, owner) {
    if (owner.iceServers.length === 0) return;
    // A try that never came up, as between two at TURN, has cost the lesson nothing.
    if (owner.beating || fault !== "blocked") this.#departures++;
    [this.fault, this.#leftAt] = [this.#choked ? "starved" : fault, performance.now()];
  }

  #abandonTurn() {
    this.fault = undefined;
    this.#turnHeldUntil = performance.now() + hold(this.#departures + FIRST_BLIND_HOLD);
  }

  /**
   * A browser does not say that its connection to TURN has been reset, and makes no other.
   * @param {Connection} owner
   * @param {Socket | undefined} socket
   */
  #replaceIfReset({ silentMs, heardAt }, socket) {
    if (silentMs < RESET_AFTER_MS || !socket) return;
    if (socket.pongAt > heardAt + RESET_AFTER_MS) return this.#reconnect();
    if (this.#pingedAt < heardAt) socket.ping();
    this.#pingedAt = performance.now();
  }

  /** @param {Connection} owner */
  #judgeTurn(owner) {
    const now = performance.now();
    if (owner.up) this.#turnStalls = 0;
    if (owner.silentMs >= STALL_MS && this.#stalls.at(-1) !== owner.heardAt) this.#stalls = [...this.#stalls, owner.heardAt].slice(-STALLS);
    const suffers = this.#starvation.starved || this.#stalls.at(-STALLS) !== undefined && now - this.#stalls[0] < STALLS_WITHIN_MS;
    const blocked = this.fault === "blocked";
    const held = now - this.#leftAt < hold(this.#departures - 1 + (blocked ? 0 : FIRST_BLIND_HOLD));
    if (this.#passesTest(owner) && !held && (blocked || suffers)) this.fault = undefined;
  }

  /**
   * Keeps testing UDP, and says whether the present test has passed.
   * @param {Connection} owner
   */
  #passesTest(owner) {
    const now = performance.now();
    if (this.#test && now - this.#test.begunAt >= PATH_TEST_MS) {
      const inOutage = now - (this.#stalls.at(-1) ?? -Infinity) < TEST_EVERY_MS || owner.silentMs >= STALL_MS || !owner.up;
      this.#failedTests = this.#test.passed || inOutage ? 0 : this.#failedTests + 1;
      if (this.#failedTests >= FAILURES_TO_BLOCK) this.fault &&= "blocked"; // the firewall has changed, and may change again
      this.#test.close();
      this.#test = undefined;
    }
    if (!this.#test && now >= this.#testAt && owner.candidates.length > 0) {
      this.#test = new PathTest(owner.candidates);
      this.#testAt = now + (now - this.#leftAt < EAGER_FOR_MS ? TEST_EVERY_MS : TEST_LATER_EVERY_MS);
    }
    return Boolean(this.#test?.passed);
  }
}

/** @param {number} step */
const hold = (step) => HOLDS_MS[Math.min(Math.max(0, step), HOLDS_MS.length - 1)];
