/** @import { Connection } from "./connection.js" */
/** @import { Offer } from "../protocol.js" */
/** @import { Socket } from "./socket.js" */

/** A swamped device needs seconds to answer an offer. One that takes longer than this is stuck. */
const LONGEST_ANSWER_MS = 10_000;
/** A prepared connection needs no answer, and has about this long for its first m-lines and its sound. */
const FIRST_SOUND_MS = 200;

/**
 * @typedef {object} AnswerHooks
 * @property {(part: NonNullable<Offer["standbys"]>[0]) => Connection | undefined} open gives the connection with a part's standby
 * @property {(socket: Socket) => boolean} inUse
 * @property {() => void} answered
 */

/** Answers the relays' offers, strictly in order. */
export class Answers {
  #turn = Promise.resolve();
  /** The time spent on earlier answers for a connection that was not up, and when the present one began. */
  #setup = { ms: 0, since: Infinity };
  #hooks;

  /** @param {AnswerHooks} hooks */
  constructor(hooks) {
    this.#hooks = hooks;
  }

  /** How long answering has held up connections that were not up. */
  get setupMs() {
    return this.#setup.ms + Math.min(Math.max(0, performance.now() - this.#setup.since), LONGEST_ANSWER_MS);
  }

  /**
   * @param {Socket} socket
   * @param {Connection} own the connection with the relay that made the offer
   * @param {Offer} offer
   */
  answer(socket, own, offer) {
    const openParts = () => (offer.standbys ?? []).flatMap((part) => {
      const connection = this.#hooks.open(part);
      return connection?.id === part.connection ? [{ connection, part }] : [];
    });
    // While a person waits for the owner's connection, the standbys' would take two thirds of the processor from it.
    const opened = own.beating ? openParts() : undefined;
    socket.busySince = performance.now();
    own.onHello = (hello, sdp) => {
      if (socket.open) socket.send({ type: "hello", sdp });
      socket.ticket?.postHello(hello);
      own.send(hello);
    };
    this.#turn = this.#turn.then(async () => {
      if (!this.#hooks.inUse(socket)) return; // the next socket brings a newer offer, which this one would hold up
      if (!own.up) this.#setup.since = performance.now();
      const ownAnswer = own.answer(offer);
      if (!opened) await (offer.sdp || !own.up ? ownAnswer : new Promise((resolve) => setTimeout(resolve, FIRST_SOUND_MS)));
      const parts = opened ?? (socket.closed.aborted ? [] : openParts());
      const [sdp, ...standbys] = await Promise.all([
        ownAnswer,
        ...parts.map(async ({ connection, part }) => ({ relay: part.relay, sdp: await connection.answer(part) })),
      ]);
      this.#setup = { ms: this.setupMs, since: Infinity };
      socket.busySince = Infinity;
      socket.send({ type: "answer", id: offer.id, sdp, standbys: standbys.filter(({ sdp }) => sdp) });
      this.#hooks.answered();
    });
  }
}
