import { latestSource } from "../rendering/reuse.js";

/** @import { Connection, Receivers } from "../connections/connection.js" */
/** @import { Paths } from "../connections/paths.js" */
/** @import { RosterEntry, RosterLesson, TrackSource } from "../protocol.js" */
/** @import { Devices } from "../devices/publisher.js" */
/** @import { AnyPerson, Seat } from "./seat.js" */

/**
 * @template Person
 * @template [MediaTrack=MediaStreamTrack]
 * @typedef {object} PeopleEvents
 * @property {Person} joined someone else came, or was there already
 * @property {Person} left
 * @property {Person} changed one of a person's fields or tracks did, or one of yours
 * @property {{person: Person, track: MediaTrack}} track a person's `audio` or `video` has a new track
 * @property {Person} soundblocked the browser plays no sound until a click calls `playSound`
 */
/** @typedef {<Name extends keyof PeopleEvents<AnyPerson>>(name: Name, detail: PeopleEvents<AnyPerson>[Name]) => void} Emit */

/** After a cold failover, the others need a moment to find the new relay. */
export const REJOIN_GRACE_MS = 5000;
/** One who has not by then is shown as lost. */
const LOST_AFTER_MS = 2000;
/** And those who have found it need this long to tell it what they send. */
const RETELL_MS = 1000;

/**
 * Turns the owner's roster and receivers into Persons, and hides that the owner changes. It is where the core ends: a seat plays them.
 * @template {Seat} S
 */
export class People {
  /** @type {RosterLesson} by the same roster as the people */
  lesson = {};
  /** @type {number[] | undefined} how often each of our own sources has been denied, once a roster has said */
  denials;
  /** @type {number[]} when each was last allowed again, by the relay's clock */
  unlocked = [];
  /** @type {TrackSource[]} those that need an m-line, which the owner has said that it cannot add */
  unavailable = [];
  /** @type {Map<string, S>} everyone else, by member id */
  #others = new Map();
  #me;
  /** @type {Connection | undefined} */
  #owner;
  /** @type {Set<string>} those who have not yet appeared on the present owner */
  #awaited = new Set();
  #movedAt = 0;
  /** Of the roster that people are shown by. */
  #rosterAt = 0;
  #emit;
  #newSeat;

  /**
   * @param {new (self: boolean, emit: Emit, refresh: () => void) => S} Seat
   * @param {Emit} emit
   * @param {() => void} refresh asks for an `update`, as the page wants something else played
   */
  constructor(Seat, emit, refresh) {
    this.#emit = emit;
    this.#newSeat = () => new Seat(false, emit, refresh);
    this.#me = new Seat(true, emit, refresh);
  }

  /** @returns {S["person"]} */
  get me() {
    return this.#me.person;
  }

  /** @returns {S["person"][]} */
  get others() {
    return [...this.#others.values()].map(({ person }) => person);
  }

  get seats() {
    return [...this.#others.values()];
  }

  get views() {
    return [...this.#others.values()].flatMap(({ views }) => views);
  }

  /**
   * @param {Connection} owner
   * @param {string} myID
   * @param {Paths} paths
   */
  update(owner, myID, paths) {
    const now = performance.now();
    const link = (/** @type {string} */ id) => ({
      loss: paths.lossFrom(id), voiceLoss: paths.voiceLossFrom(id), pageMs: owner.pageTimes.of(owner.receivers.get(id)?.screen?.[0]),
      tunnelled: paths.tunnelledFrom(id), smallOffset: owner.roster?.find(({ member }) => member === id)?.small_offset,
    });
    /** @type {(id: string, seat: S, entry: RosterEntry) => void} */
    const show = (id, seat, entry) => {
      const [known, receivers] = [this.#others.has(id), owner.receivers.get(id)];
      seat.listen(receivers, now);
      const changed = seat.describe(entry, this.#rosterAt, owner.paused.get(id));
      this.#others.set(id, seat);
      if (!known || changed) this.#emit(known ? "changed" : "joined", seat.person);
      seat.receive(receivers, link(id));
    };
    if (owner !== this.#owner) {
      this.#owner = owner;
      this.#awaited = new Set(this.#others.keys());
      this.#movedAt = this.#others.size > 0 ? now : -Infinity;
      for (const seat of [this.#me, ...this.#others.values()]) seat.relinked();
    }
    for (const [id, seat] of this.#others) {
      if (owner.roster?.some(({ member }) => member === id)) continue;
      // The new owner's roster may be stuck in TCP while their media flows.
      const receivers = owner.receivers.get(id);
      if (seat.entry && this.#awaited.has(id) && (!owner.roster || now < this.#movedAt + REJOIN_GRACE_MS || isPlaying(receivers))) {
        show(id, seat, owner.roster && now > this.#movedAt + LOST_AFTER_MS && !isPlaying(receivers) ? { ...seat.entry, quality: "lost" } : seat.entry);
      } else {
        this.#remove(id);
      }
    }
    // While its socket is stalled, a new owner's roster may not know who shares a screen.
    const outdated = owner.rosterAt < this.#rosterAt;
    if (!outdated) this.#rosterAt = owner.rosterAt;
    const mine = owner.roster?.find(({ member }) => member === myID);
    if (mine && (!outdated || !this.me.id)) {
      this.lesson = owner.lesson;
      [this.denials, this.unlocked] = [mine.denials ?? [], mine.unlocked ?? []];
      this.unavailable = mine.cannot_add ?? [];
      if (mine.waiting) this.#awaited.clear();
      if (this.#me.identify(mine)) this.#emit("changed", this.me);
    }
    for (const entry of owner.roster ?? []) {
      const id = entry.member;
      this.#awaited.delete(id);
      if (id === myID) continue;
      const seat = this.#others.get(id) ?? this.#newSeat();
      // A share may have begun just before the move, and a still screen would not fill its element again.
      const doubted = seat.person.screen && !entry.state?.screen && now < this.#movedAt + RETELL_MS;
      show(id, seat, ((outdated || doubted) && seat.entry) || entry);
    }
  }

  /** @param {Devices} devices */
  updateMe(devices) {
    this.#me.preview(devices);
  }

  clear() {
    for (const id of this.#others.keys()) this.#remove(id);
  }

  /** @param {string} id */
  #remove(id) {
    const seat = this.#others.get(id);
    if (!seat) return;
    this.#others.delete(id);
    seat.clear();
    this.#emit("left", seat.person);
  }
}

/** @param {Receivers} [receivers] */
function isPlaying(receivers = {}) {
  return Object.values(receivers).flat().some(latestSource);
}
